package frontier

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

const fuzzPoolBytes = 32 << 10

// FuzzOpen mutates the bodies of commits and gives them right checksums. Whatever
// Open accepts must then be usable, or fail without a panic.
func FuzzOpen(f *testing.F) {
	objects := storetest.New()
	for _, memoryBytes := range []int64{200 << 20, fuzzPoolBytes} {
		pool := newPool(f, f.TempDir(), memoryBytes)
		h := smallCrawl(f, pool, objects)
		for h.Stats().Unsieved > 0 || len(h.hosts()) == 0 {
			<-h.woken
		}
		h.Close() // so that no merge forces the second commit to be a checkpoint
		pool.running.Wait()
		h.commit()
		h.Done(h.take("site0.example", 2)[0])
		h.Add(crawl.Entry{}, linksOf(pageURL(1, 1000)))
		h.commit()
		checkpoint, _ := unwrap(pool.Pool, formatCheckpoint, h.log[0])
		changes, _ := unwrap(pool.Pool, formatChanges, h.log[1])
		f.Add(checkpoint.rest, changes.rest)
	}
	dir := f.TempDir()
	f.Fuzz(func(t *testing.T, checkpoint, changes []byte) {
		synctest.Test(t, func(t *testing.T) {
			pool := newPool(t, dir, fuzzPoolBytes)
			defer pool.Close()
			h := newHolder(t, pool, objects.View(func(c storetest.Call) (fault storetest.Fault) {
				if c.Op == storetest.Put {
					fault.Err = storetest.ErrInjected // Every run starts from the same objects.
				}
				return fault
			}))
			checkpoint = (&PendingCommit{Checkpoint: true, f: h.Frontier}).compress(checkpoint, func() {})
			changes = (&PendingCommit{f: h.Frontier}).compress(changes, func() {})
			var err error
			if h.Frontier, err = Open(context.Background(), h.cfg, checkpoint, [][]byte{changes}); err != nil {
				if !errors.Is(err, ErrDamaged) {
					t.Fatal(err)
				}
				return
			}
			defer h.Close()
			for range 3 {
				time.Sleep(time.Second)
				for _, host := range h.hosts() {
					for _, item := range h.take(host, 100) {
						h.Done(item)
					}
				}
			}
			if err := h.Stats().Err; errors.Is(err, ErrPanic) {
				t.Fatal(err)
			}
			h.BeginCommit(true).Finish(context.Background())
		})
	})
}
