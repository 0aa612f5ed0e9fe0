package links

// This file decides in which encoding a style sheet is read.

import (
	"bytes"
	"strings"
	"unicode"
	"unicode/utf8"
)

// maxGuessedBytes bounds the sheets that are read in every old encoding.
const maxGuessedBytes = 1 << 20

// oldEncodings are those in which browsers of some country once read whatever named none, and koi8-r.
var oldEncodings = [...]string{
	"windows-1252", "windows-1250", "iso-8859-2", "windows-1254", "windows-1257", "windows-1251", "koi8-r", "windows-1253", "iso-8859-7",
	"windows-1255", "windows-1256", "windows-874", "shift_jis", "euc-jp", "gbk", "big5", "euc-kr",
}

// findInSheet reads a sheet as Chromium does. If nothing has named an encoding that fits its bytes, it also
// reads it as the browsers did for which the site was made.
func (f *Finder) findInSheet(sheet []byte) {
	f.charset.declare(charsetRule(sheet))
	guessed := f.charset
	if !guessed.settled && looksLikeShiftJIS(sheet) {
		guessed.declare("shift_jis")
	}
	byDefault := !f.charset.settled && f.doc.Inherited == defaultCharset
	f.charset.declare(f.doc.Inherited)
	read := f.charset
	unknown := byDefault || !read.settled || read.source == nil && read.query == nil
	if !read.settled {
		read = guessed
	}
	seen := map[string]bool{} // the references that are not ASCII
	report := func(ref []byte) {
		if !isASCII(ref) && len(seen) < maxRefs {
			seen[string(ref[:min(len(ref), maxTitleBytes)])] = true
		}
		f.reportEmbed(ref)
	}
	if byDefault && !isASCII(sheet) && (guessed.settled || utf8.Valid(sheet)) {
		f.findInSheetAs(sheet, guessed, report)
	}
	f.findInSheetAs(sheet, read, report)
	if len(seen) > 0 && unknown && !isUTF8(sheet) {
		f.findInOldSheet(sheet, seen)
	}
}

// findInOldSheet reports each name in every reading in which it could be a word. A name has too few letters for a detector
// to choose among those, and a wrong one costs only a request.
func (f *Finder) findInOldSheet(sheet []byte, seen map[string]bool) {
	if len(sheet) > maxGuessedBytes {
		f.summary.CutShort = true
		return
	}
	defer func(read charset) { f.charset = read }(f.charset)
	for _, label := range oldEncodings {
		var in charset
		if in.declare(label); !f.proceed(len(sheet)) {
			return
		}
		f.findInSheetAs(sheet, in, func(ref []byte) {
			if !isASCII(ref) && !seen[string(ref)] && couldBeWords(ref) {
				seen[string(ref)] = true
				f.reportEmbed(ref)
			}
		})
	}
}

func (f *Finder) findInSheetAs(sheet []byte, in charset, report func(ref []byte)) {
	sheet = in.toUTF8(in.unshift(sheet))
	f.charset = charset{settled: true, name: in.name} // A sheet's queries are in UTF-8, whatever it is in.
	f.findInCSS(sheet, report)
}

// couldBeWords rules out most wrong readings. They have symbols, other alphabets' letters
// within Latin words, or Latin words of accented letters alone.
func couldBeWords(name []byte) bool {
	if bytes.ContainsFunc(name, func(r rune) bool {
		return r >= utf8.RuneSelf && !unicode.In(r, unicode.Letter, unicode.Mark, unicode.Digit) && !strings.ContainsRune("№–—’　・（）", r) || r > 0xffff
	}) {
		return false
	}
	for word := range bytes.FieldsFuncSeq(name, func(r rune) bool { return !unicode.In(r, unicode.Letter, unicode.Mark) }) {
		var plain, accented, foreign int
		for _, r := range string(word) {
			switch {
			case r < utf8.RuneSelf:
				plain++
			case unicode.Is(unicode.Latin, r):
				accented++
			case r < 0x1100: // Chinese, Japanese and Korean leave no space before a Latin word.
				foreign++
			}
		}
		if foreign > 0 && plain+accented > 0 || accented > 2 && plain == 0 {
			return false
		}
	}
	return true
}
