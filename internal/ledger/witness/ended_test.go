package witness_test

import (
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// Upkeep changes a finished crawl's position without a commit, and a full store cannot witness that.
func TestAFinishedCrawlStaysFinishedWhenItsLogIsDroppedOnAFullStore(t *testing.T) {
	simulate(t, func(s *set) {
		h, l := s.submit(), s.members[0]
		must(l.Commit(s.ctx, &wire.CommitRequest{Lease: "w", Commits: []*wire.Commit{{
			Crawl: h.id, Token: h.token, Version: 1, Generation: 1, Ending: wire.Ending_FINISH,
			Position: &wire.Position{Sequence: 1, Saved: 1, Discovered: 1, ArchiveBytes: 1, Log: []*wire.Ref{{Object: "data/00000001/w-1"}}},
		}}}))
		file := &wire.SealedFile{Object: "warc/a", Length: 1, Crcs: []uint32{0}}
		must(l.Seal(s.ctx, &wire.SealRequest{Crawl: h.id, File: file, Epoch: must(l.Lead(s.ctx, "a")).Epoch}))
		time.Sleep(time.Second)
		s.wantShown(h, crawl.Finished, 1)

		s.fillStore()
		s.restartFull(s.kv.Disk())
		if err := must(s.members[0].Lead(s.ctx, "a")).DropLogs(s.ctx, []string{h.id}); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		s.wantShown(h, crawl.Finished, 1)
	})
}

func TestDroppingItsLogShowsNoFinishThatAFullStoreLacks(t *testing.T) {
	simulate(t, func(s *set) {
		h, l := s.submit(), s.members[0]
		s.saveMany(h, 1)
		s.fillStore()
		must(l.Commit(s.ctx, &wire.CommitRequest{Lease: "w", Commits: []*wire.Commit{{
			Crawl: h.id, Token: h.token, Version: 1, Generation: 1, Ending: wire.Ending_FINISH,
			Position: &wire.Position{Sequence: 2, Saved: 2, Discovered: 2, ArchiveBytes: 2, Log: []*wire.Ref{{Object: "data/00000001/w-1"}}},
		}}}))
		file := &wire.SealedFile{Object: "warc/a", Length: 2, Crcs: []uint32{0}}
		must(l.Seal(s.ctx, &wire.SealRequest{Crawl: h.id, File: file, Epoch: must(l.Lead(s.ctx, "a")).Epoch}))
		for range 2 {
			s.restartFull(s.kv.Disk())
			if err := must(s.members[0].Lead(s.ctx, "a")).DropLogs(s.ctx, []string{h.id}); err != nil {
				t.Fatal(err)
			}
			time.Sleep(time.Second)
			s.wantShown(h, crawl.Running, 1)
		}
		s.mendStore()
		time.Sleep(2 * time.Second)
		s.wantShown(h, crawl.Finished, 2)
	})
}
