package bulkhead

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/sys/wait"
)

const (
	// A crawl may lose bearableLoss of its speed to waits for the CPU. It waits twice for each request: after its rest, and for the response.
	bearableLoss, waitsPerRequest = 0.02, 2
	// A quicker round of request and rest counts as shortestRound, since no busy worker could spare such a crawl.
	shortestRound = 100 * time.Millisecond

	// Nobody is held back while the worker is busy for less than leastLoad of its time. Half is an equal part for two tenants.
	leastLoad = 0.5
	// The limit stays above leastPart of the cores, in case the load is no tenant's, as that of sealing is.
	leastPart = 0.1
	// The limit changes by these factors in a second.
	tighten, loosen = 0.6, 1.15
	// Measurements are averaged over about memorySeconds, which span a collection of garbage and the time until the next.
	memorySeconds = 2.0

	// A tenant may be tenantCredit ahead of its limit, and a crawl crawlCredit ahead of its part, which is enough to start.
	tenantCredit, crawlCredit = time.Millisecond, 10 * time.Millisecond
	// Debts beyond maxDebt are forgiven, which bounds the wait of the first in line.
	maxDebt = 30 * time.Millisecond
	// briefWait bounds the whole of [Meter.WaitBriefly], however long the line is.
	briefWait = 500 * time.Millisecond
)

// A Brake holds back the tenants that take most of a worker's CPU, while another tenant's crawl loses by that.
//
// For example, a crawl that rests 100 ms between requests needs hardly any CPU. But on a busy worker it wakes 10 ms late, behind other
// goroutines and the garbage collector, and can never make up for that. No order of work helps, since Go chooses what runs next.
// So the brake leaves some of the CPU idle.
//
// Each crawl has a [Meter], which is charged for its work. The limit is how many cores' worth of charges a tenant may run up.
// It falls while a light tenant, which uses under half as much as the heaviest, loses more than bearableLoss, and otherwise it rises.
// A tenant near the limit is held: its crawls begin one piece of work at a time, each when the earlier ones are paid for.
//
// A tenant that is alone is never held, and neither is any on a worker that is idle for half of its time.
// The operator's crawls count as one tenant. See journal/188-a-brake-for-heavy-tenants.md.
type Brake struct {
	cores  float64
	poller *wait.Poller

	mu      sync.Mutex
	tenants map[string]*tenantMeter
	limit   float64       // infinite while the brake is off
	load    float64       // the mean of Reading.Load
	late    float64       // and of Reading.Late, in seconds
	round   time.Duration // see quickestRound
}

// A tenantMeter sums up a tenant's meters. The brake's lock guards all but held and line.
type tenantMeter struct {
	meters map[*Meter]bool
	use    float64 // cores' worth of charges, on average
	debt   debt
	held   atomic.Bool
	line   chan struct{} // has a token while a piece of work waits for the debt to be paid
}

// A debt is CPU time that is paid off at some rate.
type debt struct {
	seconds float64
	at      time.Time
}

// add pays off what is due by now, adds a charge, and returns the rest.
func (d *debt) add(now time.Time, rate float64, charge time.Duration) time.Duration {
	d.seconds = min(max(d.seconds-rate*now.Sub(d.at).Seconds(), 0)+charge.Seconds(), maxDebt.Seconds())
	d.at = now
	return time.Duration(d.seconds * float64(time.Second))
}

// NewBrake returns a brake that is off. Work that it has held yields to poller.
func NewBrake(cores int, poller *wait.Poller) *Brake {
	return &Brake{cores: float64(cores), poller: poller, tenants: map[string]*tenantMeter{}, limit: math.Inf(1)}
}

// A Reading is what a worker has measured of itself over a period.
type Reading struct {
	Period time.Duration
	Load   float64       // the part of its cores' time that it used
	Late   time.Duration // how long its own work kept a goroutine waiting, on average
}

// NeedsLate reports whether the worker is so busy, and so shared, that the next reading must have Late, which is costly to measure.
func (b *Brake) NeedsLate() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.round > 0 && b.load > leastLoad*2/3
}

// Review sets the limit, and decides which tenants are held.
func (b *Brake) Review(r Reading) {
	b.mu.Lock()
	defer b.mu.Unlock()
	seconds := r.Period.Seconds()
	weight := 1 - math.Exp(-seconds/memorySeconds)
	b.load += weight * (r.Load - b.load)
	b.late += weight * (r.Late.Seconds() - b.late)

	var heaviest float64
	for _, t := range b.tenants {
		var spent time.Duration
		for m := range t.meters {
			spent += m.takeReading(r.Period)
		}
		t.use += weight * (spent.Seconds()/seconds - t.use)
		heaviest = max(heaviest, t.use)
	}
	b.round = b.quickestRound(heaviest / 2)
	switch loss := waitsPerRequest * b.late / max(b.round, shortestRound).Seconds(); {
	case b.round == 0:
		b.limit = math.Inf(1)
	case loss > bearableLoss && min(b.load, r.Load) > leastLoad:
		b.limit = max(min(b.limit, heaviest)*math.Pow(tighten, seconds), leastPart*b.cores)
	case b.limit > 2*heaviest:
		b.limit = math.Inf(1)
	case loss <= bearableLoss || b.load <= leastLoad:
		b.limit *= math.Pow(loosen, seconds)
	}
	for _, t := range b.tenants {
		t.held.Store(t.use > max(b.limit, heaviest)/2)
	}
}

