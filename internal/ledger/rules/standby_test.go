package rules_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

// withStandbys returns a book with workers in three racks, and crawls that have each asked for a standby.
func withStandbys(t *testing.T, workers, crawls int) (b *book, ids []string, rackOf map[string]string) {
	b, rackOf = newBook(t, crawls), map[string]string{}
	for i := range workers {
		name := fmt.Sprint("w", i)
		rackOf[name] = fmt.Sprint("rack", i%3)
		b.do(func(s *rules.State, t *rules.Tx) {
			_, err := s.Workers.Renew(t, &wire.RenewRequest{Lease: &wire.Lease{Id: name, Name: name, Address: name, Rack: rackOf[name], Slots: 64}, First: true})
			b.check(err)
		})
	}
	for range crawls {
		id := b.submit("tenant")
		ids = append(ids, id)
		if address := b.askForStandby(id, ""); address != b.crawl(id).Head.Standby {
			t.Fatalf("the holder was told of %q: %v", address, b.crawl(id).Head)
		}
	}
	return b, ids, rackOf
}

func (b *book) askForStandby(id, successor string) (address string) {
	head, result := b.crawl(id).Head, make([]*wire.CommitResult, 1)
	commit := &wire.Commit{Crawl: id, Token: head.Token, WantsStandby: true, Successor: successor}
	b.do(func(s *rules.State, t *rules.Tx) {
		s.Workers.Commit(t, head.Holder, []*wire.Commit{commit}, result, true)
	})
	return result[0].StandbyAddress
}

func (b *book) leave(lease string) {
	b.do(func(s *rules.State, t *rules.Tx) { s.Workers.Leave(t, &wire.LeaveRequest{Lease: lease}) })
}

func TestALostRacksCrawlsGoToTheirStandbysAndGetNewOnes(t *testing.T) {
	for _, workers := range []int{6, 30} {
		b, ids, rackOf := withStandbys(t, workers, 5*workers)
		standbys := map[string]string{}
		for _, id := range ids {
			if head := b.crawl(id).Head; rackOf[head.Holder] == "rack0" {
				standbys[id] = head.Standby
			}
		}
		for worker, rack := range rackOf {
			if rack == "rack0" {
				b.leave(worker)
			}
		}
		b.adoptOrphans()
		for _, id := range ids {
			if standby, lost := standbys[id]; !lost {
				b.askForStandby(id, "")
			} else if holder := b.crawl(id).Head.Holder; holder != standby {
				t.Errorf("%s went to %s, and not to %s", id, holder, standby)
			}
			if head := b.crawl(id).Head; head.Standby == "" || rackOf[head.Standby] == "rack0" || rackOf[head.Standby] == rackOf[head.Holder] {
				t.Errorf("%s on %s has the standby %q", id, head.Holder, head.Standby)
			}
		}
	}
}

func TestAStandbyIsPassedOverIfItReachesNoSiteButNotIfTheStoreFails(t *testing.T) {
	for load, takesOver := range map[float64]bool{math.Inf(1): false, math.MaxFloat64: true} {
		b, ids, _ := withStandbys(t, 6, 1)
		head := b.crawl(ids[0]).Head
		b.env.Loads = map[string]float64{head.Standby: load}
		b.leave(head.Holder)
		b.adoptOrphans()
		if holder := b.crawl(ids[0]).Head.Holder; (holder == head.Standby) != takesOver {
			t.Errorf("it went to %s, and its standby %s has the load %v", holder, head.Standby, load)
		}
	}
}

func TestASuccessorBecomesTheStandbyEvenInTheSameRack(t *testing.T) {
	b, ids, rackOf := withStandbys(t, 6, 1)
	holder := b.crawl(ids[0]).Head.Holder
	for worker := range rackOf {
		if got := b.askForStandby(ids[0], worker); (got == worker) != (worker != holder) {
			t.Errorf("%s asked for %s, and got %s", holder, worker, got)
		}
	}
}
