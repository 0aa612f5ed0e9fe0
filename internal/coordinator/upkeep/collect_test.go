package upkeep

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

// begin gives a collector its first trail.
func (c *Collector) begin(floor int64, heads ...*wire.Head) {
	trail := rules.Trail{Floor: floor, Crawls: map[string]*rules.HeadChanges{}, Heads: map[string]*wire.Head{}}
	for i, head := range heads {
		trail.Crawls[fmt.Sprint(i)], trail.Heads[fmt.Sprint(i)] = &rules.HeadChanges{Unnamed: true}, head
	}
	c.held, c.unseen = newHoldings(), floor
	c.held.follow(trail)
}

func TestReadingManyLogsLeavesTheLeaderTimeForOtherWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := storetest.New()
		heads, floor := oldCrawls(t, s, 10_000, 15)
		c, began := NewCollector(Config{Store: s}), time.Now()
		c.begin(floor, heads...)
		if err := c.readLogs(t.Context()); err != nil {
			t.Fatal(err)
		}
		if took := time.Since(began); took < 9*time.Second || took > DefaultPolicy().CollectEvery {
			t.Errorf("10,000 logs were read in %v, want them spread over part of a period", took)
		}
	})
}

func TestAStoreThatCannotBeListedWithinAPassIsStillEmptied(t *testing.T) {
	for perSecond, passes := range map[time.Duration]int{400: 4, 100: 12} {
		synctest.Test(t, func(t *testing.T) {
			const generations, each = 12, 5000
			s := storetest.New()
			for i := range generations * each {
				if err := s.Put(t.Context(), pack.Name(int64(1+i/each), fmt.Sprint(i)), strings.NewReader(""), 0); err != nil {
					t.Fatal(err)
				}
			}
			c := NewCollector(Config{Store: slowToList{s, perSecond}})
			c.begin(generations + 1)
			for range passes {
				ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute) // as the leader does
				_, _ = c.deleteStrays(ctx)
				cancel()
			}
			if left := len(s.Objects()); left > 0 {
				t.Errorf("at %d a second, %d of %d objects are left", perSecond, left, generations*each)
			}
		})
	}
}

// slowToList lists so many objects a second.
type slowToList struct {
	store.Store
	perSecond time.Duration
}

func (s slowToList) List(ctx context.Context, prefix, after string) iter.Seq2[store.Object, error] {
	return func(yield func(store.Object, error) bool) {
		for object, err := range s.Store.List(ctx, prefix, after) {
			time.Sleep(time.Second / s.perSecond)
			if !yield(object, errors.Join(err, ctx.Err())) {
				return
			}
		}
	}
}

func oldCrawls(t testing.TB, s *storetest.Store, crawls int, spans int64) (heads []*wire.Head, floor int64) {
	for worker := range crawls / 10 {
		entry := &wire.LogEntry{Sequence: 1}
		for i := range spans {
			ref := &wire.Ref{Object: pack.Name(1+i/15, fmt.Sprintf("%012d-%d", worker, i)), Length: 7000, Crc: 1}
			entry.Spans = append(entry.Spans, &wire.Span{Start: i * ref.Length, Ref: ref})
		}
		log, _ := proto.Marshal(&wire.Log{Entries: []*wire.LogEntry{entry}})
		w := pack.NewWriter(pack.Name(spans/15+1, fmt.Sprint(worker)))
		position := &wire.Position{Sequence: 1, ArchiveBytes: spans * 7000, OldestGeneration: 1, Log: []*wire.Ref{w.Section(log)}}
		if err := w.Upload(t.Context(), s); err != nil {
			t.Fatal(err)
		}
		for range 10 {
			heads = append(heads, &wire.Head{Holder: "worker", Position: position})
		}
	}
	return heads, spans/15 + 1
}
