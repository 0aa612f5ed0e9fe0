package server_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

func TestAPageThatNeedsItsSeedsCookieIsSaved(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		cookie  string
		forHEAD bool
	}{
		"an ordinary session":       {"visit", true},
		"a name with an underscore": {"_pass", true},
		"a HEAD's id admits nobody": {"visit", false},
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
			if admitted.Load() != 1 || refused.Load() > 2 || (len(done.Warnings) == 0) != c.forHEAD {
				t.Errorf("the page was served %d times and refused %d times, and the crawl warns %+v", admitted.Load(), refused.Load(), done.Warnings)
			}
		})
	}
}

func TestWhatASiteKeepsFromNewcomersIsSaved(t *testing.T) {
	t.Parallel()
	for name, refuse := range map[string]http.HandlerFunc{
		"/picture.png": http.NotFound,
		"/story":       http.RedirectHandler("/notice", http.StatusMovedPermanently).ServeHTTP,
		"/data.js":     func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusForbidden) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var visitors, served, missing atomic.Int64
			site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				w.Header().Set("Content-Type", "text/html")
				sent, err := r.Cookie("visit")
				if id := "0ther4711f00d"; err != nil {
					if r.URL.Path == "/" {
						id = "5eed4711f00d"
					}
					http.SetCookie(w, &http.Cookie{Name: "visit", Value: fmt.Sprint(id, visitors.Add(1)), Path: "/"})
				}
				switch {
				case r.URL.Path == "/":
					fmt.Fprint(w, "<html><a href=/inner>Inner</a><a href=/story>The story</a><a href=/empty>Nothing</a>")
				case r.URL.Path == "/empty":
				case r.URL.Path == "/inner":
					fmt.Fprint(w, "<html><img src=/picture.png><img src=/missing.png><link rel=preload as=script href=/data.js>")
				case r.URL.Path == "/missing.png":
					missing.Add(1)
					http.NotFound(w, r)
				case r.URL.Path != name:
					fmt.Fprint(w, "This is ", r.URL.Path)
				case err != nil || !strings.HasPrefix(sent.Value, "5eed"):
					refuse(w, r)
				default:
					served.Add(1)
					fmt.Fprint(w, "Once upon a time.")
				}
			}))
			t.Cleanup(site.Close)
			done := localtest.StartWith(t, "*="+site.Listener.Addr().String()).Finished(t, localtest.Hasty("http://a.test/"))
			if served.Load() != 1 || missing.Load() > 2 || len(done.Warnings) > 0 {
				t.Errorf("it was served %d times, a missing file took %d requests, and the crawl warns %+v", served.Load(), missing.Load(), done.Warnings)
			}
		})
	}
}

func TestAMissingPageDoesNotGetTheSeedsIDAtASiteThatServesNewcomers(t *testing.T) {
	t.Parallel()
	var visitors, shared atomic.Int64
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Type", "text/html")
		if sent, err := r.Cookie("visit"); err != nil {
			http.SetCookie(w, &http.Cookie{Name: "visit", Value: fmt.Sprint(r.Method, len(r.URL.Path), "x4711f00d", visitors.Add(1)), Path: "/"})
		} else if strings.HasPrefix(sent.Value, "GET1x") {
			shared.Add(1)
		}
		switch r.URL.Path {
		case "/":
			fmt.Fprint(w, "<html><a href=/inner>Inner</a>")
		case "/inner":
			fmt.Fprint(w, "<html><a href=/missing>Missing</a>")
		default:
			http.NotFound(w, r)
		}
	}))
	t.Cleanup(site.Close)
	done := localtest.StartWith(t, "*="+site.Listener.Addr().String()).Finished(t, localtest.Hasty("http://a.test/"))
	if shared.Load() > 0 || done.Progress.Saved != 3 {
		t.Errorf("%d requests had the seed's id, and %d URLs were saved", shared.Load(), done.Progress.Saved)
	}
}
