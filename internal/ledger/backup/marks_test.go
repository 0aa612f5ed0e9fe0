package backup_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

const restoredWords = "have been restored"

func (s *set) block() string {
	return must(s.members[0].CreateBlock(s.ctx, ledger.OwnWork, &wire.Block{Tenant: "tenant"}, "")).Id
}

func (s *set) wantBlock(id string) {
	s.Helper()
	if _, err := ledger.Ask2(s.members[0].Ledger, (*rules.Accounts).Block, id); err != nil {
		s.Error(err)
	}
}

// deposed returns the ledger's disk as it is now, followed by writes that nobody else has accepted.
func (s *set) deposed(writes int, write func(i int, committed int64) kv.Write) ledgertest.Disk {
	fork := ledgertest.NewCluster()
	fork.Bootstrap(s.kv.Disk())
	client := fork.Client(0)
	committed := must(client.Revision(s.ctx))
	for i := range writes {
		_, _, _ = client.Apply(s.ctx, []kv.Txn{{Then: []kv.Write{write(i, committed)}}})
	}
	return fork.Disk()
}

// stripMarks leaves the store and the returned disk as format 14 would have.
func (s *set) stripMarks(disk ledgertest.Disk) ledgertest.Disk {
	for _, m := range s.members {
		m.kill()
	}
	for _, name := range s.objects("") {
		var content wire.LedgerChanges
		if data, ok := pack.CutChecksum(must(store.Read(s.ctx, s.bucket, name))); ok {
			must(0, proto.Unmarshal(data, &content))
			content.Mark, content.Format = 0, 14
			must(0, s.bucket.Delete(s.ctx, name))
			must(0, store.Write(s.ctx, s.bucket, name, pack.AppendChecksum(must(proto.Marshal(&content)))))
		}
	}
	old := ledgertest.NewCluster()
	old.Bootstrap(disk)
	for _, key := range s.marksOf(old) {
		_, _, _ = old.Client(0).Apply(s.ctx, []kv.Txn{{Then: []kv.Write{{Key: key, Delete: true}}}})
	}
	return old.Disk()
}

func (s *set) marksOf(cluster *ledgertest.Cluster) (keys []string) {
	entries, _, _ := cluster.Client(0).Snapshot(s.ctx)
	for _, e := range entries {
		if strings.HasPrefix(e.Key, rules.UploadPrefix) {
			keys = append(keys, e.Key)
		}
	}
	return keys
}

// The deposed leader has heard of every object but the block's. Its own writes reach that object's revision, or pass it.
func TestADeposedLeadersLogUndoesNoConfirmedBlock(t *testing.T) {
	tails := map[string]func(int, int64) kv.Write{
		"pulses": func(int, int64) kv.Write { return kv.Write{Key: "pulse/"} },
		"marks of its own": func(i int, committed int64) kv.Write {
			mark := &wire.BackupMark{Id: uint64(i + 1), After: committed}
			return kv.Write{Key: fmt.Sprint(rules.UploadPrefix, i), Value: must(proto.Marshal(mark))}
		},
	}
	for name, tail := range tails {
		for _, format := range []int{14, 15} {
			for writes := range 8 {
				t.Run(fmt.Sprintf("%d %s in format %d", writes, name, format), func(t *testing.T) {
					simulate(t, func(s *set) {
						s.submit()
						time.Sleep(3 * time.Second)
						disk, id := s.deposed(writes, tail), s.block()
						must(0, s.members[0].Confirm(s.ctx, ledger.OwnWork))
						if format == 14 {
							disk = s.stripMarks(disk)
						}
						s.restart(disk)
						s.awaitService()
						s.wantBlock(id)
					})
				})
			}
		}
	}
}

func TestALongOutageCostsGoodDisksNoChangeAndLeavesFewMarks(t *testing.T) {
	simulate(t, func(s *set) {
		h := s.submit()
		s.setStoreFault(storetest.Fault{Err: storetest.ErrInjected, Lands: true}, s.members[:]...)
		s.saveMany(h, 10)
		s.cutStore()
		id := s.block()
		time.Sleep(10 * time.Minute)
		s.restartOneWith(storeIsAway)
		time.Sleep(time.Minute)
		if marks := s.marksOf(s.kv); len(marks) > 2*4 { // for each process
			t.Errorf("the ledger has the marks %v", marks)
		}
		s.restart(s.kv.Disk())
		s.awaitService()
		s.wantBlock(id)
		s.wantShown(h, crawl.Running, 10)
		s.follow(h)
		s.saveMany(h, 10)
		if marks := s.marksOf(s.kv); len(marks) > 2 || s.logged.has(restoredWords) {
			t.Errorf("restored: %v. The ledger has the marks %v", s.logged.has(restoredWords), marks)
		}
	})
}

func TestAnIdleClusterOfFormat14OpensWithoutARestore(t *testing.T) {
	simulate(t, func(s *set) {
		h := s.submit()
		s.saveMany(h, 30)
		time.Sleep(time.Minute)
		if last := s.objects(".twin"); !strings.Contains(last[len(last)-1], ".snapshot") {
			t.Fatalf("the last object is no snapshot that nobody has announced: %v", last)
		}
		s.restart(s.stripMarks(s.kv.Disk()))
		s.awaitService()
		if s.wantShown(h, crawl.Running, 30); s.logged.has(restoredWords) {
			t.Error("it was restored")
		}
	})
}

func TestABusyCrawlIsShownWhileTheStoreIsSlow(t *testing.T) {
	simulate(t, func(s *set) {
		h := s.submit()
		s.setStoreFault(storetest.Fault{Delay: 5 * time.Second}, s.members[:]...)
		var shown int64
		for range 400 {
			s.saveMany(h, 1)
			c, err := s.members[1].Crawl(s.ctx, ledger.Latest, h.id)
			if err != nil {
				t.Fatalf("after %d pages: %v", h.saved, err)
			}
			shown = c.Head.Position.Saved
		}
		if shown < 200 {
			t.Errorf("it shows %d pages of %d", shown, h.saved)
		}
	})
}

func TestALedgerWhoseWritesAllTimeOutIsBackedUp(t *testing.T) {
	simulate(t, func(s *set) {
		h := s.submit()
		s.save(h, wire.Ending_KEEP)
		for _, m := range s.members {
			m.client.SetFaults(ledgertest.Faults{LeastDelay: 1500 * time.Millisecond, LostRate: 1})
		}
		time.Sleep(10 * time.Second)
		s.wantShown(h, crawl.Running, 1)
	})
}
