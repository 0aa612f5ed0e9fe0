package backlogs

import (
	"maps"
	"slices"

	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// A round takes up at most roundURLs entries and about roundBytes of their URLs, so that its links fit into the run's log.
const roundURLs, roundBytes = 8192, 1 << 20

// A Round says which entries a run wants next.
type Round struct {
	Watch
	// Reaches, unless it is nil, tells what the run's patterns and seed lists add to its Scope. The leader knows neither,
	// so it counts no rests for entries that lie only there. Such an entry is due, and is the run's own once it has been tried.
	Reaches    func(url string) bool
	Secrets    uint64 // as in Entry.Refused
	OnlyEmbeds bool
	PerHost    int             // links
	Taken      map[Key]bool    // by earlier rounds
	Full       map[string]bool // the hosts and origins at which the run has no room for links
}

// A Pick is what a round takes up, and what it leaves.
type Pick struct {
	Entries []*Entry
	Left    int64    // entries that are due
	Hosts   []string // of those, apart from the full ones
}

func (r Round) isDue(e *Entry) bool {
	hasOtherSecrets := e.Refused != 0 && e.Refused != r.Secrets
	if r.IsDoneWith(e) || isSpent(e) && !hasOtherSecrets {
		return false
	} else if r.Owns(e) {
		return e.Rest == 0 || hasOtherSecrets
	}
	return r.Reaches != nil && liesIn(e, r.Reaches)
}

// Pick returns the first entries that are due and that admits accepts. It stops if proceed reports false.
func (r Round) Pick(list List, admits func(*Entry) bool, proceed func() bool) (pick Pick) {
	atHost, more, bytes := map[string]int{}, map[string]bool{}, 0
	for e := range list.All() {
		if !proceed() {
			break
		} else if !r.isDue(e) || r.Taken[KeyOf(e)] || !admits(e) {
			continue
		}
		host, isEmbed := weburl.Host(e.Url), WayOf(e).IsEmbed()
		switch {
		case !isEmbed && (r.Full[host] || r.Full[weburl.Origin(e.Url)]):
			pick.Left++
		case len(pick.Entries) == roundURLs, bytes > roundBytes, !isEmbed && (r.OnlyEmbeds || atHost[host] == r.PerHost):
			pick.Left, more[host] = pick.Left+1, true
		default:
			if pick.Entries, bytes = append(pick.Entries, e), bytes+len(e.Url)+len(e.Via); !isEmbed {
				atHost[host]++
			}
		}
	}
	pick.Hosts = slices.Sorted(maps.Keys(more))
	return pick
}
