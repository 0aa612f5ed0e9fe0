package web

import (
	"runtime"
	"testing"
	"time"

	"github.com/miekg/dns"
)

func TestTheLogHasEachConnectionsRoundTrip(t *testing.T) {
	r := newRig(t)
	r.get(Site{Name: "one", Pages: 1}.Graph().URL(Seed))
	log, err := FetchLogs(t.Context(), []string{r.server.Address()}, r.epoch)
	if err != nil {
		t.Fatal(err)
	}
	if runtime.GOOS == "linux" && log.Requests[0].RoundTripUS == 0 || log.ServedBy[0] != r.server.Address() {
		t.Errorf("%+v", log)
	}
}

func TestTheLogSaysWhenAnAddressWasFirstAskedForAndGiven(t *testing.T) {
	epoch := time.Now().Add(-time.Second)
	r, err := ListenWithDNS()
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	slow, failing := Site{Name: "slow", NameMS: 100}.Domain(), Site{Name: "failing", Trouble: NameFails}.Domain()
	for _, name := range []string{slow, failing} {
		client := dns.Client{Timeout: time.Minute}
		if _, _, err := client.Exchange(new(dns.Msg).SetQuestion(name+".", dns.TypeA), r.Address()); err != nil {
			t.Fatal(err)
		}
	}
	log, err := FetchLogs(t.Context(), []string{r.Sites.Address()}, epoch)
	if err != nil {
		t.Fatal(err)
	}
	if l := log.Lookups[slow]; l.Given-l.Asked < 100*time.Millisecond || l.Given > Never/2 {
		t.Errorf("a slow name: %+v", l)
	}
	if l := log.Lookups[failing]; l.Given < Never/2 {
		t.Errorf("a name that fails: %+v", l)
	}
}
