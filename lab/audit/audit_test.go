package audit

import (
	"cmp"
	"encoding/json"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/lab/record"
	"github.com/harborlight/fairshare/lab/web"
	"github.com/harborlight/fairshare/lab/workload"
)

// A scene is a flawless record of three crawls: c has a site to itself, and the others take turns at one.
// c's requests are the first of the log, 200 ms apart: robots.txt, and then its pages in order.
type scene struct {
	*model
	c     *record.Crawl
	final *record.Archive
}

func newScene() scene {
	m := newModel(10, time.Minute)
	polite := workload.Terms{Delay: 100 * ms}
	m.crawl(workload.Crawl{Site: web.Site{Name: "own", Pages: 40, LatencyMS: 100, Private: 7, Redirects: 9, Images: 11}, Terms: polite}, 200*ms)
	for i := range time.Duration(2) {
		m.crawl(workload.Crawl{At: i * 200 * ms, Site: web.Site{Name: "shared", Pages: 15, LatencyMS: 100}, Terms: polite}, 400*ms)
	}
	return scene{m, m.Crawls[0], m.Crawls[0].Archives[1]}
}

func (s scene) shift(request int, by time.Duration) {
	s.Log.Requests[request].Start += by
	s.Log.Requests[request].End += by
}

// recount changes every answer about c.
func (s scene) recount(change func(*record.Progress)) {
	for i := range s.c.Statuses {
		change(&s.c.Statuses[i].Progress)
	}
}

// inTakeover is a time at which c makes no requests and has takeoverAfter pages saved.
const inTakeover = 5 * time.Second

func TestFlawlessRecordPasses(t *testing.T) {
	if report := Judge(&newScene().Run); !report.Passed() {
		t.Fatal(report)
	}
}

func TestOnlyARestartOfAllCoordinatorsExcusesWaitingForTheStore(t *testing.T) {
	const second = time.Second
	for name, test := range map[string]struct {
		do           string
		nodes        []string
		at, answered time.Duration
		excused      bool
	}{
		"all restart":              {workload.Kill, []string{"c0", "c1"}, second, 28 * second, true},
		"slow after the store":     {workload.Kill, []string{"c0", "c1"}, second, 30 * second, false},
		"slow before the restart":  {workload.Kill, []string{"c0", "c1"}, 11 * second, 21 * second, false},
		"restart before the store": {workload.Kill, []string{"c0", "c1"}, -5 * second, 21 * second, false},
		"one restarts":             {workload.Kill, []string{"c0"}, second, 21 * second, false},
		"all freeze":               {workload.Freeze, []string{"c0", "c1"}, second, 21 * second, false},
	} {
		s := newScene()
		s.Usage.Processes = []record.Process{{Name: "c0", Role: record.Coordinator}, {Name: "c1", Role: record.Coordinator}}
		s.Faults = append(s.Faults, record.Fault{At: -second, Until: 20 * second, Do: workload.Cut, Nodes: []string{workload.TheStore}},
			record.Fault{At: test.at, Until: test.at + 2*second, Do: test.do, Nodes: test.nodes})
		s.c.Submit.Received = test.answered
		if answers := Judge(&s.Run).Checks[0]; (answers.Breaches == 0) != test.excused {
			t.Errorf("%s: %+v", name, answers)
		}
	}
}

