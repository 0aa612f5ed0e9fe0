package ledger_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
	"github.com/harborlight/fairshare/internal/wire"
)

// withHolder runs a test on a crawl of at most 100 pages, 10 of which its holder
// has saved in its first commit.
func withHolder(t *testing.T, test func(w *worker, a *wire.Assignment)) {
	simulate(t, options{}, func(c *cluster) {
		w, spec := c.join("w1"), newSpec()
		spec.Limits.MaxPages = new(int64(100))
		must(c.ledgers[2].Submit(c.ctx, "library", spec, ""))
		a := w.assignment()
		if result := w.commit(advance(a, 1, 10)); result.Rejected {
			c.Fatal(result.Why)
		}
		test(w, a)
	})
}

func TestRepeatedCommitSucceedsAndChangesNothing(t *testing.T) {
	withHolder(t, func(w *worker, a *wire.Assignment) {
		before := w.crawl(a.Crawl).Head
		w.put("generations/", must(proto.Marshal(&wire.Generations{Current: 5, Floor: 4})))
		if result := w.commit(advance(a, 1, 10)); result.Rejected || !proto.Equal(w.crawl(a.Crawl).Head, before) {
			w.Errorf("result %v, head %v", result, w.crawl(a.Crawl).Head)
		}
	})
}

func TestHoldersBadCommitIsRejectedAndItsTokenRaised(t *testing.T) {
	for name, bad := range map[string]func(*worker, *wire.Assignment) *wire.Commit{
		"a gap in the sequence":       func(_ *worker, a *wire.Assignment) *wire.Commit { return advance(a, 3, 20) },
		"another commit at its place": func(_ *worker, a *wire.Assignment) *wire.Commit { return advance(a, 1, 20) },
		"a count that falls":          func(_ *worker, a *wire.Assignment) *wire.Commit { return advance(a, 2, 9) },
		"more than max_pages":         func(_ *worker, a *wire.Assignment) *wire.Commit { return advance(a, 2, 101) },
		"objects below the floor": func(w *worker, a *wire.Assignment) *wire.Commit {
			w.clients[1].SetFaults(ledgertest.Faults{WatchDelay: 100 * time.Millisecond})
			w.put("generations/", must(proto.Marshal(&wire.Generations{Current: 3, Floor: 2})))
			return advance(a, 2, 20)
		},
	} {
		t.Run(name, func(t *testing.T) {
			withHolder(t, func(w *worker, a *wire.Assignment) {
				result := w.commit(ending(bad(w, a), wire.Ending_FINISH))
				if head := w.assignment().Head; !result.Rejected || head.Token <= a.Head.Token || head.Position.Saved != 10 {
					w.Errorf("result %v, head %v", result, head)
				}
			})
		})
	}
}

func TestCommitsOfOneRequestAreIndependent(t *testing.T) {
	simulate(t, options{maxRunning: 1000}, func(c *cluster) {
		w, request := c.join("w1"), &wire.CommitRequest{Lease: "w1"}
		for range 300 {
			c.submit("library")
		}
		for i, a := range must(c.ledgers[1].Watch(c.ctx, &wire.WatchRequest{Lease: w.id})).Changed {
			request.Commits = append(request.Commits, advance(a, int64(1+i%2), 1))
		}
		results := must(c.ledgers[1].Commit(c.ctx, request)).Results
		for i := range 300 {
			saved := c.crawl(request.Commits[i].Crawl).Head.Position.Saved
			if bad := i%2 == 1; results[i].Rejected != bad || (saved == 0) != bad {
				c.Fatalf("commit %d: result %v, saved %d", i, results[i], saved)
			}
		}
		request.Commits[1] = request.Commits[0]
		if _, err := c.ledgers[1].Commit(c.ctx, request); !errors.Is(err, ledger.ErrMalformed) {
			c.Errorf("a crawl twice in one request: %v", err)
		}
	})
}

