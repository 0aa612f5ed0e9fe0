package backlogs

// Suppose that run A leaves a link in the backlog, run B saves it, and a user deletes B. The link must be listed again, and no saved page
// may show it. So a link that a watch has no need to list, because another crawl has the page, stays as a claim in a second list.
// Runs do not read that list until a crawl leaves the collection.
//
// A claim is the knowledge of the crawl that found the link, and ends when that crawl leaves. A run makes no claim for what it finds and saves
// itself, or skips for the sake of an earlier run of its watch. So users who delete old runs do not have those runs' pages fetched again.

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// maxClaims and maxClaimBytes bound the claims of one backlog. The oldest go first.
const maxClaims, maxClaimBytes = 100_000, 32 << 20

// gone stands in an entry for a crawl that has left the collection. A link whose finder and saver are both gone is forgotten,
// in whichever order the backlog hears of them. A link that nobody has saved outlasts its finder.
const gone = "-"

// Skipped returns the note by which a run tells its backlog of a page's links that it has left to a crawl which is no run of its watch.
func Skipped(page crawl.Entry, links crawl.Links) []*wire.HeldPage {
	if len(links) == 0 {
		return nil
	}
	return []*wire.HeldPage{{Url: page.URL, Path: page.Path, Depth: page.Depth, Seed: page.Seed, Links: links}}
}

// claim notes that a link is not listed because a crawl has its page. The crawl is "" if it may be any.
func (m *merger) claim(e *Entry, savedIn string) {
	if e.GetFoundIn() == "" || e.FoundIn == gone || WayOf(e).IsEmbed() || !m.TookUp && len(e.Waiting) == 0 { // A page keeps its embeds when their crawl leaves.
		return
	}
	e = proto.CloneOf(e)
	e.SavedIn, e.SavedAt, e.Failures, e.Rest, e.Refused = savedIn, 0, 0, 0, 0
	m.claims = m.claims.With(e)
}

func isForgotten(e *Entry) bool { return e.FoundIn == gone && e.SavedIn == gone }

// WithClaims returns the claims of a backlog after some more. Of two for one link the older stays, unless the newer names the crawl that has saved it.
func WithClaims(claims, more List) List {
	fresh := map[Key]*Entry{}
	for e := range more.All() {
		if fresh[KeyOf(e)] == nil {
			fresh[KeyOf(e)] = e
		}
	}
	next, count := make(List, 0, len(claims)+len(more)), 0
	for raw := range claims.encoded() {
		if key, _ := raw.glance(); fresh[key].GetSavedIn() == "" {
			delete(fresh, key)
			next, count = protowire.AppendBytes(next, raw), count+1
		}
	}
	for raw := range more.encoded() {
		if key, _ := raw.glance(); fresh[key] != nil {
			next, count = next.With(fresh[key]), count+1
			delete(fresh, key)
		}
	}
	for ; count > maxClaims || len(next) > maxClaimBytes; count-- {
		_, n := protowire.ConsumeBytes(next)
		next = next[n:]
	}
	return next
}

// Reopen returns a backlog and its claims after some crawls have left the collection. The links whose pages may have left are at the list's end.
// A run looks each up before it asks for it, so a claim that is reopened in vain costs no request.
func Reopen(list, claims List, leavers []string) (nextList, nextClaims List) {
	left := map[string]bool{}
	for _, id := range leavers {
		left[id] = true
	}
	var reopened []*Entry
	isOpen := map[Key]bool{}
	for e := range claims.All() {
		switch {
		case left[e.FoundIn]:
		case e.SavedIn == "" || left[e.SavedIn]:
			e.SavedIn, isOpen[KeyOf(e)], reopened = gone, true, append(reopened, e)
		default:
			nextClaims = nextClaims.With(e)
		}
	}
	for e := range list.All() {
		if e.SavedAt != 0 && isOpen[KeyOf(e)] {
			continue
		} else if delete(isOpen, KeyOf(e)); left[e.FoundIn] {
			e.FoundIn = gone
		}
		if !isForgotten(e) {
			nextList = nextList.With(e)
		}
	}
	for _, e := range reopened {
		if isOpen[KeyOf(e)] {
			nextList = nextList.With(e)
		}
	}
	return nextList, nextClaims
}
