package links

// This file has books and the files of office programs: EPUB, Office Open XML, OpenDocument, Microsoft's older files, and RTF.
//
// Such a file passes by once, as a PDF does, so its size costs no memory. That is why package zip is not used: it starts
// at the directory, which lies at the end. All that the file refers to counts as a link, since no browser shows the file.

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
	"path"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/klauspost/compress/flate"

	"github.com/harborlight/fairshare/internal/crawl"
)

const (
	// maxUnzippedBytes bounds the text of one file, and so its work to about a second. Each member, field or URL that is sought counts as markBytes more.
	maxUnzippedBytes, markBytes = 128 << 20, 1 << 10
	// officeWindowBytes is how much of a file or a member is in memory. It has room for any reference that is worth decoding.
	officeWindowBytes = 4 * maxRefBytes

	zipMagic, compoundMagic, rtfMagic = "PK\x03\x04", "\xd0\xcf\x11\xe0", `{\rtf`
	zipHeaderBytes                    = 30
)

var (
	referringAttribute = regexp.MustCompile(`[\s:](?:href|src|Target)\s*=\s*(?:"([^"]*)"|'([^']*)')`)
	// hyperlinkField matches a field of Word, and a formula of a spreadsheet that computes nothing.
	hyperlinkField = regexp.MustCompile(`HYPERLINK(?:\s+"([^"]+)"|\s+(http[^\s"}]+)|\(\s*"([^"]+)"\s*[,;)])`)
)

// isOfficeType takes a type in lower case.
func isOfficeType(mediaType string) bool {
	subtype, _ := strings.CutPrefix(mediaType, "application/")
	return slices.Contains([]string{"epub+zip", "msword", "rtf", "text/rtf"}, subtype) ||
		slices.ContainsFunc([]string{"vnd.openxmlformats-", "vnd.oasis.opendocument.", "vnd.ms-word", "vnd.ms-excel", "vnd.ms-powerpoint"}, func(family string) bool { return strings.HasPrefix(subtype, family) })
}

func isOfficeExtension(extension string) bool {
	return strings.Contains(" .epub .docx .docm .dotx .xlsx .xlsm .pptx .ppsx .odt .ods .odp .odg .doc .xls .ppt .pps .rtf ", " "+extension+" ")
}

// beginsOfficeFile tells such a file from other ZIP files by the name of its first member.
func beginsOfficeFile(start []byte) bool {
	has := func(at int, text string) bool { return len(start) > at && bytes.HasPrefix(start[at:], []byte(text)) }
	isFirstMember := func(name string) bool { return has(zipHeaderBytes, name) }
	return has(0, compoundMagic) || has(0, rtfMagic) ||
		has(0, zipMagic) && slices.ContainsFunc([]string{"mimetype", "META-INF/container", "[Content_Types]", "_rels/", "docProps/", "word/", "xl/", "ppt/"}, isFirstMember)
}

func (f *Finder) findInOfficeFile() {
	f.charset = charset{settled: true}
	var isCompound bool
	f.readOfficeFile(func(file *officeFile) {
		switch start, _ := file.in.Peek(len(rtfMagic)); { // A shorter file has no links.
		case bytes.HasPrefix(start, []byte(zipMagic)):
			file.searchZip()
		case bytes.HasPrefix(start, []byte(compoundMagic)):
			isCompound = true
			file.searchCompound()
		case bytes.HasPrefix(start, []byte(rtfMagic)):
			for file.seek("HYPERLINK") {
				field, _ := file.in.Peek(maxRefBytes)
				field, _, _ = bytes.Cut(field, []byte("fldrslt"))
				file.searchFields(field)
				file.skip(len(field))
			}
		}
	})
	if isCompound {
		f.readOfficeFile((*officeFile).searchNarrowFormulas)
		f.readOfficeFile(func(file *officeFile) { // A file of today's Office is wrapped in the older format if it has a password.
			f.summary.CutShort = file.seek(inUTF16("EncryptedPackage")) || f.summary.CutShort
		})
	}
}

func (f *Finder) readOfficeFile(search func(*officeFile)) {
	f.doc.Stream(maxPDFBytes, func(content io.Reader) {
		rest := &io.LimitedReader{R: content, N: maxPDFBytes}
		file := &officeFile{finder: f, in: bufio.NewReaderSize(rest, officeWindowBytes), room: maxUnzippedBytes}
		search(file)
		f.summary.CutShort = f.summary.CutShort || rest.N == 0 || file.room <= 0
	})
}

