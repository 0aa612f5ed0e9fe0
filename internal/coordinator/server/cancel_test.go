package server_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

func TestCancelledCrawlHasCountedEveryLinkOfItsSavedPages(t *testing.T) {
	const linksEach = 500
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "text/html")
		for i := range linksEach {
			fmt.Fprintf(w, `<a href="%s-%d"></a>`, r.URL.Path, i)
		}
	}))
	t.Cleanup(site.Close)
	cluster := localtest.StartWith(t, "*.test="+site.Listener.Addr().String())
	u := user{t, cluster.URL, cluster.Token}
	path := u.submit(`{"seeds": ["http://wide.test/p"], "scope": {"skip_traps": false}, "politeness": {"delay_ms": 20, "robots": "ignore"}}`)
	count := func(a answer, name string) float64 { return a.json["progress"].(map[string]any)[name].(float64) }
	for count(u.want(200, "GET "+path, ""), "saved") < 100 { // By then its frontier has spilled.
		time.Sleep(20 * time.Millisecond)
	}
	u.want(200, "POST "+path+"/cancel", "")
	got := u.want(200, "GET "+path, "")
	if saved, discovered := count(got, "saved"), count(got, "discovered"); discovered != 1+saved*linksEach {
		t.Errorf("it has saved %v pages, and discovered %v", saved, discovered)
	}
}

// Its answer may be the first that the user gets.
func TestARepeatedCancelWaitsOutTheHolder(t *testing.T) {
	asked := make(chan struct{}, 1)
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		select {
		case asked <- struct{}{}:
		default:
		}
		w.Header().Set("Content-Type", "text/html")
		fmt.Fprintf(w, `<a href="%sx"></a>`, r.URL.Path)
	}))
	t.Cleanup(site.Close)
	cluster := localtest.StartWith(t, "*.test="+site.Listener.Addr().String())
	u := user{t, cluster.URL, cluster.Token}
	path := u.submit(`{"seeds": ["http://endless.test/p"], "scope": {"skip_traps": false}}`)
	<-asked
	u.want(200, "POST "+path+"/cancel", "")
	began := time.Now()
	if u.want(200, "POST "+path+"/cancel", ""); time.Since(began) < timing.AwaitHolderFor {
		t.Errorf("it was answered after %v", time.Since(began))
	}
}
