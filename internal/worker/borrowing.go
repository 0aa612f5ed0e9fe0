package worker

import (
	"context"
	"errors"
	"math"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/frontier"
	"github.com/harborlight/fairshare/internal/pack"
	"github.com/harborlight/fairshare/internal/partition"
	"github.com/harborlight/fairshare/internal/rpc"
	"github.com/harborlight/fairshare/internal/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// A borrower calls when it has news or wants visits, but no more often than
	// minExchangeGap, and at least every maxExchangeGap to hear of recalls.
	minExchangeGap  = 10 * time.Millisecond
	maxExchangeGap  = 250 * time.Millisecond
	exchangeTimeout = time.Second
	// newsLife is for how long after it asked for recalls a borrower begins requests. So
	// one that is cut off obeys a Retry-After, which another has seen, within two seconds.
	newsLife = 1500 * time.Millisecond
	// After holderSilence the holder has ended the loan, if it is there at all.
	holderSilence = 4 * time.Second

	// borrowedPatience is how long a borrowed visit waits for a slot before it is handed back.
	borrowedPatience = 2 * time.Second
	// storePatience is how long a borrower keeps a crawl waiting for an upload.
	storePatience = 15 * time.Second
	hurriedGap    = 100 * time.Millisecond

	// maxResultBytes bounds the links in one exchange, beyond those of its first page.
	maxResultBytes = 8 << 20
	// maxThinnedBytes of links are checked for repeats in well under a turn of the CPU.
	maxThinnedBytes = 64 << 10
)

// A borrowing is one loan of another worker's visits. Their records go into this
// worker's packs, and a result is reported only once its records are stored.
type borrowing struct {
	tenure  *tenure
	flow    *flow
	loan    string
	address string // of the holder
	stop    context.CancelCauseFunc
	urgent  signal
	asked   atomic.Pointer[time.Time] // when the latest exchange that was answered was first sent

	mu       sync.Mutex
	grant    float64
	retired  bool // it asks for no more visits, and ends when all is reported
	hurry    bool
	ends     []endedVisit
	unstored []captured
	repeats  *frontier.Repeats // among the links of unstored, which the holder hears in order
	storing  bool
	stored   []storedResults
}

type endedVisit struct {
	end *wire.VisitEnd
	at  time.Time
}

// storedResults are results, and the spans that hold exactly their records.
type storedResults struct {
	results []*wire.Result
	spans   []*wire.Span
	size    int64 // of their links
}

func newBorrowing(t *tenure, grant *wire.Grant) *borrowing {
	b := &borrowing{
		tenure: t, loan: t.unique(), address: grant.HolderAddress, grant: grant.Slots,
		urgent: newSignal(), repeats: frontier.NewRepeats(),
	}
	ctx, stop := context.WithCancelCause(t.ctx)
	b.stop = stop
	b.flow = newFlow(ctx, t, grant.Crawl, int(grant.Weight), b, newPermit(ctx))
	b.flow.patience = borrowedPatience
	return b
}

func (b *borrowing) setGrant(slots float64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.grant = slots
}

// retire lets open requests finish, reports everything, and ends the loan.
func (b *borrowing) retire() {
	b.mu.Lock()
	b.retired = true
	b.mu.Unlock()
	b.flow.recallAll()
	b.flow.wake.raise()
	b.urgent.raise()
}

func (b *borrowing) informed() bool { return time.Since(*b.asked.Load()) < newsLife }

// uploading gives the loan up if a large page is not stored in time. Nothing else would:
// the exchanges go on, so the holder would wait for that page for ever.
func (b *borrowing) uploading(d time.Duration) func() {
	timer := time.AfterFunc(storePatience+d, func() { b.stop(errors.New("a large page cannot be stored")) })
	return func() { timer.Stop() }
}

func (b *borrowing) crashed(err error) {
	b.flow.log.Error("giving up a loan", "error", err)
	b.stop(err)
}

