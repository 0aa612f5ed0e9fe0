package gate

import (
	"testing"
	"time"
)

func TestAWildcardCapsEachHostBelowItsDomainUnlessANearerPolicyDoes(t *testing.T) {
	policies := map[string]time.Duration{"*.site.test": 5 * second, "*.img.site.test": 2 * second, "cdn.site.test": second}
	for host, want := range map[string]time.Duration{
		"www.site.test": 5 * second, "a.b.site.test": 5 * second, "img.site.test": 5 * second,
		"a.img.site.test": 2 * second, "cdn.site.test": second, "site.test": 0, "website.test": 0, "www.site.test.other": 0,
	} {
		r := newRig()
		table := r.open("c", Policy{1, 1, 0})
		table.Want(r.now, host, 1000, 0)
		delay := func() time.Duration {
			r.pass(10 * second)
			turn := r.next(table)
			r.finish(table, turn, ms)
			return turn.Delay
		}
		delay() // The host is granted before the policies are set.
		for name, d := range policies {
			r.gate.SetHostPolicy(r.now, name, HostPolicy{Delay: d})
		}
		if got := delay(); got != want {
			t.Errorf("%s rests for %v, want %v", host, got, want)
		}
		for name := range policies {
			r.gate.SetHostPolicy(r.now, name, HostPolicy{})
		}
		if got := delay(); got != 0 {
			t.Errorf("%s still rests for %v without any policy", host, got)
		}
	}
}

// The earlier gate was told of the policy, but ended before it could pass that on.
func TestANewGateCapsAGrantThatIsOlderThanTheHostsPolicy(t *testing.T) {
	r := newRig()
	table := r.open("c", Policy{1, 1, 0})
	table.Want(r.now, "a", 99, 0)
	r.sync()
	r.finish(table, r.next(table), ms)
	r.gate = New(r.now, 2, []string{"lease"}, time.Time{})
	r.gate.SetHostPolicy(r.now, "a", HostPolicy{Connections: 1, Delay: time.Minute})
	r.sync()
	turns := 0
	for range 30 {
		r.pass(second)
		if turn := r.next(table); turn != nil {
			r.finish(table, turn, ms)
			turns++
		}
	}
	if turns > 1 {
		t.Errorf("it had %d turns in 30 s", turns)
	}
}
