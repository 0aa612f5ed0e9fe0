package audit

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// Tail says which crawls did worst, and why. None of it is judged.
type Tail struct {
	Lists     []Stragglers   `json:"lists"`
	Addresses []AddressStory `json:"addresses"` // those where most crawls missed their shares, and then the busiest
	Widths    Widths         `json:"widths"`
	Stalls    []ServerStalls `json:"stalls"` // the longest first
}

// Stragglers are the crawls that did worst by one measure, worst first.
type Stragglers struct {
	By     string      `json:"by"`
	Of     int         `json:"of"` // crawls that were measured
	Traits []Trait     `json:"traits"`
	Crawls []Straggler `json:"crawls"`
}

// A Trait counts stragglers by something that they may have in common.
type Trait struct {
	Name   string  `json:"name"`
	Counts []Count `json:"counts"`
}

// A Count says how many have something. Of, unless it is zero, is how many of all that were measured have it.
type Count struct {
	Name  string `json:"name"`
	Count int    `json:"count"`
	Of    int    `json:"of,omitempty"`
}

// ServerStalls are the times in which one of the lab's own servers stood still.
type ServerStalls struct {
	Server    string  `json:"server"`
	Seconds   float64 `json:"seconds"`
	Longest   float64 `json:"longest"`
	LongestAt float64 `json:"longest_at"`
}

func commonestFirst(counts map[string]int) (list []Count) {
	for name, n := range counts {
		list = append(list, Count{Name: name, Count: n})
	}
	slices.SortFunc(list, func(a, b Count) int { return cmp.Or(b.Count-a.Count, cmp.Compare(a.Name, b.Name)) })
	return list
}

// A measurement is how badly one crawl did in a period.
type measurement struct {
	*story
	period
	badness float64
}

func (s *story) missedShare() bool {
	return s.dues.worst.judged && s.dues.worst.fraction < promisedShare
}

func (a *auditor) explainTail() Tail {
	var shares, stretches, starts, lives, orphans []measurement
	for _, s := range a.stories {
		life := period{s.Submit.Sent, min(a.End, s.Submit.Sent+s.took())}
		if w := s.dues.worst; w.judged {
			shares = append(shares, measurement{s, period{w.from, w.from + longWindow}, -w.fraction})
		}
		if s.timed() && s.hasStretch && !s.usage.shared {
			stretches = append(stretches, measurement{s, life, s.stretch})
		}
		if s.timed() && s.predictable() && !s.site.Dead() {
			starts = append(starts, measurement{s, period{life.from, min(a.End, life.from+s.lookup()+s.start())}, s.start().Seconds()})
		}
		if s.unfinished() {
			lives = append(lives, measurement{s, life, life.length().Seconds()})
		}
		for _, f := range a.Faults {
			if wait, ok := s.recovery(f); ok {
				orphans = append(orphans, measurement{s, period{f.At, min(a.End, f.At+wait)}, wait.Seconds()})
			}
		}
	}
	missed := len(slices.DeleteFunc(slices.Clone(shares), func(m measurement) bool { return !m.missedShare() }))
	resting := func(m measurement, l losses) int { return m.lostResting(l, m.period) }
	sharing := func(m measurement, l losses) int { return m.lostOfShare(l, m.period) }
	living := func(m measurement, l losses) int { return m.lostInLife(l, m.until) }
	starting := func(m measurement, l losses) int { m.lostStarting(l); return 0 }
	showShare := func(badness float64) string { return showPart(-badness) }
	widths := a.gatherWidths()
	return Tail{
		Lists: []Stragglers{
			worstOf("share", shares, max(missed, len(shares)/100), showShare, sharing),
			worstOf("stretch", stretches, len(stretches)/100, showRatio, living),
			worstOf("start", starts, len(starts)/100, showWait, starting),
			worstOf("recovery", orphans, len(orphans)/100, showWait, resting),
			worstOf("not finishing", lives, len(lives), showWait, living),
		},
		Widths: widths, Addresses: a.addressStories(), Stalls: a.serverStalls(),
	}
}

func showWait(seconds float64) string {
	if seconds > never.Seconds()/2 {
		return "never"
	}
	return showSeconds(seconds)
}

// worstOf explains the worst n. find notes a crawl's losses, and returns how many requests it made meanwhile.
func worstOf(by string, all []measurement, n int, show func(float64) string, find func(measurement, losses) int) Stragglers {
	list := Stragglers{By: by, Of: len(all)}
	if n == 0 {
		return list
	}
	slices.SortStableFunc(all, func(a, b measurement) int { return cmp.Compare(b.badness, a.badness) })
	var others []Straggler
	for _, m := range all[n:] {
		others = append(others, m.describe(m.period))
	}
	for _, m := range all[:n] {
		l := losses{}
		requests := find(m, l)
		d := m.explain(m.period, l)
		d.Figure, d.Requests = show(m.badness), requests
		list.Crawls = append(list.Crawls, d)
	}
	for _, trait := range traits {
		list.Traits = append(list.Traits, Trait{trait.name, countBy(trait.of, list.Crawls, others)})
	}
	return list
}

