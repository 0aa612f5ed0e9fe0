package backup_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

// finishUnseen finishes and seals a crawl while the store is away, and has the leader try to drop its log.
func (s *set) finishUnseen(h *holding, term *ledger.Term) {
	s.cutStore()
	l := s.members[0]
	must(l.Commit(s.ctx, &wire.CommitRequest{Lease: "w", Commits: []*wire.Commit{{
		Crawl: h.id, Token: h.token, Epoch: h.epoch, Version: h.version, Generation: 1, Ending: wire.Ending_FINISH,
		Position:   &wire.Position{Sequence: 1, Saved: 1, Discovered: 1, ArchiveBytes: 1, Log: []*wire.Ref{{Object: "data/00000001/w-1"}}},
		Conclusion: &wire.Conclusion{Skips: map[string]int64{"max_bytes": 30}, Warnings: []*wire.Warning{{Code: "crawl_limit_reached", Count: 30}}},
	}}}))
	must(l.Seal(s.ctx, &wire.SealRequest{Crawl: h.id, File: &wire.SealedFile{Object: "warc/a", Length: 1, Crcs: []uint32{0}}, Epoch: term.Epoch}))
	must(0, term.DropLogs(s.ctx, []string{h.id}))
	s.mustBeRunning(h)
}

// changeTo makes the change of a running crawl that leaves it in a state.
func (s *set) changeTo(state crawl.State, h *holding) (ledger.Crawl, error) {
	switch l := s.members[1]; state {
	case crawl.Suspended:
		return l.Suspend(s.ctx, ledger.OwnWork, h.id, "")
	case crawl.Cancelled:
		return l.Cancel(s.ctx, ledger.OwnWork, h.id)
	default:
		return l.Edit(s.ctx, ledger.OwnWork, h.id, "", func(*crawl.Spec) error { return nil })
	}
}

func TestACrawlThatIsShownAsRunningCanBeStoppedWhileTheStoreIsAway(t *testing.T) {
	for state, want := range map[crawl.State]string{crawl.Suspended: "running suspended", crawl.Cancelled: "running cancelled", crawl.Running: "running"} {
		simulate(t, func(s *set) {
			l := s.members[0]
			hook := must(l.CreateWebhook(s.ctx, ledger.OwnWork, "tenant", &wire.Webhook{Url: "http://hooks.test/"}, ""))
			h, term := s.submit(), must(l.Lead(s.ctx, "a"))
			s.finishUnseen(h, term)
			sent := make(chan string, 1)
			send := func() {
				var states []string
				_, events, _, _ := term.Events(s.ctx, hook.Id)
				for _, event := range events {
					states = append(states, event.State)
				}
				sent <- strings.Join(states, " ")
			}
			s.tasks.Go(send) // It reads the finish, and waits for the store.
			time.Sleep(time.Second)
			if c, err := s.changeTo(state, h); err != nil || c.Record.State != string(state) {
				t.Fatalf("the change to %s is answered with %v, %v", state, c.Record, err)
			}
			s.mendStore()
			time.Sleep(time.Minute)
			s.wantShown(h, state, 1)
			if got := <-sent; got != "running" {
				t.Errorf("the webhook is first sent %q", got)
			}
			send()
			if got := <-sent; got != want {
				t.Errorf("the webhook is sent %q, and not %q", got, want)
			}
			if len(must(l.Crawl(s.ctx, ledger.Latest, h.id)).Head.Position.Log) == 0 {
				t.Errorf("the crawl is %s, and has no log to go on from", state)
			}
			if p := must(l.Crawl(s.ctx, ledger.Latest, h.id)).Head.Position; len(p.Skips)+len(p.Warnings) > 0 {
				t.Errorf("the crawl is %s, and has kept what its finish counted: %v", state, p)
			}
		})
	}
}

func TestNoFinishIsTakenBackOnceItHasBeenShown(t *testing.T) {
	answers := map[bool]int{}
	for delay := time.Duration(0); delay < 120*time.Millisecond; delay += 5 * time.Millisecond {
		simulate(t, func(s *set) {
			h := s.submit()
			s.members[1].client.SetFaults(ledgertest.Faults{WatchDelay: 30 * time.Millisecond})
			s.setStoreFault(storetest.Fault{Delay: 20 * time.Millisecond}, s.members[:]...)
			s.save(h, wire.Ending_FINISH)
			time.Sleep(delay)
			before, _ := s.members[0].CachedCrawl(h.id)
			_, err := s.changeTo(crawl.Cancelled, h)
			answers[err == nil]++
			time.Sleep(time.Second)
			if err == nil && before.Record.State == string(crawl.Running) {
				s.wantShown(h, crawl.Cancelled, 1)
			} else if s.wantShown(h, crawl.Finished, 1); !errors.Is(err, ledger.ErrConflict) {
				t.Errorf("after %v the cancel gets %v", delay, err)
			}
		})
	}
	if len(answers) < 2 {
		t.Errorf("the cancels all came on one side of the backup: %v", answers)
	}
}

func TestARunWhoseFinishIsTakenBackIsNotItsSchedulesBase(t *testing.T) {
	for _, state := range []crawl.State{crawl.Suspended, crawl.Cancelled} {
		simulate(t, func(s *set) {
			l, spec := s.members[0], crawl.DefaultSpec()
			spec.Seeds = []string{"http://news.test/"}
			s.submit() // so that there is a worker
			term := must(l.Lead(s.ctx, "a"))
			s.tasks.Go(func() { _ = term.Run(s.ctx) })
			id := must(l.CreateSchedule(s.ctx, ledger.OwnWork, "tenant", spec, "", "", &wire.ScheduleRecord{Cron: "* * * * *", Timezone: "UTC", Dedup: true}, time.Now())).ID
			time.Sleep(time.Second)
			h := &holding{id: must(ledger.Read(s.ctx, l.Ledger, ledger.Latest, func(state *rules.State) (ledger.Schedule, error) { return state.Schedules.Get(id) })).Runs.Crawl}
			s.follow(h)
			s.finishUnseen(h, term)
			before := must(ledger.Read(s.ctx, l.Ledger, ledger.Latest, func(state *rules.State) (ledger.Schedule, error) { return state.Schedules.Get(id) })).Runs.Base
			must(s.changeTo(state, h))
			if after := must(ledger.Read(s.ctx, l.Ledger, ledger.Latest, func(state *rules.State) (ledger.Schedule, error) { return state.Schedules.Get(id) })).Runs.Base; before != h.id || after != "" {
				t.Errorf("the base was %q, and is %q once the run is %s", before, after, state)
			}
		})
	}
}
