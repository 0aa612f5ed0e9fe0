package partition

import (
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/cookies"
	"github.com/harborlight/fairshare/internal/wire"
)

// jars holds the crawl's cookies, and decides which cookies and ids each request carries. The main jar has those
// of seeds, of robots.txt and of a signed-in session. Inner cookies are those that other pages have set.
// Invariant: inner cookies go only to a URL that has turned away a request without them.
type jars struct {
	jarsNeeds

	cookies      cookies.Jar
	innerCookies cookies.Jar
	openHosts    map[uint64]bool         // by digest: see noteIfOpen
	sampledHosts map[uint64]*sampledHost // likewise: see teasers.go
}

// jarsNeeds is all that jars may use of the rest of the partition.
type jarsNeeds struct {
	*common
	queue     *queue     // owned by hosts
	redirects *redirects // owned by chains

	tally interface {
		warn(code crawl.WarningCode, n int64, exampleURL string) *wire.Warning
	}
	triage interface {
		isStillAllowed(url string) bool
	}
}