func TestEachBrokenPromiseIsCaught(t *testing.T) {
	for _, test := range []struct {
		name, check, says string
		doctor            func(scene)
	}{
		{"forbidden answer", Answers, "500", func(s scene) { s.Surprises = []string{"500"} }},
		{"node dies", Nodes, "w3", func(s scene) { s.Usage.Deaths = []string{"w3"} }},
		{"never accepted", Finishes, "neither", func(s scene) { s.Crawls = append(s.Crawls, &record.Crawl{Plan: s.c.Plan}) }},
		{"never finishes", Finishes, "had not finished", func(s scene) { s.c.CutOff = true }},
		{"cancelled unasked", Finishes, "unasked", func(s scene) { s.c.Statuses[len(s.c.Statuses)-1].State = record.Cancelled }},

		{"page twice", ExactlyOnce, "more than one", func(s scene) { s.final.Pages[30] = s.final.Pages[29] }},
		{"uncounted record", ExactlyOnce, "but only", func(s scene) { s.c.Archives[0].Pages = s.final.Pages[:15] }},
		{"damaged body", RightBytes, "body", func(s scene) { s.final.Pages[30].Intact = false }},
		{"truncated body", RightBytes, "truncated", func(s scene) { s.final.Pages[30].Truncated = true }},
		{"another URL's body", RightBytes, "never sent", func(s scene) { s.final.Pages[30].Receipt = s.final.Pages[31].Receipt }},
		{"another crawl's record", RightBytes, "never sent", func(s scene) { s.Crawls[1].Archives[1].Pages[12] = s.Crawls[2].Archives[1].Pages[12] }},
		{"malformed archive", RightBytes, "malformed", func(s scene) { s.final.Flaws = []string{"cut short"} }},

		{"URL lost, with counts to match", NothingLost, "finished without", func(s scene) {
			s.final.Pages = s.final.Pages[:len(s.final.Pages)-1]
			last := s.c.Last()
			s.recount(func(p *record.Progress) {
				p.Saved, p.Discovered = min(p.Saved, last.Saved-1), min(p.Discovered, last.Discovered-1)
			})
		}},
		{"links committed without their page", NothingLost, "imply", func(s scene) {
			s.c.Reason = "max_pages"
			s.recount(func(p *record.Progress) { p.Discovered += 5 })
		}},
		{"page that nothing links to", NothingLost, "no saved page links", func(s scene) { s.final.Pages[30].Ref = web.NewRef(web.Image, 0, 3) }},
		{"URL given up", NothingLost, "gave up", func(s scene) { s.recount(func(p *record.Progress) { p.Failed++ }) }},
		{"counts do not add up", NothingLost, "finished with {", func(s scene) { s.recount(func(p *record.Progress) { p.Discovered++ }) }},
		{"passing error saved after many tries", NothingLost, "settled", func(s scene) {
			s.final.Pages[30].Status, s.Log.Requests[31].Status = 503, 503
			for try := range time.Duration(5) {
				s.serve(0, s.final.Pages[30].Ref, inTakeover+try*200*ms).Status = 503
			}
		}},
		{"warning without cause", Warnings, "lacks nothing", func(s scene) { s.c.Warnings = []record.Warning{{Code: "host_given_up"}} }},
		{"truncated without a warning", Warnings, "cut short", func(s scene) { s.c.Plan.MaxBodyBytes, s.final.Pages[30].Truncated = 9, true }},
		{"host hammered while down", Politeness, "was down", func(s scene) {
			for try := range time.Duration(mostProbes + 1) {
				s.serve(0, web.Seed, time.Minute+try*9*time.Second).Troubled = true
			}
		}},
		{"no start while the store is away", Answers, "did not start", func(s scene) {
			s.Faults = append(s.Faults, record.Fault{At: -time.Second, Until: 20 * time.Second, Do: workload.Cut, Nodes: []string{workload.TheStore}})
			s.c.Submit.Received = 21 * time.Second
		}},
		{"garbage never collected", Durable, "no garbage", func(s scene) { s.Workload.Judge.Collected = true }},

		{"saved falls", Counts, "after", func(s scene) { s.c.Statuses[15].Saved -= 2 }},
		{"discovered falls", Counts, "after", func(s scene) { s.c.Statuses[15].Discovered = 30 }},
		{"finished is undone", Counts, "after it was finished", func(s scene) { s.c.Statuses[len(s.c.Statuses)-1].State = record.Running }},
		{"count ahead of a download", Counts, "a download", func(s scene) { s.c.Archives[0].Pages = s.final.Pages[:9] }},
		{"counted page lost and fetched again", Counts, "had been served", func(s scene) { s.c.Statuses[takeoverAfter].Saved++ }},
		{"record replaced by a later fetch", Durable, "gone", func(s scene) { s.c.Archives[0].Pages[3].Receipt.Serial = 999 }},
		{"saved page fetched again", Refetch, "saved already", func(s scene) { s.serve(0, s.final.Pages[3].Ref, inTakeover) }},
		{"any refetch, where none is allowed", Refetch, "twice", func(s scene) {
			s.Workload.Judge.NoRefetch = true
			s.serve(0, s.final.Pages[takeoverAfter].Ref, inTakeover)
		}},

		{"two holders of one token", Fencing, "both", func(s scene) { s.c.Holders[5].Worker = "other" }},
		{"token goes back", Fencing, "after", func(s scene) {
			s.c.Holders[30] = record.Holder{Call: s.c.Holders[30].Call, Lease: s.final.Leases[0], Worker: s.c.Holders[0].Worker}
		}},
		{"old holder goes on fetching and committing", Fencing, "served at", func(s scene) { s.final.Pages[30].Lease = 0 }},
		{"old holder commits late what it fetched in time", Fencing, "had saved only", func(s scene) {
			s.shift(takeoverAfter+1, -takeoverTakes)
			s.final.Pages[takeoverAfter].Lease = 0
			s.c.Statuses[takeoverAfter+1].Saved--
		}},
		{"fencing never tested", Fencing, "no frozen worker", func(s scene) { s.Workload.Judge.Fenced = true }},

		{"rest a millisecond short", Politeness, "its own", func(s scene) { s.shift(5, -ms) }},
		{"two connections", Politeness, "its own", func(s scene) {
			s.c.Plan.Delay = 0
			s.shift(5, -101*ms)
		}},
		{"bold long after a patch", Politeness, "its own", func(s scene) {
			s.c.Actions = []record.Action{{Call: instant(time.Second), Action: workload.Action{Do: workload.Patch, DelayMS: workload.Setting{Given: true, Value: 150}}, Done: true}}
		}},
		{"two polite crawls crowd one host", Politeness, "all crawls together", func(s scene) { s.shift(len(s.Log.Requests)-5, -ms) }},
		{"Retry-After ignored", Politeness, "retry after", func(s scene) { s.Log.Requests[5].Status = 429 }},
		{"nameless request", Politeness, "User-Agent", func(s scene) { s.Log.Crawls[2] = "" }},
		{"forbidden page", Robots, "forbidden", func(s scene) { s.serve(0, web.NewRef(web.Private, 0, 6), inTakeover) }},
		{"page before robots.txt", Robots, "before", func(s scene) { s.shift(0, inTakeover) }},
		{"page after robots.txt failed", Robots, "before", func(s scene) { s.Log.Requests[0].Status = 500 }},
		{"Crawl-delay ignored", Robots, "Crawl-delay", func(s scene) {
			s.c.Plan.Site.CrawlDelayS = 1
			s.Log.Sites[0] = s.c.Plan.Site.Domain()
		}},
		{"goes on while suspended", Suspension, "was stopped", func(s scene) {
			s.c.Actions = []record.Action{
				{Call: instant(time.Second), Action: workload.Action{Do: workload.Suspend}, Done: true},
				{Call: instant(3100 * ms), Action: workload.Action{Do: workload.Resume}, Done: true},
			}
		}},

		{"max_pages passed", Limits, "max_pages", func(s scene) { s.c.Plan.MaxPages = 30 }},
		{"max_pages not reached", Limits, "max_pages", func(s scene) { s.c.Plan.MaxPages, s.c.Reason = 100, "max_pages" }},
		{"max_slots passed", Limits, "max_slots", func(s scene) {
			s.c.Plan.Terms = workload.Terms{Weight: 1, Connections: 4, MaxSlots: 1}
			s.shift(5, -101*ms)
		}},
		{"paused without cause", Limits, "paused", func(s scene) { s.c.Statuses[9].State = record.Paused }},
		{"paused below max_frontier", Limits, "pending", func(s scene) { s.c.Plan.MaxFrontier, s.c.Reason = 100, "max_frontier" }},
		{"out of scope", Limits, "scope", func(s scene) { s.serve(0, web.Seed, inTakeover).Site = 1 }},
		{"too much memory", Memory, "513 MiB", func(s scene) {
			s.Workload.Judge.Memory, s.Workload.Cluster.MemoryMiB = true, 512
			s.Usage.Processes = []record.Process{{Role: record.Worker, PeakRSS: 513 << 20}}
		}},
		{"bar with nothing to judge", Shares, "no crawl", func(s scene) { s.Workload.Judge.Share5m = 0.9 }},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newScene()
			test.doctor(s)
			report := Judge(&s.Run)
			for _, check := range report.Checks {
				if check.Name == test.check && slices.ContainsFunc(check.Examples, func(e string) bool { return strings.Contains(e, test.says) }) {
					return
				}
			}
			t.Errorf("want a breach of %q that says %q, got\n%v", test.check, test.says, report)
		})
	}
}

