package worker

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/pack"
	"github.com/harborlight/fairshare/internal/rpc"
	"github.com/harborlight/fairshare/internal/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// linger is how long a pack stays open for the other crawls of its round.
	linger = 4 * time.Millisecond
	// A pack takes no more sections once it has this many bytes, or commits.
	packBytes   = 8 << 20
	packCommits = 256
	// maxSharedPacks bounds the packs on their way. When the store or the ledger is
	// slow, the next pack stays open longer, so they get fewer and larger calls.
	maxSharedPacks = 4

	commitTimeout = 2 * time.Second
)

// A shipper gathers the crawls' sections into packs, uploads them, and commits.
type shipper struct {
	tenure *tenure
	shared chan struct{} // a token for each shared pack on its way
	rounds rounds

	mu   sync.Mutex
	open *shipment
}

// A shipment is one pack, and the one call that commits what is in it.
type shipment struct {
	ctx     context.Context // ends when nobody waits for it any more
	cancel  context.CancelFunc
	pack    *pack.Writer
	commits []*wire.Commit
	crawls  map[string]bool // that have written to it
	waiters int

	done    chan struct{}
	results []*wire.CommitResult
	err     error
}

func newShipper(t *tenure) *shipper {
	// Workers that start together must not commit together.
	origin := time.Now().Add(-rand.N(max(longestRound, t.cfg.CommitInterval)))
	return &shipper{tenure: t, shared: make(chan struct{}, maxSharedPacks), rounds: rounds{origin: origin, interval: t.cfg.CommitInterval}}
}

// ship has write add about size bytes to a pack, and returns when that is stored
// and the commit that write returned, if any, is decided. It fails only when ctx
// or the lease ends, and then the commit may still land.
func (s *shipper) ship(ctx context.Context, crawl string, size int64, write func(*pack.Writer) *wire.Commit) (*wire.CommitResult, error) {
	sh, index := s.add(crawl, size, write)
	select {
	case <-sh.done:
	case <-ctx.Done():
		s.abandon(sh)
		return nil, ctx.Err()
	}
	if sh.err != nil || index < 0 {
		return nil, sh.err
	}
	return sh.results[index], nil
}

func (s *shipper) add(crawl string, size int64, write func(*pack.Writer) *wire.Commit) (sh *shipment, index int) {
	if size > largeBytes {
		sh = s.newShipment()
		index = sh.add(write)
		go s.send(sh)
		return sh, index
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	// A commit stays in its pack when its holding ends, and the ledger would refuse
	// the whole call if the crawl's next joined it there.
	if s.open == nil || s.open.pack.Size() >= packBytes || len(s.open.commits) >= packCommits || s.open.crawls[crawl] {
		s.open = s.newShipment()
		go s.sendShared(s.open)
	}
	s.open.crawls[crawl] = true
	return s.open, s.open.add(write)
}

func (s *shipper) newShipment() *shipment {
	sh := &shipment{pack: pack.NewWriter(s.tenure.newName()), crawls: map[string]bool{}, done: make(chan struct{})}
	sh.ctx, sh.cancel = context.WithCancel(s.tenure.ctx)
	return sh
}

func (sh *shipment) add(write func(*pack.Writer) *wire.Commit) (index int) {
	commit := write(sh.pack)
	sh.waiters++
	if commit == nil {
		return -1
	}
	sh.commits = append(sh.commits, commit)
	return len(sh.commits) - 1
}

func (s *shipper) abandon(sh *shipment) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if sh.waiters--; sh.waiters == 0 {
		sh.cancel()
		if s.open == sh {
			s.open = nil
		}
	}
}

func (s *shipper) sendShared(sh *shipment) {
	wait.Sleep(sh.ctx, linger)
	select {
	case s.shared <- struct{}{}:
		defer func() { <-s.shared }()
	case <-sh.ctx.Done():
	}
	s.mu.Lock()
	if s.open == sh {
		s.open = nil
	}
	s.mu.Unlock()
	s.send(sh)
}

func (s *shipper) send(sh *shipment) {
	defer close(sh.done)
	defer sh.cancel()
	t := s.tenure
	sh.err = persist(sh.ctx, nil, func() error { return sh.pack.Upload(sh.ctx, t.store) })
	if sh.err != nil || len(sh.commits) == 0 {
		return
	}
	// A call that fails may have landed, so the same one is repeated until it is answered.
	request := &wire.CommitRequest{Lease: t.lease, Commits: sh.commits}
	defer func(sent time.Time) { s.rounds.answered(sent, time.Now()) }(time.Now())
	sh.err = persist(sh.ctx, nil, func() error {
		return t.coordinators.call(sh.ctx, commitTimeout, func(ctx context.Context, c rpc.LedgerClient) error {
			reply, err := c.Commit(ctx, request)
			if err == nil && len(reply.Results) != len(sh.commits) {
				err = fmt.Errorf("%d results for %d commits", len(reply.Results), len(sh.commits))
			}
			sh.results = reply.GetResults()
			return err
		})
	})
}
