package e2e

import (
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func TestContractOfWarnings(t *testing.T) {
	t.Parallel()
	binary := program(t)
	together(t, func(t *testing.T) shell { return shell{t, binary, newInternet(t), t.TempDir()} }, map[string]func(shell){
		"in the API": warningsInTheAPI, "on the command line": warningsOnTheCommandLine,
	})
}

// warns requires exactly these warnings, each as "COUNT EXAMPLE" by its code, and advice for each.
func (j job) warns(want map[string]string) {
	j.Helper()
	r, got := j.get(""), map[string]string{}
	same(j.T, "warnings are a list", r.at("warnings.#") != "absent", true)
	for i := range r.number("warnings.#") {
		field := func(name string) string { return r.text(fmt.Sprintf("warnings.%d.%s", i, name)) }
		got[field("code")] = field("count") + " " + field("example")
		same(j.T, field("code")+" has advice", strings.HasSuffix(field("advice"), "."), true)
	}
	same(j.T, "warnings", got, want)
}

func warningsInTheAPI(s shell) {
	u := s.up("--workers", "1", "--keep-ended", "1s")
	sound := u.submit(s.web.site("sound.test", routes{"/": redirect("/home"), "/home": linksTo("/gone"), "/gone": respond(404, "")}), hasty)
	circle := u.submit(s.web.site("circle.test", routes{"/": redirect("/login"), "/login": redirect("/")}), hasty)
	holes := u.submit(s.web.site("holes.test", routes{
		"/robots.txt": respond(200, "User-agent: *\nDisallow: /private"),
		"/":           linksTo("/private /large /broken /a/a/a/a"), "/large": noise(2000), "/broken": respond(501, ""),
	})+" "+s.web.site("closed.test", routes{"/": respond(403, "")}), hasty, `"limits": {"max_body_bytes": 1000}`)

	check := func() {
		sound.until("finished").has(s.T, "seed_saved", true)
		sound.warns(nil)
		circle.until("finished").has(s.T, "seed_saved", false)
		circle.warns(map[string]string{"seed_failed": "1 http://circle.test/"})
		holes.until("finished").has(s.T, "seed_saved", true)
		holes.warns(map[string]string{
			"seed_blocked": "1 http://closed.test/", "url_blocked": "1 http://holes.test/private", "url_failed": "1 http://holes.test/broken",
			"truncated": "1 http://holes.test/large", "trap_suspected": "1 http://holes.test/",
		})
	}
	check()
	eventually(s.T, "they are retired", func() bool {
		return strings.Contains(string(u.call(200, "GET", "/metrics", "").body), "\nfairshare_crawls{state=\"finished\"} 0\n")
	})
	time.Sleep(takesEffect) // and have left the ledger
	u.kill(u.Nodes...)
	u.awaitHealth()
	check()
}

func warningsOnTheCommandLine(s shell) {
	s.web.site("cli.test", routes{"/closed": respond(403, "Go away"), "/moved": redirect("/large"), "/large": noise(2000)})
	for _, c := range []struct {
		seeds, says string
		code        int
	}{
		{"/closed", "seed_blocked: http://cli.test/closed", 6},
		{"/closed /open", "seed_blocked: http://cli.test/closed", 0},
		{"/moved", "truncated: http://cli.test/large", 0},
	} {
		args := "crawl --delay 0s --max-body 1KB --connect-to " + s.web.rule() + " " + strings.ReplaceAll(c.seeds, "/", "http://cli.test/")
		command := exec.Command(s.binary, strings.Fields(args)...)
		command.Env, command.Dir = environment(), s.TempDir()
		output, _ := command.CombinedOutput()
		if code := command.ProcessState.ExitCode(); code != c.code || !strings.Contains(string(output), c.says) {
			s.Errorf("%s: exit code %d after %s", c.seeds, code, output)
		}
	}
}

// steadily sends a MiB each second, and stops early if the client hangs up.
func steadily(seconds int) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Length", fmt.Sprint(seconds<<20))
		for range seconds {
			select {
			case <-time.After(time.Second):
			case <-r.Context().Done(): // The hit ends when the crawler hangs up, and not up to a second later.
				return
			}
			io.CopyN(w, rand.Reader, 1<<20-1)
			io.WriteString(w, "#") // buffered, so that the last byte leaves only after the hit has ended
		}
	}
}

func TestContractOfLongDownloads(t *testing.T) {
	long(t)
	t.Parallel()
	binary := program(t)
	together(t, func(t *testing.T) shell { return shell{t, binary, newInternet(t), t.TempDir()} }, map[string]func(shell){
		"on other workers": downloadsOnLoan, "at a shared host": downloadAtASharedHost,
		"among newcomers": downloadsAmongNewcomers, "that stall": stalledDownload,
	})
}