func TestCommitKeepsWhatWasSealed(t *testing.T) {
	withHolder(t, func(w *worker, a *wire.Assignment) {
		head := proto.CloneOf(w.crawl(a.Crawl).Head)
		head.SealedBytes = 700
		w.clients[1].SetFaults(ledgertest.Faults{WatchDelay: 100 * time.Millisecond})
		w.put(fmt.Sprintf("file/%s/%019d", a.Crawl, 0), must(proto.Marshal(&wire.SealedFile{Length: 700})))
		w.put("head/"+a.Crawl, must(proto.Marshal(head)))
		result := w.commit(advance(a, 2, 20))
		if got := w.crawl(a.Crawl); result.SealedBytes != 700 || got.Head.SealedBytes != 700 || len(got.Files) != 1 {
			w.Errorf("result %v, crawl %+v", result, got)
		}
	})
}

func TestCoordinatorThatIsBehindRejectsNothingWrongly(t *testing.T) {
	withHolder(t, func(w *worker, a *wire.Assignment) {
		w.clients[2].SetFaults(ledgertest.Faults{WatchDelay: 400 * time.Millisecond})
		w.commit(advance(a, 2, 20))
		reply := must(w.ledgers[2].Commit(w.ctx, &wire.CommitRequest{Lease: w.id, Commits: []*wire.Commit{advance(a, 3, 30)}}))
		if reply.Results[0].Rejected {
			w.Error(reply.Results[0].Why)
		}
		w.join("w2")
		if must(w.ledgers[2].Renew(w.ctx, renewal("w2", false))).Expired {
			w.Error("a new lease was called expired")
		}
	})
}

func TestCancelFencesAtOnce(t *testing.T) {
	withHolder(t, func(w *worker, a *wire.Assignment) {
		w.clients[1].SetFaults(ledgertest.Faults{WatchDelay: 400 * time.Millisecond})
		must(w.ledgers[2].Cancel(w.ctx, ledger.OwnWork, a.Crawl))
		if result := w.commit(advance(a, 2, 20)); !result.Rejected || w.crawl(a.Crawl).Head.Position.Saved != 10 {
			w.Errorf("a commit after the cancel: %v", result)
		}
		must(w.ledgers[2].Cancel(w.ctx, ledger.OwnWork, a.Crawl))
		if _, err := w.ledgers[2].Resume(w.ctx, ledger.OwnWork, a.Crawl, ""); !errors.Is(err, ledger.ErrConflict) {
			w.Errorf("resuming it: %v", err)
		}
	})
}

func TestCommitNeverUndoesASuspend(t *testing.T) {
	withHolder(t, func(w *worker, a *wire.Assignment) {
		must(w.ledgers[2].Suspend(w.ctx, ledger.OwnWork, a.Crawl, ""))
		if a = w.assignment(); a.Run {
			w.Error("the holder is told to run")
		}
		w.commit(ending(advance(a, 2, 20), wire.Ending_FINISH))
		w.wantState(a.Crawl, crawl.Suspended)
		if head := w.crawl(a.Crawl).Head; head.Holder != "" || head.Position.Saved != 20 {
			w.Errorf("head %v", head)
		}
		must(w.ledgers[2].Resume(w.ctx, ledger.OwnWork, a.Crawl, ""))
		if resumed := w.assignment(); !resumed.Run || resumed.Head.Token <= a.Head.Token {
			w.Errorf("after the resume: %v", resumed)
		}
	})
}

func TestResumeThatOvertakesTheReleaseStillRuns(t *testing.T) {
	withHolder(t, func(w *worker, a *wire.Assignment) {
		must(w.ledgers[2].Suspend(w.ctx, ledger.OwnWork, a.Crawl, ""))
		must(w.ledgers[2].Resume(w.ctx, ledger.OwnWork, a.Crawl, ""))
		if resumed := w.assignment(); !resumed.Run || resumed.Head.Token != a.Head.Token {
			w.Errorf("before the release: %v", resumed)
		}
		w.commit(ending(advance(a, 2, 20), wire.Ending_RELEASE))
		if again := w.assignment(); !again.Run || again.Head.Token <= a.Head.Token || again.Head.Position.Saved != 20 {
			w.Errorf("after the release: %v", again)
		}
	})
}