func TestWhatTheContractAllowsPasses(t *testing.T) {
	for name, doctor := range map[string]func(scene){
		"uncommitted page fetched again": func(s scene) { s.serve(0, s.final.Pages[takeoverAfter].Ref, inTakeover) },
		"lower count in a call that overlapped": func(s scene) {
			s.c.Statuses[15].Sent, s.c.Statuses[15].Progress = s.c.Statuses[13].Sent, s.c.Statuses[13].Progress
		},
		"hang-up noticed late": func(s scene) {
			r := s.serve(0, s.final.Pages[takeoverAfter].Ref, inTakeover)
			r.Aborted, r.End = true, s.Log.Requests[takeoverAfter+1].Start+10*ms
		},
		"request of a worker that has just thawed": func(s scene) {
			thaw := s.Log.Requests[30].Start
			s.Faults = append(s.Faults, record.Fault{Do: workload.Freeze, At: inTakeover, Until: thaw})
			s.serve(0, s.final.Pages[takeoverAfter].Ref, thaw+ms)
		},
		"bolder after a patch": func(s scene) {
			s.c.Actions = []record.Action{{Call: instant(500 * ms), Action: workload.Action{Do: workload.Patch, DelayMS: workload.Setting{Given: true, Value: 50}}, Done: true}}
			s.shift(5, -50*ms)
		},
		"shared host used as its boldest crawl would": func(s scene) {
			s.Crawls[1].Plan.Delay = 50 * ms
			s.shift(len(s.Log.Requests)-5, -50*ms)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScene()
			doctor(s)
			if report := Judge(&s.Run); !report.Passed() {
				t.Error(report)
			}
		})
	}
}

