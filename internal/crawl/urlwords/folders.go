package urlwords

import (
	"bytes"

	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// MemberFolder returns the start of a URL's path if that may be a member's folder, such as /choir or /sites/choir.
func MemberFolder(url []byte) []byte {
	_, _, path := weburl.Split(url)
	end := 0
	for segment := range bytes.SplitSeq(path[min(1, len(path)):], []byte("/")) {
		end += len("/") + len(segment)
		isFile := end == len(path) && bytes.IndexByte(segment, '.') >= 0
		isLanguage := len(segment) == len("en") || len(segment) == len("en-gb") && (segment[2] == '-' || segment[2] == '_')
		switch word := senseOf(segment); {
		case isLanguage, word.has(members):
		case len(segment) == 0, isFile, word.has(entrance):
			return nil
		default:
			return path[:end]
		}
	}
	return nil
}
