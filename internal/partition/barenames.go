package partition

// A seed that was a bare name is tried by https. If that gets no response, its twin by http becomes a seed too.
// The first keeps its tries, since its trouble may pass, and http may do no more than redirect to it.

import (
	"strings"
	"time"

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

func (p *hosts) tryByHTTP(t *task, f *wire.Failure) {
	if f.Status == 0 && f.Kind != wire.Failure_NO_SUCH_NAME && !p.history.hasAnswered(weburl.Origin(t.item.URL)) {
		p.addTwin(t.item.Entry)
	}
}

// alone is the SchemeGuessed of a twin that stands in for a URL which was given up unasked.
const alone = "alone"

// mayLeaveToTwin is true of a URL that has failed only once its own twin is saved, since that does not stand alone.
func (p *hosts) mayLeaveToTwin(t *task) bool {
	return p.servedByOtherScheme(t.item.Entry) && !p.history.hasAnswered(ledBackKey(t.item.URL)) && (!t.failures.Failed() || p.history.hasAnswered(twinKey(otherScheme(t.item.Entry))))
}

// twinKey is the name under which history remembers that a twin was served. Most are front pages, and need no name of their own.
func twinKey(url string) string { return seedKey(strings.TrimSuffix(url, "/")) }

// Under these names history remembers that a URL was left to its twin, and that a seed's redirects have led back to a URL before that.
func leftKey(url string) string    { return "left " + url }
func ledBackKey(url string) string { return "led back " + url }

// noteTwin remembers that a twin has stood in for its bare name. It has unless it redirects to https at the same host.
func noteTwin(h *history, e crawl.Entry, result *wire.Result) {
	guessed := e.Details.Get(crawl.SchemeGuessed)
	if guessed == "" || !strings.HasPrefix(e.URL, "http:") {
		return
	}
	for link := range crawl.Links(result.Links).Each() {
		if link.Hop == crawl.HopRedirect && weburl.Host(string(link.URL)) == weburl.Host(e.URL) && strings.HasPrefix(string(link.URL), "https:") {
			return
		}
	}
	h.noteAnswer(seedKey(weburl.Origin(e.URL)))
	if guessed != alone {
		h.noteAnswer(twinKey(e.URL))
	}
}

// leaveToTwin gives a bare name up by one scheme. It may have been another seed that has shown the other to work.
func (p *hosts) leaveToTwin(now time.Time, t *task) {
	e := t.item.Entry
	if t.failures.Failed() { // Otherwise its twin stands alone, and says so itself.
		p.history.noteAnswer(leftKey(e.URL))
	}
	e.Details = e.Details.With(crawl.SchemeGuessed, alone)
	p.addTwin(e)
	p.tally.fail(now, t, crawl.FailScheme, "the site answers by the other scheme")
}

// returnFromTwin has that URL fetched after all if its twin's redirects lead back to it, by any way.
func (p *hosts) returnFromTwin(e crawl.Entry, result *wire.Result) {
	if !e.IsSeed() {
		return
	}
	for link := range crawl.Links(result.Links).Each() {
		if link.Hop != crawl.HopRedirect {
			continue
		}
		switch target := string(link.URL); {
		case e.Details.Get(crawl.SchemeGuessed) == alone && target == otherScheme(e), p.history.hasAnswered(leftKey(target)):
			p.intake.admitToRefetch(e.Follow(link), alone)
		case e.IsTarget() && strings.HasPrefix(target, "https:") && !p.history.hasAnswered(weburl.Origin(target)):
			p.history.noteAnswer(ledBackKey(target))
		}
	}
}

// addTwin does nothing unless the entry is a bare name's by https.
func (p *hosts) addTwin(e crawl.Entry) {
	if twin := otherScheme(e); strings.HasPrefix(twin, "http:") {
		var links crawl.LinksBuilder
		links.AddLink(crawl.Link{URL: []byte(twin), Hop: crawl.HopRedirect, Details: e.Details})
		p.intake.Admit(e, links.Links())
	}
}

// servedByOtherScheme reports whether only the origin of a bare name's twin has served a seed. That is never true of both twins in turn.
func (p *hosts) servedByOtherScheme(e crawl.Entry) bool {
	twin := otherScheme(e)
	return twin != "" && p.history.hasAnswered(seedKey(weburl.Origin(twin))) && !p.history.hasAnswered(seedKey(weburl.Origin(e.URL)))
}
