package server_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

func TestAPageThatNeedsItsSeedsCookieIsSavedOrWarnedOf(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		cookie        string
		forHEAD, open bool // open: the bug shows
	}{
		"an ordinary session":       {"visit", true, false},
		"a name with an underscore": {"_pass", true, true},
		"a HEAD's id admits nobody": {"visit", false, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var visitors, admitted, refused atomic.Int64
			site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set("Content-Type", "text/html")
				switch sent, err := r.Cookie(c.cookie); {
				case r.URL.Path == "/":
					id := "5eed4711f00d"
					if r.Method == http.MethodHead && !c.forHEAD {
						id = "0ther4711f00d"
					}
					if err != nil {
						http.SetCookie(w, &http.Cookie{Name: c.cookie, Value: fmt.Sprint(id, visitors.Add(1)), Path: "/"})
					}
					fmt.Fprint(w, "<html><a href=/story>The story</a>")
				case r.URL.Path != "/story":
					http.NotFound(w, r)
				case err != nil || !strings.HasPrefix(sent.Value, "5eed"):
					refused.Add(1)
					http.NotFound(w, r)
				default:
					admitted.Add(1)
					fmt.Fprint(w, "<html>Once upon a time.")
				}
			}))
			t.Cleanup(site.Close)
			done := localtest.StartWith(t, "*="+site.Listener.Addr().String()).Finished(t, localtest.Hasty("http://a.test/"))
			if admitted.Load()+refused.Load() == 0 {
				t.Fatalf("it has not asked for the page, and warns %+v", done.Warnings)
			}
			var breach error
			if admitted.Load() == 0 && len(done.Warnings) == 0 {
				breach = fmt.Errorf("the page was refused %d times, and nothing warns", refused.Load())
			}
			if c.open {
				knownbug.Shows(t, "2039", breach)
			} else if admitted.Load() == 0 {
				t.Errorf("the page is not saved, and it warns %+v", done.Warnings)
			}
		})
	}
}
