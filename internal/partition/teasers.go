package partition

// A site may show a newcomer only a teaser, or a notice, with the status 200. Nothing in that answer shows that a known visitor
// would get more. So at a site that gives out ids, a few pages are asked for twice. The newcomer's answer is held, neither saved
// nor committed, while a known visitor asks. It stands unless that visitor gets the same text, and twice as much. So a link that works once is not lost.
//
// None of this is in the log. A new holder chooses its pages anew, and an orderly leave saves what is held. Journal 500 has the reasons.

import (
	"math"
	"slices"
	"strings"
	"time"
	"unicode"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// A host gets firstSamples, and one more for each pagesPerSample. That bounds what a sound site's crawl loses in time.
	firstSamples, pagesPerSample = 2, 8
	// Of each kind of page the first is due as a sample, then the secondSample, and then one whenever their number has doubled.
	secondSample = 5
	// greetingLetters are what a known visitor may get beyond twice the prose, for pages that have next to none.
	greetingLetters = 80

	maxKinds                         = 16
	maxSampledHosts, sampledHostSize = 8192, 128 + 24*maxKinds
	maxNewcomersBytes                = 4 << 20
)

// HoldAny is the HoldBelow of a task whose answer is to be compared, whatever its size.
const HoldAny = math.MaxInt64

// A comparison says whether a page is asked for twice.
type comparison int

const (
	undecided  comparison = iota
	ifShortest            // only if it may be a lone notice: see mayBeNotice
	asSample
	asSuspect // its host has shown a teaser
)

// A newcomersAnswer is held while a known visitor asks for the same page.
type newcomersAnswer struct {
	result  *wire.Result
	details crawl.Details // of its request
	bytes   int
}

// A sampledHost is what the comparisons know of a host that gives out ids.
type sampledHost struct {
	pages, samples int
	kinds          []pageKind
	shortest       int64 // the bytes of a page's content; zero until there is one
	leastProse     int64 // among the pages in which that was counted
	suspects       int   // how many more pages are compared, unless another shows a teaser
}

type pageKind struct {
	key        uint64
	pages, due int
}

func (p *jars) sampledHost(name string) *sampledHost {
	key := digest(name)
	if p.sampledHosts[key] == nil {
		if p.sampledHosts == nil || len(p.sampledHosts) == maxSampledHosts {
			p.sampledHosts = map[uint64]*sampledHost{}
		}
		p.sampledHosts[key] = new(sampledHost)
	}
	return p.sampledHosts[key]
}

// kindOf tells pages apart by their first folder and their number of folders. The kinds that find no room share the last.
func (h *sampledHost) kindOf(url string) *pageKind {
	path, query, _ := strings.Cut(weburl.RequestURI(url), "?")
	path = strings.Trim(path, "/")
	first, _, inFolder := strings.Cut(path, "/")
	if !inFolder && query == "" {
		first = ""
	}
	key := digest(strings.TrimFunc(first, unicode.IsDigit)) + uint64(strings.Count(path, "/"))
	if i := slices.IndexFunc(h.kinds, func(k pageKind) bool { return k.key == key }); i >= 0 {
		return &h.kinds[i]
	} else if len(h.kinds) < maxKinds {
		h.kinds = append(h.kinds, pageKind{key: key})
	}
	return &h.kinds[len(h.kinds)-1]
}

// choose is called once for each page.
func (h *sampledHost) choose(url string) comparison {
	kind := h.kindOf(url)
	h.pages++
	if kind.pages++; kind.pages < kind.due || h.samples >= firstSamples+h.pages/pagesPerSample {
		return ifShortest
	}
	h.samples++
	kind.due = max(secondSample, 2*kind.pages)
	return asSample
}

// mayBeNotice is true of a page with under half the prose of any other so far, unless a seed links to it.
// The site may keep something from the page before, such as a search, that the seed's session lacks.
func (h *sampledHost) mayBeNotice(e crawl.Entry, prose int64) bool {
	return e.Depth > 1 && 2*prose < h.leastProse
}

// isNewcomer is true of a plain request for a page, by a visitor who lacks a session that the page's seed has.
func (p *jars) isNewcomer(now time.Time, t *task) bool {
	details := t.item.Details
	isPlain := t.checkKey == 0 && t.firstAnswer == nil && !wasTurnedAway(t) && t.item.Key() == t.item.URL && !details.IsScripted()
	return isPlain && p.lackedIDs(now, t).HasSession() && !crawl.IsNamedLikeAFile(t.item.URL) && len(chainOf(t.item.Entry).HeldIds) == 0
}