// A trait is empty where it is unknown, or does not apply.
var traits = []struct {
	name string
	of   func(Straggler) string
}{
	{"group", func(d Straggler) string { return d.Group }},
	{"place", func(d Straggler) string { return d.Place }},
	{"fault", func(d Straggler) string { return d.Fault }},
	{"lost most in", func(d Straggler) string { return d.LostIn }},
	{"status named", func(d Straggler) string { return d.Said }},
	{"worst from", func(d Straggler) string {
		if d.LostIn == "" {
			return ""
		}
		return fmt.Sprint(time.Duration(d.WorstAt*float64(time.Second)).Truncate(addressStep).Seconds(), " s")
	}},
	{"address", func(d Straggler) string { return d.Address }},
	{"narrowed as", func(d Straggler) string { return d.Narrowed }},
	{"worker", func(d Straggler) string { return d.Worker }},
	{"machine", Straggler.machine},
	{"sites' server", func(d Straggler) string { return d.Server }},
}

func countBy(trait func(Straggler) string, worst, others []Straggler) []Count {
	count := func(crawls []Straggler) map[string]int {
		counts := map[string]int{}
		for _, d := range crawls {
			counts[trait(d)]++
		}
		delete(counts, "")
		return counts
	}
	list, rest := commonestFirst(count(worst)), count(others)
	for i := range list {
		if len(rest) > 0 {
			list[i].Of = list[i].Count + rest[list[i].Name]
		}
	}
	return list
}

func (a *auditor) addressStories() (stories []AddressStory) {
	const most = 200
	for _, d := range a.addresses {
		if len(d.crawls) > addressConnections {
			stories = append(stories, d.story(a.End))
		}
	}
	slices.SortStableFunc(stories, func(a, b AddressStory) int { return b.Missed - a.Missed })
	return stories[:min(len(stories), most)]
}

func (a *auditor) serverStalls() []ServerStalls {
	byServer := map[string]ServerStalls{}
	for _, stall := range a.Log.Stalls {
		if stall.From > a.End {
			continue
		}
		sum, seconds := byServer[stall.Server], (stall.Until - stall.From).Seconds()
		if sum.Server, sum.Seconds = stall.Server, sum.Seconds+seconds; seconds > sum.Longest {
			sum.Longest, sum.LongestAt = seconds, stall.From.Seconds()
		}
		byServer[stall.Server] = sum
	}
	return slices.SortedFunc(maps.Values(byServer), func(a, b ServerStalls) int { return cmp.Compare(b.Seconds, a.Seconds) })
}

// mostShown is how many of anything the report prints. Its JSON has the rest.
const mostShown = 6

func (t Tail) print(p *printer) {
	for _, list := range t.Lists {
		if len(list.Crawls) > 0 {
			list.print(p)
		}
	}
	for _, d := range t.Addresses[:min(len(t.Addresses), mostShown)] {
		p.row(fmt.Sprint("address ", d.Number), "%d crawls, of which %d missed their shares; served by %s; halvings were due at %v s", d.Crawls, d.Missed, d.ServedBy, d.DueHalvings)
		p.row(fmt.Sprint("  requests in ", addressStep), "%s", strings.Trim(fmt.Sprint(d.Requests), "[]"))
		p.row("  most open", "%s", strings.Trim(fmt.Sprint(d.MostOpen), "[]"))
		printFirst(p, "  its widths", d.Widths, 4*mostShown)
	}
	printFirst(p, "changes of width", t.Widths.Reasons, 2*mostShown)
	printFirst(p, "  most often narrowed", t.Widths.Narrowed, 2*mostShown)
	for i, s := range t.Stalls[:min(len(t.Stalls), mostShown)] {
		p.row(map[int]string{0: "the lab's own stalls"}[i], "%s for %.1f s, the longest %.1f s from %.0f s", s.Server, s.Seconds, s.Longest, s.LongestAt)
	}
}

func (list Stragglers) print(p *printer) {
	last := list.Crawls[len(list.Crawls)-1]
	p.row("last by "+list.By, "%d crawls of %d, from %s to %s", len(list.Crawls), list.Of, list.Crawls[0].Figure, last.Figure)
	for _, trait := range list.Traits {
		if len(list.Crawls) > mostShown {
			printFirst(p, "  "+trait.Name, trait.Counts, mostShown)
		}
	}
	list.printKinds(p)
}

func printFirst[T any](p *printer, label string, items []T, most int) {
	var shown []string
	for _, item := range items[:min(len(items), most)] {
		shown = append(shown, fmt.Sprint(item))
	}
	if more := len(items) - most; more > 0 {
		shown = append(shown, fmt.Sprintf("and %d others", more))
	}
	if len(shown) > 0 {
		p.row(label, "%s", strings.Join(shown, "; "))
	}
}

func (c Count) String() string {
	if c.Of == 0 {
		return fmt.Sprintf("%s: %d", c.Name, c.Count)
	}
	return fmt.Sprintf("%s: %d of %d", c.Name, c.Count, c.Of)
}

// printKinds shows the commonest kinds of straggler, each with its worst, its middle and its last one.
func (list Stragglers) printKinds(p *printer) {
	byKind, counts := map[string][]Straggler{}, map[string]int{}
	for _, d := range list.Crawls {
		kind := fmt.Sprintf("%s, %s, %s; lost in %s; status named %s", d.Group, d.Place, d.Fault, d.LostIn, d.Said)
		byKind[kind] = append(byKind[kind], d)
		counts[kind]++
	}
	kinds := commonestFirst(counts)
	for _, kind := range kinds[:min(len(kinds), 2*mostShown)] {
		fmt.Fprintf(p, "  %d: %s\n", kind.Count, kind.Name)
		for _, i := range slices.Compact([]int{0, kind.Count / 2, kind.Count - 1}) {
			fmt.Fprintf(p, "      %s\n", byKind[kind.Name][i])
		}
	}
}