func TestPagesBehindALostPageAreLostToo(t *testing.T) {
	s := newScene()
	served := len(s.final.Pages)
	s.final.Pages = s.final.Pages[:1]
	report := Judge(&s.Run)
	if int(report.Totals.Lost) != served-1 || !slices.Contains(report.Broken(), Warnings) {
		t.Errorf("want %d pages lost, and a missing warning:\n%v", served-1, report)
	}
}

func TestBlockedWarnsOnlyOfPagesThatWereRefused(t *testing.T) {
	for status, warned := range map[uint16]bool{429: true, 503: false} {
		s := newScene()
		s.final.Pages[30].Status = status
		s.c.Warnings = []record.Warning{{Code: "url_blocked", Count: 1, Example: "a URL", Advice: "ask"}}
		if broken := Judge(&s.Run).Broken(); !slices.Contains(broken, NothingLost) || slices.Contains(broken, Warnings) == warned {
			t.Errorf("a %d in place of a page breaks %v", status, broken)
		}
	}
}

func TestWhatIsNeverServedNeedsOnlyTriesAndAWarning(t *testing.T) {
	dead, _ := web.PartyNamed("resets")
	judge := func(site web.Site, tries time.Duration, code string) []string {
		m := newModel(10, time.Minute)
		site.Name, site.Pages, site.LatencyMS = "own", 15, 100
		m.crawl(workload.Crawl{Site: site}, 200*ms)
		m.Crawls[0].Warnings = []record.Warning{{Code: code, Count: 1, Example: "a URL", Advice: "wait"}}
		for try := range tries {
			m.serve(0, web.NewRef(web.Failing, 0, 0), inTakeover+try*time.Second).Status = 503
		}
		return Judge(&m.Run).Broken()
	}
	for i, test := range []struct{ got, want []string }{
		{judge(web.Site{Embeds: dead}, 0, "embeds_given_up"), nil},
		{judge(web.Site{Embeds: dead}, 0, "trap_suspected"), []string{Warnings}},
		{judge(web.Site{Failing: 10}, 3, "url_failed"), nil},
		{judge(web.Site{Failing: 10}, 2, "url_failed"), []string{NothingLost}},
	} {
		if !slices.Equal(test.got, test.want) {
			t.Errorf("case %d breaks %v, want %v", i, test.got, test.want)
		}
	}
}

