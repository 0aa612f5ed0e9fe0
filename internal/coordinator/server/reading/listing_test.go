package reading

import (
	"context"
	"errors"
	"log/slog"
	"net/url"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/coordinator/server/owned"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/backup"
	"github.com/harborlight/fairshare/internal/ledger/ledgertest"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

// The store fills just after a file's upload, so the file is dated long before it can be shown.
func TestAListThatLacksAFileWhichTheStoreCannotBackUpEndsInAnError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer cancel()
		ok := func(_ any, err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		objects, cache, log := storetest.New(), catalog.NewCache(1<<20), slog.New(slog.DiscardHandler)
		l := ledger.New(ledger.Config{MaxRunning: 1, Retirements: cache, Log: log})
		data := backup.New(backup.Config{KV: ledgertest.NewCluster().Client(1), Store: objects, Log: log, CheckStore: func(context.Context) error { return nil }})
		running.Go(func() { _ = l.Run(ctx, data) })
		time.Sleep(time.Second)
		term, err := l.Lead(ctx, "leader")
		ok(nil, err)
		ok(l.Renew(ctx, &wire.RenewRequest{Lease: &wire.Lease{Id: "w", Name: "w", Slots: 64}, First: true}))
		spec := crawl.DefaultSpec()
		spec.Seeds = []string{"http://a.test/"}
		c, err := l.Submit(ctx, "library", spec, "")
		ok(nil, err)
		position := &wire.Position{Sequence: 1, ArchiveBytes: 10, Spans: 1, Log: []*wire.Ref{{Object: "data/00000001/a", Length: 1}}}
		ok(l.Commit(ctx, &wire.CommitRequest{Lease: "w", Commits: []*wire.Commit{{Crawl: c.ID, Token: c.Head.Token, Version: c.Record.Version, Position: position, Generation: 1}}}))
		time.Sleep(time.Second)

		crawls := catalog.Catalog{Ledger: l, Cache: cache, Store: objects}
		s := New(Config{Ledger: l, Catalog: crawls, Owned: owned.Finder{Ledger: l, Catalog: crawls}, Store: objects, Log: log})
		walk := func() (files int, _ error) {
			for in := (&webdataInput{Page: 1, PageSize: 10}); ; {
				in.cursor, _ = parseCursor(in.Cursor)
				page, err := s.listWebdata(ctx, httpapi.Caller{Tenant: "library"}, in)
				if err != nil {
					return files, err
				}
				if files += len(page.Body.Files); page.Body.Next == nil {
					return files, nil
				}
				next, _ := url.Parse(*page.Body.Next)
				in.Cursor = next.Query().Get("cursor")
			}
		}
		objects.SetHook(func(call storetest.Call) (fault storetest.Fault) {
			if call.Op == storetest.Put {
				fault.Err = store.ErrFull
			}
			return fault
		})
		ok(l.Seal(ctx, &wire.SealRequest{Crawl: c.ID, Epoch: term.Epoch, Spans: 1, File: &wire.SealedFile{Object: "a.warc.gz", Length: 10, Sha1: []byte{1}, Crcs: []uint32{0}}}))
		time.Sleep(5 * time.Minute)
		if files, err := walk(); files == 0 && err == nil {
			t.Error("the list ended without the file, and without an error")
		}
		second := &webdataInput{Page: 2, PageSize: 10}
		second.cursor, _ = parseCursor("")
		if _, err := s.listWebdata(ctx, httpapi.Caller{Tenant: "library"}, second); !errors.Is(err, httpapi.ErrIncomplete) {
			t.Errorf("a client that counts pages gets %v after the last", err)
		}
		objects.SetHook(nil)
		time.Sleep(time.Minute)
		if files, err := walk(); files != 1 || err != nil {
			t.Errorf("with room again: %d files, %v", files, err)
		}
	})
}

func TestNoListIsWholeBetweenACrawlsEndAndTheSealingOfItsLastFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer cancel()
		ok := func(_ any, err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		objects, cache, log := storetest.New(), catalog.NewCache(1<<20), slog.New(slog.DiscardHandler)
		l := ledger.New(ledger.Config{MaxRunning: 1, Retirements: cache, Log: log})
		data := backup.New(backup.Config{KV: ledgertest.NewCluster().Client(1), Store: objects, Log: log, CheckStore: func(context.Context) error { return nil }})
		running.Go(func() { _ = l.Run(ctx, data) })
		time.Sleep(time.Second)
		term, err := l.Lead(ctx, "leader")
		ok(nil, err)
		ok(l.Renew(ctx, &wire.RenewRequest{Lease: &wire.Lease{Id: "w", Name: "w", Slots: 64}, First: true}))
		spec := crawl.DefaultSpec()
		spec.Seeds = []string{"http://a.test/"}
		c, err := l.Submit(ctx, "library", spec, "")
		ok(nil, err)
		position := &wire.Position{Sequence: 1, ArchiveBytes: 10, Spans: 1, Log: []*wire.Ref{{Object: "data/00000001/a", Length: 1}}}
		ok(l.Commit(ctx, &wire.CommitRequest{Lease: "w", Commits: []*wire.Commit{{Crawl: c.ID, Token: c.Head.Token, Version: c.Version, Position: position, Generation: 1, Ending: wire.Ending_FINISH}}}))
		time.Sleep(time.Second)

		crawls := catalog.Catalog{Ledger: l, Cache: cache, Store: objects}
		s := New(Config{Ledger: l, Catalog: crawls, Owned: owned.Finder{Ledger: l, Catalog: crawls}, Store: objects, Log: log})
		walk := func() (files int, _ error) {
			for in := (&webdataInput{Page: 1, PageSize: 10}); ; {
				in.cursor, _ = parseCursor(in.Cursor)
				page, err := s.listWebdata(ctx, httpapi.Caller{Tenant: "library"}, in)
				if err != nil {
					return files, err
				}
				if files += len(page.Body.Files); page.Body.Next == nil {
					return files, nil
				}
				next, _ := url.Parse(*page.Body.Next)
				in.Cursor = next.Query().Get("cursor")
			}
		}
		if files, err := walk(); !errors.Is(err, httpapi.ErrIncomplete) {
			c, _ := l.CachedCrawl(c.ID)
			t.Errorf("a crawl that is %s at %v has %d files, and %v", c.Record.State, c.Head, files, err)
		}
		running.Go(func() {
			time.Sleep(time.Second)
			_, _ = l.Seal(ctx, &wire.SealRequest{Crawl: c.ID, Epoch: term.Epoch, Spans: 1, File: &wire.SealedFile{Object: "a.warc.gz", Length: 10, Sha1: []byte{1}, Crcs: []uint32{0}}})
		})
		if files, err := walk(); files != 1 || err != nil {
			t.Errorf("while its file was sealed: %d files, %v", files, err)
		}
	})
}
