package capture

import (
	"bytes"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/web/links"
)

// A linked file is searched only for its own parts, such as the segments of a film: see crawl.Scope.IsLeaf.
// If it turns out to be a page of another site, the crawl wants none of its embeds either.

// leafHasParts reports whether a linked file is worth searching.
func leafHasParts(doc links.Document) bool {
	return links.IsManifest(doc.Body) || !saysHTML(doc) && !links.IsStreamed(doc.URL, doc.ContentType)
}

// warningsOfLeaf tells of a URL that was taken for a file, and serves a page. That is often a preview, behind which the file lies.
func warningsOfLeaf(x *fetch.Exchange, doc links.Document) []crawl.WarningCode {
	isPage := saysHTML(doc) && bytes.HasPrefix(bytes.TrimLeft(doc.Body, "\uFEFF \t\r\n"), []byte("<")) // Some programs call any file HTML.
	if x.Status/100 == 2 && isPage {
		return []crawl.WarningCode{crawl.WarnFileIsPage}
	}
	return nil
}

func saysHTML(doc links.Document) bool {
	return strings.Contains(strings.ToLower(doc.ContentType), "html")
}
