package leader

import (
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// replyMargin is the least time that a caller must have left. A reply that comes too late has to be taken back, and its request comes again.
	replyMargin = 300 * time.Millisecond
	// batchReports closes a batch, so that the gate is done with it well within replyMargin.
	batchReports = 4096
	// While calls wait for longer than usualWait, agents are allowed fewer and fewer reports that are not urgent, down to leastAllowance.
	usualWait                     = 75 * time.Millisecond
	leastAllowance, fullAllowance = 8, 1024
)

var errTooLate = status.Error(codes.ResourceExhausted, "the gate is too busy to answer in time")

// gateCalls are the calls that wait for the gate, oldest first. An agent has one call open at a time, and those that have been given up are
// dropped unserved. So there are hardly more than leases, and all the gate's time goes to replies that arrive.
type gateCalls struct {
	waiting wait.Signal

	mu    sync.Mutex
	calls []gateCall
	lag   time.Duration // a moving mean of the wait of each batch's oldest call
	cut   int           // by how much the allowance is below fullAllowance
}

type gateCall struct {
	ctx     context.Context
	came    time.Time
	request *wire.GateRequest
	reply   chan *wire.GateReply // gets nil if the gate holds the reply back. It is closed if the call is dropped, which to its agent is a lost request
}

func (q *gateCalls) add(ctx context.Context, request *wire.GateRequest) gateCall {
	call := gateCall{ctx, time.Now(), request, make(chan *wire.GateReply, 1)}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.calls = append(q.calls, call)
	q.waiting.Raise()
	return call
}

// take returns the next batch, and its requests.
func (q *gateCalls) take(now time.Time) (batch []gateCall, requests []*wire.GateRequest) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.waiting.Lower()
	if len(q.calls) > 0 {
		q.adjustLocked(now.Sub(q.calls[0].came))
	}
	taken := 0
	for reports := 0; taken < len(q.calls) && reports < batchReports; taken++ {
		call := q.calls[taken]
		if deadline, ok := call.ctx.Deadline(); call.ctx.Err() != nil || ok && deadline.Sub(now) < replyMargin {
			close(call.reply)
			continue
		}
		batch, requests = append(batch, call), append(requests, call.request)
		for _, table := range call.request.Tables {
			reports += len(table.Reports)
		}
	}
	if q.calls = slices.Delete(q.calls, 0, taken); len(q.calls) > 0 {
		q.waiting.Raise()
	}
	return batch, requests
}

func (q *gateCalls) adjustLocked(waited time.Duration) {
	q.lag += (waited - q.lag) / 4
	allowance := fullAllowance - q.cut
	if waited > usualWait {
		allowance = max(allowance*3/4, leastAllowance)
	} else {
		allowance = min(allowance+1+allowance/32, fullAllowance)
	}
	q.cut = fullAllowance - allowance
}

// load returns the lag, and the allowance as in a wire.GateReply.
func (q *gateCalls) load() (lag time.Duration, allowance int32) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.cut == 0 {
		return q.lag, 0
	}
	return q.lag, int32(fullAllowance - q.cut)
}