func near(t *testing.T, what string, got, want, within float64) {
	t.Helper()
	if math.Abs(got-want) > within {
		t.Errorf("%s is %.4f, want %.4f", what, got, want)
	}
}

func TestWaitsFollowTheirDefinitions(t *testing.T) {
	s := newScene()
	report := Judge(&s.Run)
	near(t, "start", report.StartAlone.Quantile(1), 0.010, 1e-9)
	near(t, "first page", report.FirstPage.Quantile(0), 0.210, 1e-9)
	near(t, "recovery", report.Recovery.Quantile(1), (takeoverTakes + 102*ms).Seconds(), 1e-9)
	ideal := time.Duration(len(s.final.Pages))*200*ms + 100*ms
	near(t, "stretch", report.Stretch.Quantile(1), float64(ideal+takeoverTakes+15*ms)/float64(ideal+2*time.Second), 1e-9)
	if len(report.Stretch) != 1 || len(report.StretchShared) != 2 {
		t.Errorf("%d crawls alone and %d sharing, want 1 and 2", len(report.Stretch), len(report.StretchShared))
	}

	s.c.FinishedAt = time.Second // a boast that the polls contradict
	near(t, "stretch with a false finished_at", Judge(&s.Run).Stretch.Quantile(1), report.Stretch.Quantile(1), 0.001)

	s.c.Statuses = s.c.Statuses[:5]
	data, err := json.Marshal(Judge(&s.Run).Stretch)
	if err != nil || !strings.Contains(string(data), `"max":"inf"`) {
		t.Errorf("stretch of an unfinished crawl: %s, %v", data, err)
	}
}

// contend has crawls of weights 1, 3 and 4 run for six minutes on 10 slots. The last can use
// only 2, so the others are owed 2 and 6. The second has dipSlots for 30 seconds.
func contend(slots [3]int, dipSlots int) *Report {
	const end = 6 * time.Minute
	m := newModel(10, end)
	m.Workload.Warmup, m.Workload.Judge = 10*time.Second, workload.Judge{Share5m: 0.95, Share30s: 0.9, Busy: 0.95}
	for i, terms := range []workload.Terms{{Weight: 1, Connections: 20}, {Weight: 3, Connections: 20}, {Weight: 4, Connections: 2}} {
		m.submit(workload.Crawl{Site: web.Site{Name: string(rune('a' + i)), LatencyMS: 500}, Terms: terms, IgnoreRobots: true, Background: true})
		var page int64
		m.occupy(slots[i], 0, time.Minute, &page)
		m.occupy([]int{slots[0], dipSlots, slots[2]}[i], time.Minute, 90*time.Second, &page)
		m.occupy(slots[i], 90*time.Second, end, &page)
	}
	return Judge(&m.Run)
}

