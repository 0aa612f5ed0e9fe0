package renderer

import (
	"context"
	"net/url"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/renderer/browser"
	"github.com/harborlight/fairshare/internal/web/cookies"
)

// tokensIDs returns the crawl.TokensIDs for a call that sends a word from an answer to another page's session, and otherwise "".
func (j *task) tokensIDs(ctx context.Context, call browser.Miss) string {
	if call.TokenFrom == "" || !j.hasOwnSession {
		return ""
	}
	source, err := j.archive.find(ctx, call.TokenFrom)
	if err != nil || source.Crawl != j.archive.job.Crawl || source.Via == j.from.URL {
		return ""
	}
	header, _ := url.PathUnescape(source.Cookie) // The recorder has escaped it.
	own := cookies.Own(string(j.page.OwnIds)).Pairs(time.Now(), call.URL)
	ids := slices.DeleteFunc(cookies.ParsePairs(header), func(c cookies.Pair) bool { return !c.IsID() || slices.Contains(own, c) })
	if len(ids) == 0 {
		return ""
	}
	return crawl.IDsHeld + ids.String()
}