func TestFinishThatMissedAnEditIsOnlyARelease(t *testing.T) {
	withHolder(t, func(w *worker, a *wire.Assignment) {
		must(w.ledgers[2].Edit(w.ctx, ledger.OwnWork, a.Crawl, "", func(s *crawl.Spec) error { *s.Limits.MaxPages = 200; return nil }))
		w.commit(ending(advance(a, 2, 100), wire.Ending_FINISH))
		w.wantState(a.Crawl, crawl.Running)
		w.commit(ending(advance(w.assignment(), 3, 200), wire.Ending_FINISH))
		w.wantState(a.Crawl, crawl.Finished)
	})
}

func TestReleaseGoesToTheNamedSuccessor(t *testing.T) {
	withHolder(t, func(w *worker, a *wire.Assignment) {
		for i := range 8 {
			w.join(fmt.Sprint("other", i))
		}
		w.commit(&wire.Commit{Crawl: a.Crawl, Token: a.Head.Token, Ending: wire.Ending_RELEASE, Successor: "other5"})
		if got := w.crawl(a.Crawl); got.Worker != "other5" || got.Head.Position.Saved != 10 {
			w.Errorf("held by %s at %v", got.Worker, got.Head.Position)
		}
	})
}

// heldBy waits for the coordinator's mirror. A Watch that finds nothing at first returns with the first crawls that arrive.
func (c *cluster) heldBy(lease string) []*wire.Assignment {
	if err := c.ledgers[1].Sync(c.ctx, ledger.Latest); err != nil {
		c.Fatal(err)
	}
	return must(c.ledgers[1].Watch(c.ctx, &wire.WatchRequest{Lease: lease})).Changed
}

func TestAWorkerHandsOverManyCrawlsAtOnceAndTheyAreSpread(t *testing.T) {
	const crawls, heirs = 90, 3
	simulate(t, options{}, func(c *cluster) {
		w := c.join("w1")
		for range crawls {
			c.submit("library")
		}
		held := c.heldBy(w.id)
		for i := range heirs {
			c.join(fmt.Sprint("heir", i))
		}
		began := time.Now()
		var steps sync.WaitGroup
		for _, a := range held {
			steps.Go(func() {
				w.commit(&wire.Commit{Crawl: a.Crawl, Token: a.Head.Token, WantsStandby: true})
				w.commit(ending(advance(a, 1, 1), wire.Ending_RELEASE))
			})
		}
		steps.Wait()
		if took := time.Since(began); len(held) != crawls || took > time.Second {
			c.Errorf("%d crawls took %v of simulated time", len(held), took)
		}
		got := map[string]int{}
		for _, a := range held {
			got[c.crawl(a.Crawl).Worker]++
		}
		if len(got) != heirs || got[w.id] > 0 || max(got["heir0"], got["heir1"], got["heir2"]) > crawls*2/3 {
			c.Errorf("they went to %v", got)
		}
	})
}

func TestCrawlsThatAreHandedOverAtOnceDoNotSwampTheirHeir(t *testing.T) {
	const crawls, room = 90, 15
	for _, gap := range []time.Duration{200 * time.Millisecond, 0} {
		simulate(t, options{}, func(c *cluster) {
			w := c.join("w1")
			for range crawls {
				c.submit("library")
			}
			held := c.heldBy(w.id)
			var steps sync.WaitGroup
			for i, a := range held {
				if i == 0 || gap > 0 {
					heir := renewal("heir", i == 0)
					heir.Lease.MaxCrawls = room * 2 / 3
					must(c.ledgers[1].Renew(c.ctx, heir))
					time.Sleep(gap)
				}
				steps.Go(func() { w.commit(ending(advance(a, 1, 1), wire.Ending_RELEASE)) })
			}
			steps.Wait()
			got := len(c.heldBy("heir"))
			if got != room {
				c.Errorf("released %v apart, a worker with room for %d crawls got %d", gap, room, got)
			}
		})
	}
}

