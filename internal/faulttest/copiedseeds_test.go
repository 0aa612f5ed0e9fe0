package faulttest

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/upkeep"
	"github.com/harborlight/fairshare/internal/store"
)

func TestACrawlGivesBackAllItsSeedsBeforeAndAfterItsListIsDeleted(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o, plain := n.open(outlet{articles: 40, latency: 20 * second}), n.open(smallOutlet())
		seeds := []string{o.url("/story/1"), o.url("/drafts"), plain.host + "/", o.url("/a,b")}
		for _, path := range stories(2, 30) {
			seeds = append(seeds, o.url(path))
		}
		var list struct{ ID string }
		n.call("POST /v1/seed-lists", strings.Join(seeds, "\t\n"), &list)
		var c api.Crawl
		n.call("POST /v1/crawls", fmt.Sprintf(`{"seed_list": %q, "scope": {"kind": "page", "exclude": ["/drafts"]}}`, list.ID), &c)
		n.call("DELETE /v1/seed-lists/"+list.ID, "", nil)
		seeds = append(seeds, o.url("/story/31"))
		n.call("POST /v1/crawls/"+c.ID+"/seeds", fmt.Sprintf(`{"seeds": [%q]}`, o.url("/story/31")), nil)
		wantAll := func(when string) {
			text := n.ask(&n.api, "GET /v1/crawls/"+c.ID+"/seeds", "").Body.String()
			if got := strings.Fields(text); !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(seeds))) {
				n.Errorf("%s, the seeds are %q", when, got)
			}
		}
		wantAll("at first")
		n.await("it has saved some", func() bool { n.call("GET /v1/crawls/"+c.ID, "", &c); return c.Progress.Saved > 3 })
		if text := n.ask(&n.api, "GET /v1/crawls/"+c.ID+"/seeds", "").Body.String(); c.State.Ended() || !strings.Contains(text, "/story/30\t") {
			n.Errorf("while it is %s, the seeds are %q", c.State, text)
		}
		n.ended(c)
		time.Sleep(time.Hour)
		if n.storedBytes(store.SeedsPrefix) > 0 {
			n.Fatal("the lists are still stored")
		}
		wantAll("in the end")
	})
}

func TestASeedThatNothingHasServedComesBackAsItWasGiven(t *testing.T) {
	t.Parallel()
	inNewsroom(t, upkeep.DefaultPolicy(), func(n *newsroom) {
		o, mute := n.open(smallOutlet()), n.open(outlet{raw: func(*http.Request) string { return "nonsense" }})
		seeds := []string{o.url("/"), mute.host + "/", "https://" + o.host + "/story/1"}
		var list struct{ ID string }
		n.call("POST /v1/seed-lists", strings.Join(seeds, "\n"), &list)
		var c api.Crawl
		n.call("POST /v1/crawls", fmt.Sprintf(`{"seed_list": %q, "scope": {"kind": "page"}}`, list.ID), &c)
		n.call("DELETE /v1/seed-lists/"+list.ID, "", nil)
		n.ended(c)
		n.await("its list is gone", func() bool { return n.storedBytes(store.SeedsPrefix) == 0 })
		got := strings.Fields(n.ask(&n.api, "GET /v1/crawls/"+c.ID+"/seeds", "").Body.String())
		if !slices.Equal(slices.Sorted(slices.Values(got)), slices.Sorted(slices.Values(seeds))) {
			n.Errorf("the seeds are %q", got)
		}
	})
}
