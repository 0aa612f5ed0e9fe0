package frontier

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

func TestAFlushHandsOverARedirectsTargetIfAsked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := newPool(t, t.TempDir(), 1<<20)
		defer pool.Close()
		h := newHolder(t, pool, storetest.New())
		defer func() { h.Close() }()
		h.grow(0, 10_000, 2)
		h.Rescued(1000)
		target := pageURL(0, 0) + "/check"
		var links crawl.LinksBuilder
		for n := range 600 { // more than a flush carries
			links.Add(fmt.Append(nil, target, n), crawl.HopEmbed)
		}
		links.Add([]byte(target), crawl.HopRedirect)
		h.Add(crawl.Entry{URL: pageURL(0, 0), Path: "L"}, links.Links())
		h.grow(10_000, 30_000, 2)
		rest()
		rescued := h.Rescued(0)
		if !slices.ContainsFunc(rescued, func(item Item) bool { return item.URL == target }) {
			t.Fatalf("it rescued %v", rescued)
		}
		for _, item := range rescued {
			h.Done(item)
		}
		h.drain(func(item Item) {
			if item.URL == target {
				t.Error("it is queued too")
			}
		})
	})
}
