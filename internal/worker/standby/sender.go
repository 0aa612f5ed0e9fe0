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
	// maxCopyBytes is the largest log that is copied. While a checkpoint is committed, the old log and the new one count together.
	maxCopyBytes = 16 << 20
	sendTimeout  = timing.LeaseTTL
	firstPause   = 100 * time.Millisecond // after a failure; it grows to maxPause
	maxPause     = 2 * time.Second
)

// A Sender keeps one holder's standby up to date. No commit waits for it, and it
// has one call open at a time, with the latest log. It is safe for concurrent use.
type Sender struct {
	crawl   string
	token   int64
	network rpc.Network
	settled func()
	changed wait.Signal

	mu      sync.Mutex
	address string
	pieces  []*wire.LogPiece
	tried   string // the address of the latest call that has ended
}

// NewSender returns a sender that has no standby yet. It calls settled when a new one has a copy, or has failed to take it.
func NewSender(crawl string, token int64, network rpc.Network, settled func()) *Sender {
	return &Sender{crawl: crawl, token: token, network: network, settled: settled, changed: wait.NewSignal()}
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
	if s.pieces = pieces; s.address != "" {
		s.changed.Raise()
	}
}

// Leave puts the log among the worker's own copies, in case the crawl is given to this worker again.
func (s *Sender) Leave(own *Copies) {
	s.mu.Lock()
	pieces := s.pieces
	s.mu.Unlock()
	if len(pieces) > 0 {
		own.Keep(&wire.CopyRequest{Crawl: s.crawl, Token: s.token, Pieces: pieces})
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
		next     time.Time // of the next call, if nothing changes
	)
	for s.changed.Await(ctx, next) {
		s.mu.Lock()
		address, pieces := s.address, s.pieces
		s.mu.Unlock()
		if address != to {
			to, has, failures, next = address, nil, 0, time.Time{}
		}
		if to == "" || failures > 0 && time.Now().Before(next) {
			continue
		}
		switch reply, err := s.send(ctx, to, pieces, has); {
		case reply.GetRefused():
			has, failures, next = nil, failures+1, time.Now().Add(refreshEvery)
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

func (s *Sender) send(ctx context.Context, to string, pieces []*wire.LogPiece, has map[place]bool) (*wire.CopyReply, error) {
	request, size := &wire.CopyRequest{Crawl: s.crawl, Token: s.token}, 0
	for _, piece := range pieces {
		if size += len(piece.Data); has[placeOf(piece.Ref)] {
			piece = &wire.LogPiece{Ref: piece.Ref}
		}
		request.Pieces = append(request.Pieces, piece)
	}
	if size > maxCopyBytes {
		return &wire.CopyReply{Refused: true}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, sendTimeout)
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
