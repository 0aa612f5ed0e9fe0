package faulttest

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/anishathalye/porcupine"
	"google.golang.org/grpc"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

// unanswered is the return time of a call that may take effect at any time.
const unanswered = math.MaxInt64

// history is what workers and users asked of the ledger, and were told.
type history struct {
	clock atomic.Int64 // orders events, of which many share an instant

	mu      sync.Mutex
	objects map[string][]*porcupine.Operation // by crawl or lease
	commits map[*wire.Commit]*porcupine.Operation
	calls   map[load]int
	expired []string // leases
	lent    int      // results that holders have taken from borrowers

	refusals []string // the users' calls that got a 503
}

// A load is the calls that one node made to the ledger or the store in one second.
type load struct {
	node, service string
	second        int
}

func newHistory() *history {
	return &history{objects: map[string][]*porcupine.Operation{}, commits: map[*wire.Commit]*porcupine.Operation{}, calls: map[load]int{}}
}

func (h *history) tick() int64 { return h.clock.Add(1) }

func (h *history) count(node, service string, now time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.calls[load{node, service, int(now / second)}]++
}

// observe records an event that took place between call and now.
func (h *history) observe(object string, call int64, e event) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.objects[object] = append(h.objects[object], &porcupine.Operation{Input: e, Call: call, Return: h.tick()})
}

// known returns the crawls and leases that have events.
func (h *history) known() []string {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Collect(maps.Keys(h.objects))
}

// attempt records one sending of a commit. All its sendings are one operation,
// which lasts from the first until one is answered. A rejection proves that it
// has not landed only if nobody has repeated it: neither the worker nor, after an
// unanswered transaction, the coordinator. Nor does it if an epoch opened during the call: the commit may have landed in the one that ended.
func (h *history) attempt(lease string, commit *wire.Commit, call int64, result *wire.CommitResult, doubted bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	op, repeated := h.commits[commit]
	overtaken := slices.ContainsFunc(h.objects[commit.Crawl], func(op *porcupine.Operation) bool {
		_, reopens := op.Input.(reopening)
		return reopens && op.Return > call
	})
	if !repeated && !doubted && !overtaken && result.GetRejected() {
		return
	}
	if !repeated {
		op = &porcupine.Operation{Call: call, Return: unanswered}
		h.commits[commit], h.objects[commit.Crawl] = op, append(h.objects[commit.Crawl], op)
	}
	op.Input = commitment{
		lease: lease, token: commit.Token, to: positionOf(commit.Position), ends: commit.Ending != wire.Ending_KEEP,
		catchesUp: commit.CatchesUp && h.wasAcceptedLocked(lease, commit), accepted: result != nil && !result.Rejected,
	}
	if result != nil {
		op.Return = h.tick()
	}
}

// wasAcceptedLocked reports whether the lease has been told before that the position was committed under that token.
func (h *history) wasAcceptedLocked(lease string, commit *wire.Commit) bool {
	earlier := commitment{lease: lease, token: commit.Token, to: positionOf(commit.Position), accepted: true}
	return slices.ContainsFunc(h.objects[commit.Crawl], func(op *porcupine.Operation) bool { return op.Input == earlier })
}

// An observer is a worker's network, which tells the history what passes.
type observer struct {
	rpc.Network
	c    *cluster
	node string
}

type observedConn struct {
	grpc.ClientConnInterface
	observer
	address string
}

func (w observer) Conn(address string) grpc.ClientConnInterface {
	return observedConn{w.Network.Conn(address), w, address}
}

func (w observedConn) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	h, call, sent := w.c.history, w.c.history.tick(), w.c.now()
	err := w.ClientConnInterface.Invoke(ctx, method, request, reply, options...)
	switch request := request.(type) {
	case *wire.ExchangeRequest:
		if err == nil && !reply.(*wire.ExchangeReply).Gone {
			h.mu.Lock()
			h.lent += len(request.Results)
			h.mu.Unlock()
		}
		return err
	case *wire.Usage:
		if err == nil {
			w.c.orderSplits(request, reply.(*wire.Grants))
		}
	case *wire.CommitRequest:
		w.committed(request, reply.(*wire.CommitReply), call, w.c.process(nodeOf(w.address)).doubted.Load() > call, err)
	case *wire.RenewRequest:
		if err == nil {
			w.renewed(request.Lease.Id, reply.(*wire.RenewReply), call, sent)
		}
	case *wire.LeaveRequest:
		if err != nil || !reply.(*wire.LeaveReply).Refused {
			h.observe(request.Lease, call, departure{})
		}
	case *wire.WatchRequest:
		w.c.hideAssignments(reply.(*wire.WatchReply))
		for _, a := range reply.(*wire.WatchReply).Changed {
			w.c.log.Info("assigned", "lease", request.Lease, "crawl", a.Crawl, "token", a.Head.Token, "run", a.Run)
			h.observe(a.Crawl, call, assignment{request.Lease, a.Head.Token, positionOf(a.Head.Position)})
			h.observe(request.Lease, call, signOfLife{})
		}
	}
	if err == nil && (method == rpc.Leader_Gate_FullMethodName || method == rpc.Leader_AwaitGate_FullMethodName) {
		h.count(w.node, "gate", sent)
	} else {
		h.count(w.node, "coordinators", sent)
	}
	return err
}

