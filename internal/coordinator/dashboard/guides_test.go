package dashboard_test

import (
	"crypto/sha1"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/harborlight/fairshare/internal/sys/long"
)

// A guide is a terminal for a page of docs/guides, with a small site that answers to every name under .test and .example.
// The page's real names are changed to such names.
type guide struct {
	*terminal
	t       *testing.T
	dial    string       // the flags that lead a cluster to the site
	edition atomic.Int32 // is shown on the front page
	stalled sync.RWMutex // While it is locked, the site's article does not answer.
	seen    int          // how much of the terminal's output the test has looked at
}

// openGuide takes further changes to the page's commands, as openTerminal does.
func openGuide(t *testing.T, page string, changes ...string) *guide {
	long.Only(t)
	t.Parallel()
	g := &guide{t: t}
	site := httptest.NewTLSServer(http.HandlerFunc(g.serveSite))
	t.Cleanup(site.Close)
	wasapi := httptest.NewServer(http.HandlerFunc(g.serveWASAPI))
	t.Cleanup(wasapi.Close)
	g.dial = fmt.Sprintf("--connect-to wasapi.test=%s --connect-to '*.test=%s' --connect-to '*.example=%[2]s' ", wasapi.Listener.Addr(), site.Listener.Addr())
	changes = append(changes, "example.org", "town.test", "https://partner.archive-it.org", "http://wasapi.test", "fairshare up ", "fairshare up "+g.dial)
	g.terminal = openTerminal(t, "guides/"+page, changes...)
	return g
}

// withAccount gives the shell what a guide for users presumes: a cluster, and a tenant's token.
func (g *guide) withAccount() *guide {
	g.enter("fairshare up " + g.dial + "--data cluster --listen 127.0.0.1:0 --workers 1 &")
	g.enter("export FAIRSHARE_URL=" + g.says(`dashboard +(http\S+)/\n`))
	g.enter("FAIRSHARE_TOKEN=$(fairshare tenant create --cluster cluster library); export FAIRSHARE_TOKEN")
	g.output()
	return g
}

func (g *guide) serveSite(w http.ResponseWriter, r *http.Request) {
	switch r.URL.Path {
	case "/":
		fmt.Fprintf(w, `<!doctype html><title>Edition %d</title><h1>Edition %[1]d</h1><a href="/article">Article</a> <a href="/calendar/">Events</a> <a href="https://unlisted.example/article">Neighbour</a>`, g.edition.Load())
	case "/article":
		g.stalled.RLock()
		defer g.stalled.RUnlock()
		fmt.Fprintf(w, `<!doctype html><title>The lighthouse</title>News from %s`, r.Host)
	default:
		http.NotFound(w, r)
	}
}

// serveWASAPI lists and serves the files in the shell's folder whose names begin with "old".
func (g *guide) serveWASAPI(w http.ResponseWriter, r *http.Request) {
	switch user, password, _ := r.BasicAuth(); {
	case r.URL.Path == "/robots.txt":
		http.NotFound(w, r)
	case user != "USER" || password != "PASSWORD":
		w.WriteHeader(http.StatusUnauthorized)
	case r.URL.Path != "/wasapi/v1/webdata":
		http.ServeFile(w, r, filepath.Join(g.dir, filepath.Base(r.URL.Path)))
	default:
		var files []map[string]any
		for _, path := range must(filepath.Glob(filepath.Join(g.dir, "old*.warc.gz"))) {
			name, data := filepath.Base(path), must(os.ReadFile(path))
			files = append(files, map[string]any{"filename": name, "filetype": "warc", "size": len(data),
				"checksums": map[string]string{"sha1": fmt.Sprintf("%x", sha1.Sum(data))}, "locations": []string{"http://wasapi.test/webdatafile/" + name}})
		}
		_ = json.NewEncoder(w).Encode(map[string]any{"count": len(files), "next": nil, "files": files})
	}
}

// output returns what the terminal has shown since the last call.
func (g *guide) output() string {
	text := string(must(os.ReadFile(g.log)))[g.seen:]
	g.seen += len(text)
	return text
}

// step enters the next block of commands. Its output must match each pattern.
func (g *guide) step(patterns ...string) string {
	g.t.Helper()
	g.output()
	g.next()
	return g.matches(g.output(), patterns...)
}

// run is step for commands that the page does not have.
func (g *guide) run(commands string, patterns ...string) string {
	g.t.Helper()
	g.output()
	g.enter(commands)
	return g.matches(g.output(), patterns...)
}

func (g *guide) matches(text string, patterns ...string) string {
	g.t.Helper()
	for _, pattern := range patterns {
		if !regexp.MustCompile(pattern).MatchString(text) {
			g.t.Fatalf("want %s in:\n%s", pattern, text)
		}
	}
	return text
}

// followLink returns the status and the body of the last link in a command's output.
func followLink(output string) string {
	links := regexp.MustCompile(`http://127\.0\.0\.1\S+`).FindAllString(output, -1)
	response := must(http.Get(links[len(links)-1]))
	defer response.Body.Close()
	return response.Status + "\n" + string(must(io.ReadAll(response.Body)))
}

