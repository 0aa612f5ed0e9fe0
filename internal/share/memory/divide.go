package memory

import (
	"cmp"
	"math"
	"slices"
)

// A Request says how many bytes a frontier or a cache could use. A field that is
// less than the one before it counts as that one.
type Request struct {
	Least int64 // it takes so much whatever it is allowed
	Need  int64 // with less, its crawl is slower. All needs are met before any want
	Want  int64 // with less, it costs more CPU, or more calls to the store
	Most  int64 // it has no use for more
}

// A claim is the fields of a request, or their sums over a crawl or a tenant. They never fall.
type claim [most + 1]int64

const (
	least = iota
	need
	want
	most
)

func (c *claim) add(other claim) {
	for i := range c {
		c[i] += other[i]
	}
}

// Ask returns how much an elastic charge may use for now. That changes as others come and go, so ask again now and then.
func (c *Charge) Ask(r Request) int64 {
	a, t := c.account, c.account.tree
	t.mu.Lock()
	defer t.mu.Unlock()
	next := t.nextClaim(c.claim, r)
	if next == c.claim || a.closed {
		return max(c.allowance, next[least])
	}
	if c.claim == (claim{}) {
		a.askers = append(a.askers, c)
	}
	// The fields that were met still are, if the last division has left room for that.
	kept := max(min(c.allowance, next[most]), next[least])
	allowance, change := kept, int64(0)
	for i, old := range c.claim {
		if c.allowance >= old {
			allowance = max(allowance, next[i])
		}
		change = max(change, next[i]-old, old-next[i])
	}
	c.claim, c.allowance = next, allowance
	if t.spare -= allowance - kept; allowance > kept && t.spare < 0 {
		t.divide()
	} else {
		t.changed(change)
	}
	return c.allowance
}

// nextClaim leaves some room beyond a request, so that the claim does not change with each URL.
func (t *Tree) nextClaim(c claim, r Request) claim {
	asked := max(min(r.Least, t.Ceiling()), 1)
	c[least] = asked // Nothing bounds the sum of these, so they get no room.
	for i, bytes := range [...]int64{r.Need, r.Want, r.Most} {
		switch old := c[i+1]; {
		case bytes <= asked:
			c[i+1] = 0
		case bytes > old, 2*bytes < old:
			c[i+1] = min(bytes+bytes/4, t.Ceiling())
		}
		asked = max(asked, bytes)
		c[i+1] = max(c[i+1], c[i])
	}
	return c
}

// Withdraw releases an elastic charge, and leaves its allowance to others.
func (c *Charge) Withdraw() {
	c.Release()
	a, t := c.account, c.account.tree
	t.mu.Lock()
	defer t.mu.Unlock()
	c.claim = claim{}
	a.askers = slices.DeleteFunc(a.askers, func(other *Charge) bool { return other == c })
	freed := c.allowance
	c.allowance = 0
	t.changed(freed)
}

// changed divides anew once enough has changed. That takes half a millisecond among a thousand crawls.
func (t *Tree) changed(bytes int64) {
	if t.churn += bytes; t.churn > t.limit/churnParts {
		t.divide()
	}
}

// Divide works out every allowance and level anew. It should be called about twice a second, for the sake of small changes.
func (t *Tree) Divide() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.divide()
}

func (t *Tree) divide() {
	t.churn = 0
	for c := range bounded {
		t.setLevels(c)
	}
	t.setAllowances()
	t.resumeStopped()
}

