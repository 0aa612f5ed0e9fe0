package audit

import (
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

// A Report is the verdict on a run, and its figures. Times are in seconds.
type Report struct {
	Workload string  `json:"workload"`
	Seed     uint64  `json:"seed"`
	Seconds  float64 `json:"seconds"`
	Checks   []Check `json:"checks"`
	Totals   Totals  `json:"totals"`

	Waits
	StartCalm  Sample            `json:"start_calm"`                        // what Judge.Starts is about
	BurstStart float64           `json:"slowest_start_in_warmup,omitempty"` // what Judge.AllStart is about
	Groups     map[string]*Waits `json:"groups"`
	Slowest    Slowest           `json:"slowest_starts"`
	Phases     Phases            `json:"phases"`
	Cold       Sample            `json:"stretch_in_warmup"`
	// Uncovered counts the crawls that have no stretch because their share was below their demand.
	Uncovered int `json:"uncovered"`
	// Running is how many crawls that must end were running after each tenth of the workload's duration.
	Running  []int               `json:"running"`
	Loads    []Load              `json:"loads"`
	Resume   Sample              `json:"resume"`
	Recovery Sample              `json:"recovery"`
	Faults   []Fault             `json:"faults"`
	Attacks  []Attack            `json:"attacks,omitempty"`
	Trouble  map[string]*Trouble `json:"trouble"` // by group

	ShareFigures
	OldShares  ShareFigures `json:"old_shares"` // without round trips and the bounds of addresses; not judged
	RoundTrip  Sample       `json:"round_trip"` // between each crawl's holders and its sites
	Slots      SlotUse      `json:"slots"`
	Unfinished Unfinished   `json:"unfinished"`
	Pace       Pace         `json:"pace"`

	Calls    map[string]*Calls `json:"calls"`
	Cost     Cost              `json:"cost"`
	Frontier *Frontier         `json:"frontier,omitempty"`
	Tail     Tail              `json:"tail"`
}

// ShareFigures compare what crawls got with what they were owed.
type ShareFigures struct {
	Share5m  Worst   `json:"share_5m"`
	Share30s Worst   `json:"share_30s"`
	Turns    Worst   `json:"turns"`
	Busy     float64 `json:"busy"` // the fraction of usable slots in use

	// In a standstill no site has a request open. Shares are judged with those; the
	// figure without them only tells an outage from an unfair division.
	StandstillSeconds float64 `json:"standstill_seconds"`
	Share5mRunning    Worst   `json:"share_5m_running"`
}

// A Check is one promise, and how often it was broken.
type Check struct {
	Name     string   `json:"name"`
	Breaches int      `json:"breaches"`
	Examples []string `json:"examples,omitempty"`
	Known    int      `json:"known,omitempty"` // the open bug that broke it, no worse than it is known to
}

// Totals say how much there was to judge.
type Totals struct {
	Crawls          int   `json:"crawls"`
	Queued          int   `json:"queued"`
	Refused         int   `json:"refused"`
	Saved           int64 `json:"saved"`
	Failed          int64 `json:"failed"`
	Served          int64 `json:"served"`    // URLs that the sites of finished crawls serve when they are well
	Lost            int64 `json:"lost"`      // those of them that the archives lack
	Collected       int   `json:"collected"` // objects deleted after the first fault, if that was watched
	Requests        int   `json:"requests"`
	Aborted         int   `json:"aborted"`
	AbortedInRun    int   `json:"aborted_in_run"` // after the warm-up, and before the final cancel
	Refetched       int   `json:"refetched"`
	Answers         int   `json:"answers"`
	Downloads       int   `json:"downloads"`
	ArchivesChecked int   `json:"archives_checked"`
	ArchiveBytes    int64 `json:"archive_bytes"`
	Fenced          int   `json:"fenced"` // crawls taken from a worker while it was frozen
	Parts           int   `json:"parts"`  // of divided crawls
	Revisits        int   `json:"revisits"`
	Retries         int   `json:"retries"`
	InheritedHeads  int   `json:"inherited_heads"` // of retries, for pages that only their crawls were served
	Runs            int   `json:"runs"`            // that schedules made
	SkippedRuns     int   `json:"skipped_runs"`
	Events          int   `json:"events"`
	Outputs         int   `json:"outputs"`
}

// Waits are what new crawls had to put up with. Shared ones wanted a site together with another crawl.
type Waits struct {
	Start         Sample `json:"start"`          // less the time that the lab's resolver took to give the site's address
	StartWithDNS  Sample `json:"start_with_dns"` // not judged
	StartAlone    Sample `json:"start_alone"`
	StartShared   Sample `json:"start_shared"`
	FirstPage     Sample `json:"first_page"`
	Took          Sample `json:"took"` // from the submission to the finish, for crawls with the default politeness
	Stretch       Sample `json:"stretch"`
	StretchShared Sample `json:"stretch_shared"`
}

// Slowest divides the slowest hundredth of the starts on a crawl's own hosts at the moment
// when its submission was answered.
type Slowest struct {
	Answer  Sample `json:"until_the_answer"`
	Request Sample `json:"from_then_until_the_request"`
}

// Worst holds, for each crawl that could be judged, the least that it got of what it was owed.
type Worst struct {
	Fractions Sample  `json:"fractions"`
	Least     float64 `json:"least"`
	Where     string  `json:"where"`
	where     []string
}

// Calls are the API calls of one kind.
type Calls struct {
	Seconds Sample `json:"seconds"`
	Failed  int    `json:"failed"`
}

// Cost is what the nodes, and the store if it was measured, used. The maps are by role.
type Cost struct {
	PagesPerCPUSecond  float64            `json:"pages_per_cpu_second"`
	CPUSeconds         map[string]float64 `json:"cpu_seconds"`
	BusiestCoordinator float64            `json:"busiest_coordinator_cores"`
	PeakRSS            map[string]int64   `json:"peak_rss_bytes"`
	StoreBytes         int64              `json:"store_bytes"`
}

// Frontier is the story of the largest crawl. Implied is zero if its archive was not checked.
type Frontier struct {
	Crawl        string   `json:"crawl"`
	Discovered   int64    `json:"discovered"`
	Implied      int64    `json:"implied"`
	Pending      int64    `json:"pending"`
	TrailSeconds float64  `json:"trail"` // the most by which discovered was behind the saved pages
	Growth       []Growth `json:"growth"`
}

// Growth is a frontier's size at a moment, and its rate since the last.
type Growth struct {
	AtSeconds  float64 `json:"at"`
	Discovered int64   `json:"discovered"`
	PerSecond  float64 `json:"per_second"`
}

// A Sample is a set of measurements. What never happened is infinite.
type Sample []float64

func (s *Sample) add(d time.Duration) {
	if d > never/2 {
		*s = append(*s, math.Inf(1))
	} else {
		*s = append(*s, d.Seconds())
	}
}

// Quantile returns the least value that the fraction q of the sample does not exceed.
func (s Sample) Quantile(q float64) float64 {
	if len(s) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(s))[max(0, int(math.Ceil(q*float64(len(s))))-1)]
}