const downloadSeconds = 70

// downloads waits for a crawl of files that are sent steadily, and requires them whole.
func (j job) downloads(host, paths string) {
	j.Helper()
	for began := time.Now(); j.progress().text("state") != "finished" && time.Since(began) < 8*downloadSeconds*time.Second; {
		time.Sleep(time.Second)
	}
	pages := j.finishes(host, paths, 0)
	for _, path := range strings.Fields(paths) {
		_, body, _ := strings.Cut(pages["http://"+host+path].block, "\r\n\r\n")
		same(j.T, "the size of "+path, len(body), downloadSeconds<<20)
	}
	j.warns(nil)
}

// downloadsOnLoan has more files than its holder has slots, and enough connections to be spread over workers.
// With one slot each, no worker can begin so many that it must abort one, which a worker of two slots does if the borrowers are late.
func downloadsOnLoan(s shell) {
	u := s.up("--workers", "6", "--slots", "1")
	s.web.site("loan.test", routes{"*": steadily(downloadSeconds)})
	u.submit(numbered("http://loan.test/%d", 5), `"politeness": {"delay_ms": 0, "connections": 5}`).downloads("loan.test", numbered("/%d", 5))
	requests := s.web.requests("loan.test", "")
	same(s.T, "requests, with robots.txt", len(requests), 6)
	same(s.T, "some ran on other workers", mostAtOnce(requests, 0) > 2, true)
}

// downloadAtASharedHost gives the host's one connection up once, for another crawl that asks for it, and is then saved whole.
func downloadAtASharedHost(s shell) {
	u := s.up("--workers", "2")
	s.web.site("shared.test", routes{"/file": steadily(downloadSeconds)})
	j := u.submit("http://shared.test/file", hasty)
	eventually(s.T, "it has begun", func() bool { return len(s.web.requests("shared.test", "/file")) > 0 })
	other := u.submit("http://shared.test/page", hasty)
	j.downloads("shared.test", "/file")
	other.finishes("shared.test", "/page", 0)
	tries, page := s.web.requests("shared.test", "/file"), s.web.requests("shared.test", "/page")
	same(s.T, "requests for the file", len(tries), 2)
	same(s.T, "the other crawl had its turn between them", page[0].start.Before(tries[len(tries)-1].start), true)
	same(s.T, "requests at once", mostAtOnce(s.web.requests("shared.test", ""), 0), 1)
}

// downloadsAmongNewcomers takes every slot, and must finish although new crawls keep coming. Each request may be cut short twice.
func downloadsAmongNewcomers(s shell) {
	u := s.up("--workers", "1", "--slots", "2")
	s.web.site("busy.test", routes{"*": steadily(downloadSeconds)})
	j := u.submit(numbered("http://busy.test/%d", 2), `"politeness": {"delay_ms": 0, "connections": 2}`)
	for i := 0; i < 100 && j.progress().text("state") != "finished"; i++ {
		time.Sleep(3 * time.Second)
		u.submit(fmt.Sprintf("http://new%d.test/", i), hasty)
	}
	same(s.T, "it finished while newcomers kept coming", j.get("").text("state"), "finished")
	j.downloads("busy.test", "/1 /2")
	same(s.T, "no file was asked for more than three times", max(len(s.web.requests("busy.test", "/1")), len(s.web.requests("busy.test", "/2"))) <= 3, true)
}

// stalledDownload ends each try after a minute of silence, and saves what the last one brought. Another page shows that the host is well.
// Each try stalls at another place, or the second would be taken for the site's answer.
func stalledDownload(s shell) {
	var more atomic.Int64
	seed := s.web.site("stalled.test", routes{"/": linksTo("/file /well"), "/well": respond(200, ""), "/file": func(w http.ResponseWriter, r *http.Request) {
		io.CopyN(w, rand.Reader, 7<<20+more.Add(1<<20))
		<-r.Context().Done()
	}})
	j := s.up("--workers", "1").submit(seed, hasty)
	time.Sleep(3*time.Minute - 5*time.Second)
	j.get("").has(s.T, "state", "running")
	same(s.T, "WARC-Truncated", j.finishes("stalled.test", "/ /file /well", 0)[seed+"file"].header.Get("WARC-Truncated"), "time")
	j.warns(map[string]string{"truncated": "1 " + seed + "file"})
	tries := s.web.requests("stalled.test", "/file")
	same(s.T, "tries", len(tries), 3)
	for _, try := range tries {
		same(s.T, "whole minutes that a try lasted", int(try.end.Sub(try.start).Minutes()), 1)
	}
}