// briefComparison tells a task that is being lent which answers the holder wants to see before they are saved.
func (p *jars) briefComparison(now time.Time, t *task, lent *wire.Task) {
	if t.newcomers != nil {
		held := t.newcomers.result.Held
		lent.ProseToBeat, lent.Lead = 2*held.Prose+greetingLetters, held.Lead
		return
	} else if len(lent.Cookies) == 0 || !p.isNewcomer(now, t) {
		return
	}
	h := p.sampledHost(t.host.name)
	if h.suspects > 0 {
		t.comparison = asSuspect
	} else if t.comparison == undecided {
		t.comparison = h.choose(t.item.URL)
	}
	if lent.HoldBelow = HoldAny; t.comparison == ifShortest {
		lent.HoldBelow = max(h.shortest, 1)
	}
}

// compareVisitors takes any result, and returns the one to go on with. That is nil if the task has been queued again.
func (p *jars) compareVisitors(now time.Time, t *task, result *wire.Result) *wire.Result {
	if first := t.newcomers; first != nil {
		switch h := p.sampledHost(t.host.name); {
		case result.Outcome == wire.Outcome_ASK_AGAIN && !result.GainsNothing,
			result.Outcome == wire.Outcome_UNSENT, result.Outcome == wire.Outcome_UNRECORDED:
			return result
		case result.Outcome == wire.Outcome_CAPTURED:
			if h.suspects == 0 { // The pages before this one may be teasers.
				p.tally.warn(crawl.WarnCookiesForgotten, 1, t.item.URL)
			}
			h.suspects = maxFutile
		default:
			if result.ShowsOther { // Either may be the page, and the other a notice.
				p.tally.warn(crawl.WarnCookiesForgotten, 1, t.item.URL)
			}
			t.item.Details, result = first.details, first.result
			h.suspects = max(h.suspects-1, 0)
		}
		p.queue.releaseNewcomers(t)
	} else if t.comparison != undecided && result.Outcome == wire.Outcome_CAPTURED && p.needsSecondVisitor(now, t, result) {
		p.askAsKnownVisitor(t, result)
		return nil
	}
	return result
}

// needsSecondVisitor also notes what the newcomer's answer shows of its host.
func (p *jars) needsSecondVisitor(now time.Time, t *task, result *wire.Result) bool {
	h, held := p.sampledHost(t.host.name), result.Held
	isDue := held != nil && (t.comparison != ifShortest || h.suspects > 0 || h.mayBeNotice(t.item.Entry, held.Prose))
	if size := result.PageBytes; size > 0 && (h.shortest == 0 || size < h.shortest) {
		h.shortest = size
	}
	if held != nil && (h.leastProse == 0 || held.Prose < h.leastProse) {
		h.leastProse = max(held.Prose, 1)
	}
	warnsAnyway := isDue && (result.AsksConsent || p.mayLackSeedsState(now, t, result)) // For a wall, see consent.go.
	if isDue && !warnsAnyway && p.queue.newcomersBytes < maxNewcomersBytes {
		return true
	}
	if t.comparison == asSample { // The next of its kind takes its place.
		h.samples, h.kindOf(t.item.URL).due, t.comparison = h.samples-1, 0, ifShortest
	}
	return false
}

// askAsKnownVisitor has a visitor walk to the page (visitors.go). The seed's session would save the walk, but
// each sample would change that session for the next, and for the pages that need it.
func (p *jars) askAsKnownVisitor(t *task, result *wire.Result) {
	t.newcomers = &newcomersAnswer{result: result, details: t.item.Details, bytes: proto.Size(result)}
	p.queue.comparing, p.queue.newcomersBytes = append(p.queue.comparing, t), p.queue.newcomersBytes+t.newcomers.bytes
	t.item.Details = t.item.Details.With(crawl.InnerCookies, innerCookiesSent).With(crawl.OwnIDs, "")
	p.queue.putBack(t)
}

func (q *queue) releaseNewcomers(t *task) {
	if t.newcomers != nil {
		q.newcomersBytes -= t.newcomers.bytes
		q.comparing, t.newcomers = slices.DeleteFunc(q.comparing, func(other *task) bool { return other == t }), nil
	}
}

// saveNewcomers lets the held answers stand when the partition is about to leave its holder. The next holder would
// ask anew, and so lose the answer of a link that works once. A task that is on loan gets its own result.
func (p *results) saveNewcomers(now time.Time) {
	for _, t := range slices.Clone(p.queue.comparing) {
		left, limited := p.allowance.pagesGranted(p.counts.Saved)
		if limited && p.redirects.pages().leave(left) <= p.lender.pagesOnLoan() {
			return
		} else if !t.host.takeOut(t) {
			continue
		}
		if t.comparison == asSuspect {
			p.tally.warn(crawl.WarnCookiesForgotten, 1, t.item.URL)
		}
		p.applyResult(now, t, &wire.Result{Outcome: wire.Outcome_ASK_AGAIN, GainsNothing: true})
	}
}

// takeOut reports false unless the task was among the host's pages in hand.
func (h *host) takeOut(t *task) bool {
	if h.spare == t {
		h.spare = nil
		return true
	}
	i := slices.Index(h.pages, t)
	if i >= 0 {
		h.pages = slices.Delete(h.pages, i, i+1)
	}
	return i >= 0
}