func TestHandOversAtTwoCoordinatorsDoNotSwampTheirHeir(t *testing.T) {
	const crawls, room = 90, 15
	simulate(t, options{}, func(c *cluster) {
		w := c.join("w1")
		for range crawls {
			c.submit("library")
		}
		held := c.heldBy(w.id)
		heir := renewal("heir", true)
		heir.Lease.MaxCrawls = room * 2 / 3
		must(c.ledgers[1].Renew(c.ctx, heir))
		must(c.ledgers[0].Renew(c.ctx, heir))
		var steps sync.WaitGroup
		for i, a := range held {
			release := &wire.CommitRequest{Lease: w.id, Commits: []*wire.Commit{ending(advance(a, 1, 1), wire.Ending_RELEASE)}}
			steps.Go(func() { must(c.ledgers[i%2].Commit(c.ctx, release)) })
		}
		steps.Wait()
		got := len(c.heldBy("heir"))
		var breach error
		if got > 2*room {
			c.Errorf("two coordinators gave %d crawls to a worker with room for %d", got, room)
		} else if got > room {
			breach = fmt.Errorf("a worker with room for %d crawls got %d", room, got)
		}
		knownbug.MayShow(t, "2821", breach)
	})
}

func TestWatchReturnsAsSoonAsThereIsNews(t *testing.T) {
	withHolder(t, func(w *worker, a *wire.Assignment) {
		known := map[string]*wire.AssignmentVersion{a.Crawl: {Token: a.Head.Token, Version: a.Version}}
		watchDuring := func(action func()) (*wire.WatchReply, time.Duration) {
			began := time.Now()
			var acting sync.WaitGroup
			defer acting.Wait()
			acting.Go(func() { time.Sleep(100 * time.Millisecond); action() })
			return must(w.ledgers[1].Watch(w.ctx, &wire.WatchRequest{Lease: w.id, Known: known})), time.Since(began)
		}
		if reply, took := watchDuring(func() { w.commit(advance(a, 2, 20)) }); len(reply.Changed) > 0 || took < time.Second/2 || took > time.Second {
			w.Errorf("a commit is no news, but after %v: %v", took, reply)
		}
		if reply, took := watchDuring(func() { must(w.ledgers[2].Cancel(w.ctx, ledger.OwnWork, a.Crawl)) }); len(reply.Removed) != 1 || took != 100*time.Millisecond {
			w.Errorf("a cancel, after %v: %v", took, reply)
		}
		clear(known)
		reply, took := watchDuring(func() { w.submit("library") })
		var spec crawl.Spec
		check(json.Unmarshal(reply.Changed[0].Spec, &spec))
		if took != 100*time.Millisecond || len(spec.Seeds) != 1 {
			w.Errorf("a new crawl, after %v: %v", took, spec)
		}
	})
}

func TestManyWorkersShareFewBatches(t *testing.T) {
	simulate(t, options{}, func(c *cluster) {
		var workers sync.WaitGroup
		for i := range 1000 {
			workers.Go(func() {
				time.Sleep(time.Duration(i) * 100 * time.Microsecond)
				must(c.ledgers[1].Renew(c.ctx, renewal(fmt.Sprint(i), true)))
			})
		}
		workers.Wait()
		if lane := c.ledgers[1].Stats().Lanes["renewals"]; lane.Transactions != 1000 || lane.Batches > 20 {
			c.Errorf("%+v", lane)
		}
	})
}
