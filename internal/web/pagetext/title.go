package pagetext

import (
	"bytes"
	"io"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/web/links"
)

// titleBytes at the start of a page are searched.
const titleBytes = 256 << 10

// Titles finds those of saved pages as a crawl would have. The zero value is ready to use, by one goroutine.
type Titles struct{ finder links.Finder }

// Of takes the start of an HTTP response.
func (t *Titles) Of(url string, response []byte) string {
	_, header, content := fetch.ParseSaved(response, titleBytes)
	if end := bytes.Index(content, []byte("</title>")); end >= 0 { // A charset may be named a little later.
		content = content[:min(len(content), end+1<<10)]
		content = content[:bytes.LastIndexByte(content, '>')+1]
	}
	return strings.Clone(t.finder.Find(links.Document{URL: url, ContentType: header.Get("Content-Type"), Body: content}, func([]byte, crawl.Hop) {}).Title)
}

// Title is Titles.Of for one whole response.
func Title(url string, response io.Reader) string {
	start, _ := io.ReadAll(io.LimitReader(response, titleBytes))
	return TitleIn(url, start)
}

// TitleIn is Titles.Of for any goroutine.
func TitleIn(url string, start []byte) string { return new(Titles).Of(url, start) }
