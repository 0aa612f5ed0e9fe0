package worker

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestPermitCutsRequestsShortAndCanBeRenewed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPermit(t.Context())
		p.set(time.Now().Add(time.Second))
		request := p.context()
		time.Sleep(900 * time.Millisecond)
		p.set(time.Now().Add(time.Second))
		if time.Sleep(900 * time.Millisecond); request.Err() != nil {
			t.Fatal("a renewal in time did not keep the request open")
		}
		if time.Sleep(200 * time.Millisecond); request.Err() == nil || p.left() > 0 {
			t.Fatal("the request outlived the permit")
		}
		if !p.set(time.Now().Add(time.Second)) || p.context().Err() != nil {
			t.Error("a late renewal did not allow new requests")
		}
	})
}
