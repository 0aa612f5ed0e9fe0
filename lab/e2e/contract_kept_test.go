package e2e

// These tests are of the deleted crawls that an earlier release has kept.

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
)

// upgradeEagerly is upgradeUp for clusters whose records retire at once.
func upgradeEagerly(t *testing.T, format int, web *internet, leave func(user)) (tenant, operator user) {
	i := slices.IndexFunc(earlierReleases(), func(release string) bool { return formatOf(t, release) == format })
	need(t, i >= 0, "an earlier release, at FAIRSHARE_TEST_OLD")
	binary, dir, flags := program(t), t.TempDir(), []string{"--workers", "1", "--keep-ended", "1s"}
	before := deploy(t, earlierReleases()[i], dir, web, flags...).operator(t).tenant("library", "")
	leave(before)
	before.stop(syscall.SIGTERM)
	operator = deploy(t, binary, dir, web, flags...).operator(t)
	tenant = operator
	tenant.token = before.token
	return tenant, operator
}

func (u user) storeFiles(pattern ...string) []string {
	found, _ := filepath.Glob(filepath.Join(append([]string{u.dir, "store"}, pattern...)...))
	return found
}

func TestTheMarksOfRunsThatFormat11HasPrunedRetire(t *testing.T) {
	t.Parallel()
	web := newInternet(t)
	var edition atomic.Int64
	seed := web.site("news.test", routes{"/": func(w http.ResponseWriter, r *http.Request) { html(fmt.Sprint("Edition ", edition.Add(1)))(w, r) }})
	var schedule string
	var segments []string
	u, _ := upgradeEagerly(t, 11, web, func(u user) {
		u.call(201, "POST", "/v1/collections", `{"name": "news"}`)
		schedule = "/v1/schedules/" + u.call(201, "POST", "/v1/schedules", fmt.Sprintf(`{"cron": "* * * * *", "crawl": {"name": "watch", "seeds": [%q], "collection": "news"}}`, seed)).text("id")
		for runs := range 2 {
			time.Sleep(time.Until(time.Now().Truncate(time.Minute).Add(time.Minute))) // It is due no later.
			eventually(t, "another run has a file", func() bool { return int(u.poll("/wasapi/v1/webdata").number("count")) > runs })
		}
		u.call(200, "PATCH", schedule, `{"cron": "@yearly", "keep_days": 0.00001}`)
		eventually(t, "both runs are examined", func() bool { return len(u.storeFiles("warc", "*", "listing-*")) >= 2 })
		eventually(t, "the catalog is at rest", func() bool {
			before := segments
			time.Sleep(5 * time.Second)
			segments = u.storeFiles("ended", "segments", "*", "*")
			return slices.Equal(before, segments)
		})
	})
	eventually(t, "a record has been given its mark", func() bool {
		return slices.ContainsFunc(u.storeFiles("ended", "segments", "*", "*"), func(name string) bool { return !slices.Contains(segments, name) })
	})
	captures := strings.Count(string(u.call(200, "GET", "/v1/collections/news/cdx?url="+seed, "").body), "\n")
	files, listed := u.poll("/wasapi/v1/webdata?collection=watch").number("count"), strings.Contains(string(u.poll("/v1/crawls").body), "watch")
	if captures < 2 || files < 2 || listed {
		t.Errorf("%d captures and %v files are left, and a run is listed: %t", captures, files, listed)
	}
	u.call(204, "DELETE", schedule, "")
	u.call(409, "DELETE", "/v1/collections/news", "")
	u.call(204, "DELETE", "/v1/collections/news?erase_pruned=true", "")
	eventually(t, "the runs' room is free", func() bool { return strings.Contains(string(u.poll("/v1/me").body), `"bytes":0`) })
}

func TestTheOperatorsWASAPIListsWhatFormat11HasKeptOfADeletedCrawl(t *testing.T) {
	t.Parallel()
	web := newInternet(t)
	seed := web.site("news.test", routes{"/": html(fmt.Sprint(rand.New(rand.NewPCG(1, 1)).Perm(5000)))})
	var first string
	tenant, operator := upgradeEagerly(t, 11, web, func(u user) {
		c := u.submit(seed, hasty)
		c.until("finished")
		first = c.id
		u.submit(seed, hasty, fmt.Sprintf(`"dedup_against": %q`, first)).until("finished")
		eventually(t, "both have files", func() bool { return u.poll("/wasapi/v1/webdata").number("count") == 2 })
		eventually(t, "their records have left the ledger", func() bool { return len(u.storeFiles("ended", "segments", "*", "*")) > 0 })
		segments := len(u.storeFiles("ended", "segments", "*", "*"))
		u.call(204, "DELETE", "/v1/crawls/"+first, "")
		eventually(t, "the catalog has hidden it", func() bool { return len(u.storeFiles("ended", "segments", "*", "*")) > segments })
	})
	if len(operator.storeFiles("warc", first, "*.warc.gz")) == 0 {
		t.Fatal("nothing of the deleted crawl is kept")
	}
	for range 8 { // The catalog gets the files meanwhile.
		for u, want := range map[*user]bool{&operator: true, &tenant: false} {
			if list := string(u.poll("/wasapi/v1/webdata").body); strings.Contains(list, first) != want {
				t.Fatalf("the deleted crawl should be listed: %t, but the list is %s", want, list)
			}
		}
		time.Sleep(time.Second)
	}
}