func (w observer) committed(request *wire.CommitRequest, reply *wire.CommitReply, call int64, doubted bool, err error) {
	for i, commit := range request.Commits {
		var result *wire.CommitResult
		if err == nil {
			result = reply.Results[i]
		}
		w.c.history.attempt(request.Lease, commit, call, result, doubted)
		if result != nil && !result.Rejected {
			w.c.history.observe(request.Lease, call, signOfLife{})
		}
		w.c.log.Info("commit", "lease", request.Lease, "crawl", commit.Crawl, "token", commit.Token,
			"to", positionOf(commit.Position), "ending", commit.Ending, "why", result.GetWhy(), "error", err)
	}
}

func (w observer) renewed(lease string, reply *wire.RenewReply, call int64, sent time.Duration) {
	h := w.c.history
	if !reply.Expired {
		h.observe(lease, call, signOfLife{until: sent + time.Duration(reply.TtlMs)*ms})
		return
	}
	h.observe(lease, call, expiry{w.c.now()})
	h.mu.Lock()
	defer h.mu.Unlock()
	h.expired = append(h.expired, lease)
}

// An event takes a model of a head or a lease to each state in which it may have
// left it. There is none if it cannot have happened.
type event interface{ apply(state) []state }

// state is a head or a lease. Takeovers and expiries are not in the history: they
// may have happened at any time, and are taken to have as late as possible.
type state struct {
	token    int64
	holder   string // empty while it is not known
	released bool   // under this token
	at       position
	shown    position // the last that the backup has
	pinned   int64    // the last token at that position, if the head has moved on from it

	shownToken int64 // the last that the backup has
	spent      int64 // the highest token of earlier epochs, which may have been lost
	read       int64 // the highest that a user has read

	ended, leaving bool
	promised       time.Duration // the lease stands until then at least
}

type position struct {
	sequence int64
	progress crawl.Progress
}

func positionOf(p *wire.Position) position {
	return position{p.GetSequence(), crawl.Progress{Saved: p.GetSaved(), Failed: p.GetFailed(), Discovered: p.GetDiscovered(), Bytes: p.GetArchiveBytes()}}
}

func provided(possible bool, s state) []state {
	if possible {
		return []state{s}
	}
	return nil
}

// under returns the state at a token, and whether the head can have that now.
func (s state) under(token int64) (state, bool) {
	if token > max(s.token, s.spent) {
		s.token, s.holder, s.released = token, "", false
	}
	return s, token == s.token
}

// heldBy is under, for a lease that must also be the token's one holder.
func (s state) heldBy(lease string, token int64) (state, bool) {
	s, ok := s.under(token)
	ok = ok && !s.released && (s.holder == "" || s.holder == lease)
	s.holder = lease
	return s, ok
}

// A progressRead must show exactly the position that was last backed up.
type progressRead struct{ progress crawl.Progress }

func (e progressRead) apply(s state) []state { return provided(e.progress == s.shown.progress, s) }

// A headWrite is a new position in the ledger, which must be that of the last commit.
type headWrite struct {
	at          position
	tokenBefore int64
}

func (e headWrite) apply(s state) []state {
	s.pinned = cmp.Or(s.pinned, e.tokenBefore)
	return provided(e.at == s.at, s)
}

// A birth is the head of a part that a split has made. It begins where its parent is.
type birth struct{ at position }

func (e birth) apply(s state) []state {
	s.at = e.at
	return []state{s}
}

// A backupStep is the ledger's note that the store holds an earlier headWrite.
type backupStep struct {
	at            position
	pinned, token int64
}

func (e backupStep) apply(s state) []state {
	rises := e.at.sequence > s.shown.sequence || e.at == s.shown
	keepsToken := e.token >= s.shownToken
	s.shown, s.pinned = e.at, e.pinned
	s.shownToken = e.token
	return provided(rises && keepsToken, s)
}

