package faulttest

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/sys/long"
)

// wantMembers checks that a collection counts, lists and finds exactly those crawls that are in it.
func (n *newsroom) wantMembers(name string, in map[string]string, url string) {
	n.Helper()
	want := slices.DeleteFunc(slices.Sorted(maps.Keys(in)), func(id string) bool { return in[id] != name })
	answer := n.ask(&n.api, "GET /v1/collections/"+name+"/cdx?fl=filename&url="+url, "")
	found := regexp.MustCompile(`\w{21}`).FindAllString(answer.Body.String(), -1)
	var c api.Collection
	var page api.CrawlPage
	var listed []string
	n.call("GET /v1/collections/"+name, "", &c)
	n.call("GET /v1/crawls?collection="+name, "", &page)
	for _, c := range slices.Backward(page.Crawls) {
		listed = append(listed, c.ID)
	}
	if !slices.Equal(found, want) || !slices.Equal(listed, want) || c.Crawls != int64(len(want)) {
		n.Fatalf("%s should have %v. It counts %d, lists %v, and finds %v", name, want, c.Crawls, listed, found)
	}
}

func TestCollectionsStayRightThroughCrashesRestoresAndLostTables(t *testing.T) {
	t.Parallel()
	long.Only(t)
	policy := upkeep.DefaultPolicy()
	policy.KeepEnded, policy.CacheBytes = 10*second, 8<<10
	inNewsroom(t, policy, func(n *newsroom) {
		n.call("POST /v1/collections", `{"name": "votes"}`, nil)
		d, o, in, oldDisk, lost := newDice(1), n.open(outlet{listed: 1, articles: 1}), map[string]string{}, n.kv.Disk(), 0
		for range 120 {
			switch ids := slices.Sorted(maps.Keys(in)); {
			case len(ids) < 10 || d.chance(0.3):
				in[n.crawl(o, `"scope": {"kind": "page"}`).ID] = "news"
			case d.chance(0.8):
				id, to := pick(d, ids...), pick(d, "news", "votes", "")
				n.call("PATCH /v1/crawls/"+id, fmt.Sprintf(`{"collection": %q}`, to), nil)
				in[id] = to
			default:
				id := pick(d, ids...)
				n.call("DELETE /v1/crawls/"+id, "", nil)
				delete(in, id)
			}
			time.Sleep(d.between(0, pick(d, ms, 3*second)))
			switch d.below(12) {
			case 0:
				n.restart(pick(d, "c0", "w0"))
			case 1:
				oldDisk = n.kv.Disk()
			case 2:
				n.kills["c0"]()
				n.kv.Bootstrap(pick(d, emptyDisk(), oldDisk))
				n.restart("c0")
			case 3:
				for _, object := range n.store.Objects() {
					if strings.HasPrefix(object.Name, "collections/") {
						check(n.store.Delete(n.ctx, object.Name))
						lost++
					}
				}
			}
			n.wantMembers("news", in, o.url("/"))
			n.wantMembers("votes", in, o.url("/"))
		}
		if lost == 0 {
			n.Error("no table was ever lost")
		}
	})
}
