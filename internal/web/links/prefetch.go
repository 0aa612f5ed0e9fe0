package links

import (
	"bytes"

	"github.com/harborlight/fairshare/internal/crawl"
)

// PrefetchHop says how a URL is followed that a page only prefetches. That is done for other pages, which the scope must
// decide on, and for files that scripts will ask for later. Bundlers do not say which it is, but they name their files.
func PrefetchHop(url []byte) crawl.Hop {
	if end := bytes.IndexAny(url, "?#"); end >= 0 {
		url = url[:end]
	}
	dot := bytes.LastIndexByte(url, '.')
	if dot >= 0 && hasWord(url[dot+1:], "js", "mjs", "css", "json", "wasm", "data",
		"png", "jpg", "jpeg", "gif", "webp", "avif", "svg", "ico", "woff", "woff2", "ttf", "otf", "mp3", "mp4", "webm") {
		return crawl.HopEmbed
	}
	return crawl.HopLink
}