func TestTheGuideToArchivingASiteWorks(t *testing.T) {
	g := openGuide(t, "archive-a-site.md").withAccount()
	g.step(`LEFT OUT, BY HOST.*\nunlisted.example`)
	g.run("cat trial.log", `town.test/calendar/`)
	g.step(`example.wacz \(`)
	g.step(`state +finished\nprogress +2 saved, 0 failed`, `exclude +/calendar/`)
	g.matches(followLink(g.step()), `^200`, `Edition 0`)
	g.step()
	g.run("zcat example.warc.gz", `News from town.test`)
	g.allWereTried()
}

func TestTheGuideToWatchingPagesWorks(t *testing.T) {
	// A run that came due in the middle of the test would add captures, so the schedules are paused.
	g := openGuide(t, "watch-pages.md").withAccount()
	pause := func(output string) {
		g.run("fairshare schedule pause " + regexp.MustCompile(`schedule +(\w+)`).FindStringSubmatch(output)[1])
	}
	g.step(`1 saved`)
	pause(g.step(`dedup +true`))
	again := g.blocks[0]
	g.step()
	g.run("cat now.log", `duplicate:digest`)
	g.edition.Add(1)
	g.run(again)
	g.run(`until fairshare changes notices --json | grep '"unindexed_crawls": 0'; do :; done`)
	if changes := g.step(`(?m)^- .*«0»`, `(?m)^\+ .*«1»`); strings.Count(changes, " changed ") != 1 {
		t.Errorf("want one change among three captures:\n%s", changes)
	}
	g.step(`ignore +\^Updated at`)
	g.matches(followLink(g.step()), `^200`, `(?s)\d{23}/https://town.test/.*\d{23}/https://town.test/`)
	pause(g.step(`only what is new`))
	again = g.blocks[0]
	g.step()
	if log := g.run(again+"cat first.log", `town.test/ `); strings.Contains(log, "/article") {
		t.Errorf("the article was fetched again:\n%s", log)
	}
	g.step(`@daily`, `\*/15`, `The lighthouse +https://town.test/article`)
	g.allWereTried()
}

func TestTheGuideToMovingFromArchiveItWorks(t *testing.T) {
	g := openGuide(t, "move-from-archive-it.md").withAccount()
	g.run("fairshare crawl https://town.test/ --scope page -o old1.warc.gz")
	g.step(`finished +1 of 1 file`)
	g.matches(followLink(g.step(`\d{14} +200 .*https://town.test/`)), `^200`)
	g.step(`added +https://town.test/ +prefix +weekly`, `added +https://town.test/vote/ +page +quarterly`, `nothing has been changed`)
	g.step(`2 added`, `https://town.test/ +prefix +weekly +none +0 +The town's newspaper`, `https://town.test/vote/ +page +quarterly +(running|finished)`)
	g.run("fairshare crawl https://town.test/article --scope page -o old2.warc.gz")
	g.step(`finished`)
	if captures := g.run("fairshare collection captures elections https://town.test/article; fairshare collection captures elections https://town.test/"); strings.Count(captures, " 200 ") != 2 {
		t.Errorf("want one capture from each file, and got:\n%s", captures)
	}
	public := regexp.MustCompile(`http://127\.0\.0\.1\S+`).FindString(g.step(`access +public`))
	g.matches(followLink(strings.TrimSuffix(public, "/")+"/2id_/https://town.test/article"), `^200`, `News from town.test`)
	g.allWereTried()
}

func TestTheGuideToANationalDomainWorks(t *testing.T) {
	g := openGuide(t, "crawl-a-national-domain.md").withAccount()
	g.step()
	g.stalled.Lock() // The crawl must not end before it has been steered.
	release := sync.OnceFunc(g.stalled.Unlock)
	t.Cleanup(release)
	g.step()
	g.step(`suspended`)
	release()
	g.step(`state +finished`)
	g.run("cat report.json", `gazette.example`, `council.example`, `museum.example`)
	g.run("fairshare collection pages national lighthouse", `https://museum.example/article`, `https://unlisted.example/article`)
	g.step(`"filename": ?"[^"]+\.warc\.gz"`, `sha1`)
	g.allWereTried()
}

func TestTheGuideToRunningTheServiceWorks(t *testing.T) {
	const address = `$(grep -om1 'http://[0-9.:]*' cluster/cluster.json)` // The cluster picks free ports.
	g := openGuide(t, "run-the-service.md", "http://127.0.0.1:7700", address, "7700", "0")
	start := g.blocks[0]
	g.step()
	g.says(`The cluster is up`)
	g.step(`fs_\w+`)
	g.step(`finished: 3 saved`, `example.wacz \(`)
	g.step(`2 workers`, `city-library`)
	g.step(`checked: 0 damaged`)
	g.step(`town.test +1 +10s`)
	g.step(`\d{4}-\d\d +city-library +\d`)
	g.run("cat bill.csv", `^month,tenant,pages,new_bytes,`)
	g.step(`(?s)Ada Lovelace +POST /v1/crawls +crawls/\w+ +\w+\n.*city-library +POST /v1/tokens +role=curator.*operator +POST /v1/tenants`)
	g.step()
	g.allWereTried()

	g.run("rm -r cluster; mv backup cluster\n" + start)
	g.says(`(?s)The cluster is up.*The cluster is up`)
	g.run("FAIRSHARE_URL="+address+" FAIRSHARE_TOKEN=$ADA fairshare download $CRAWL -o - | zcat", `News from town.test`)
}