// inUTF16 takes ASCII.
func inUTF16(text string) string { return strings.Join(strings.Split(text, ""), "\x00") + "\x00" }

// An officeFile is one that is being searched.
type officeFile struct {
	finder *Finder
	in     *bufio.Reader
	room   int64   // for further unzipped text
	before [3]byte // the last bytes that seek has passed, or zeros

	inflater io.ReadCloser
	tags     *bufio.Reader // of the present member
	field    []byte        // the instruction of Word's present field, which may be spread over several elements
}

// skip leaves the end of the file to the next read.
func (o *officeFile) skip(size int) { _, _ = o.in.Discard(size) }

// upTo returns the next bytes that lie before a mark, without taking them. It returns none at the mark, and at the end.
func (o *officeFile) upTo(mark string) []byte {
	window, _ := o.in.Peek(max(o.in.Buffered(), 2*len(mark))) // It is shorter at the end.
	if at := bytes.Index(window, []byte(mark)); at >= 0 {
		return window[:at]
	} else if len(window) < 2*len(mark) {
		return window
	}
	return window[:len(window)-len(mark)]
}

// seek goes to the next place of a mark, and reports whether there is one that may be searched.
func (o *officeFile) seek(mark string) bool {
	if o.room -= markBytes; o.room <= 0 {
		return false
	}
	o.before = [3]byte{}
	for passed := o.upTo(mark); len(passed) > 0 && o.finder.proceed(len(passed)); passed = o.upTo(mark) {
		for _, b := range passed[max(0, len(passed)-len(o.before)):] {
			o.before = [3]byte{o.before[1], o.before[2], b}
		}
		o.skip(len(passed))
	}
	return o.in.Buffered() > 0 && o.finder.proceed(len(mark))
}

// searchCompound searches a file of Office 97 to 2003. Each of those programs stores the targets of links in UTF-16.
func (o *officeFile) searchCompound() {
	for mark := inUTF16("http"); o.seek(mark); {
		wide, _ := o.in.Peek(maxRefBytes)
		if size := o.formulaText(2); size > 0 {
			wide = wide[:min(size, len(wide))]
		}
		var url []byte
		for ; len(wide) > 1 && wide[1] < 0x20 && (wide[1] > 0 || wide[0] > ' ' && wide[0] != '"'); wide = wide[2:] {
			url = append(url, string(rune(binary.LittleEndian.Uint16(wide)))...)
			o.skip(2)
		}
		if o.room -= costOfMatching * int64(len(url)); isURLList(url) {
			o.finder.report(url, crawl.HopLink)
		}
	}
}

// formulaText returns the size of the text at which seek has stopped, if that is a text in a formula of Excel whose characters
// have this many bytes. Otherwise it returns 0. Such a text follows its token, its length and a flag for UTF-16, and nothing marks its end.
func (o *officeFile) formulaText(width int) int {
	const token = 0x17 // PtgStr in [MS-XLS]
	if o.before[0] != token || int(o.before[2]) != width-1 {
		return 0
	}
	return int(o.before[1]) * width
}

// searchNarrowFormulas finds the URLs in formulas such as HYPERLINK, which Excel stores in Latin-1 where it can.
func (o *officeFile) searchNarrowFormulas() {
	for o.seek("http") {
		text, _ := o.in.Peek(o.formulaText(1))
		var url []byte
		for _, char := range text {
			url = utf8.AppendRune(url, rune(char))
		}
		if o.skip(max(1, len(text))); isURLList(url) {
			o.finder.report(url, crawl.HopLink)
		}
	}
}

