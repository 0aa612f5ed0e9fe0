package workload

import (
	"reflect"
	"testing"
	"time"
)

const example = `
duration: 10m
groups:
  - {name: small, per_minute: 300, weight: 1..1000, site: {pages: zipf 10..100000}}
  - {name: rival, count: 50, sites: 3, site: {latency_ms: 10..1000}}
random_faults: {gap: 5s, choices: [{do: kill, target: worker, for: 3s}, {do: freeze, target: leader, for: 9s}]}
`

func plan(t *testing.T, overrides ...string) (*Workload, map[string][]Crawl) {
	t.Helper()
	w, err := Parse([]byte(example), overrides...)
	if err != nil {
		t.Fatal(err)
	}
	crawls, err := w.Plan()
	if err != nil {
		t.Fatal(err)
	}
	groups := map[string][]Crawl{}
	for _, c := range crawls {
		groups[c.Group] = append(groups[c.Group], c)
	}
	return w, groups
}

func TestPlanDependsOnlyOnTheSeedAndItsOwnGroup(t *testing.T) {
	_, first := plan(t)
	_, changed := plan(t, "groups.rival.count=7")
	_, reseeded := plan(t, "seed=2")
	if !reflect.DeepEqual(first["small"], changed["small"]) || len(changed["rival"]) != 7 {
		t.Error("changing one group disturbed another, or did nothing")
	}
	if first["small"][0].At == reseeded["small"][0].At {
		t.Error("the seed makes no difference")
	}
}

func TestDrawsFollowTheirLaws(t *testing.T) {
	_, groups := plan(t)
	var large, heavy float64
	for _, c := range groups["small"] {
		if c.Site.Pages >= 100 {
			large++
		}
		if c.Weight >= 100 {
			heavy++
		}
	}
	if n := float64(len(groups["small"])); n < 2800 || n > 3200 || large/n < 0.08 || large/n > 0.12 || heavy/n < 0.3 || heavy/n > 0.37 {
		t.Errorf("%.0f crawls, %.0f large and %.0f heavy; want about 3000, a tenth and a third", n, large, heavy)
	}
	sites := map[string]bool{}
	for _, c := range groups["rival"] {
		sites[c.Site.Domain()] = true
	}
	if len(sites) != 3 {
		t.Errorf("a pool of 3 gave the sites %v", sites)
	}
}

func TestRandomFaultsComeOneAtATime(t *testing.T) {
	w, _ := plan(t)
	var calmFrom time.Duration
	for _, f := range w.Schedule() {
		if f.At <= calmFrom {
			t.Errorf("fault at %v, before %v", f.At, calmFrom)
		}
		calmFrom = f.At + f.For
	}
	if calmFrom < 9*time.Minute || calmFrom > 10*time.Minute {
		t.Errorf("the faults end at %v", calmFrom)
	}
}

func TestMistakesAreRefused(t *testing.T) {
	for _, override := range []string{
		"clusterr.workers=1", "groups.nobody.count=1", "groups.small.weight=9..1", "duration=0s",
		"faults=[{do: tickle}]", "faults=[{do: freeze, disk: wipe}]", "groups.0.actions=[{do: stop}]",
	} {
		if _, err := Parse([]byte(example), override); err == nil {
			t.Errorf("%s is accepted", override)
		}
	}
}
