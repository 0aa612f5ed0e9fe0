package wait

import "testing"

func TestBroadcastWakesOnlyThoseWhoWaitedBeforeIt(t *testing.T) {
	var b Broadcast
	b.Fire()
	first, second := b.Next(), b.Next()
	if Closed(first) {
		t.Error("an earlier Fire woke a waiter")
	}
	b.Fire()
	if !Closed(first) || !Closed(second) || Closed(b.Next()) {
		t.Errorf("woken: %v and %v; the next waiter: %v", Closed(first), Closed(second), Closed(b.Next()))
	}
}
