package partition

// A seed that was a bare name is tried by https. If that gets no response, its twin by http becomes a seed too.
// The first keeps its tries, since its trouble may pass, and http may do no more than redirect to it.

import (
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/wire"
)

// otherScheme returns the twin of a bare name's URL, and "" for any other entry.
func otherScheme(e crawl.Entry) string {
	if e.Details.Get(crawl.SchemeGuessed) == "" {
		return ""
	}
	if rest, secure := strings.CutPrefix(e.URL, "https"); secure {
		return "http" + rest
	}
	return "https" + strings.TrimPrefix(e.URL, "http")
}

func (p *Partition) tryByHTTP(t *task, f *wire.Failure) {
	if f.Status == 0 && f.Kind != wire.Failure_NO_SUCH_NAME && !p.history.hasAnswered(weburl.Origin(t.item.URL)) {
		p.addTwin(t)
	}
}

// addTwin does nothing unless the task is a bare name's by https.
func (p *Partition) addTwin(t *task) {
	if twin := otherScheme(t.item.Entry); strings.HasPrefix(twin, "http:") {
		var links crawl.LinksBuilder
		links.AddLink(crawl.Link{URL: []byte(twin), Hop: crawl.HopRedirect, Details: t.item.Details})
		p.frontier.Add(t.item.Entry, links.Links())
	}
}

// servedByOtherScheme reports whether only the origin of a bare name's twin has served a seed. That is never true of both twins in turn.
func (p *Partition) servedByOtherScheme(e crawl.Entry) bool {
	twin := otherScheme(e)
	return twin != "" && p.history.hasAnswered(seedKey(weburl.Origin(twin))) && !p.history.hasAnswered(seedKey(weburl.Origin(e.URL)))
}
