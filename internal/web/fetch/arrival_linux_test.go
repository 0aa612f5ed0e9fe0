package fetch

import (
	"io"
	"net"
	"testing"
	"time"
)

// beforeRead stands for a worker that is paused while its response arrives.
type beforeRead struct {
	net.Conn
	hook func()
}

func (c beforeRead) Read(p []byte) (int, error) {
	c.hook()
	return c.Conn.Read(p)
}

func TestTimeForWhichAResponseLiesUnreadIsNotTheSites(t *testing.T) {
	const work, pause = 20 * time.Millisecond, 200 * time.Millisecond
	answered := make(chan struct{}, 1)
	s := &site{answer: func(conn net.Conn) {
		time.Sleep(work)
		io.WriteString(conn, hello)
		answered <- struct{}{}
	}}
	client, req := newClient(t, Config{}), Request{URL: s.listen(t)}
	mustFetch(t, client, req)
	<-answered
	ours := client.idle.byAge.Front().Value.(*conn)
	ours.stream = beforeRead{ours.stream, func() {
		<-answered
		time.Sleep(pause)
	}}
	for range 50 { // The system begins to stamp packets a moment after its first socket has asked for that.
		began := time.Now()
		x := mustFetch(t, client, req)
		if x.FirstByte < work || x.Took < work-ours.roundTrip() {
			t.Fatalf("a site that took %v is said to have taken %v and %v", work, x.FirstByte, x.Took)
		}
		if most := time.Since(began) - pause/2; x.FirstByte < most && x.Took < most {
			return
		}
	}
	t.Error("the pause counted as the site's time")
}

func TestAStepOfTheWallClockShortensNoTime(t *testing.T) {
	sent := time.Unix(1000, 0)
	now := sent.Add(time.Second)
	for arrived, want := range map[time.Time]time.Duration{
		sent.Add(time.Millisecond): time.Millisecond,
		sent.Add(-time.Hour):       time.Second,
		sent.Add(time.Hour):        time.Second,
		{}:                         time.Second,
	} {
		if got := lessUnread(sent, arrived, now); got != want {
			t.Errorf("an arrival at %v gives %v, want %v", arrived, got, want)
		}
	}
}
