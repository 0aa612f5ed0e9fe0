package pipeline

// A retry has the cookies that the old crawl had sent. The site may have forgotten their ids since, and may then say so in place of
// a page that any stranger gets. So a URL is first asked for without ids, and an answer for those stands only if it is the better one.
// Once the site deletes an old cookie, the URL gets none.

import (
	"net/http"
	"slices"
	"strconv"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/partition"
	"github.com/harborlight/fairshare/internal/web/capture"
	"github.com/harborlight/fairshare/internal/web/cookies"
	"github.com/harborlight/fairshare/internal/wire"
)

// The values of crawl.OldCookies. It may also be the size of a stranger's page, while that is compared with the one for all.
const allOldCookies, noOldIDs, noOldCookies, noStrangersPage = "all", "plain", "none", "0"

// minGainBytes is more than a notice or a greeting adds to a page.
const minGainBytes = 256

// oldCookies returns those of the old crawl's that a task gets, and those that it goes without so far. Fresh ones take their namesakes' places.
func oldCookies(retry *crawl.Retry, task *wire.Task, fresh cookies.Pairs) (sent, held cookies.Pairs) {
	e := partition.EntryOf(task)
	state := e.Details.Get(crawl.OldCookies)
	if task.Robots || state == noOldCookies {
		return nil, nil
	}
	for _, pair := range cookies.ParsePairs(retry.WayTo(e).Cookie).Without(fresh) {
		if pair.IsID() && (state == "" || state == noOldIDs) && e.Details.Get(crawl.Method) == "" { // A POST is not sent twice.
			held = append(held, pair)
		} else {
			sent = append(sent, pair)
		}
	}
	return sent, held
}

// betterOldCookies returns the crawl.OldCookies with which to ask again, or "".
func (r *response) betterOldCookies() string {
	details := crawl.Details(r.task.Details)
	state := details.Get(crawl.OldCookies)
	isSet := func(pair cookies.Pair) bool {
		return slices.ContainsFunc(r.cookies, func(c *wire.Cookie) bool { return c.Name == pair.Name && c.ExpiresUnix != 0 })
	}
	isDeleted := func(pair cookies.Pair) bool {
		return !isSet(pair) && slices.ContainsFunc(r.cookies, func(c *wire.Cookie) bool { return c.Name == pair.Name })
	}
	isSentAway := r.Status/100 == 3 && r.Status != http.StatusNotModified && !capture.IsPermanent(r.Status)
	strangers, err := strconv.Atoi(state)
	switch {
	case details.Get(crawl.Method) != "":
	case slices.ContainsFunc(r.oldSent, isDeleted):
		return noOldCookies
	case state == noStrangersPage && r.Status == http.StatusNotFound:
	case err == nil:
		if size := len(r.text()); r.Status != http.StatusOK || cookies.AreWanted(r.Status, r.text) || size <= strangers+minGainBytes && (size > 0 || r.BodySize() == 0) {
			return noOldIDs
		}
	case state != "" || len(r.oldHeld) == 0:
	case isSentAway || cookies.AreWanted(r.Status, r.text):
		return allOldCookies
	case r.Status == http.StatusNotFound:
		return noStrangersPage
	// A site that gives any stranger the same kinds of id has given the old crawl nothing more.
	case r.Status == http.StatusOK && len(slices.DeleteFunc(slices.Clone(r.oldHeld), isSet)) > 0 && len(r.text()) > 0:
		return strconv.Itoa(len(r.text()))
	}
	return ""
}
