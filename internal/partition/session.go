package partition

import (
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/urlwords"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/wire"
)

// watchSession notices a session that has ended without an error: a site's seed offered only to sign out, and a later page offers only to sign in.
func (p *tally) watchSession(e crawl.Entry, result *wire.Result) {
	if !p.spec.HasSession() || e.IsEmbed() || result.Status/100 != 2 {
		return
	}
	key, signsOut := "signed in at "+weburl.Origin(e.URL), result.Skips[string(crawl.SkipAction)] > 0
	switch {
	case signsOut && e.IsSeed() && !offersToSignIn(result.Links):
		p.history.noteAnswer(key)
	case !signsOut && p.history.hasAnswered(key) && offersToSignIn(result.Links):
		p.warn(crawl.WarnSessionEnded, 1, e.URL)
	}
}

// offersToSignIn looks only at the top of a page, since the holder's time is not charged to the crawl.
func offersToSignIn(links crawl.Links) bool {
	room := 16 << 10
	for url, hop := range links.All() {
		if room -= len(url); room < 0 || hop == crawl.HopLink && urlwords.SignsIn(url) {
			return room >= 0
		}
	}
	return false
}
