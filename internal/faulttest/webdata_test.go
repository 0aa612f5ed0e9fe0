package faulttest

// These tests are of WASAPI's lists while some files cannot be listed.

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/store"
)

func (n *newsroom) askForPage(link string) *httptest.ResponseRecorder {
	request, answer := httptest.NewRequest(http.MethodGet, link, nil), httptest.NewRecorder()
	request.Header.Set("Authorization", "Bearer "+n.token)
	n.api.ServeHTTP(answer, request)
	return answer
}

// follow adds the files of a list's pages to the counts of their crawls and names, and returns the page that has failed, if any.
func (n *newsroom) follow(link string, seen map[string]int) (failed string) {
	for next := &link; next != nil; {
		answer := n.askForPage(*next)
		if answer.Code != http.StatusOK {
			return *next
		}
		var page api.WebdataPage
		check(json.Unmarshal(answer.Body.Bytes(), &page))
		for _, f := range page.Files {
			seen[f.Crawl]++
			seen[f.Filename]++
		}
		next = page.Next
	}
	return ""
}

func TestTheLastPageOfAListThatLackedUnsealedFilesComesOnceTheyAreSealed(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o := n.open(smallOutlet())
		first := n.crawl(o, `"name": "first"`)
		time.Sleep(10 * second)
		n.refused.Store(new("warc/"))
		late, seen := n.crawl(o, `"name": "late"`), map[string]int{}
		last := n.follow("/wasapi/v1/webdata", seen)
		if last == "" || n.follow(last, seen) != last {
			n.Fatalf("the list passes for whole with %v", seen)
		}
		if said := n.askForPage(last).Body.String(); strings.Contains(said, "damaged") || !strings.Contains(said, "sealed") {
			n.Errorf("nothing is damaged, and the page says %s", said)
		}
		n.refused.Store(nil)
		n.await("its last page comes", func() bool { return n.follow(last, seen) == "" })
		if seen[first.ID] != 1 || seen[late.ID] != 1 {
			n.Errorf("the list has %v", seen)
		}
	})
}

func TestTheLastPageOfAListThatLackedDamagedFilesComesOnceTheyAreMended(t *testing.T) {
	t.Parallel()
	policy := upkeep.DefaultPolicy()
	policy.KeepEnded = second
	inNewsroom(t, policy, func(n *newsroom) {
		c, lost := n.crawl(n.open(smallOutlet()), `"name": "lost"`), map[string][]byte{}
		time.Sleep(5 * time.Minute)
		for _, object := range n.store.Objects() {
			if strings.HasPrefix(object.Name, "ended/segments/") {
				lost[object.Name] = must(store.Read(n.ctx, n.store, object.Name))
				check(n.store.Delete(n.ctx, object.Name))
			}
		}
		n.restart("c0")
		n.call("GET /v1/crawls", "", nil)
		seen := map[string]int{}
		last := n.follow("/wasapi/v1/webdata", seen)
		if !strings.Contains(last, "cursor=") || n.follow(last, seen) != last {
			n.Fatalf("the list ends at %q", last)
		}
		for name, data := range lost {
			check(store.Write(n.ctx, n.store, name, data))
		}
		clear(seen)
		if n.await("its last page comes", func() bool { return n.follow(last, seen) == "" }); seen[c.ID] != 1 {
			n.Errorf("the rest of the list has %v", seen)
		}
	})
}

func TestABackupOfNewFilesMissesNoImportedOneThatIsShownLate(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		files, seen, last := map[string]string{}, map[string]int{}, time.Now()
		for i := range 10 {
			files[fmt.Sprint(i, ".arc")] = fmt.Sprint("filedesc://", i, ".arc 0.0.0.0 20050101000000 text/plain 0\n")
		}
		list := n.importList(n.offer(files), "")
		for _, refused := range []*string{new(store.LedgerPrefix), nil} {
			n.refused.Store(refused)
			for range 30 {
				time.Sleep(5 * second)
				if began := time.Now(); n.follow("/wasapi/v1/webdata?crawl-time-after="+last.Add(-time.Minute).UTC().Format(time.RFC3339), seen) == "" {
					last = began
				}
			}
		}
		if delete(seen, list.ID); len(seen) != len(files) {
			n.Errorf("the backup has %v", seen)
		}
	})
}