// searchZip goes from one member's header to the next. A header need not state its member's size, and then the next is found by its magic.
func (o *officeFile) searchZip() {
	const encrypted, sizeFollows, stored, deflated = 1, 8, 0, 8
	for o.seek(zipMagic) {
		var header [zipHeaderBytes]byte
		_, _ = io.ReadFull(o.in, header[:]) // What is cut short names no member.
		number := func(at int) int { return int(binary.LittleEndian.Uint16(header[at:])) }
		flags, method, size := number(6), number(8), binary.LittleEndian.Uint32(header[18:])
		start, _ := o.in.Peek(min(number(26), maxTitleBytes))
		name := string(start)
		o.skip(number(26) + number(28))
		switch isText := hasWord([]byte(path.Ext(name)), ".xml", ".rels", ".xhtml", ".html", ".htm", ".svg"); {
		case !isText && flags&sizeFollows == 0 && size < maxPDFBytes:
			for ; size > 0 && o.finder.proceed(officeWindowBytes); size -= min(size, officeWindowBytes) {
				o.skip(int(min(size, officeWindowBytes)))
			}
		case !isText:
		case flags&encrypted != 0, method != stored && method != deflated:
			o.finder.summary.CutShort = true
		case method == stored:
			o.searchMember(name, storedMember{o})
		default:
			if o.inflater == nil {
				o.inflater = flate.NewReader(o.in)
			}
			_ = o.inflater.(flate.Resetter).Reset(o.in, nil) // It never fails.
			o.searchMember(name, o.inflater)
		}
	}
}

// A storedMember is a text that is not compressed. It ends where the next header begins.
type storedMember struct{ *officeFile }

func (m storedMember) Read(p []byte) (int, error) {
	n := copy(p, m.upTo(zipMagic))
	if m.skip(n); n == 0 {
		return 0, io.EOF
	}
	return n, nil
}

func (o *officeFile) searchMember(name string, text io.Reader) {
	if o.tags == nil {
		o.tags = bufio.NewReaderSize(nil, officeWindowBytes)
	}
	o.tags.Reset(text)
	for isFirst := true; ; isFirst = false {
		piece, err := o.tags.ReadSlice('<')
		if isFirst && !utf8.Valid(piece) { // It is encrypted, as a book's chapters often are, or in UTF-16.
			o.finder.summary.CutShort = true
			return
		}
		o.searchElement(name, bytes.TrimSuffix(piece, []byte("<")))
		if o.room -= int64(len(piece) + 8); err == io.EOF { // A tag costs more than its bytes.
			return
		} else if err != nil && err != bufio.ErrBufferFull || o.room <= 0 || !o.finder.proceed(len(piece)) {
			o.finder.summary.CutShort = true // The member is too large, or damaged.
			return
		}
	}
}

// searchElement takes a tag of a member without its first bracket, and the text behind the tag.
func (o *officeFile) searchElement(member string, element []byte) {
	has := func(text string) bool { return bytes.Contains(element, []byte(text)) }
	switch {
	case len(element) < len("a src=''"):
	case bytes.HasPrefix(element, []byte("w:instrText")):
		_, text, _ := bytes.Cut(element, []byte(">"))
		o.field = append(o.field, text[:min(len(text), maxRefBytes-len(o.field))]...)
	case bytes.HasPrefix(element, []byte("w:fldChar")):
		o.searchFields(appendUnescaped(nil, o.field))
		o.field = o.field[:0]
	case has("HYPERLINK"):
		o.searchFields(appendUnescaped(nil, element))
		fallthrough
	case has("href"), has("src"), has("External"):
		o.room -= costOfMatching * int64(len(element))
		for _, match := range referringAttribute.FindAllSubmatch(element, -1) {
			ref := appendUnescaped(nil, slices.Concat(match[1:]...))
			if isRelationship := strings.HasSuffix(member, ".rels"); isRelationship && has("External") || isAbsolute(ref) {
				o.finder.report(ref, crawl.HopLink)
			} else if beside, leaves := strings.CutPrefix(path.Join(path.Dir(member), string(ref)), "../"); leaves && !isRelationship {
				o.finder.report([]byte(beside), crawl.HopLink) // OpenDocument takes the file for a folder.
			}
		}
	}
}

// costOfMatching is how many bytes could be unzipped in the time that a pattern needs for one.
const costOfMatching = 4

func (o *officeFile) searchFields(text []byte) {
	o.room -= costOfMatching * int64(len(text))
	o.finder.proceed(len(text))
	for _, match := range hyperlinkField.FindAllSubmatch(text, -1) {
		o.finder.report(slices.Concat(match[1:]...), crawl.HopLink)
	}
}

func isAbsolute(ref []byte) bool {
	scheme, _, found := bytes.Cut(ref, []byte("://"))
	return found && !bytes.ContainsAny(scheme, "/?#")
}
