package coordinator_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

// The sealed file and its index are never stored. The download reads none before the deletion, so it cannot tell that from their removal.
func TestADownloadThatADeletionOvertakesReportsNoDamage(t *testing.T) {
	simulate(t, func(c *cluster) {
		call := func(coordinator int, method, path string) *httptest.ResponseRecorder {
			request, reply := httptest.NewRequestWithContext(c.ctx, method, path, nil), httptest.NewRecorder()
			request.Header.Set("Authorization", "Bearer "+secret)
			c.handlers[coordinator].ServeHTTP(reply, request)
			return reply
		}
		c.join("w1")
		id, ledger := c.submit(), rpc.NewLedgerClient(c.network.Conn(nodeAddress(1)))
		position := &wire.Position{Sequence: 1, Saved: 1, Discovered: 1, ArchiveBytes: 10, Spans: 1, Log: []*wire.Ref{{Object: "data/00000001/a", Length: 1}}}
		a := must(ledger.Watch(c.ctx, &wire.WatchRequest{Lease: "w1"})).Changed[0]
		commit := &wire.Commit{Crawl: id, Token: a.Head.Token, Version: a.Version, Generation: 1, Position: position, Ending: wire.Ending_FINISH}
		if reply := must(ledger.Commit(c.ctx, &wire.CommitRequest{Lease: "w1", Commits: []*wire.Commit{commit}})); reply.Results[0].Rejected {
			c.Fatal("the commit was rejected")
		}
		file := &wire.SealedFile{Object: "warc/" + id + "/a.warc.gz", Length: 10, Crcs: []uint32{0}, Index: &wire.Ref{Object: "warc/" + id + "/a.warc.gz.index.0", Length: 1}}
		epoch := must(c.leaderClient().Gate(c.ctx, &wire.GateRequest{Lease: "w1"})).Epoch
		if must(ledger.Seal(c.ctx, &wire.SealRequest{Crawl: id, File: file, Spans: 1, Epoch: epoch})).Useless {
			c.Fatal("the file was not taken")
		}
		time.Sleep(time.Second)

		if got := call(1, "GET", "/v1/crawls/"+id+"/log"); got.Code != http.StatusServiceUnavailable || !strings.Contains(got.Body.String(), "damaged") {
			c.Errorf("before the deletion, a download got %d %s", got.Code, got.Body)
		}

		reading, deleted := make(chan struct{}), make(chan struct{})
		began := sync.OnceFunc(func() { close(reading) })
		c.stores[2].SetHook(func(call storetest.Call) storetest.Fault {
			if call.Op == storetest.Get && strings.HasPrefix(call.Name, "warc/") {
				began()
				<-deleted
			}
			return storetest.Fault{}
		})
		answer := make(chan *httptest.ResponseRecorder, 1)
		go func() { answer <- call(2, "GET", "/v1/crawls/"+id+"/log") }()
		select {
		case <-reading:
		case early := <-answer:
			close(deleted)
			c.Fatalf("the download did not read the store: %d %s", early.Code, early.Body)
		}
		deletion := call(1, "DELETE", "/v1/crawls/"+id)
		time.Sleep(time.Second)
		close(deleted)
		got := <-answer
		if deletion.Code != http.StatusNoContent {
			c.Fatalf("the deletion got %d %s", deletion.Code, deletion.Body)
		}
		if got.Code != http.StatusNotFound || strings.Contains(got.Body.String(), "damaged") {
			c.Errorf("the download got %d %s", got.Code, got.Body)
		}
	})
}
