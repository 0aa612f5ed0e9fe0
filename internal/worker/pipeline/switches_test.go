package pipeline

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
	"github.com/harborlight/fairshare/internal/wire"
)

// ask makes a task's requests as a holder would, until one's outcome stands.
func (c *testCrawl) ask(task *wire.Task) Page { return c.askWith(task, func(*wire.Task) {}) }

func (c *testCrawl) askWith(task *wire.Task, prepare func(*wire.Task)) Page {
	for {
		prepare(task)
		c.lastID += 2
		task.Id = c.lastID
		c.Start(c.t.Context(), &wire.Visit{Id: c.lastID - 1, Tasks: []*wire.Task{task}}, c.terms)
		pages, ends := c.finish()
		if failure := ends[len(ends)-1].Failure; failure != nil && !failure.HasResult {
			c.t.Fatalf("%s: %v", task.Url, failure)
		}
		page := pages[len(pages)-1]
		if page.Result.Outcome != wire.Outcome_ASK_AGAIN {
			return page
		}
		task.Details = page.Result.Details
	}
}

func TestAMembersPageInAnotherLanguageIsSavedIfItNotesNothingOfAStranger(t *testing.T) {
	withRig(t, ample(t), func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Cookie") == "" {
			http.Redirect(w, r, "/login", http.StatusFound)
		}
	}, func(t *testing.T, r *rig) {
		got := r.crawl("c", signedIn).ask(&wire.Task{Url: "http://a.test/a?lang=fr", Via: "http://a.test/a", Path: "LL"}).Result
		if got.Status != http.StatusOK || len(got.Warnings) > 0 {
			t.Errorf("it gets %d and the warnings %v", got.Status, got.Warnings)
		}
	})
}

func TestASwitchThatTurnsAStrangerAwayIsWarnedOf(t *testing.T) {
	withRig(t, ample(t), func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Cookie") == "" {
			w.Header().Set("Set-Cookie", "sid=0ther4711")
			http.Redirect(w, r, "/login", http.StatusFound)
		}
	}, func(t *testing.T, r *rig) {
		page := r.crawl("c", signedIn).ask(&wire.Task{Url: "http://a.test/a?lang=fr", Via: "http://a.test/a", Path: "LL"})
		if !slices.Contains(page.Result.Warnings, string(crawl.WarnSessionNotSent)) {
			t.Errorf("it warns %v", page.Result.Warnings)
		}
		var breach error
		if page.Result.Status != http.StatusOK {
			breach = errors.New("the members' page is not saved")
		}
		knownbug.Shows(t, "542", breach)
	})
}

func signedIn(s *crawl.Spec, _ *Options) {
	s.Session = &crawl.Session{Cookies: []crawl.SessionCookie{{Name: "sid", Value: "HIDDEN-1", Domain: "a.test", Path: "/"}}}
}

func TestOnlyASwitchOfTheLanguageGoesWithoutTheUsersSession(t *testing.T) {
	for link, isPage := range map[string]bool{
		"/files/lang.pdf": true, "/docs/lang": true, "/docs/language/de": true, "/select/store": true, "/?cur=2": true, "/?hl=budget": true,
		"/?lng=12": true, "/?language=python": true, "/select/language": true, "/members/locale/fr": true,
		"/?lang=cy": false, "/?sprache=welsh": false, "/?language_id=2": false, "/?cur=EUR": false, "/lang/cy": false, "/setlang.php?id=2": false, "/switch/mobile": false,
	} {
		sent := 0
		withRig(t, ample(t), func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.Header.Get("Cookie") != "":
				sent++
			case r.URL.Path == "/switch/mobile":
				http.Redirect(w, r, "/", http.StatusFound)
			case r.URL.Path == "/members/locale/fr":
				http.Redirect(w, r, "/login", http.StatusFound)
			}
		}, func(t *testing.T, r *rig) {
			c := r.crawl("c", signedIn)
			page := c.ask(&wire.Task{Url: "http://a.test" + link, Via: "http://a.test/", Path: "L"})
			if (sent == 1) != isPage || isPage && len(page.Result.Warnings) > 0 {
				t.Errorf("%s: %d requests were signed in, with the warnings %v", link, sent, page.Result.Warnings)
			}
		})
	}
}

