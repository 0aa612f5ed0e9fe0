package session

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestPermitCutsRequestsShortAndCanBeRenewed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := NewPermit(t.Context())
		p.Set(Leeway{Open: time.Now().Add(time.Second)})
		request := p.Context()
		time.Sleep(900 * time.Millisecond)
		p.Set(Leeway{Open: time.Now().Add(time.Second)})
		time.Sleep(900 * time.Millisecond)
		if request.Err() != nil {
			t.Fatal("a renewal in time did not keep the request open")
		}
		time.Sleep(200 * time.Millisecond)
		if request.Err() == nil || p.Valid() {
			t.Fatal("the request outlived the permit")
		}
		if !p.Set(Leeway{Open: time.Now().Add(time.Second)}) || p.Context().Err() != nil {
			t.Error("a late renewal did not allow new requests")
		}
	})
}