func (s Sample) below(bar float64) (n int) {
	for _, value := range s {
		if value < bar {
			n++
		}
	}
	return n
}

// Mean is the average of a sample that is not empty.
func (s Sample) Mean() (mean float64) {
	for _, value := range s {
		mean += value / float64(len(s))
	}
	return mean
}

// MarshalJSON writes a summary, with "inf" for infinity.
func (s Sample) MarshalJSON() ([]byte, error) {
	summary := map[string]any{"count": len(s)}
	for name, q := range map[string]float64{"p50": 0.5, "p90": 0.9, "p99": 0.99, "max": 1} {
		if value := s.Quantile(q); math.IsInf(value, 1) {
			summary[name] = "inf"
		} else if len(s) > 0 {
			summary[name] = value
		}
	}
	return json.Marshal(summary)
}

// Broken names the checks that failed, other than those that were expected to.
func (r *Report) Broken() []string {
	var names []string
	for _, c := range r.Checks {
		if c.Breaches > 0 && c.Known == 0 {
			names = append(names, c.Name)
		}
	}
	return names
}

// Passed reports whether every check held.
func (r *Report) Passed() bool { return len(r.Broken()) == 0 }

type printer struct{ strings.Builder }

func (p *printer) row(label, format string, args ...any) {
	fmt.Fprintf(p, "%-22s %s\n", label, fmt.Sprintf(format, args...))
}

func (p *printer) sample(label string, s Sample, show func(float64) string) {
	if len(s) > 0 {
		p.row(label, "p50 %-9s p90 %-9s p99 %-9s max %-9s of %d", show(s.Quantile(0.5)), show(s.Quantile(0.9)), show(s.Quantile(0.99)), show(s.Quantile(1)), len(s))
	}
}

func (p *printer) worst(label string, w Worst) {
	if len(w.Fractions) > 0 {
		p.row(label, "worst %.1f%% (%s), median %.1f%%, of %d; %d under 90%%",
			100*w.Least, w.Where, 100*w.Fractions.Quantile(0.5), len(w.Fractions), w.Fractions.below(promisedShare))
	}
}