func TestAPageThatSendsStrangersToTheFrontIsNoSwitch(t *testing.T) {
	for cookie, mayRemember := range map[string]bool{"": false, "visit=1": false, "__cf_bm=f00d4711": false, "lang=1": true, "l=german": true, "PHPSESSID=f00d4711": false} {
		withRig(t, ample(t), func(w http.ResponseWriter, r *http.Request) {
			if r.Header.Get("Cookie") == "" && r.URL.Path != "/" {
				w.Header().Set("Set-Cookie", cookie)
				http.Redirect(w, r, "/", http.StatusFound)
			}
		}, func(t *testing.T, r *rig) {
			task := &wire.Task{Url: "http://a.test/docs/language/de", Via: "http://a.test/contents", Path: "L"}
			got := r.crawl("c", signedIn).ask(task).Result
			if (got.Status == http.StatusOK) == mayRemember || (len(got.Warnings) > 0) != mayRemember {
				t.Errorf("if it sets %q, it gets %d and the warnings %v", cookie, got.Status, got.Warnings)
			}
		})
	}
}

func TestACookieHeaderThatASwitchGoesWithoutIsWarnedOf(t *testing.T) {
	withRig(t, ample(t), func(http.ResponseWriter, *http.Request) {}, func(t *testing.T, r *rig) {
		c := r.crawl("c", func(s *crawl.Spec, _ *Options) { s.Headers = crawl.Headers{"Cookie": "sid=HIDDEN-1"} })
		for link, warns := range map[string]bool{"/a?language=English": true, "/a?format=Book": false} {
			got := c.ask(&wire.Task{Url: "http://a.test" + link, Via: "http://a.test/a", Path: "LL"}).Result.Warnings
			if slices.Contains(got, string(crawl.WarnSessionNotSent)) != warns {
				t.Errorf("%s warns %v", link, got)
			}
		}
	})
}

func TestALinkGetsTheUsersSessionUnlessItChangesWhatAStrangerIsShown(t *testing.T) {
	for _, c := range []struct{ link, awayTo string }{{"/members/locale/fr", "/"}, {"/docs/language/fr", "/"}} {
		for _, remembers := range []bool{false, true} {
			hasChosen := false
			withRig(t, ample(t), func(w http.ResponseWriter, r *http.Request) {
				switch sent := r.Header.Get("Cookie"); {
				case strings.Contains(sent, "HIDDEN"):
					fmt.Fprint(w, "For members")
					if remembers || r.URL.RequestURI() != c.link {
						t.Errorf("%v: %s got the session", c, r.URL)
					}
				case r.URL.RequestURI() == c.link:
					hasChosen = remembers
					if w.Header().Set("Set-Cookie", "sid=0ther4711; Path=/"); c.awayTo != "" {
						http.Redirect(w, r, c.awayTo, http.StatusFound)
					}
				default:
					fmt.Fprint(w, "In French: ", hasChosen && sent == "sid=0ther4711")
				}
			}, func(t *testing.T, r *rig) {
				page := r.crawl("c", signedIn).ask(&wire.Task{Url: "http://a.test" + c.link, Via: "http://a.test/a", Path: "LL"})
				warns := slices.Contains(page.Result.Warnings, string(crawl.WarnSessionNotSent))
				if isSaved := len(page.Records) > 0 && strings.Contains(unzip(t, page.Records), "For members"); isSaved == remembers || warns != remembers {
					t.Errorf("%v, remembered: %t. After %v it warns %v", c, remembers, r.requests, page.Result.Warnings)
				}
			})
		}
	}
}
