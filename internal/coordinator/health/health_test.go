package health

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

// A life says what a worker reports after so long. It may return nil for no report.
type life func(time.Duration) *wire.Usage

func idle(time.Duration) *wire.Usage { return &wire.Usage{} }

func busy(time.Duration) *wire.Usage {
	return &wire.Usage{Answered: &wire.SiteAnswer{Origin: "http://news.test"}}
}

// cutOff is busy, except that it reaches no site for a time.
func cutOff(from, to time.Duration) life {
	return func(t time.Duration) *wire.Usage {
		if t < from || t >= to {
			return busy(t)
		}
		ms := (t - from).Milliseconds()
		return &wire.Usage{WebFailingMs: ms, Answered: &wire.SiteAnswer{Origin: "http://news.test", AgoMs: ms}}
	}
}

// verdictsOn runs a board for two minutes.
func verdictsOn(lives ...life) []string { return verdictsWhile(true, lives...) }

func verdictsWhile(leaderReachesStore bool, lives ...life) (verdicts []string) {
	var board Board
	start, records := time.Unix(1e9, 0), map[string]*wire.LeaseRecord{}
	for i := range lives {
		id := fmt.Sprint("w", i)
		records[id] = &wire.LeaseRecord{Lease: &wire.Lease{Id: id}}
		board.Join(start, records[id])
	}
	for t := time.Duration(0); t < 2*time.Minute; t += time.Second {
		for i, report := range lives {
			if usage := report(t); usage != nil {
				usage.Lease = fmt.Sprint("w", i)
				board.Hear(start.Add(t), usage)
			}
		}
		if leaderReachesStore {
			board.StoreWorked(start.Add(t), start.Add(t))
		} else {
			board.StoreFailed(start.Add(t))
		}
		for _, v := range board.Judge(start.Add(t)) {
			verdicts = append(verdicts, fmt.Sprint(v.Lease.Id, " ", [...]string{"barred", "readmitted", "dismissed"}[v.Action], " at ", t))
			records[v.Lease.Id].Barred, records[v.Lease.Id].Dismissed = v.Action == Bar, v.Action == Dismiss
		}
	}
	slices.Sort(verdicts)
	return verdicts
}

func TestWorkerIsBlamedOnlyWhileOthersAreWell(t *testing.T) {
	const s = time.Second
	cut := cutOff(20*s, 50*s)
	silent := func(time.Duration) *wire.Usage { return nil }
	fullDisk := func(t time.Duration) *wire.Usage { return &wire.Usage{DiskFailingMs: t.Milliseconds()} }
	lastAnswerAsTheOutageBegan := func(t time.Duration) *wire.Usage {
		usage := cutOff(21*s, time.Hour)(t)
		usage.WebFailingMs = 0
		return usage
	}
	for name, c := range map[string]struct {
		lives []life
		want  []string
	}{
		"one of three is cut off":          {[]life{cut, idle, idle}, []string{"w0 barred at 30s", "w0 readmitted at 50s"}},
		"two are, and the third is busy":   {[]life{cut, cut, busy}, []string{"w0 barred at 30s", "w0 readmitted at 50s", "w1 barred at 30s", "w1 readmitted at 50s"}},
		"two are, and the third is idle":   {[]life{cut, cut, lastAnswerAsTheOutageBegan}, nil},
		"the only worker is":               {[]life{cut}, nil},
		"all are, and one recovers late":   {[]life{cutOff(20*s, 58*s), cut, cut}, nil},
		"all are, and one stays so":        {[]life{cutOff(20*s, time.Hour), cut, cut}, []string{"w0 barred at 59s"}},
		"one has a full disk":              {[]life{fullDisk, idle, idle}, []string{"w0 barred at 10s"}},
		"one is out of touch":              {[]life{silent, idle, idle}, []string{"w0 dismissed at 5s"}},
		"most are out of touch":            {[]life{silent, silent, idle}, nil},
		"one is, while the others are cut": {[]life{silent, cutOff(0, time.Hour), cutOff(0, time.Hour)}, []string{"w0 dismissed at 5s"}},
	} {
		if got := verdictsOn(c.lives...); !slices.Equal(got, c.want) {
			t.Errorf("%s: %q, want %q", name, got, c.want)
		}
	}
}

func TestWorkerThatIsCutFromASwampedStoreIsBarredAsSoonAsAnyOther(t *testing.T) {
	const s = time.Second
	stalled := func(from, to time.Duration) life {
		return func(t time.Duration) *wire.Usage {
			if t < from || t >= to {
				return idle(t)
			}
			return &wire.Usage{StoreFailingMs: (t - from).Milliseconds()}
		}
	}
	cut := func(t time.Duration) *wire.Usage {
		usage := stalled(30*s, time.Hour)(t)
		usage.StoreUnconnected = t >= 37*s
		return usage
	}
	got := verdictsOn(cut, stalled(0, 10*s), stalled(15*s, 25*s), idle, idle, idle)
	if !slices.Equal(got, []string{"w0 barred at 40s"}) {
		t.Errorf("it was cut off at 30s: %q", got)
	}
}