func TestSharesAreWeightedMaxMinOfCapacity(t *testing.T) {
	fair := contend([3]int{2, 6, 2}, 6)
	if !fair.Passed() {
		t.Fatal(fair)
	}
	near(t, "fair share", fair.Share30s.Least, 1, 1e-3)

	roundRobin := contend([3]int{4, 4, 2}, 4)
	near(t, "share under round robin", roundRobin.Share5m.Least, 4.0/6, 1e-3)
	near(t, "busy under round robin", roundRobin.Busy, 1, 1e-3)

	idle := contend([3]int{1, 3, 2}, 3) // in proportion, but idle slots count against the cluster
	near(t, "share with idle slots", idle.Share5m.Least, 0.5, 1e-3)
	near(t, "busy with idle slots", idle.Busy, 0.6, 1e-3)

	dip := contend([3]int{2, 6, 2}, 4)
	near(t, "share in 30 s of a dip", dip.Share30s.Least, 4.0/6, 1e-3)
	near(t, "share in 5 minutes with a dip", dip.Share5m.Least, 1-0.1*2/6, 1e-3)
	for _, report := range []*Report{roundRobin, idle, dip} {
		if !slices.Equal(report.Broken(), []string{Shares}) {
			t.Errorf("want only shares broken:\n%v", report)
		}
	}
}

func TestAKnownBugIsReportedAndFailsNoRunAboveItsFloor(t *testing.T) {
	m := newModel(4, 6*time.Minute)
	m.Workload.Judge = workload.Judge{Share5m: 0.9}
	m.submit(workload.Crawl{Site: web.Site{Name: "one", LatencyMS: 100}, Terms: workload.Terms{Connections: 9}, IgnoreRobots: true, Background: true})
	var page int64
	m.occupy(2, 0, m.End+time.Second, &page)
	for floor, passes := range map[float64]bool{0.49: true, 0.51: false} {
		known := &m.Workload.Judge.KnownIssues.Shares
		known.Issue, known.Floor = 713, floor
		if report := Judge(&m.Run); report.Passed() != passes || strings.Contains(report.String(), "known bug 713") != passes {
			t.Errorf("with a floor of %v: %v", floor, report)
		}
	}
}

func TestBurstFlattersNoShare(t *testing.T) {
	// On twelve slots the light crawls would be owed 2.5 and 2, and the heavy one 7.5.
	burst := contend([3]int{4, 6, 2}, 6)
	near(t, "share of what was delivered", burst.Share5m.Least, 6/7.5, 1e-3)
}

func TestCeilingAndMeanOfSlotsAreChecked(t *testing.T) {
	for says, c := range map[string]struct{ steady, peak int }{"": {4, 8}, "ceiling": {4, 9}, "on average": {5, 5}} {
		m := newModel(4, 6*time.Minute)
		m.Capacity[0].Workers = []record.WorkerLoad{{Name: "w1", Slots: 4}}
		m.submit(workload.Crawl{Site: web.Site{Name: "one", LatencyMS: 100}, Terms: workload.Terms{Connections: 9}, IgnoreRobots: true, Background: true})
		var page int64
		m.occupy(c.steady, 0, time.Minute, &page)
		m.occupy(c.peak, time.Minute, time.Minute+time.Second, &page)
		m.occupy(c.steady, time.Minute+time.Second, m.End+time.Second, &page)
		report := Judge(&m.Run)
		if says == "" && !report.Passed() || says != "" && (!slices.Equal(report.Broken(), []string{Slots}) || !strings.Contains(report.String(), says)) {
			t.Errorf("with %+v requests open on 4 slots:\n%v", c, report)
		}
		near(t, "most open", report.Slots.Most, float64(c.peak)/4, 1e-3)
	}
}