// setLevels divides half of a class's ceiling, by what each tenant and crawl now holds of it. Beside a heavy
// crawl, a part by weight may be less than a page. So nobody is owed less than an equal part of a quarter.
func (t *Tree) setLevels(c class) {
	capacity := float64(t.ceiling(c) / 2)
	level := fill(t.tenants, capacity, func(n *tenant) vessel { return vessel{n.weight(), 0, n.used.of(c)} })
	floor := fill(t.tenants, capacity/2, func(n *tenant) vessel { return vessel{1, 0, n.used.of(c)} })
	for _, n := range t.tenants {
		part := level*n.weight() - float64(t.step())
		n.levels[c] = fill(n.accounts, part, func(a *Account) vessel { return vessel{a.weight, 0, a.used.of(c)} })
		n.floors[c] = fill(n.accounts, floor-float64(t.step()), func(a *Account) vessel { return vessel{1, 0, a.used.of(c)} })
	}
}

// left is what frontiers and caches may divide. Pages come faster than a frontier can be flushed, so some room is kept for them.
func (t *Tree) left(sum claim) int64 {
	left := t.limit - t.used.of(lasting) - max(t.used.of(inTransit), t.ceiling(inTransit))
	// What a crowd takes in any case must not leave nothing for the few that need more.
	return max(left, min(sum[need], sum[least]+t.limit/16))
}

func (t *Tree) setAllowances() {
	sum := sumOfClaims(t.tenants)
	t.spare = t.left(sum) - sum[want]
	apportion(t.tenants, t.left(sum), func(n *tenant, part int64) {
		apportion(n.accounts, part, func(a *Account, part int64) {
			apportion(a.askers, part, func(c *Charge, part int64) { c.allowance = part })
		})
	})
}

// A claimant is a tenant, a crawl or a charge.
type claimant interface {
	claims() (weight float64, sum claim)
}

func (c *Charge) claims() (float64, claim)  { return 1, c.claim }
func (a *Account) claims() (float64, claim) { return a.weight, sumOfClaims(a.askers) }
func (n *tenant) claims() (float64, claim)  { return n.weight(), sumOfClaims(n.accounts) }

func sumOfClaims[C claimant](all []C) (sum claim) {
	for _, each := range all {
		_, c := each.claims()
		sum.add(c)
	}
	return sum
}

// apportion meets one field of all claims after the other. The first that does not fit is divided by weight.
func apportion[C claimant](all []C, bytes int64, give func(C, int64)) {
	sum, short := sumOfClaims(all), 1
	for short < len(sum)-1 && sum[short] <= bytes {
		short++
	}
	vesselOf := func(each C) vessel {
		weight, c := each.claims()
		return vessel{weight, c[short-1], c[short]}
	}
	level := fill(all, float64(bytes), vesselOf)
	for _, each := range all {
		give(each, vesselOf(each).at(level))
	}
}

// A vessel holds its weight times the level, but never less than low or more than high.
type vessel struct {
	weight    float64
	low, high int64
}

func (v vessel) at(level float64) int64 {
	return max(v.low, int64(min(level*v.weight, float64(v.high))))
}

// fill returns the level at which the vessels hold exactly capacity, which is their weighted max-min
// division. It is infinite if all can be full, and zero if their lows alone are too much.
func fill[T any](all []T, capacity float64, vesselOf func(T) vessel) (level float64) {
	var held, full float64
	for _, each := range all {
		v := vesselOf(each)
		held += float64(v.low)
		full += float64(v.high)
	}
	if full <= capacity {
		return math.Inf(1)
	}
	if held >= capacity {
		return 0
	}
	// The sum is linear in the level, but for a bend wherever a vessel begins or ceases to fill.
	type bend struct{ level, slope float64 }
	bends := make([]bend, 0, 4)
	for _, each := range all {
		if v := vesselOf(each); v.high > v.low {
			bends = append(bends, bend{float64(v.low) / v.weight, v.weight}, bend{float64(v.high) / v.weight, -v.weight})
		}
	}
	slices.SortFunc(bends, func(a, b bend) int { return cmp.Compare(a.level, b.level) })
	slope := 0.0
	for _, b := range bends {
		rise := slope * (b.level - level)
		if held+rise >= capacity {
			return level + (capacity-held)/slope
		}
		held += rise
		level = b.level
		slope += b.slope
	}
	return level
}