func (b *borrowing) endVisit(end *wire.VisitEnd) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.ends = append(b.ends, endedVisit{end, time.Now()})
	b.flow.wake.raise()
}

func (b *borrowing) deliver(c captured) {
	pressed := b.flow.pressed()
	var dropped int64
	defer func() { b.flow.release(0, dropped) }()
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(c.records) == 0 {
		b.stored = append(b.stored, storedResults{results: []*wire.Result{c.result}, spans: c.spans, size: c.size()})
		b.flow.wake.raise()
		return
	}
	if found := c.found(); found <= maxThinnedBytes {
		c.result.Links = b.repeats.Drop(c.result.Links)
		dropped = found - c.found()
	}
	b.unstored = append(b.unstored, c)
	if b.hurry || b.retired || pressed {
		b.urgent.raise()
	}
}

func (b *borrowing) run() {
	ctx := b.flow.ctx
	pprof.SetGoroutineLabels(ctx)
	var storer sync.WaitGroup
	storer.Go(func() { b.store(ctx) })
	b.stop(b.borrow(ctx))
	storer.Wait()
	b.flow.close()
	b.flow.permit.set(time.Time{})
}

// store puts the records into packs, with each round of commits or sooner.
func (b *borrowing) store(ctx context.Context) {
	for b.urgent.await(ctx, b.tenure.shipper.rounds.next(time.Now())) {
		start := time.Now()
		if pages := b.takeUnstored(); len(pages) > 0 {
			if err := b.storePages(ctx, pages); err != nil {
				b.stop(err) // the holder will queue everything again
			}
			wait.Sleep(ctx, hurriedGap-time.Since(start))
		}
	}
}

func (b *borrowing) takeUnstored() []captured {
	b.mu.Lock()
	defer b.mu.Unlock()
	n, size := 0, 0
	for ; n < len(b.unstored) && size < maxResultBytes; n++ {
		size += int(b.unstored[n].found())
	}
	pages := b.unstored[:n]
	if b.unstored = append([]captured(nil), b.unstored[n:]...); len(b.unstored) > 0 {
		b.urgent.raise()
	}
	b.storing = n > 0
	return pages
}

func (b *borrowing) storePages(ctx context.Context, pages []captured) error {
	ctx, cancel := context.WithTimeout(ctx, storePatience)
	defer cancel()
	var batch storedResults
	var records [][]byte
	var size int64
	for _, page := range pages {
		batch.results, records = append(batch.results, page.result), append(records, page.records)
		batch.size += page.found()
		size += int64(len(page.records))
	}
	_, err := b.tenure.shipper.ship(ctx, b.flow.crawl, size, func(w *pack.Writer) *wire.Commit {
		batch.spans = w.Records(records)
		return nil
	})
	if err != nil {
		return err
	}
	b.flow.account.Charge(-size)
	b.mu.Lock()
	defer b.mu.Unlock()
	b.stored, b.storing = append(b.stored, batch), false
	b.flow.wake.raise()
	return nil
}

// borrow exchanges with the holder until the loan is over.
func (b *borrowing) borrow(ctx context.Context) (err error) {
	defer contain(b.crashed)
	var terms *partition.Terms
	var receipt string
	var askAt time.Time // when to ask a holder again that had too little
	backoff := minExchangeGap
	for sequence := int64(1); ; sequence++ {
		request, size := b.request(sequence, terms)
		request.Receipt = receipt
		asked := time.Now() // a repeat may be given the recalls of the first sending
		reply, sent, err := b.call(ctx, request)
		if err != nil || reply.Gone {
			return err
		}
		receipt = reply.Receipt
		b.flow.release(0, size)
		if reply.Terms != nil {
			if terms, err = partition.DecodeTerms(reply.Terms); err != nil {
				return err
			}
			b.tenure.slots.setWeight(b.flow.slots, terms.Spec.Weight)
		}
		b.accept(reply, asked, sent, terms)

		if len(reply.Visits) > 0 {
			backoff = minExchangeGap
		} else if request.Want > 0 {
			backoff = min(2*backoff, maxExchangeGap)
		}
		askAt = sent.Add(backoff)
		if !wait.Sleep(ctx, time.Until(sent.Add(minExchangeGap))) || !b.awaitNews(ctx, askAt, sent.Add(maxExchangeGap)) {
			return ctx.Err()
		}
	}
}

