// Package ship gets a worker's records and commits into the store and the ledger.
//
// A page is saved in two steps: its records are uploaded, and then the ledger accepts a
// commit that says where they are. The [Shipper] keeps that order, so the ledger never names
// an object that the store has not acknowledged. An upload whose commit never arrives is garbage.
//
// Both steps cost about the same for one page as for a thousand. So all of a worker's crawls
// commit at the same moments, once in each commit interval (schedule.go), and share one
// object, a pack, and one call to the ledger. The ledger still decides each commit by itself.
// Anything large travels alone, so that no other crawl waits for it (extents.go).
//
// The [Namer] names objects so that the garbage collector cannot take them before they are
// committed. The [Repacker] later copies slow crawls' records out of the shared packs, so
// that those can be collected.
package ship

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/failpoint"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// A pack stays open for the other crawls that commit at the same moment: for linger, and
	// for crowdLinger more if a crowd has come by then, since hundreds take a while.
	linger, crowdLinger, crowd = 4 * time.Millisecond, 40 * time.Millisecond, 16
	// A pack takes no more crawls once it has this many bytes, or commits.
	maxPackBytes   = 16 << 20
	maxPackCommits = 512
	// maxSharedPacks bounds the packs on their way. When the store or the ledger is
	// slow, the next pack stays open longer, so they get fewer and larger calls.
	maxSharedPacks = 4
)

// Ledger is what this package needs of a lease. A session.Session is one.
type Ledger interface {
	// Commit returns one result for each commit. It fails only when ctx ends.
	Commit(ctx context.Context, commits []*wire.Commit) ([]*wire.CommitResult, error)
	AdvisedInterval() time.Duration
	Generation() (current int64, length time.Duration)
	UniqueName() string
}

// A Shipper gathers the crawls' sections into packs, uploads them, and commits.
// It is safe for concurrent use.
type Shipper struct {
	Names *Namer

	ctx    context.Context
	ledger Ledger
	store  store.Store
	shared *semaphore.Weighted // the shared packs on their way
	perMiB atomic.Int64        // the nanoseconds that the latest large page's upload took for each

	mu       sync.Mutex
	open     *shipment // the shared pack that crawls may still write to, or nil
	schedule schedule
}

// A shipment is one pack, and the one call that commits what is in it.
type shipment struct {
	ctx     context.Context // ends when nobody waits for it any more
	cancel  context.CancelFunc
	pack    *pack.Writer
	commits []*wire.Commit
	extents []chan struct{} // for each: nil, or closed once the extent that it names is stored
	crawls  map[string]bool // those that have written to it
	waiters int
	rushed  wait.Signal

	done    chan struct{} // closed when results and err are set
	results []*wire.CommitResult
	err     error
}

// A WriteFunc adds a crawl's sections to a pack. It returns the commit that names them, or
// nil if they are only to be stored. Other crawls wait meanwhile, so it must be quick.
type WriteFunc func(*pack.Writer) *wire.Commit

// New returns a shipper for one lease, which ends with ctx.
func New(ctx context.Context, ledger Ledger, objects store.Store, commitInterval time.Duration) *Shipper {
	return &Shipper{
		Names: &Namer{ledger: ledger}, ctx: ctx, ledger: ledger, store: objects,
		shared: semaphore.NewWeighted(maxSharedPacks), schedule: newSchedule(time.Now(), commitInterval),
	}
}

// NextCommit returns when the worker's crawls commit next, unless one is in a hurry.
func (s *Shipper) NextCommit() time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.schedule.next(time.Now(), s.ledger.AdvisedInterval())
}

// Rush holds no pack back for a while. It is for a hand-over, whose crawl stands still until its last pack is stored.
func (s *Shipper) Rush() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.schedule.rushedAt = time.Now()
	if s.open != nil {
		s.open.rushed.Raise()
	}
}

// Ship has write add to a pack records too few for an extent, and about size other bytes. It returns when that pack is stored and
// the commit, if there is one, is decided. It fails only when ctx or the lease ends, and then
// the commit may still take effect.
func (s *Shipper) Ship(ctx context.Context, crawl string, size int64, write WriteFunc) (*wire.CommitResult, error) {
	sh, index := s.add(crawl, size, nil, write)
	return s.await(ctx, sh, index)
}

// await returns the result of a shipment's commit, or nil if that was not sent.
func (s *Shipper) await(ctx context.Context, sh *shipment, index int) (*wire.CommitResult, error) {
	select {
	case <-sh.done:
	case <-ctx.Done():
		s.abandon(sh)
		return nil, ctx.Err()
	}
	if sh.err != nil || index < 0 {
		return nil, sh.err
	}
	if sh.results[index].GetAgain() {
		return s.Commit(ctx, sh.commits[index])
	}
	return sh.results[index], nil
}

// Commit sends a commit by itself, so that it waits for no pack. It is for one that has nothing left to store, such as a release.
// If its user keeps changing the crawl, the ledger tries for as long as that takes, and no other crawl waits.
func (s *Shipper) Commit(ctx context.Context, commit *wire.Commit) (*wire.CommitResult, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()
	results, err := s.commit(ctx, []*wire.Commit{commit})
	if err != nil {
		return nil, err
	}
	return results[0], nil
}

