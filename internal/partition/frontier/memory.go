package frontier

import (
	"github.com/harborlight/fairshare/internal/share/memory"
)

const (
	// maxYoungBytes is the most that a frontier holds before it spills or
	// flushes. A checkpoint takes up to a third of it.
	maxYoungBytes = 3 << 20

	// leastBudgetBytes is what a frontier may use however full its worker is.
	leastBudgetBytes = 128 << 10

	// maxWindowHosts feed 10,000 pages a second at a delay of 1 s and a latency of 0.6 s.
	maxWindowHosts = 16 << 10
	// windowHostBytes of URLs are the least that the window keeps ready for a host.
	windowHostBytes = 2 << 10
	// readAheadBytes of URLs last the fastest crawl for several seconds, so more would only take memory.
	readAheadBytes = 12 << 20
)

// A budget is the memory that one frontier may use for now, in bytes. Its
// parts are seldom all full at once.
type budget int64

func (b budget) youngBytes() int64  { return min(int64(b)/4, maxYoungBytes) }
func (b budget) burstBytes() int64  { return min(int64(b)/16, 3*maxYoungBytes) }
func (b budget) windowBytes() int64 { return int64(b) * 3 / 8 }
func (b budget) windowHosts(part *Part) int {
	return int(min(max(b.windowBytes()/windowHostBytes, 2), part.mostHosts()))
}
func (b budget) batchLinks() int     { return int(min(b/4/probeBytes, 1<<20)) }
func (b budget) backlogLinks() int   { return 8 * b.batchLinks() }
func (b budget) backlogBytes() int64 { return int64(b) / 4 }
func (b budget) pileBytes() int64    { return min(int64(b)/8, 64<<20) }
func (b budget) inlineBytes() int64  { return min(int64(b)/8, 256<<10) }
func (b budget) recentLinks() int    { return int(b / 16 / keyBytes) }

// charges is what a frontier has on its crawl's account.
type charges struct {
	budget    budget
	kept      *memory.Charge // what the budget is for
	unflushed *memory.Charge
	overdrawn bool  // more is unflushed than the budget has room for
	busyBytes int64 // the budget that would have held the backlog when it was lately at its longest
}

// charge brings the account and the budget up to date. It reports whether the frontier must spill or flush.
func (f *Frontier) charge() (full bool) {
	if f.kept == nil {
		f.kept, f.unflushed = f.cfg.Memory.Charge(memory.Elastic, 0), f.cfg.Memory.Charge(memory.Unflushed, 0)
	}
	used := f.usedBytes()
	allowance := f.kept.Ask(f.request(used))
	f.budget = budget(allowance)
	if !f.spilled {
		f.budget = budget(f.cfg.Pool.mostBytes) // It has no window or backlog to keep room for.
	}
	full = f.needsFlush() || !f.spilled && used > allowance
	excess := f.backlog.memoryBytes
	if full {
		excess = max(min(excess+f.unflushedBytes(), used), used-allowance) // A flush also trims the window.
	}
	f.overdrawn = excess > allowance/2
	f.kept.Resize(used - excess)
	f.unflushed.Resize(excess)
	return full
}

func (f *Frontier) usedBytes() int64 {
	used := f.young.bytes() + int64(len(f.hosts))*hostBytes + int64(f.window.hosts+f.window.inHand)*callerHostBytes
	if f.spilled {
		used += f.takenBytes + f.noteBytes + f.outbox.bytes + f.refusals.bytes()
		used += f.backlog.memoryBytes + int64(len(f.backlog.recent))*keyBytes + f.scratchBytes
		used += f.filed.scratchBytes + f.filed.candidateBytes
	}
	if f.young.first > 0 { // Until the first flush, all that is ready is young.
		used += f.window.readyBytes
	}
	return used
}

// request says how much memory the frontier could use.
func (f *Frontier) request(usedBytes int64) memory.Request {
	least := min(leastBudgetBytes, f.cfg.Pool.mostBytes)
	// A polite crawl is as fast as it has hosts in its window.
	hosts := int64(max(f.window.hosts, f.window.inHand)) + f.waitingHosts()
	need := max(least, min(hosts+1, f.cfg.Part.mostHosts())*windowHostBytes*8/3)
	if !f.spilled {
		return memory.Request{Least: min(least, usedBytes), Need: min(need, usedBytes), Want: usedBytes}
	}
	// A fast one must not fill its backlog between two commits, and should sieve all of it in one batch.
	f.busyBytes = max(f.busyBytes, 8*f.backlog.memoryBytes, 4*probeBytes*int64(f.backlog.links))
	if f.lists.unread() != nil || f.filed.links > 0 {
		f.busyBytes = f.cfg.Pool.mostBytes
	}
	return memory.Request{Least: least, Need: max(need, f.busyBytes), Want: 4 * maxYoungBytes, Most: f.cfg.Pool.mostBytes}
}

// Review fits the frontier to its allowance, which shrinks as others grow. It should be called about twice a second.
func (f *Frontier) Review() {
	f.locked(func() { f.busyBytes -= f.busyBytes / 16 })
}

// free gives the frontier's memory back.
func (c *charges) free() {
	c.kept.Withdraw()
	c.unflushed.Release()
}