func showSeconds(s float64) string {
	if s < 1 {
		return fmt.Sprintf("%.0f ms", 1000*s)
	}
	return fmt.Sprintf("%.2f s", s)
}

func showMilliseconds(s float64) string { return fmt.Sprintf("%.1f ms", 1000*s) }

// showPart rounds down, so that 100% means all.
func showPart(p float64) string { return fmt.Sprintf("%.1f%%", math.Floor(1000*p)/10) }

func showRatio(r float64) string { return fmt.Sprintf("%.2f", r) }

// String lays the report out for people, with the verdict last.
func (r *Report) String() string {
	var p printer
	t := r.Totals
	p.row(r.Workload, "seed %d: %d crawls saved %s pages in %.0f s (%.0f a second)",
		r.Seed, t.Crawls, humanize.Comma(t.Saved), r.Seconds, float64(t.Saved)/r.Seconds)
	p.row("requests", "%s, of which %d aborted (%d between warm-up and end) and %d refetched", humanize.Comma(int64(t.Requests)), t.Aborted, t.AbortedInRun, t.Refetched)
	if t.Served > 0 {
		p.row("archived", "%s of the %s URLs that finished crawls could have", showPart(1-float64(t.Lost)/float64(t.Served)), humanize.Comma(t.Served))
	}
	if t.Collected > 0 {
		p.row("garbage", "%d objects were deleted after the first fault", t.Collected)
	}
	r.printTrouble(&p)
	for _, attack := range r.Attacks {
		p.row(attack.Name, "%s", attack)
	}
	if t.Queued+t.Refused > 0 {
		p.row("admission", "%d crawls queued, %d refused at first", t.Queued, t.Refused)
	}
	r.Pace.print(&p)
	r.printWaits(&p)
	r.Unfinished.print(&p)
	p.worst("share in 5 minutes", r.Share5m)
	p.worst("  the old figure", r.OldShares.Share5m)
	if r.StandstillSeconds > 0 {
		p.worst(fmt.Sprintf("  less %.0f s standstill", r.StandstillSeconds), r.Share5mRunning)
	}
	p.worst("share in 30 seconds", r.Share30s)
	p.worst("  the old figure", r.OldShares.Share30s)
	p.sample("round trip to sites", r.RoundTrip, showMilliseconds)
	p.worst("turns at shared hosts", r.Turns)
	if r.Busy > 0 {
		p.row("usable slots busy", "%.1f%%; the old figure %.1f%%", 100*r.Busy, 100*r.OldShares.Busy)
	}
	if s := r.Slots; s.Mean5m > 0 {
		p.row("open, in slots", "%.2f at most, %.3f in 5 minutes; one worker reported %.3f", s.Most, s.Mean5m, s.Worker5m)
	}
	for _, kind := range []string{"status", "list", "dashboard", "export"} {
		if calls := r.Calls[kind]; calls != nil {
			p.sample(kind+" calls", calls.Seconds, showSeconds)
		}
	}
	r.printCost(&p)
	r.Tail.print(&p)
	r.printVerdict(&p)
	return p.String()
}

func (r *Report) printWaits(p *printer) {
	p.sample("start", r.Start, showSeconds)
	if !slices.Equal(r.Start, r.StartWithDNS) {
		p.sample("  with DNS, as before", r.StartWithDNS, showSeconds)
	}
	if len(r.StartShared) > 0 {
		p.sample("  on its own hosts", r.StartAlone, showSeconds)
		p.sample("  on shared hosts", r.StartShared, showSeconds)
	}
	p.sample("  held up by nothing", r.StartCalm, showSeconds)
	if r.BurstStart > 0 {
		p.row("  in the warm-up", "max %s", showSeconds(r.BurstStart))
	}
	if len(r.Groups) > 1 && len(r.Groups) <= 3 {
		for _, name := range slices.Sorted(maps.Keys(r.Groups)) {
			p.sample("  group "+name, r.Groups[name].Start, showSeconds)
		}
	}
	p.sample("  slowest 1%: answer", r.Slowest.Answer, showSeconds)
	p.sample("  and then request", r.Slowest.Request, showSeconds)
	p.sample("first page", r.FirstPage, showSeconds)
	for _, name := range slices.Sorted(maps.Keys(r.Groups)) {
		p.sample("finished, "+name, r.Groups[name].Took, showSeconds)
	}
	p.sample("stretch", r.Stretch, showRatio)
	p.sample("  seeded at one host", r.StretchShared, showRatio)
	p.sample("  in the warm-up", r.Cold, showRatio)
	if r.Uncovered > 0 {
		p.row("  left out", "%d crawls whose share was below their demand", r.Uncovered)
	}
	r.Phases.print(p)
	if len(r.Faults) == 1 {
		p.sample("  after the fault", r.Faults[0].Stretch, showRatio)
	}
	if slices.Max(r.Running) > 0 {
		p.row("running, by tenths", "%s", strings.Trim(fmt.Sprint(r.Running), "[]"))
	}
	r.printCommons(p)
	p.sample("resume", r.Resume, showSeconds)
	p.sample("recovery", r.Recovery, showSeconds)
	if len(r.Faults) > 1 && len(r.Faults) <= 8 {
		for _, f := range r.Faults {
			p.sample(fmt.Sprintf("  %.0fs: %s %d", f.AtSeconds, f.Do, len(f.Nodes)), f.Recovery, showSeconds)
			f.printAftermath(p)
		}
	}
}