// TransferTime is how long size bytes take over a poor link.
func TransferTime(size int64) time.Duration { return time.Duration(size>>20) * time.Second }

// add returns the shipment that write has written to, and the index of its commit there, or -1.
func (s *Shipper) add(crawl string, size int64, extent chan struct{}, write WriteFunc) (*shipment, int) {
	if size > pack.LargeBytes {
		sh := s.newShipment()
		index := sh.add(crawl, extent, write)
		go s.send(sh)
		return sh, index
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open == nil || !s.open.hasRoomFor(crawl) {
		s.open = s.newShipment()
		go s.sendShared(s.open, max(linger, s.schedule.holdBack(time.Now())))
	}
	return s.open, s.open.add(crawl, extent, write)
}

func (s *Shipper) newShipment() *shipment {
	sh := &shipment{pack: pack.NewWriter(s.Names.Name()), crawls: map[string]bool{}, rushed: wait.NewSignal(), done: make(chan struct{})}
	sh.ctx, sh.cancel = context.WithCancel(s.ctx)
	return sh
}

// hasRoomFor lets each crawl in only once. A commit that was abandoned stays in its pack,
// and the ledger would refuse the whole call if the crawl's next commit joined it there.
func (sh *shipment) hasRoomFor(crawl string) bool {
	return sh.pack.Size() < maxPackBytes && len(sh.commits) < maxPackCommits && !sh.crawls[crawl]
}

func (sh *shipment) add(crawl string, extent chan struct{}, write WriteFunc) (index int) {
	sh.crawls[crawl] = true
	commit := write(sh.pack)
	sh.waiters++
	if commit == nil {
		return -1
	}
	sh.commits, sh.extents = append(sh.commits, commit), append(sh.extents, extent)
	return len(sh.commits) - 1
}

func (s *Shipper) abandon(sh *shipment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	sh.waiters--
	if sh.waiters == 0 {
		sh.cancel()
		s.closeLocked(sh)
	}
}

// closeLocked keeps further crawls out of a shipment.
func (s *Shipper) closeLocked(sh *shipment) {
	if s.open == sh {
		s.open = nil
	}
}

func (s *Shipper) sendShared(sh *shipment, after time.Duration) {
	sh.rushed.Await(sh.ctx, time.Now().Add(after))
	s.mu.Lock()
	lingers := s.open == sh && len(sh.crawls) >= crowd
	s.mu.Unlock()
	if lingers {
		wait.Sleep(sh.ctx, crowdLinger)
	}
	if s.shared.Acquire(sh.ctx, 1) == nil {
		defer s.shared.Release(1)
	}
	s.mu.Lock()
	s.closeLocked(sh)
	s.mu.Unlock()
	s.send(sh)
}

// send uploads, and only then commits. It waits for no extent, but leaves out the commit that needs it.
func (s *Shipper) send(sh *shipment) {
	defer close(sh.done)
	defer sh.cancel()
	if sh.err = s.upload(sh); sh.err != nil {
		return
	}
	var ready []*wire.Commit
	var indexes []int
	for i, extent := range sh.extents {
		if extent == nil || wait.Closed(extent) || failpoint.On("unawaited-extent") {
			ready, indexes = append(ready, sh.commits[i]), append(indexes, i)
		}
	}
	if sh.results = make([]*wire.CommitResult, len(sh.commits)); len(ready) == 0 {
		return
	}
	sent := time.Now()
	results, err := s.commit(sh.ctx, ready)
	if sh.err = err; err == nil {
		for i, index := range indexes {
			sh.results[index] = results[i]
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.schedule.commits.answered(sent, time.Now())
}

func (s *Shipper) commit(ctx context.Context, commits []*wire.Commit) ([]*wire.CommitResult, error) {
	results, err := s.ledger.Commit(ctx, commits)
	if slices.ContainsFunc(results, (*wire.CommitResult).GetTooOld) {
		s.Names.UseHeadStart()
	}
	return results, err
}

// upload notes how long the store took beyond the time of the bytes and the waits for a bad disk, which fewer packs would not shorten.
func (s *Shipper) upload(sh *shipment) error {
	if sh.pack.Size() == 0 {
		return nil
	}
	sent := time.Now().Add(TransferTime(sh.pack.Size()))
	s.mu.Lock()
	s.schedule.beginUpload(sent)
	s.mu.Unlock()
	var excused time.Duration
	defer func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.schedule.endUpload(sent, time.Now().Add(-excused))
	}()
	if planted, err := s.uploadWrongly(sh); planted {
		return err
	}
	return wait.Retry(sh.ctx, nil, func() error {
		began := time.Now()
		var took *time.Duration
		err := sh.pack.Upload(store.Timed(sh.ctx, func(d time.Duration) { took = &d }), s.store)
		if took != nil {
			excused = time.Since(began) - *took
		}
		return err
	})
}
