// Package audit judges the record of a run against the system's promises. It shares no
// code with the system, and takes nothing on the system's word that the clients' and
// sites' records can show.
//
// A check reports a breach only where the record proves one. A call took effect somewhere
// between its sending and its answer, so each check assumes whichever moment is kindest.
// Wrong answers fail a run. Speeds are figures, unless the workload sets a bar for them.
package audit

import (
	"cmp"
	"fmt"
	"runtime"
	"slices"
	"sort"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/fairshare/lab/record"
	"github.com/harborlight/fairshare/lab/web"
	"github.com/harborlight/fairshare/lab/workload"
)

// The checks, by the names under which they are reported.
const (
	Answers     = "answers"       // the API said nothing that the contract forbids
	Finishes    = "finishes"      // every crawl was accepted and came to its end
	ExactlyOnce = "exactly once"  // each saved page has one record
	RightBytes  = "right bytes"   // which holds what the site sent for that URL to that crawl
	NothingLost = "nothing lost"  // the archive and the counts are what the site's links imply
	Warnings    = "warnings"      // say what is missing, and nothing else
	Counts      = "counts"        // never lower, never ahead of what is committed
	Durable     = "records stay"  // what one download held, all later ones hold
	Refetch     = "refetching"    // only of uncommitted work
	Fencing     = "fencing"       // one holder at a time, and no commit by an old one
	Politeness  = "politeness"    // of each crawl, and of all together
	Robots      = "robots.txt"    // read first, and obeyed
	Suspension  = "suspension"    // requests stop within two seconds
	Limits      = "limits"        // are exact, and nothing else pauses a crawl
	Slots       = "slots"         // the ceiling on open requests, and their mean
	Nodes       = "nodes survive" // none dies by itself
	Outputs     = "outputs"       // WACZ, CDXJ and WASAPI give the same pages as the WARC
	Revisits    = "revisits"      // stand for unchanged pages, and only for those
	Retries     = "retries"       // fetch no page that the retried crawl has
	Schedules   = "schedules"     // make each run, unless the last still runs
	Webhooks    = "webhooks"      // tell of each change of state, in order
	Usage       = "usage"         // never falls, and ends with exactly the crawls' pages and bytes
	Trail       = "audit trail"   // has one row for each confirmed change

	Shares   = "shares" // these seven are made only where the workload asks
	Starts   = "starts"
	Stretch  = "stretch"
	Recovery = "recovery"
	Turns    = "turns"
	Memory   = "memory"
	Progress = "progress"
)

// takesEffect is how long the contract gives a change to reach the workers.
const takesEffect = 2 * time.Second

// never is a time after the end of any run, to which durations can still be added.
const never = 100 * 365 * 24 * time.Hour

type auditor struct {
	*record.Run
	stories   []*story
	sites     [][]*story       // the crawls of each site
	parties   map[int]*commons // by host number
	addresses []*address       // that several hosts share, the busiest first
	excess    []float64        // by tick: the requests that were open beyond the cluster's slots

	mu     sync.Mutex
	checks []Check
}

// Judge audits a run.
func Judge(run *record.Run) *Report {
	a := &auditor{Run: run}
	a.open(Answers, Finishes, ExactlyOnce, RightBytes, NothingLost, Warnings, Counts, Durable, Refetch, Fencing, Politeness, Robots, Suspension, Limits, Slots, Nodes)
	a.gather()
	a.openFeatures()
	for _, surprise := range run.Surprises {
		a.breach(Answers, "%s", surprise)
	}
	for _, name := range run.Usage.Deaths {
		a.breach(Nodes, "%s died by itself", name)
	}
	each(a.stories, (*story).prepare)
	a.gatherParties()
	a.gatherAddresses()
	each(a.stories, func(s *story) {
		s.checkEnding()
		s.checkCounts()
		s.checkArchives()
		s.checkOutputs()
		s.checkRevisits()
		s.checkRun()
		s.checkEvents()
		s.checkFencing()
		s.checkConduct()
		s.checkOutages()
		s.checkWhileStoreIsAway()
	})
	a.checkAccounts()
	loads := a.checkCommons()
	report := a.measure()
	report.Loads = loads
	a.checkUnfinished(report)
	a.checkSlots(report)
	a.applyBars(report)
	report.Checks, report.Tail = a.checks, a.explainTail()
	return report
}

func each[T any](items []T, do func(T)) {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, item := range items {
		group.Go(func() error { do(item); return nil })
	}
	group.Wait()
}

func (a *auditor) open(names ...string) {
	for _, name := range names {
		a.checks = append(a.checks, Check{Name: name})
	}
}

