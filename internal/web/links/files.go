package links

import (
	"bytes"

	"github.com/harborlight/fairshare/internal/crawl/urlwords"
)

// CallsItFile reports whether the page says that the link which is being yielded leads to a file:
// by the attributes download and type, or by its text.
func (f *Finder) CallsItFile() bool {
	if !f.anchor.present() {
		return false
	}
	text := f.scanner.text
	before := text[max(0, f.anchor.start-labelReach):f.anchor.start]
	after, _, _ := bytes.Cut(text[f.anchor.end:min(len(text), int(f.anchor.end)+labelReach)], []byte(">"))
	return attributesNameFile(before[bytes.LastIndexByte(before, '<')+1:]) || attributesNameFile(after) || urlwords.LabelNamesFile(f.Label())
}

func attributesNameFile(attributes []byte) bool {
	for attribute := range bytes.FieldsSeq(attributes) {
		name, value, _ := bytes.Cut(attribute, []byte("="))
		kind, format, _ := bytes.Cut(bytes.Trim(value, `"'`), []byte("/"))
		if equalFold(name, "download") || equalFold(name, "type") && hasWord(kind, "application", "image", "audio", "video") && !bytes.HasSuffix(format, []byte("+xml")) {
			return true
		}
	}
	return false
}
