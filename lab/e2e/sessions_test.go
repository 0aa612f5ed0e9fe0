package e2e

import (
	"cmp"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
)

// A session is what a site keeps under one visitor's id.
type session struct {
	language string
	seen     map[string]bool // paths
}

// keepingSessions serves pages with these links, in the language that ?l= or ?lang= has last chosen. If turnAway reports true, it has answered instead.
func keepingSessions(links map[string]string, turnAway func(http.ResponseWriter, *http.Request, *session) bool) routes {
	var mu sync.Mutex
	sessions := map[string]*session{}
	serve := func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		id := r.Header.Get("Cookie")
		if sessions[id] == nil {
			id = cmp.Or(id, fmt.Sprint("visit=f00d4711", len(sessions)))
			sessions[id] = &session{language: "en", seen: map[string]bool{}}
			w.Header().Set("Set-Cookie", id+"; Path=/")
		}
		s := sessions[id]
		s.language, s.seen[r.URL.Path] = cmp.Or(r.URL.Query().Get("l"), r.URL.Query().Get("lang"), s.language), true
		if w.Header().Set("Content-Type", "text/html"); turnAway != nil && turnAway(w, r, s) {
			return
		}
		for _, link := range strings.Fields(links[r.URL.Path]) {
			fmt.Fprintf(w, "<a href=%q></a>", link)
		}
		fmt.Fprint(w, "The page ", strings.Trim(r.URL.Path, "/"), " is in ", s.language)
	}
	return routes{"/robots.txt": respond(404, ""), "/": serve, "*": serve}
}

func wantLanguage(t *testing.T, pages map[string]capture, host, paths, language string) {
	t.Helper()
	for _, path := range strings.Fields(paths) {
		if got := pages["http://"+host+path].block; !strings.HasSuffix(got, " is in "+language) {
			t.Errorf("%s%s is saved as %q", host, path, got)
		}
	}
}

func TestEachPageHasASessionOfItsOwnAndTheWarningsAdviceGetsTheRest(t *testing.T) {
	long(t)
	t.Parallel()
	s := shell{t, program(t), newInternet(t), t.TempDir()}
	u := s.up("--workers", "1")
	const records, all = "/apples /pears", `"cookies": "all"`
	links := map[string]string{"/": "/search", "/search": "/list", "/list": records}
	needing := func(path string, refuse http.HandlerFunc) func(http.ResponseWriter, *http.Request, *session) bool {
		return func(w http.ResponseWriter, r *http.Request, s *session) bool {
			refuses := strings.Contains(records, r.URL.Path) && r.URL.Path != "/" && !s.seen[path]
			if refuses {
				refuse(w, r)
			}
			return refuses
		}
	}

	for host, refuse := range map[string]http.HandlerFunc{"forbids.test": respond(403, ""), "hides.test": respond(404, ""), "redirects.test": redirect("/")} {
		links := map[string]string{"/": "/?l=cy /list", "/list": records}
		j := u.submit(s.web.site(host, keepingSessions(links, needing("/list", refuse))), hasty)
		pages := j.finishes(host, "/ /?l=cy /list "+records, 0)
		wantLanguage(t, pages, host, "/ /list "+records, "en")
		wantLanguage(t, pages, host, "/?l=cy", "cy")
		j.warns(nil)
	}

	for host, c := range map[string]struct {
		refuse        http.HandlerFunc
		seed, warning string
	}{
		"notice.test":  {html("Please begin a search"), "", "same_answer"},
		"terms.test":   {redirect("/"), "", "same_answer"},
		"refusal.test": {respond(400, ""), "", "cookies_forgotten"},
		"welsh.test":   {nil, "?l=cy", "cookies_forgotten"},
	} {
		turnAway, language := needing("/search", c.refuse), "en"
		if c.refuse == nil {
			turnAway, language = nil, "cy"
		}
		seed, saved := s.web.site(host, keepingSessions(links, turnAway))+c.seed, "/"+c.seed+" /search /list "+records
		j := u.submit(seed, hasty)
		j.finishes(host, saved, 0)
		status := j.get("")
		same(t, host+" warns", status.text("warnings.0.code"), c.warning)
		same(t, host+" is advised to share its cookies", strings.Contains(status.text("warnings.0.advice"), "cookies set to all"), true)
		wantLanguage(t, u.submit(seed, hasty, all).finishes(host, saved, 0), host, records, language)
	}
}

func TestASignedInCrawlLeavesASwitchOutUntilItIsIncluded(t *testing.T) {
	long(t)
	t.Parallel()
	s := shell{t, program(t), newInternet(t), t.TempDir()}
	u := s.up("--workers", "1")
	const signedIn = `"session": {"cookies": [{"name": "visit", "value": "5eed4711f00d", "domain": "a.test", "path": "/"}]}`
	seed := s.web.site("a.test", keepingSessions(map[string]string{"/": "/about /cy?l=cy", "/about": "/staff"}, nil))
	j := u.submit(seed, hasty, signedIn)
	wantLanguage(t, j.finishes("a.test", "/ /about /staff", 0), "a.test", "/ /about /staff", "en")
	j.warns(map[string]string{"action_not_followed": "1 " + seed})

	j = u.submit(seed, hasty, signedIn, `"scope": {"include": ["l=cy"]}`)
	wantLanguage(t, j.finishes("a.test", "/ /about /staff /cy?l=cy", 0), "a.test", "/cy?l=cy", "cy")
	j.warns(nil)
}

// Format 11 put some links off until all other pages were saved, with details that nothing reads now.
func TestTheLastLinksOfFormat11AreSavedAfterTheUpgrade(t *testing.T) {
	long(t)
	t.Parallel()
	web := newInternet(t)
	const switches, pages = "/doc?lang=cy /help?lang=cy", 200
	links := map[string]string{"/": switches + " /0"}
	for i := range pages - 1 {
		links[fmt.Sprint("/", i)] = fmt.Sprint("/", i+1)
	}
	var ids []string
	hosts := []string{"plain.test", "members.test"}
	u := upgradeUp(t, 11, web, func(u user) {
		secrets := []string{`"name": "plain"`, `"session": {"cookies": [{"name": "visit", "value": "5eed4711f00d", "domain": "members.test", "path": "/"}]}`}
		for i, host := range hosts {
			seed := web.site(host, keepingSessions(links, func(w http.ResponseWriter, r *http.Request, s *session) bool {
				if r.Method == http.MethodHead { // So only the seed's own visitor gets the documents' title, and they must wait for it.
					delete(s.seen, "/")
				}
				fmt.Fprintf(w, "<title>%t</title><img src=%q>", s.seen["/"], "data:,"+r.URL.Path)
				return false
			}))
			j := u.submit(seed, `"politeness": {"delay_ms": 300}`, secrets[i])
			j.saves(8)
			j.do("suspend")
			eventually(t, "its holder lets go", func() bool { return j.get("/partitions").at("partitions.0.worker") == nil })
			saved, _ := j.archive()
			same(t, host+" has saved a switch before the upgrade", strings.Contains(fmt.Sprint(saved), "lang="), false)
			ids = append(ids, j.id)
		}
	})
	for i, host := range hosts {
		j := job{u, ids[i]}
		j.patch("{" + hasty + "}")
		j.do("resume")
		plain := "/ /0 " + numbered("/%d", pages-1)
		wantLanguage(t, j.finishes(host, plain+" "+switches, 0), host, plain, "en")
	}
}
