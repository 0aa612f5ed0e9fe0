package partition

// These tests are of what a holder has stored while its clock was ahead.

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/partition/trouble"
	"github.com/harborlight/fairshare/internal/wire"
)

const clockJump = 24 * time.Hour

func TestAClockThatWasAheadDelaysNoPagesNextTry(t *testing.T) {
	w := newTroubledWeb(t, 1, 0, nil)
	w.site = chain(1)
	w.status = func(url string, at time.Duration) int { return statusIf(!isRobots(url) && at < time.Second, 500) }
	for w.elapsed() < time.Second {
		w.tick()
	}
	if len(w.p.triage.history.tries) != 1 {
		t.Fatalf("no page waits for its next try: %v", w.log)
	}
	for _, tries := range w.p.triage.history.tries {
		due := time.UnixMilli(tries.DueUnixMs)
		if page := trouble.RestorePage(w.now, tries); !page.Due().Equal(due) {
			t.Errorf("with right clocks, its next try moves by %v", page.Due().Sub(due))
		}
		successors := w.now.Add(-clockJump)
		if page := trouble.RestorePage(successors, tries); page.Due().Sub(successors) > 5*time.Second {
			t.Errorf("it waits for %v", page.Due().Sub(successors))
		}
	}
}

func TestAClockThatWasAheadLengthensNoLongDelay(t *testing.T) {
	const delay = 2 * time.Minute
	w := newTroubledWeb(t, 1, delay.Milliseconds(), nil)
	w.site, w.status = chain(1), func(string, time.Duration) int { return 200 }
	for w.elapsed() < time.Second {
		w.tick()
	}
	w.log = nil
	w.head.Position.LastRequest = &wire.LastRequest{EndedUnixMs: w.now.Add(clockJump).UnixMilli()}
	w.crash()
	for len(w.log) == 0 && w.elapsed() < delay+2*time.Second {
		w.tick()
	}
	if len(w.log) == 0 || w.log[0].at < delay {
		t.Errorf("in the second after its delay, the crawl's requests are %v", w.log)
	}
}

func TestAClockThatWasAheadLengthensNoRestOfAPostponedHost(t *testing.T) {
	const retryAfter = 20 * time.Second
	w := newTroubledWeb(t, 1, 0, nil)
	w.site, w.retryAfter, w.status = chain(1), retryAfter, func(string, time.Duration) int { return 429 }
	for w.elapsed() < time.Second {
		w.tick()
	}
	h := w.p.hosts.queue.hosts["h0.test"]
	note := w.p.hosts.noteOf(w.now, h, nil)
	if note.RetryAtUnixMs == 0 || note.Trouble.GetFailures() == 0 {
		t.Fatalf("the host does not rest: %v", note)
	}
	note.RetryAtUnixMs += clockJump.Milliseconds()
	note.Trouble.FailedUnixMs += clockJump.Milliseconds()
	encoded, err := proto.Marshal(note)
	if err != nil {
		t.Fatal(err)
	}
	h.trouble = trouble.Host[*task]{}
	w.p.hosts.welcomeBack(w.now, h, string(encoded))
	if asked, own := w.p.table.WaitAt(w.now, h.name).RetryAt.Sub(w.now), h.trouble.RestEnd().Sub(w.now); max(asked, own) > retryAfter {
		t.Errorf("its Retry-After ends in %v, and its rest in %v", asked, own)
	}
}

func TestAClockThatWasAheadDelaysNoLastTries(t *testing.T) {
	const quiet = 3 * time.Second
	now := time.Unix(1e9, 0)
	ahead := now.Add(clockJump)
	var first, second trouble.Host[*task]
	first.Restore(ahead, &wire.Trouble{LastTriesUnixMs: ahead.Add(quiet).UnixMilli()}, trouble.Terms{})
	second.Restore(now, first.Record(ahead), trouble.Terms{})
	if got := time.UnixMilli(second.Record(now).LastTriesUnixMs).Sub(now); got.Round(time.Second) != quiet {
		t.Errorf("they wait for %v", got)
	}
}
