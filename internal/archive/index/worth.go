package index

// This file has the one order of captures. Replay, only_new and the downloads of retries all ask it whether one may stand for another.

import (
	"net/http"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/urlwords"
)

// Worth is how much a capture has of what its site keeps at the URL.
type Worth int

// The order, from the worst.
const (
	Unanswered Worth = iota // given up, or a redirect of our own making
	Refused                 // an error that may pass, or a bot filter's test
	Missing                 // any other error
	Diverted                // a redirect that may change, as to a page for signing in
	Moved                   // a redirect that will not
	Doubtful                // a success that looks like a notice in place of what was asked for
	Cut                     // a success without all of its body
	Whole
)

// Worth goes by the entry alone, to which a parked domain or a paywall looks whole.
func (e *Entry) Worth() Worth {
	switch {
	case e.Failure != "", e.Kind == KindAlias:
		return Unanswered
	case e.Kind == KindChallenge, crawl.IsWorthARetry(int(e.Status)):
		return Refused
	case e.Status == http.StatusMovedPermanently, e.Status == http.StatusPermanentRedirect:
		return Moved
	case e.Status/100 == 3:
		return Diverted
	case e.Status/100 != 2:
		return Missing
	case e.Kind == KindNotice, e.IsEmbed() && e.IsHTML() && crawl.IsNamedLikeAFile(e.URL):
		return Doubtful
	case e.Truncated != "":
		return Cut
	}
	return Whole
}

// StandsFor reports whether the entry answers the same request as another, and is no worse.
func (e *Entry) StandsFor(other *Entry) bool {
	own, theirs := e.Worth(), other.Worth()
	return e.Name() == other.Name() && (own > theirs || own == theirs && (own != Cut || e.Bytes >= other.Bytes))
}

// IsGuess reports whether the entry is an alias that no parameter of its URL accounts for.
// Earlier releases stored those for pages that only looked alike.
func (e *Entry) IsGuess() bool { return e.Kind == KindAlias && urlwords.Sessionless(e.URL) == e.URL }