func (a *auditor) check(name string) *Check {
	return &a.checks[slices.IndexFunc(a.checks, func(c Check) bool { return c.Name == name })]
}

func (a *auditor) breach(name, format string, args ...any) {
	const mostExamples = 5
	a.mu.Lock()
	defer a.mu.Unlock()
	check := a.check(name)
	if check.Breaches++; len(check.Examples) < mostExamples {
		check.Examples = append(check.Examples, fmt.Sprintf(format, args...))
	}
}

// gather gives each crawl its part of the log. Requests of other runs' crawls are left out.
func (a *auditor) gather() {
	byID, byName, bySite := map[string]*story{}, map[string]*story{}, map[string]int{}
	for _, c := range a.Crawls {
		s := &story{Crawl: c, auditor: a, site: c.Plan.Site.Graph(), before: byName[c.Plan.Follows]}
		a.stories, byName[c.Plan.Name] = append(a.stories, s), s
		if c.ID != "" {
			byID[c.ID] = s
		}
		domain := s.site.Domain()
		if _, ok := bySite[domain]; !ok {
			bySite[domain], a.sites = len(a.sites), append(a.sites, nil)
		}
		a.sites[bySite[domain]] = append(a.sites[bySite[domain]], s)
	}
	counts := make([]int, len(a.Log.Crawls))
	for _, r := range a.Log.Requests {
		counts[r.Crawl]++
	}
	owners, domains := make([]*story, len(counts)), make([]string, len(counts))
	for i, id := range a.Log.Crawls {
		if s := byID[id]; s != nil {
			owners[i], domains[i], s.requests = s, s.site.Domain(), make([]web.Request, 0, counts[i])
		} else if id == "" {
			a.breach(Politeness, "%d requests did not name their crawl in User-Agent", counts[i])
		}
	}
	for _, r := range a.Log.Requests {
		if s := owners[r.Crawl]; s != nil && (a.Log.Sites[r.Site] == domains[r.Crawl] || r.Ref.ThirdParty()) {
			s.requests = append(s.requests, r)
		} else if s != nil {
			s.breach(Limits, "left its scope for %s", a.Log.Sites[r.Site])
		}
	}
}

// A story is all that the record says about one crawl.
type story struct {
	*record.Crawl
	auditor *auditor
	site    *web.Graph
	before  *story // the crawl that it follows, if any

	requests []web.Request   // in order of start
	final    *record.Archive // nil if it was not downloaded
	sourceOf []int32         // for each page of final, the request that it records, or -1
	archived []bool          // for each request, whether it is such a source
	highs    []record.Progress
	changes  []change
	wanted   time.Duration // see wantedUntil

	robotsRead map[int]time.Duration // by host: when that was first served
	embedders  map[int]*commons      // by third party: the evidence of the crawl's own sites

	refetches      int
	inheritedHeads int           // of a retry, for pages that only its crawl was served
	implied        int64         // URLs that the saved pages imply
	trail          time.Duration // see measureTrail
	served         int64         // URLs that the site serves when it is well, if the crawl should have them all
	lost           int64         // those of them that the archive lacks
	outages        []outage
	usage          usage    // with the time that the site saw, and no more
	dues           usage    // as the shares are judged: see measureShares
	address        *address // or nil
	stretch        float64
	hasStretch     bool
}

// A change of terms; the first is the submission.
type change struct {
	record.Call
	workload.Terms
}

func (s *story) breach(name, format string, args ...any) {
	s.auditor.breach(name, "%s (%s) "+format, append([]any{s.Plan.Name, s.ID}, args...)...)
}

func (s *story) prepare() {
	slices.SortFunc(s.requests, func(a, b web.Request) int { return cmp.Compare(a.Start, b.Start) })
	s.robotsRead = map[int]time.Duration{}
	for _, r := range s.requests {
		if read, ok := s.robotsRead[r.Ref.Host()]; r.Ref.Class() == web.Robots && r.Status == 200 && (!ok || r.End < read) {
			s.robotsRead[r.Ref.Host()] = r.End
		}
	}
	s.archived = make([]bool, len(s.requests))
	if n := len(s.Archives); n > 0 && s.Archives[n-1].Final {
		s.final = s.Archives[n-1]
	}
	s.wanted = s.wantedUntil()
	var high record.Progress
	for _, status := range s.Statuses {
		high = highest(high, status.Progress)
		s.highs = append(s.highs, high)
	}
	s.changes = []change{{s.Submit, s.Plan.Terms}}
	for _, action := range s.Actions {
		if action.Do == workload.Patch && action.Done {
			s.changes = append(s.changes, change{action.Call, s.changes[len(s.changes)-1].With(action.Action)})
		}
	}
}

