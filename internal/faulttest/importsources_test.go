package faulttest

// These tests are of imports that depend on each other.

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/crawl"
)

func (n *newsroom) importRevisited() (originals, revisits api.Crawl) {
	const digest = "WARC-Payload-Digest: sha1:OZ3ACPHA5YHW26QHLB4RF25DCBGPVK6B\r\n"
	return n.imported("a.warc", foreignRecord("response", "http://old.test/", digest, htmlOK+"\r\npage")),
		n.imported("b.warc", foreignRecord("revisit", "http://old.test/", digest, htmlOK+"\r\n"))
}

func TestAnImportWhoseOriginalsAreLostIsDamaged(t *testing.T) {
	for _, deleted := range []bool{false, true} {
		bothRetentions(t, func(n *newsroom) {
			originals, revisits := n.importRevisited()
			if deleted {
				n.delete(originals)
			}
			if time.Sleep(time.Minute); n.verifiesAsDamaged(revisits.ID) {
				n.Error("it is called damaged before")
			}
			for _, object := range n.store.Objects() {
				if strings.HasPrefix(object.Name, "warc/"+originals.ID) && (strings.HasSuffix(object.Name, ".00000") || strings.HasSuffix(object.Name, ".warc.gz")) {
					check(n.store.Delete(n.ctx, object.Name))
				}
			}
			if !n.verifiesAsDamaged(revisits.ID) {
				n.Errorf("it is called sound, with its originals deleted: %v", deleted)
			}
		})
	}
}

func TestDeletingAnImportWithoutARecordNamesTheFolderOfItsDeletedOriginals(t *testing.T) {
	policy := upkeep.DefaultPolicy()
	policy.KeepEnded = second
	inNewsroom(t, policy, func(n *newsroom) {
		originals, revisits := n.importRevisited()
		n.delete(originals)
		time.Sleep(5 * time.Minute)
		for _, object := range n.store.Objects() {
			if strings.HasPrefix(object.Name, "ended/segments/") {
				check(n.store.Delete(n.ctx, object.Name))
			}
		}
		n.restart("c0")
		if answer := n.ask(&n.api, "DELETE /v1/crawls/"+revisits.ID, ""); answer.Code != http.StatusConflict || !strings.Contains(answer.Body.String(), "warc/"+originals.ID) {
			n.Errorf("it gets %d %s", answer.Code, answer.Body)
		}
	})
}

func TestImportsOfOneListAtOnceAddEachCaptureOnce(t *testing.T) {
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		for round := range 5 {
			url := fmt.Sprint("http://old.test/", round)
			o := n.offer(map[string]string{"a.warc": foreignRecord("response", url, "", htmlOK+"\r\npage")})
			var made [4]api.Crawl
			var calls sync.WaitGroup
			for i := range made {
				calls.Go(func() { made[i] = n.importList(o, "") })
			}
			calls.Wait()
			for i := range made {
				n.awaitImport(&made[i], crawl.Finished)
			}
			n.wantCaptures(url, 1)
		}
	})
}
