package capture

import (
	"strings"

	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/web/links"
	"github.com/harborlight/fairshare/internal/web/novelty"
)

// isChallenge reports whether a document that has been searched is a bot filter's test, although its status is that of a success.
func (s *searcher) isChallenge(x *fetch.Exchange, doc links.Document, found *Found) bool {
	if x.Status/100 != 2 || !strings.Contains(strings.ToLower(doc.ContentType), "html") {
		return false
	} else if found.Sketch != nil {
		return found.Sketch.IsChallenge()
	}
	outline := novelty.Outline{Body: doc.Body, Header: x.Header, Links: found.Links, IsHTML: true, NeedsBrowser: found.NeedsBrowser}
	if !outline.MayBeChallenge() {
		return false
	}
	s.sketcher.Begin(doc.URL)
	doc.Reader = &s.sketcher
	s.finder.Find(doc, s.sketcher.Link)
	return s.sketcher.End(outline).IsChallenge()
}