func highest(a, b record.Progress) record.Progress {
	return record.Progress{
		Saved: max(a.Saved, b.Saved), Failed: max(a.Failed, b.Failed),
		Discovered: max(a.Discovered, b.Discovered), Bytes: max(a.Bytes, b.Bytes),
	}
}

// knownAt returns the highest counts that clients had been told before t.
func (s *story) knownAt(t time.Duration) record.Progress {
	n := sort.Search(len(s.Statuses), func(i int) bool { return s.Statuses[i].Received >= t })
	if n == 0 {
		return record.Progress{}
	}
	return s.highs[n-1]
}

// askedAfter returns the first answer to a question that was sent after t.
func (s *story) askedAfter(t time.Duration) (record.Status, bool) {
	return s.firstStatus(func(status record.Status) bool { return status.Sent > t })
}

func (s *story) firstStatus(fits func(record.Status) bool) (record.Status, bool) {
	if i := slices.IndexFunc(s.Statuses, fits); i >= 0 {
		return s.Statuses[i], true
	}
	return record.Status{}, false
}

// termsAt returns what the user had last been promised at t.
func (s *story) termsAt(t time.Duration) workload.Terms {
	i := len(s.changes) - 1
	for i > 0 && s.changes[i].Received > t {
		i--
	}
	return s.changes[i].Terms
}

// boldestAt returns the boldest terms that a worker could still be acting on at t.
func (s *story) boldestAt(t time.Duration) workload.Terms {
	bold := s.termsAt(t)
	for i, c := range s.changes {
		if c.Sent <= t && (i == len(s.changes)-1 || t < s.changes[i+1].Received+takesEffect+max(c.Delay, s.changes[i+1].Delay)) {
			bold = bold.Boldest(c.Terms)
			if bold.MaxSlots != 0 && (c.MaxSlots == 0 || c.MaxSlots > bold.MaxSlots) {
				bold.MaxSlots = c.MaxSlots
			}
		}
	}
	return bold
}

// A halt is a time for which the user had stopped the crawl. resume is never, if it was for good.
type halt struct{ stop, resume record.Call }

func (s *story) halts() []halt {
	var halts []halt
	for _, action := range s.Actions {
		halted := len(halts) > 0 && halts[len(halts)-1].resume.Sent == never
		switch {
		case action.Do == workload.Resume && halted:
			halts[len(halts)-1].resume = action.Call
		case (action.Do == workload.Suspend || action.Do == workload.Cancel) && action.Done && !halted:
			halts = append(halts, halt{action.Call, record.Call{Sent: never, Received: never}})
		}
	}
	return halts
}

// wantedUntil is when the crawl can last have had a use for its site.
func (s *story) wantedUntil() time.Duration {
	ended, ok := s.firstStatus(record.Status.Ended)
	switch {
	case s.Skipped:
		return s.Submit.Sent
	case !ok:
		return never
	case ended.State == record.Finished && s.Reason == "":
		var last time.Duration
		for _, r := range s.requests {
			last = max(last, r.End)
		}
		return last
	}
	return ended.Received
}

// frozen reports whether request i may be one that a frozen worker had already begun, which
// the contract excuses. The log does not say which worker sent it. But it must have been open
// at the freeze or have arrived at the thaw, and it cannot be one whose answer was saved.
func (s *story) frozen(i int) bool {
	const slack = 500 * time.Millisecond
	r := s.requests[i]
	return !s.archived[i] && slices.ContainsFunc(s.auditor.Faults, func(f record.Fault) bool {
		return f.Do == workload.Freeze && (r.Start < f.At+slack && r.End > f.At || f.Until > 0 && r.Start > f.Until && r.Start < f.Until+slack)
	})
}

// at formats a moment of the run.
func at(t time.Duration) string { return fmt.Sprintf("%.3fs", t.Seconds()) }

// A refSet is a set of URLs of one site, at about a bit each where their numbers are dense.
type refSet struct {
	words map[web.Ref]uint64
	size  int64
}

func newRefSet() *refSet { return &refSet{words: map[web.Ref]uint64{}} }

func (s *refSet) has(r web.Ref) bool { return s.words[r>>6]&(1<<(r&63)) != 0 }

// add reports whether r is new.
func (s *refSet) add(r web.Ref) bool {
	word, bit := s.words[r>>6], uint64(1)<<(r&63)
	if word&bit != 0 {
		return false
	}
	s.words[r>>6] = word | bit
	s.size++
	return true
}

func (s *refSet) all(yield func(web.Ref) bool) {
	for high, word := range s.words {
		for low := range web.Ref(64) {
			if word&(1<<low) != 0 && !yield(high<<6|low) {
				return
			}
		}
	}
}
