package public_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/sys/long"
)

func TestReplayPrefersThePageBehindANotice(t *testing.T) {
	long.AndWithRace(t)
	t.Parallel()
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "text/html")
		if _, err := r.Cookie("agreed"); err == nil {
			fmt.Fprint(w, `<p>The story.`)
		} else if r.URL.Path == "/redirected" {
			http.Redirect(w, r, "/notice?back=/redirected", http.StatusFound)
		} else {
			fmt.Fprint(w, `<p>We use cookies.<button onclick="document.cookie = 'agreed=1'; location = location.search.slice(6) || location.href">Accept</button>`)
		}
	}))
	t.Cleanup(site.Close)
	l := library{t: t, cluster: localtest.StartRendering(t, "*="+site.Listener.Addr().String())}.neighbour("City Library")
	public := l.publish("news", "public")
	for _, url := range []string{"http://a.test/reloaded", "http://b.test/redirected"} {
		done := l.save("news", url)
		if captures := must(l.CapturesOf(t.Context(), done.ID, url)); len(captures) != 2 {
			t.Errorf("%s has the captures %+v, want the notice and the page", url, captures)
		}
		get(t, http.StatusOK, public+"/2000id_/"+url).says("The story.", 1)
	}
}
