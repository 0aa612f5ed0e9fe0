package partition

import (
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/gate"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestBorrowerIsToldToCutADownloadThatKeepsAnotherTenantWaiting(t *testing.T) {
	b := newBench(t, func(s *crawl.Spec) { s.Politeness.Robots = crawl.RobotsIgnore })
	request := &wire.ExchangeRequest{Loan: "l", Want: 1}
	exchange := func() *wire.ExchangeReply {
		b.advance(time.Second)
		request.Sequence++
		reply := b.p.Exchange(b.now, request, time.Minute)
		if again := b.p.Exchange(b.now, request, time.Minute); !slices.Equal(again.Cut, reply.Cut) {
			t.Errorf("the reply cuts %v, and its repeat %v", reply.Cut, again.Cut)
		}
		request.Receipt = reply.Receipt
		return reply
	}
	var download *wire.Visit
	for range 10 {
		if visits := exchange().Visits; len(visits) > 0 {
			download = visits[0]
		}
	}
	if download == nil {
		t.Fatal("the borrower got no visit")
	}

	other := b.agent.Open("other", 1, gate.Policy{Weight: 1, Connections: 1}, func() {})
	other.SetOwner(&wire.Owner{Tenant: "other"})
	other.Want(b.now, "h0.test", 1, 0)
	for range 60 {
		if slices.Contains(exchange().Cut, download.Id) {
			return
		}
	}
	t.Fatal("after a minute the borrower has not been told to cut its download")
}