func (r *Report) printCost(p *printer) {
	if f := r.Frontier; f != nil {
		var rates []string
		for _, g := range f.Growth {
			rates = append(rates, fmt.Sprintf("%.0f", g.PerSecond/1000))
		}
		p.row("largest frontier", "%s URLs (%s implied, %s pending), at most %.1f s behind; thousands a second: %s",
			humanize.Comma(f.Discovered), humanize.Comma(f.Implied), humanize.Comma(f.Pending), f.TrailSeconds, strings.Join(rates, " "))
	}
	c := r.Cost
	if c.PagesPerCPUSecond > 0 {
		var cpu, memory []string
		for _, role := range slices.Sorted(maps.Keys(c.CPUSeconds)) {
			cpu = append(cpu, fmt.Sprintf("%s %.1f s", role, c.CPUSeconds[role]))
			if c.PeakRSS[role] > 0 {
				memory = append(memory, fmt.Sprintf("%s %d MiB", role, c.PeakRSS[role]>>20))
			}
		}
		p.row("cost", "%.0f pages per CPU-second (%s)", c.PagesPerCPUSecond, strings.Join(cpu, ", "))
		if memory != nil {
			p.row("busiest coordinator", "%.2f cores", c.BusiestCoordinator)
			p.row("peak memory", "%s", strings.Join(memory, ", "))
		}
	}
	if c.StoreBytes > 0 && r.Totals.ArchivesChecked == r.Totals.Crawls {
		p.row("store", "%s, %.2f times the archives", humanize.Bytes(uint64(c.StoreBytes)), float64(c.StoreBytes)/float64(r.Totals.ArchiveBytes))
	}
}

func (r *Report) printVerdict(p *printer) {
	t := r.Totals
	p.row("evidence", "%s status answers, %d downloads, %d crawls taken from frozen workers", humanize.Comma(int64(t.Answers)), t.Downloads, t.Fenced)
	if t.Parts > 0 {
		p.row("", "%d parts of divided crawls", t.Parts)
	}
	if t.Revisits+t.Retries+t.Runs+t.Events+t.Outputs > 0 {
		p.row("", "%d revisits, %d retries, %d runs and %d skipped, %d events, %d other outputs", t.Revisits, t.Retries, t.Runs, t.SkippedRuns, t.Events, t.Outputs)
	}
	if t.InheritedHeads > 0 {
		p.row("", "%d HEADs of retries for pages that only their crawls were served, which were once breaches", t.InheritedHeads)
	}
	if t.ArchivesChecked < t.Crawls {
		p.row("SAMPLED", "only %d of %d archives were checked", t.ArchivesChecked, t.Crawls)
	}
	var held []string
	for _, c := range r.Checks {
		if c.Breaches == 0 {
			held = append(held, c.Name)
			continue
		}
		if c.Known != 0 {
			p.row("BROKEN: "+c.Name, "%d times, as expected of known bug %d", c.Breaches, c.Known)
		} else {
			p.row("BROKEN: "+c.Name, "%d times", c.Breaches)
		}
		for _, example := range c.Examples {
			fmt.Fprintf(p, "    %s\n", example)
		}
	}
	for i, names := range slices.Collect(slices.Chunk(held, 6)) {
		p.row(map[int]string{0: "held"}[i], "%s", strings.Join(names, ", "))
	}
	if r.Passed() {
		p.row("verdict", "PASS")
	} else {
		p.row("verdict", "FAIL: %s", strings.Join(r.Broken(), ", "))
	}
}
