package leader

import (
	"context"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestTheGateServesOnlyCallsThatItCanStillAnswer(t *testing.T) {
	q, now := gateCalls{waiting: wait.NewSignal()}, time.Now().Add(time.Hour)
	add := func(lease string, left time.Duration) (gateCall, context.CancelFunc) {
		ctx, cancel := context.WithDeadline(t.Context(), now.Add(left))
		t.Cleanup(cancel)
		return q.add(ctx, &wire.GateRequest{Lease: lease}), cancel
	}
	gone, hangUp := add("gone", time.Second)
	late, _ := add("late", replyMargin-1)
	add("in time", replyMargin)
	hangUp()
	if _, requests := q.take(now); len(requests) != 1 || requests[0].Lease != "in time" {
		t.Errorf("it serves %v", requests)
	}
	if <-gone.reply != nil || <-late.reply != nil || len(q.calls)+len(q.waiting) > 0 {
		t.Error("the others were not dropped")
	}
}

func TestABatchForTheGateIsBoundedAndLeavesNoCallBehind(t *testing.T) {
	q := gateCalls{waiting: wait.NewSignal()}
	for i := range int64(10) {
		q.add(t.Context(), &wire.GateRequest{Sequence: i, Tables: []*wire.GateTable{{Reports: make([]*wire.GateReport, batchReports/4)}}})
	}
	var served int64
	for len(q.waiting) > 0 {
		_, requests := q.take(time.Now())
		if len(requests) > 4 || requests[0].Sequence != served {
			t.Fatalf("after %d calls, a batch of %d begins with call %d", served, len(requests), requests[0].Sequence)
		}
		served += int64(len(requests))
	}
	if served != 10 {
		t.Errorf("%d calls were served", served)
	}
}

func TestAgentsAreAllowedLessWhileCallsWaitLong(t *testing.T) {
	q := gateCalls{waiting: wait.NewSignal()}
	after := func(batches int, waited time.Duration) int32 {
		for range batches {
			q.take(q.add(t.Context(), &wire.GateRequest{}).came.Add(waited))
		}
		_, allowance := q.load()
		return allowance
	}
	if calm, slow, again := after(10, usualWait), after(20, 2*usualWait), after(200, 0); calm != 0 || slow != leastAllowance || again != 0 {
		t.Errorf("the allowance was %d, then %d, and then %d", calm, slow, again)
	}
}