// awaitNews returns when there is something to tell, or from askAt something to
// ask for, or at the latest time.
func (b *borrowing) awaitNews(ctx context.Context, askAt, latest time.Time) bool {
	for now := time.Now(); now.Before(latest); now = time.Now() {
		b.mu.Lock()
		news, hungry := len(b.ends) > 0 || len(b.stored) > 0 || b.done(), b.want() > 0
		b.mu.Unlock()
		if news || hungry && !now.Before(askAt) {
			break
		}
		until := latest
		if hungry {
			until = askAt
		}
		if !b.flow.wake.await(ctx, until) {
			return false
		}
	}
	return true
}

// done reports whether a retired loan has nothing on its way but ends and stored.
func (b *borrowing) done() bool {
	return b.retired && b.flow.work.Load() == 0 && len(b.unstored) == 0 && !b.storing
}

// want is how many visits to ask for: enough to fill the grant, a few for any slots
// that are idle, and as many as will end before the next exchange if that is like the last.
func (b *borrowing) want() int32 {
	f := b.flow
	ahead := f.reserve() + int32(max(0, len(b.ends)-1))
	if b.retired || f.waiting.Load() > ahead || !f.mayFetch() {
		return 0
	}
	want := max(0, int32(math.Ceil(b.grant))-f.running.Load()) + ahead + 1 - f.waiting.Load()
	return max(0, min(want, f.claimsLeft()))
}

// request takes what there is to report. The size is that of its links.
func (b *borrowing) request(sequence int64, terms *partition.Terms) (request *wire.ExchangeRequest, size int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	request = &wire.ExchangeRequest{Crawl: b.flow.crawl, Loan: b.loan, Sequence: sequence, Want: b.want()}
	if terms != nil {
		request.TermsVersion = terms.Version
	}
	for _, ended := range b.ends {
		ended.end.QuietNs += int64(time.Since(ended.at))
		request.Ends = append(request.Ends, ended.end)
	}
	b.ends = nil
	for len(b.stored) > 0 && (size == 0 || size+b.stored[0].size <= maxResultBytes) {
		batch := b.stored[0]
		request.Results = append(request.Results, batch.results...)
		request.Spans = append(request.Spans, batch.spans...)
		size += batch.size
		b.stored[0], b.stored = storedResults{}, b.stored[1:]
	}
	request.Last = b.done() && len(b.stored) == 0
	return request, size
}

// call repeats a request until it is answered, and returns when it was last sent.
func (b *borrowing) call(ctx context.Context, request *wire.ExchangeRequest) (reply *wire.ExchangeReply, sent time.Time, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, holderSilence, errors.New("the holder does not answer"))
	defer cancel()
	err = persist(ctx, nil, func() error {
		ctx, cancel := context.WithTimeout(ctx, exchangeTimeout)
		defer cancel()
		sent = time.Now()
		reply, err = rpc.NewLenderClient(b.tenure.network.Conn(b.address)).Exchange(ctx, request)
		return err
	})
	return reply, sent, err
}

func (b *borrowing) accept(reply *wire.ExchangeReply, asked, sent time.Time, terms *partition.Terms) {
	f := b.flow
	f.permit.set(sent.Add(time.Duration(reply.ValidNs)))
	if reply.NameAhead {
		b.tenure.headStart.Store(headStart)
	}
	f.recall(reply.Recalled)
	b.asked.Store(&asked)
	for _, v := range reply.Visits {
		f.start(v, terms)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.retired {
		f.recallAll()
	}
	if b.hurry = reply.Hurry; b.hurry && len(b.unstored) > 0 {
		b.urgent.raise()
	}
}