// A reopening is the start of an epoch, which may have lost whatever was not backed up.
type reopening struct {
	at     position
	token  int64
	holder string
}

func (e reopening) apply(s state) []state {
	keeps := e.at.sequence > s.shown.sequence || e.at == s.shown
	s.at, s.pinned, s.ended, s.promised = e.at, 0, false, 0
	s.spent, s.token = max(s.spent, s.token), e.token
	s.holder, s.released = e.holder, e.holder == ""
	return provided(keeps && e.token >= max(s.shownToken, s.read), s)
}

// A tokenRead shows the backed-up token. Before any commit is backed up, it shows the
// present one, unless that would run ahead of the progress that is shown. No later epoch may go back behind it.
type tokenRead struct{ token int64 }

func (e tokenRead) apply(s state) []state {
	if s.shown.sequence > 0 {
		return provided(e.token == s.shownToken, s)
	}
	s.read = max(s.read, e.token)
	if s.pinned > 0 {
		return provided(e.token == s.pinned, s)
	}
	s, ok := s.under(e.token)
	return provided(ok, s)
}

type assignment struct {
	lease string
	token int64
	at    position
}

func (e assignment) apply(s state) []state {
	s, ok := s.heldBy(e.lease, e.token)
	return provided(ok && e.at == s.at, s)
}

// A commitment that was not accepted may still have landed, with its answer lost.
type commitment struct {
	lease          string
	token          int64
	to             position // zero if it only ends the holding
	ends, accepted bool
	catchesUp      bool // it repeats what an earlier epoch has accepted
}

func (e commitment) apply(s state) []state {
	next, ok := s.heldBy(e.lease, e.token)
	if next.released = e.ends; e.to.sequence > 0 {
		follows := e.to.sequence == s.at.sequence+1 || e.catchesUp && e.to.sequence > s.at.sequence
		ok, next.at = ok && follows, e.to
	}
	return append(provided(ok, next), provided(!e.accepted, s)...)
}

// A signOfLife is an answer that only a live lease gets.
type signOfLife struct{ until time.Duration }

func (e signOfLife) apply(s state) []state {
	s.promised = max(s.promised, e.until)
	return provided(!s.ended, s)
}

type departure struct{}

func (departure) apply(s state) []state {
	s.leaving = true
	return []state{s}
}

type expiry struct{ heard time.Duration }

func (e expiry) apply(s state) []state {
	s.ended = true
	return provided(s.leaving || e.heard >= s.promised, s)
}

// judgeHistory checks that each head and each lease behaved like a single copy.
func (c *cluster) judgeHistory() {
	model := (&porcupine.NondeterministicModel{
		Init: func() []any { return []any{state{}} },
		Step: func(s, e, _ any) (states []any) {
			for _, next := range e.(event).apply(s.(state)) {
				states = append(states, next)
			}
			return states
		},
		Equal: func(a, b any) bool { return a == b },
	}).ToModel()
	for object, recorded := range c.history.objects {
		var operations []porcupine.Operation
		for _, op := range recorded {
			operations = append(operations, *op)
		}
		c.judgeTokens(object, operations)
		if !porcupine.CheckOperations(model, operations) {
			for _, op := range operations {
				c.log.Info("history", "of", object, "call", op.Call, "return", op.Return, "event", fmt.Sprintf("%T%+[1]v", op.Input))
			}
			c.breach("the history of %s is not linearizable", object)
		}
	}
}

// judgeTokens checks what the model forgets at a reopening: through all epochs, a token has one lease and one series of commits.
func (c *cluster) judgeTokens(crawl string, operations []porcupine.Operation) {
	holders, commits := map[int64]string{}, map[[2]int64]position{}
	note := func(lease string, token int64, at position) {
		if other, ok := holders[token]; ok && other != lease {
			c.breach("token %d of %s was held by %s and by %s", token, crawl, other, lease)
		}
		step := [2]int64{token, at.sequence}
		if other, ok := commits[step]; ok && at.sequence > 0 && other != at {
			c.breach("under token %d, %s was at %v and at %v", token, crawl, other, at)
		}
		holders[token], commits[step] = lease, at
	}
	for _, op := range operations {
		switch e := op.Input.(type) {
		case assignment:
			note(e.lease, e.token, e.at)
		case commitment:
			if e.accepted {
				note(e.lease, e.token, e.to)
			}
		}
	}
}
