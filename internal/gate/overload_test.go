package gate

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

// Each call takes about 25 ms and may have one routine report, which is far less than the crawls' turns need.
func TestCrawlsStartAtOnceAndAllGoOnWhileTheGateHoldsTurnsBack(t *testing.T) {
	s := oneSite(t, simConfig{oneWay: 20 * ms}, site{})
	for i := range 1000 {
		s.addSite(fmt.Sprint("h", i/2), site{latency: 20 * ms})
		s.add(simCrawl{Policy: Policy{1, 1, 200 * ms}, hosts: []string{fmt.Sprint("h", i/2)}, pages: endless})
	}
	s.run(5 * second)
	before := s.requests(nil, s.now-second, s.now)
	s.bug.reply = func(reply *wire.GateReply) { reply.Allowance = 1 }
	s.run(10 * second)
	from := s.now
	for i := range 20 {
		s.addSite(fmt.Sprint("new", i), site{latency: 20 * ms, address: fmt.Sprint("server", i)})
		c := s.add(simCrawl{Policy: polite, hosts: []string{fmt.Sprint("new", i)}, pages: 1})
		if s.run(2 * second); s.start(c) > 250*ms {
			t.Errorf("a crawl started after %v", s.start(c))
		}
	}
	if rate := s.requests(nil, from, s.now) / float64((s.now-from)/time.Second); rate > before/2 {
		t.Errorf("%.0f requests a second, and %.0f before", rate, before)
	}
	made := map[string]bool{}
	for _, r := range s.log {
		made[r.crawl] = r.start > from
	}
	for _, c := range s.crawls {
		if !made[c.name] {
			t.Fatalf("%s has stopped", c.name)
		}
	}
}

func TestAddressesThatOnlyShareAQuickConnectionTakeNoRoomAmongWidths(t *testing.T) {
	s, names := oneAddress(t, 2, site{latency: 10 * ms})
	s.add(article(0, names...))
	g := s.leader().gate
	if s.run(time.Minute); !g.crowded(g.addresses["192.0.2.1"]) || s.calls < 50 || len(g.widths) > 0 {
		t.Errorf("after %d calls the gate keeps %d widths", s.calls, len(g.widths))
	}
}
