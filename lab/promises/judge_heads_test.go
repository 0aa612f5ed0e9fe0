//go:build linux

package main

import "testing"

func TestOnlyTheDocumentedHeadsPass(t *testing.T) {
	const site = "http://a.test"
	head := func(at float64, path string) *Hit { return &Hit{URL: site + path, T0: at, Head: true} }
	get := func(at float64, path string, status int) *Hit { return &Hit{URL: site + path, T0: at, Status: status} }
	for name, c := range map[string]struct {
		heads  []*Hit
		passes bool
	}{
		"a served page":                {[]*Hit{head(3, "/good")}, true},
		"both marks":                   {[]*Hit{head(70, "/good?fairshare-check=1"), head(71, "/fairshare-check-2")}, true},
		"a page never served":          {[]*Hit{head(70, "/other")}, false},
		"such a page with mark":        {[]*Hit{head(70, "/other?fairshare-check=1")}, false},
		"an early query":               {[]*Hit{head(50, "/good?fairshare-check=1")}, false},
		"an early path":                {[]*Hit{head(50, "/fairshare-check-1")}, false},
		"one mark twice":               {[]*Hit{head(70, "/fairshare-check-1"), head(71, "/fairshare-check-1")}, false},
		"three for one failure":        {[]*Hit{head(70, "/fairshare-check-1"), head(71, "/fairshare-check-2"), head(72, "/fairshare-check-3")}, false},
		"after the page has recovered": {[]*Hit{get(5, "/bad", 200), head(70, "/fairshare-check-1")}, false},
		"after the site has recovered": {[]*Hit{get(65, "/next", 200), head(900, "/fairshare-check-1")}, false},
		"early in a second trouble":    {[]*Hit{get(5, "/bad", 200), get(99, "/next", 502), head(100, "/fairshare-check-1")}, false},
		"two for each failure":         {[]*Hit{head(70, "/fairshare-check-1"), head(71, "/fairshare-check-2"), get(99, "/bad", 502), head(100, "/fairshare-check-3")}, true},
	} {
		j := &judge{History: &History{Faults: []*Fault{{T0: 1, T1: 2}}}, checked: map[int]int{}, breaches: map[int][]string{}}
		j.judgeHeads(&life{Plan: &Plan{}, hits: append([]*Hit{{URL: site + "/good", T0: 1, Status: 200}, {URL: site + "/bad", T0: 2, Status: 502}}, c.heads...)})
		if passed := len(j.breaches[3]) == 0; passed != c.passes {
			t.Errorf("%s: the breaches are %q", name, j.breaches[3])
		}
	}
}
