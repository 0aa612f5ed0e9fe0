package standby

import (
	"context"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

const (
	callTimeout = timing.LeaseTTL
	firstPause  = 100 * time.Millisecond // after a failure; it grows to maxPause
	maxPause    = 2 * time.Second
)

// A Sender keeps one holder's standby up to date. No commit waits for it, and it
// has one call open at a time, with the latest log. It keeps that among its own worker's copies, which bounds
// its memory, and serves a later holder on the same worker too. It is safe for concurrent use.
type Sender struct {
	crawl   string
	token   int64
	own     *Copies
	network rpc.Network
	settled func()
	changed wait.Signal

	mu      sync.Mutex
	address string
	pieces  []*wire.LogPiece // without their bytes
	tried   string           // the address of the latest call that has ended
}

// NewSender returns a sender that has no standby yet. It calls settled when a new one has a copy, or has failed to take it.
func NewSender(crawl string, token int64, own *Copies, network rpc.Network, settled func()) *Sender {
	return &Sender{crawl: crawl, token: token, own: own, network: network, settled: settled, changed: wait.NewSignal()}
}

// SetStandby takes the address that the ledger has named. It is empty if the crawl has no standby.
func (s *Sender) SetStandby(address string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if address != s.address {
		s.address = address
		s.changed.Raise()
	}
}

// Logged takes all the pieces that the head may name just now. They must not change afterwards.
func (s *Sender) Logged(pieces []*wire.LogPiece) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.own.Keep(&wire.CopyRequest{Crawl: s.crawl, Token: s.token, Pieces: pieces})
	s.pieces = make([]*wire.LogPiece, len(pieces))
	for i, piece := range pieces {
		s.pieces[i] = &wire.LogPiece{Ref: piece.Ref}
	}
}

// Send has the standby get the log now. Otherwise it does only every refreshEvery.
func (s *Sender) Send() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.address != "" {
		s.changed.Raise()
	}
}

// Forget drops both copies of a crawl that has stopped running. If that fails, the standby's expires.
func (s *Sender) Forget(ctx context.Context) {
	s.Logged(nil)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.address != "" {
		go s.send(ctx, s.address, nil, nil, nil)
	}
}

// Settled reports whether there is no more use in waiting for the standby to get its first copy.
func (s *Sender) Settled() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.address == "" || s.tried == s.address
}

// Run sends until ctx ends.
func (s *Sender) Run(ctx context.Context) {
	var (
		to       string
		has      map[place]bool // as far as is known
		failures int
		next     = time.Now().Add(refreshEvery) // of the next call, if nothing changes
	)
	for s.changed.Await(ctx, next) {
		s.mu.Lock()
		address, pieces, kept := s.address, s.pieces, s.own.refresh(s.crawl, s.token)
		s.mu.Unlock()
		if address != to {
			to, has, failures, next = address, nil, 0, time.Time{}
		}
		if to == "" {
			next = time.Now().Add(refreshEvery)
		}
		if to == "" || failures > 0 && time.Now().Before(next) {
			continue
		}
		switch reply, err := s.send(ctx, to, pieces, kept, has); {
		case reply.GetRefused():
			has, failures, next = nil, failures+1, time.Now().Add(refreshEvery/3)
		case err != nil || reply.Incomplete:
			has, failures, next = nil, failures+1, time.Now().Add(wait.Backoff(failures, firstPause, maxPause))
		default:
			has, failures, next = map[place]bool{}, 0, time.Now().Add(refreshEvery)
			for _, piece := range pieces {
				has[placeOf(piece.Ref)] = true
			}
		}
		s.noteTried(to)
	}
}

func (s *Sender) send(ctx context.Context, to string, pieces, kept []*wire.LogPiece, has map[place]bool) (*wire.CopyReply, error) {
	request := &wire.CopyRequest{Crawl: s.crawl, Token: s.token}
	for _, piece := range pieces {
		if !has[placeOf(piece.Ref)] {
			piece = find(kept, piece.Ref)
		}
		if piece == nil { // This worker had no room for it.
			return &wire.CopyReply{Refused: true}, nil
		}
		request.Pieces = append(request.Pieces, piece)
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return rpc.NewLenderClient(s.network.Conn(to)).Copy(ctx, request)
}

func (s *Sender) noteTried(address string) {
	s.mu.Lock()
	isNew := s.tried != address
	s.tried = address
	s.mu.Unlock()
	if isNew {
		s.settled()
	}
}
