package links

import (
	"bytes"

	"github.com/harborlight/fairshare/internal/crawl/urlwords"
)

// findInPlaylist reports the sounds and films of a plain list: M3U without a header, PLS, or RealAudio's RAM.
// A line must be a whole URL or name a file, since a server may send an error's text under such a type.
func (f *Finder) findInPlaylist(list []byte) {
	for line := range bytes.FieldsFuncSeq(list, func(r rune) bool { return r == '\n' || r == '\r' }) {
		if !f.proceed(len(line)) {
			return
		}
		line = bytes.TrimSpace(f.charset.toUTF8(line[:min(len(line), maxRefBytes)]))
		if key, value, found := bytes.Cut(line, []byte("=")); found && urlKeyOfPLS(key) {
			line = value
		} else if found && !bytes.ContainsAny(key, "/?") { // such as Title1=a.mp3
			continue
		}
		name, _, _ := bytes.Cut(line, []byte("?"))
		if isURLList(line) || UnsupportedHost(line) != nil || urlwords.IsFileName(name) {
			f.reportEmbed(line) // It leaves out comments, which begin with #.
		}
	}
}

func urlKeyOfPLS(key []byte) bool { return equalFold(bytes.TrimRight(key, "0123456789"), "file") }