func TestStandstillCountsAgainstSharesAndIsAlsoShownApart(t *testing.T) {
	m := newModel(4, 6*time.Minute)
	m.Workload.Warmup, m.Workload.Judge.Share5m = 10*time.Second, 0.9
	m.submit(workload.Crawl{Site: web.Site{Name: "one", LatencyMS: 100}, Terms: workload.Terms{Connections: 4}, IgnoreRobots: true, Background: true})
	var page int64
	m.occupy(4, 0, 2*time.Minute, &page)
	m.occupy(4, 3*time.Minute, m.End+time.Second, &page)
	report := Judge(&m.Run)
	near(t, "standstill", report.StandstillSeconds, 60, 0.6)
	near(t, "share", report.Share5m.Least, 0.8, 1e-3)
	near(t, "share while running", report.Share5mRunning.Least, 1, 1e-3)
	if !slices.Equal(report.Broken(), []string{Shares}) {
		t.Errorf("want only shares broken:\n%v", report)
	}
}

func TestRestsAndSharedHostsLowerDemand(t *testing.T) {
	for _, test := range []struct {
		heavyTurns int // of every four
		want       float64
	}{{3, 1}, {2, 2.0 / 3}} {
		m := newModel(100, 6*time.Minute)
		m.Workload.Judge.Turns = 0.9
		for _, weight := range []int{3, 1} {
			m.submit(workload.Crawl{Site: web.Site{Name: "one", LatencyMS: 100}, Terms: workload.Terms{Weight: weight, Delay: 150 * ms}, IgnoreRobots: true, Background: true})
		}
		var pages [2]int64
		for turn := 0; time.Duration(turn)*250*ms < m.End; turn++ {
			n := min(1, turn%4/test.heavyTurns)
			m.serve(n, web.NewRef(web.Page, 0, pages[n]), time.Duration(turn)*250*ms)
			pages[n]++
		}
		report := Judge(&m.Run)
		near(t, "turns", report.Turns.Least, test.want, 0.01)
		near(t, "share", report.Share5m.Least, test.want, 0.01)
		if report.Passed() != (test.want == 1) {
			t.Error(report)
		}
	}
}

// One crawl has the most connections and another the shortest delay, so the host has room
// for more than either would ask alone. That gives neither a claim beyond its own limits.
func TestNoCrawlIsDueMoreTurnsThanItsOwnDelayAllows(t *testing.T) {
	for _, test := range []struct {
		period time.Duration // of the crawl that may ask every 200 ms
		passes bool
	}{{200 * ms, true}, {300 * ms, false}} {
		m := newModel(100, 6*time.Minute)
		m.Workload.Judge.Turns = 0.9
		site, periods := web.Site{Name: "one", LatencyMS: 100}, []time.Duration{test.period, 250 * ms}
		for n, terms := range []workload.Terms{{Connections: 1, Delay: 100 * ms}, {Connections: 4, Delay: 900 * ms}} {
			m.submit(workload.Crawl{Site: site, Terms: terms, IgnoreRobots: true, Background: true})
			for page := int64(0); time.Duration(page)*periods[n] < m.End; page++ {
				m.serve(n, web.NewRef(web.Page, 0, page), time.Duration(page)*periods[n])
			}
		}
		slices.SortFunc(m.Log.Requests, func(a, b web.Request) int { return cmp.Compare(a.Start, b.Start) })
		report := Judge(&m.Run)
		near(t, "share", report.Share5m.Least, float64(200*ms)/float64(test.period), 0.01)
		if report.Passed() != test.passes {
			t.Error(report)
		}
	}
}

// BenchmarkJudge audits one crawl of a million pages, which cannot be spread over cores.
func BenchmarkJudge(b *testing.B) {
	const pages = 1_000_000
	m := newModel(10, pages*4*ms+time.Minute)
	m.crawl(workload.Crawl{Site: web.Site{Name: "big", Pages: pages, LatencyMS: 2}}, 4*ms)
	for b.Loop() {
		if report := Judge(&m.Run); !report.Passed() {
			b.Fatal(report)
		}
	}
}