// quickestRound is that of the crawl which would lose most by waiting, among the tenants that use less than light. It is zero if there is none.
func (b *Brake) quickestRound(light float64) (quickest time.Duration) {
	for _, t := range b.tenants {
		for m := range t.meters {
			if t.use < light && m.round > 0 && (quickest == 0 || m.round < quickest) {
				quickest = m.round
			}
		}
	}
	return quickest
}

// A Meter counts one crawl's use of the CPU. A nil Meter counts nothing, and never waits.
type Meter struct {
	brake  *Brake
	name   string // of the tenant
	tenant *tenantMeter

	spent, rounds, roundsTime atomic.Int64 // since the last review

	// The brake's lock guards these.
	round time.Duration // the latest mean; zero if the crawl has stopped making requests
	quiet time.Duration // since its last round
	debt  debt
}

// Open returns a meter for a crawl, which the caller must close.
func (b *Brake) Open(tenant string) *Meter {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.tenants[tenant] == nil {
		b.tenants[tenant] = &tenantMeter{meters: map[*Meter]bool{}, line: make(chan struct{}, 1)}
	}
	m := &Meter{brake: b, name: tenant, tenant: b.tenants[tenant]}
	m.tenant.meters[m] = true
	return m
}

// Close ends the crawl's part in reviews. Work that is still running may go on using the meter.
func (m *Meter) Close() {
	m.brake.mu.Lock()
	defer m.brake.mu.Unlock()
	if delete(m.tenant.meters, m); len(m.tenant.meters) == 0 {
		m.tenant.held.Store(false)
		delete(m.brake.tenants, m.name)
	}
}

func (m *Meter) takeReading(period time.Duration) (spent time.Duration) {
	if rounds := m.rounds.Swap(0); rounds > 0 {
		m.round, m.quiet = time.Duration(m.roundsTime.Swap(0)/rounds), 0
	} else if m.quiet += period; m.quiet > 2*m.round {
		m.round = 0
	}
	return time.Duration(m.spent.Swap(0))
}

// NoteRound records the time that a request has taken, together with the rest that must follow it. It is only for a crawl
// that has all the slots that it can use. Any other crawl shares a shortage with the heavy ones, by weight.
func (m *Meter) NoteRound(round time.Duration) {
	m.rounds.Add(1)
	m.roundsTime.Add(int64(round))
}

// Charge counts work that the crawl has done.
func (m *Meter) Charge(took time.Duration) {
	if m != nil {
		m.spent.Add(int64(took))
		m.owe(took)
	}
}

// owe adds to the debts of a held tenant and of its crawl. It returns how long the crawl's next work must wait, and whether that must stand in line.
// A crawl that uses under half of an equal part of what its tenant uses need not, so a tenant's giants delay none of its small or new crawls.
// The limit alone is no measure of that part: it sinks far below the use while pages cost more than maxDebt.
func (m *Meter) owe(charge time.Duration) (delay time.Duration, inLine bool) {
	if !m.tenant.held.Load() {
		return 0, false
	}
	b, t := m.brake, m.tenant
	b.mu.Lock()
	defer b.mu.Unlock()
	if !t.held.Load() { // The limit may have become infinite.
		return 0, false
	}
	now := time.Now()
	delay = time.Duration(float64(t.debt.add(now, b.limit, charge)-tenantCredit) / b.limit)
	return delay, m.debt.add(now, max(b.limit, t.use)/2/float64(len(t.meters)), charge) > crawlCredit
}

// Held reports whether the crawl's work has to wait.
func (m *Meter) Held() bool {
	_, inLine := m.owe(0)
	return inLine
}

// Wait returns when the crawl may begin a piece of work, or ctx has ended. The caller must hold nothing that other tenants need at once.
func (m *Meter) Wait(ctx context.Context) {
	if m == nil || !m.Held() {
		return
	}
	select {
	case m.tenant.line <- struct{}{}:
		defer func() { <-m.tenant.line }()
	case <-ctx.Done():
		return
	}
	if delay, _ := m.owe(0); delay > 0 {
		wait.Sleep(ctx, delay)
	}
	m.brake.poller.Yield()
}

// WaitBriefly is Wait for work that saves pages or carries out orders. The line may hold a request for each slot, and take many seconds.
func (m *Meter) WaitBriefly(ctx context.Context) {
	if m.Held() {
		ctx, cancel := context.WithTimeout(ctx, briefWait)
		defer cancel()
		m.Wait(ctx)
	}
}
