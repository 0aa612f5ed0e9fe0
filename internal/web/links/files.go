package links

import (
	"bytes"
	"slices"

	"github.com/harborlight/fairshare/internal/crawl/urlwords"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// CallsItFile reports whether the page says that the link which is being yielded leads to a file:
// by the attributes download and type, by its text, or by a thumbnail from the same host. No site's front page is a file.
func (f *Finder) CallsItFile(url []byte) bool {
	if !f.anchor.present() || string(weburl.RequestURI(url)) == "/" {
		return false
	}
	text := f.scanner.text
	before := text[max(0, f.anchor.start-labelReach):f.anchor.start]
	after, content, _ := bytes.Cut(text[f.anchor.end:min(len(text), int(f.anchor.end)+labelReach)], []byte(">"))
	return attributesNameFile(before[bytes.LastIndexByte(before, '<')+1:]) || attributesNameFile(after) ||
		isPictureFrom(content, weburl.HostBytes(url)) || f.textNamesFile()
}

// textNamesFile reads all of a link's text, since the format often has an element of its own, as in "Minutes <span>(PDF)</span>".
func (f *Finder) textNamesFile() bool {
	const shortLabel = 40 // A longer piece behind the first is a teaser, which may well speak of a PDF.
	isFirst := true
	for text := range f.texts {
		if (isFirst || len(text) <= shortLabel) && urlwords.LabelNamesFile(text) {
			return true
		}
		isFirst = false
	}
	return urlwords.LabelNamesFile(f.nameOfIcon())
}

// isPictureFrom reports whether the content of a link begins with an img element that names a host.
func isPictureFrom(content, host []byte) bool {
	tag, isTag := bytes.CutPrefix(trimSpace(content), []byte("<"))
	tag, _, _ = bytes.Cut(tag, []byte(">"))
	return isTag && isTagName(tag, "img") && bytes.Contains(tag, slices.Concat([]byte("//"), host))
}

func attributesNameFile(attributes []byte) bool {
	if !slices.ContainsFunc(attributes, func(c byte) bool { return c|0x20 == 'w' || c|0x20 == 'y' }) { // Most have neither "download" nor "type".
		return false
	}
	for attribute := range bytes.FieldsSeq(attributes) {
		name, value, _ := bytes.Cut(attribute, []byte("="))
		kind, format, _ := bytes.Cut(bytes.Trim(value, `"'`), []byte("/"))
		if equalFold(name, "download") || equalFold(name, "type") && hasWord(kind, "application", "image", "audio", "video") && !bytes.HasSuffix(format, []byte("+xml")) {
			return true
		}
	}
	return false
}
