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

func TestAJurysWordRevivesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, in := NewPermit(t.Context()), func(d time.Duration) time.Time { return time.Now().Add(d) }
		p.Set(Leeway{Begin: in(time.Second), Open: in(4 * time.Second)})
		p.prolong(Leeway{Begin: in(2 * time.Second), Open: in(2 * time.Second)})
		if time.Sleep(1500 * time.Millisecond); !p.MayBegin() {
			t.Error("a word in time did not let requests begin")
		}
		time.Sleep(time.Second)
		if p.prolong(Leeway{Begin: in(time.Second), Open: in(time.Second)}); p.MayBegin() || p.Leeway().Left() != 1500*time.Millisecond {
			t.Errorf("a late word left %+v", p.Leeway())
		}
		time.Sleep(2 * time.Second)
		if p.prolong(Leeway{Begin: in(time.Second), Open: in(time.Second)}); p.Valid() {
			t.Error("a permit that had run out came back")
		}
	})
}