func TestAWorkerIsToldOfACutOnlyWhileTheStoreServesOthersPromptly(t *testing.T) {
	for name, c := range map[string]struct {
		failingMs []int64
		probe     time.Duration
		want      bool
	}{
		"it alone is failed":         {[]int64{1500, 0, 0}, time.Millisecond, true},
		"only briefly":               {[]int64{400, 0, 0}, time.Millisecond, false},
		"most are kept waiting":      {[]int64{1500, 900, 0}, time.Millisecond, false},
		"the leader is kept waiting": {[]int64{1500, 0, 0}, 600 * time.Millisecond, false},
	} {
		var board Board
		now := time.Unix(1e9, 0)
		for i, ms := range c.failingMs {
			board.Join(now, &wire.LeaseRecord{Lease: &wire.Lease{Id: fmt.Sprint("w", i)}})
			board.Hear(now, &wire.Usage{Lease: fmt.Sprint("w", i), StoreFailingMs: ms})
		}
		board.StoreWorked(now, now.Add(c.probe))
		if got := board.CutFromStore(now.Add(c.probe), "w0"); got != c.want || board.CutFromStore(now.Add(time.Minute), "w0") {
			t.Errorf("%s: it is told so: %v, or still a minute later", name, got)
		}
	}
}

func TestAStarvedWorkerIsDismissedLater(t *testing.T) {
	var board Board
	start, dismissed := time.Unix(1e9, 0), map[string]time.Duration{}
	for _, lease := range []*wire.Lease{{Id: "a"}, {Id: "b"}, {Id: "silent"}, {Id: "starved", Starved: 1}} {
		board.Join(start, &wire.LeaseRecord{Lease: lease})
	}
	for after := time.Duration(0); after < time.Minute; after += time.Second {
		board.Hear(start.Add(after), &wire.Usage{Lease: "a"})
		board.Hear(start.Add(after), &wire.Usage{Lease: "b"})
		for _, v := range board.Judge(start.Add(after)) {
			dismissed[v.Lease.Id] = cmp.Or(dismissed[v.Lease.Id], after)
		}
	}
	if want := map[string]time.Duration{"silent": 5 * time.Second, "starved": 11 * time.Second}; !maps.Equal(dismissed, want) {
		t.Errorf("dismissed: %v, want %v", dismissed, want)
	}
}

func TestMostWorkersAreBarredIfTheirTroubleIsTheirOwn(t *testing.T) {
	waits := func(t time.Duration) *wire.Usage { return &wire.Usage{StoreFailingMs: t.Milliseconds()} }
	cut := func(t time.Duration) *wire.Usage {
		return &wire.Usage{StoreFailingMs: t.Milliseconds(), StoreUnconnected: true}
	}
	fullDisk := func(t time.Duration) *wire.Usage { return &wire.Usage{DiskFailingMs: t.Milliseconds()} }
	for name, c := range map[string]struct {
		lives []life
		at    string
	}{
		"they cannot connect":   {[]life{cut, cut, idle}, "10s"},
		"their disks are full":  {[]life{fullDisk, fullDisk, idle}, "10s"},
		"they are never served": {[]life{waits, waits, idle}, "1m9s"},
		"no worker is well":     {[]life{cut, cut, fullDisk}, ""},
	} {
		var want []string
		if c.at != "" {
			want = []string{"w0 barred at " + c.at, "w1 barred at " + c.at}
		}
		if got := verdictsOn(c.lives...); !slices.Equal(got, want) {
			t.Errorf("%s: %q, want %q", name, got, want)
		}
		if got := verdictsWhile(false, c.lives...); got != nil {
			t.Errorf("%s, in an outage: %q", name, got)
		}
	}
}

func TestIdleWorkersMustTryTheStoreOnlyWhileMostAreCutFromIt(t *testing.T) {
	var board Board
	now := time.Unix(1e9, 0)
	for cut := range 4 {
		for i := range 4 {
			usage := &wire.Usage{Lease: fmt.Sprint("w", i)}
			if i < cut {
				usage.StoreFailingMs, usage.StoreUnconnected = 5000, true
			}
			board.Join(now, &wire.LeaseRecord{Lease: &wire.Lease{Id: usage.Lease}})
			board.Hear(now, usage)
		}
		board.StoreWorked(now, now)
		if board.Judge(now); board.MustTryStore() != (cut > 2) {
			t.Errorf("with %d of 4 workers cut off, the others must try the store: %v", cut, board.MustTryStore())
		}
	}
}
