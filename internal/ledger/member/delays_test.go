package member

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/types"

	"github.com/harborlight/fairshare/internal/sys/ports/portstest"
	"github.com/harborlight/fairshare/internal/sys/wait"
)

func TestOnlyRecentAndHeavyLossesMakeAVotersLinkLossy(t *testing.T) {
	conn, earlier := raftConn{new(net.TCPConn)}, packets{sent: 1000, lost: 500}
	of := func(p packets) tally { return tally{conn: {types.ID(7).String(), p}} }
	for name, c := range map[string]struct {
		now   packets
		seat  Seat
		lossy int
	}{
		"a quarter":        {packets{sent: 1020, lost: 505}, Seat{ID: 7}, 1},
		"none lately":      {packets{sent: 1020, lost: 500}, Seat{ID: 7}, 0},
		"one in a hundred": {packets{sent: 3000, lost: 520}, Seat{ID: 7}, 0},
		"one of few":       {packets{sent: 1002, lost: 501}, Seat{ID: 7}, 0},
		"closed":           {packets{}, Seat{ID: 7}, 0},
		"a learner's":      {packets{sent: 1020, lost: 505}, Seat{ID: 7, Learner: true}, 0},
		"another's":        {packets{sent: 1020, lost: 505}, Seat{ID: 8}, 0},
	} {
		if got := of(c.now).lossySince(of(earlier), []Seat{c.seat}); got != c.lossy {
			t.Errorf("%s: %d links are lossy", name, got)
		}
	}
}

func TestOneBriefCutMakesNoLinkLossy(t *testing.T) {
	conn := raftConn{new(net.TCPConn)}
	// At each poll, all is well (.), a loss is being mended (-), or two more packets have been sent again, which have arrived (o) or not (x).
	// TCP's first probe (p), and the silence after it (_), do not count as mending.
	for polls, want := range map[string]bool{
		"....x---x---o.........":                      false,
		"....p___x---o.........":                      false,
		"....x---x---xx........":                      false,
		"..o...........x--x-...":                      true,
		"....o.o.o.............":                      true,
		"....x-.x--............":                      true,
		"..o" + strings.Repeat(".", 50) + "x---x---o": false,
	} {
		var window []tally
		var count packets
		var lossy bool
		for _, poll := range polls {
			if count.sent, count.mending = count.sent+2, poll == 'x' || poll == '-'; poll == 'x' || poll == 'o' || poll == 'p' {
				count.lost += 2
			}
			if poll == '.' || poll == 'o' {
				count.acked++
			}
			window = slide(window, tally{conn: {types.ID(7).String(), count}})
			lossy = lossy || lossyLinks(window, []Seat{{ID: 7}}) > 0
		}
		if lossy != want {
			t.Errorf("%s is lossy: %v", polls, lossy)
		}
	}
}

func TestSurveysWaitForASilentMemberOnlyOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		hang := func(context.Context, string, string) (net.Conn, error) {
			<-t.Context().Done()
			return nil, net.ErrClosed
		}
		m := &Member{
			cfg:    Config{Name: "a", Peers: map[string]string{"b": "192.0.2.1:7000"}, Log: slog.New(slog.DiscardHandler)},
			caller: &caller{transport: &http.Transport{DialContext: hang}}, waitBegan: time.Now(),
		}
		waits := func() bool {
			began := time.Now()
			m.survey(t.Context())
			return time.Since(began) > 0
		}
		if !waits() {
			t.Error("the first survey gave it no time")
		}
		for range 200 {
			if time.Sleep(pollInterval); waits() {
				t.Fatal("a later survey waited for it again")
			}
		}
		if time.Sleep(time.Minute); !waits() {
			t.Error("its silence was held against it a minute later")
		}
	})
}

func TestAnAnswerEndsASilenceThoughOlderCallsStillRunOut(t *testing.T) {
	var s silences
	at := func(ms int64) time.Time { return time.UnixMilli(ms) }
	s.note("b", at(0), at(200), true)
	s.note("b", at(210), at(220), false)
	s.note("b", at(50), at(250), true)
	if s.holds("b", at(260)) {
		t.Error("it still counts as silent")
	}
}

// Its peers never answer, and a timeout would only make it ask them first. So nothing but the prompt raises its term.
func TestARestoredEpochNeedNotWaitForAnElectionTimeout(t *testing.T) {
	d, own, other := restart(t, t.TempDir()).disk, portstest.Coordinator(t), portstest.Coordinator(t)
	id := identity{epoch{Number: survey{}.nextEpoch(true, time.Now()), Group: 1, Roster: []string{"a", "b"}}, 1}
	seed, err := history{}.reseat([]Seat{{ID: 1, Name: "a", Address: own}, {ID: 2, Name: "b", Address: other}})
	if err == nil {
		err = seed.write(d.dataDir(id.ID), id, nil)
	}
	if err != nil {
		t.Fatal(err)
	}
	node, err := startRaft(Config{Name: "a", Advertise: own, Secret: "a secret for the tests of this package", Log: slog.New(slog.DiscardHandler)}, d, id)
	if err != nil {
		t.Fatal(err)
	}
	defer node.server.HardStop()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for wait.Sleep(ctx, pollInterval) {
		node.campaign(ctx)
		if _, state, _, _ := readLog(node.server.Cfg.WALDir()); state.GetTerm() > seed.RaftTerm {
			return
		}
	}
	t.Error("it has not stood for election")
}
