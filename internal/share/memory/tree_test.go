package memory

import (
	"strconv"
	"testing"

	"pgregory.net/rapid"
)

// withCeiling returns a tree in which so many bytes may be in transit.
func withCeiling(bytes int64) *Tree { return NewTree(4 * bytes) }

func (t *Tree) open(tenant string, weight int) *Account {
	a := t.Open(tenant, func() {})
	a.SetWeight(weight, 10)
	return a
}

func TestSpentMemoryStopsOnlyTheCrawlThatSpentIt(t *testing.T) {
	tree, resumed := withCeiling(1000), false
	hog, small := tree.Open("", func() { resumed = true }), tree.open("", 1)
	charge := hog.Charge(Records, 1200)
	small.Charge(Records, 100)
	if hog.MayFetch() || !small.MayFetch() {
		t.Fatalf("hog may fetch: %v; small crawl: %v", hog.MayFetch(), small.MayFetch())
	}
	if charge.Resize(800); !resumed {
		t.Error("the hog was not told that it has room again")
	}
}

func TestAPageForEachOfManyCrawlsDoesNotOverdrawTheCeiling(t *testing.T) {
	const ceiling = 64 << 20
	for name, tenant := range map[string]func(int) string{"one tenant": func(int) string { return "many" }, "a tenant each": strconv.Itoa} {
		tree := withCeiling(ceiling)
		for i := range 1000 {
			if a := tree.Open(tenant(i), func() {}); a.MayFetch() {
				a.Charge(Records, pageBytes/2)
			}
		}
		if tree.Used() > ceiling+ceiling/2+pageBytes {
			t.Errorf("%s: %d MiB are in use", name, tree.Used()>>20)
		}
	}
}

func TestManyCrawlsThatPassACeilingHoldBackOnlyTheirTenant(t *testing.T) {
	for kind, goesOn := range map[Kind]func(*Account) bool{
		Records: (*Account).MayFetch, Unflushed: (*Account).MayFetch, State: func(a *Account) bool { return !a.OverBudget() },
	} {
		tree := NewTree(192 << 20)
		for range 40 {
			tree.open("many", 100).Charge(kind, 2*pageBytes)
		}
		other := tree.open("other", 1)
		other.Charge(kind, pageBytes)
		if own := tree.open("many", 1); goesOn(own) || !goesOn(other) {
			t.Errorf("kind %d: a new crawl of that tenant goes on: %v; another tenant's: %v", kind, goesOn(own), goesOn(other))
		}
	}
}

func TestNoOrderOfCallsReturnsMemoryTwice(t *testing.T) {
	tree := withCeiling(1000)
	ending, other := tree.open("", 1), tree.open("", 1)
	other.Charge(Records, 7)
	records, links := ending.Charge(Records, 100), ending.Charge(Links, 20)
	for _, step := range []struct {
		name        string
		do          func()
		used, links int64
	}{
		{"release", records.Release, 27, 20},
		{"release again", records.Release, 27, 20},
		{"close", ending.Close, 7, 0},
		{"release after close", links.Release, 7, 0},
		{"charge after close", func() { ending.Charge(Links, 50) }, 7, 0},
		{"close again", ending.Close, 7, 0},
	} {
		step.do()
		if tree.Used() != step.used || ending.Used(Links) != step.links {
			t.Fatalf("%s: %d bytes are in use, %d for links; want %d and %d", step.name, tree.Used(), ending.Used(Links), step.used, step.links)
		}
	}
}

func TestAllowancesGoByTenantsAndThenByWeight(t *testing.T) {
	const mib = 1 << 20
	tree, all := NewTree(300*mib), Request{Most: 300 * mib}
	tree.open("hoarder", 1).Charge(State, 105*mib)
	want := map[*Charge]int64{
		tree.open("one", 2).Charge(Elastic, 0): 40 * mib,
		tree.open("two", 3).Charge(Elastic, 0): 45 * mib,
		tree.open("two", 1).Charge(Elastic, 0): 15 * mib,
	}
	for range 20 {
		want[tree.open("many", 1).Charge(Elastic, 0)] = mib
	}
	for c := range want {
		c.Ask(all)
	}
	tree.Divide()
	for c, bytes := range want {
		if got := c.Ask(all); max(got-bytes, bytes-got) > 2 {
			t.Errorf("a crawl of %q may have %d bytes, want %d", c.account.tenant.name, got, bytes)
		}
	}
}

// One page can bring a frontier megabytes, and hundreds of such pages may have been fetched already.
func TestANewcomerToAFullWorkerCannotGrowBeyondItsPartBetweenTwoDivisions(t *testing.T) {
	const crawls = 400
	tree := NewTree(crawls << 20)
	for range crawls {
		tree.open("", 1).Charge(Elastic, 0).Ask(Request{Want: 12 << 20})
	}
	c := tree.open("", 1).Charge(Elastic, 0)
	for used := int64(0); used <= c.Ask(Request{Want: used}); used += 1 << 10 {
		if used > 1<<20 {
			t.Fatalf("it has grown to %d bytes", used)
		}
	}
}

func TestNoByteIsAllowedTwiceOrWithheldForNothing(t *testing.T) {
	const limit = 1 << 20
	rapid.Check(t, func(t *rapid.T) {
		tree, requests := NewTree(limit), map[*Charge]Request{}
		bytes := func(most int64) int64 { return rapid.Int64Range(0, most).Draw(t, "bytes") }
		for range rapid.IntRange(1, 30).Draw(t, "crawls") {
			a := tree.open(strconv.Itoa(rapid.IntRange(0, 4).Draw(t, "tenant")), rapid.IntRange(1, 20).Draw(t, "weight"))
			a.Charge(State, bytes(limit/20))
			for range 2 {
				c, r := a.Charge(Elastic, 0), Request{bytes(limit / 50), bytes(limit / 10), bytes(limit / 4), bytes(limit)}
				c.Ask(r)
				requests[c] = r
			}
		}
		tree.Divide()
		var allowed int64
		var needsUnmet, wantsMet bool
		for c, r := range requests {
			got := c.Ask(r)
			allowed += got
			needsUnmet = needsUnmet || got < r.Need-1
			wantsMet = wantsMet || got > c.claim[1]
			if got < r.Least || got > tree.Ceiling() {
				t.Fatalf("%+v is allowed %d", r, got)
			}
		}
		sum := sumOfClaims(tree.tenants)
		want := max(min(sum[1], sum[0]+limit/16), min(limit*3/4-tree.Used(), sum[3]))
		if rounding := int64(3 * len(requests)); allowed > want || allowed < want-rounding || needsUnmet && wantsMet {
			t.Fatalf("%d bytes are allowed, want %d. A need is unmet: %v; a want is met: %v", allowed, want, needsUnmet, wantsMet)
		}
	})
}

func BenchmarkDividingAmongAThousandCrawls(b *testing.B) {
	tree := NewTree(276 << 20)
	for i := range int64(1000) {
		tree.open(strconv.Itoa(int(i%100)), 1).Charge(Elastic, 0).Ask(Request{Want: i * 7919 % 1000 << 10})
	}
	for b.Loop() {
		tree.divide()
	}
}
