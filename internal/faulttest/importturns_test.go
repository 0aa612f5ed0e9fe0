package faulttest

import (
	"fmt"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/crawl"
)

func TestImportsOfOneServerTakeTurns(t *testing.T) {
	t.Parallel()
	files := map[string]string{"a": oldWARC("a", "response", 3, true), "b": oldWARC("b", "response", 3, true)}
	for _, latency := range []time.Duration{200 * ms, 45 * second} { // The slow ones are cut for each other.
		inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
			o, imports := n.offer(files), make([]api.Crawl, 3)
			n.edit(func() { o.latency = latency })
			for i := range imports {
				n.call("POST /v1/collections", fmt.Sprintf(`{"name": "news%d"}`, i), nil)
				n.call("POST /v1/imports", fmt.Sprintf(`{"wasapi": %q, "collection": "news%d"}`, o.url("/list/0"), i), &imports[i])
			}
			time.Sleep(30 * latency)
			for i := range imports {
				n.awaitImport(&imports[i], crawl.Finished)
				n.wantImported(imports[i].ID, files, "a done 3, b done 3")
			}
			n.edit(func() {
				for i := 1; i < len(o.began); i++ {
					if gap := o.began[i].Sub(o.began[i-1]); gap < min(latency, 30*second)+second {
						n.Errorf("request %d began %v after the last, at a server that takes %v", i, gap, latency)
					}
				}
				if cut := len(o.began) > 3*4; cut != (latency > 30*second) {
					n.Errorf("they made %d requests at a server that takes %v", len(o.began), latency)
				}
			})
		})
	}
}
