package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/harborlight/fairshare/lab/fault"
	"github.com/harborlight/fairshare/lab/plant"
	"github.com/harborlight/fairshare/lab/web"
)

// doomed is what a worker logs as it meets the poison. Its death takes seconds, and can come after its lease has ended.
const doomed = "this worker has met the poison"

func TestPoison(t *testing.T) {
	long(t)
	binary := plant.Program(t, "poison")
	scenario := func(name string, workers int, test func(*supervised)) {
		t.Run(fmt.Sprint(name, " on ", workers), func(t *testing.T) {
			if workers == 3 { // each of these also runs on one worker
				long(t)
			}
			t.Parallel()
			test(supervise(t, binary, workers))
		})
	}
	for _, c := range []struct {
		site    string
		workers int
	}{{"overflow", 1}, {"overflow", 3}, {"stray", 2}, {"glutton", 1}, {"glutton", 3}} {
		scenario(c.site+" is paused alone", c.workers, func(s *supervised) {
			innocents := s.startInnocents()
			poison := s.submit(c.site)
			s.awaitPause(poison, "crashed_worker")
			deaths, poisoned := s.deaths(), s.logged(doomed)
			if deaths < 2 {
				s.Errorf("paused after %d deaths", deaths)
			}
			s.wantProgress(innocents)
			// Its user may try again, at no cost to the others.
			s.call("POST", "/v1/crawls/"+poison+"/resume", "")
			s.awaitPause(poison, "crashed_worker")
			s.await("the poisoned workers have died", func() bool { return s.deaths() >= poisoned })
			if s.wantProgress(innocents); s.deaths() != max(deaths, poisoned) || s.logged(doomed) != poisoned {
				s.Error("a known poison killed another worker")
			}
		})
	}
	scenario("a panic stops at its crawl", 1, func(s *supervised) {
		innocents := s.startInnocents()
		s.awaitPause(s.submit("panic"), "internal_error")
		if s.wantProgress(innocents); s.deaths() > 0 {
			s.Error("a worker died")
		}
	})
	scenario("damage stops at its crawl", 1, func(s *supervised) {
		victim := s.submit("victim")
		s.wantProgress([]string{victim})
		s.call("POST", "/v1/crawls/"+victim+"/suspend", "")
		s.await("it is released", func() bool { return s.holder(victim) == "" })
		s.damageStore()
		innocents := s.startInnocents()
		s.call("POST", "/v1/crawls/"+victim+"/resume", "")
		s.awaitPause(victim, "damaged_state")
		if s.wantProgress(innocents); s.deaths() > 0 {
			s.Error("a worker died")
		}
	})
	for _, workers := range []int{1, 3} {
		scenario("killing holders accuses nobody", workers, func(s *supervised) {
			only := []string{s.submit("only")}
			for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGKILL, syscall.SIGQUIT, syscall.SIGABRT, syscall.SIGSEGV, syscall.SIGKILL} {
				s.wantProgress(only)
				before := s.deaths()
				s.await("a live holder gets the signal", func() bool { return s.signal(s.holder(only[0]), signal) })
				s.await("it has died", func() bool { return s.deaths() > before })
			}
			if s.wantProgress(only); s.logged("last process died") > 0 {
				s.Error("a worker blamed its own work")
			}
		})
	}
}

// TestSiteThatHasItsHolderKilled needs nothing laid over the program, and leaves no evidence.
func TestSiteThatHasItsHolderKilled(t *testing.T) {
	long(t)
	binary := program(t)
	for _, workers := range []string{"1", "3"} {
		t.Run("on "+workers, func(t *testing.T) {
			t.Parallel()
			s := shell{t, binary, newInternet(t), t.TempDir()}
			u := s.up("--workers", workers)
			var innocents []job
			for i := range 6 {
				innocents = append(innocents, u.submit(s.web.site(fmt.Sprint("i", i, ".test"), broad(5000, 100*time.Millisecond)), hasty))
				innocents[i].saves(1)
			}
			asked := make(chan struct{}, 100)
			culprit := u.submit(s.web.site("deadly.test", routes{"/": linksTo("/p"), "/p": func(_ http.ResponseWriter, r *http.Request) {
				asked <- struct{}{}
				<-r.Context().Done()
			}}), hasty)
			const maxDeaths = 15
			deaths, cells, began := 0, 0, time.Now()
			for culprit.progress().at("state") == "running" {
				select {
				case <-asked:
					if u.killHolder(culprit) {
						cells++
					} else {
						deaths++
					}
					if deaths > maxDeaths {
						t.Fatalf("%d workers have died in %v", deaths, time.Since(began))
					}
				case <-time.After(time.Second):
					if time.Since(began) > 5*time.Minute {
						t.Fatalf("the culprit is still running, after %d deaths", deaths)
					}
				}
			}
			t.Logf("paused after %.0f s, %d deaths of workers and %d of cells", time.Since(began).Seconds(), deaths, cells)
			culprit.get("").has(t, "state", "paused", "reason", "crashed_worker")
			for _, j := range innocents {
				t.Log("an innocent crawl has saved", j.get("").at("progress.saved"))
				j.saves(1)
				j.get("").has(t, "state", "running")
			}
			eventually(t, "it is released", func() bool { return culprit.get("/partitions").at("partitions.0.worker") == nil })
		})
	}
}

// killHolder kills the process that holds a crawl, and reports whether that was a cell. A cell is
// called WORKER/CRAWL, and is the child of that worker which has the crawl's name in its lock file.
func (u user) killHolder(j job) (cell bool) {
	holder := j.get("/partitions").text("partitions.0.worker")
	worker, _, cell := strings.Cut(holder, "/")
	u.read()
	victims := slices.DeleteFunc(slices.Clone(u.Nodes), func(n node) bool { return n.Name != worker })
	if cell {
		children, _ := exec.Command("pgrep", "-P", fmt.Sprint(victims[0].PID)).Output()
		victims = nil
		for pid := range strings.FieldsSeq(string(children)) {
			files, _ := filepath.Glob("/proc/" + pid + "/fd/*")
			if slices.ContainsFunc(files, func(file string) bool { return isLockOf(file, holder) }) {
				victims = append(victims, node{Name: holder, PID: must(strconv.Atoi(pid))})
			}
		}
	}
	u.kill(victims...)
	return cell
}

func isLockOf(file, worker string) bool {
	path, _ := os.Readlink(file)
	if filepath.Base(path) != "lock" {
		return false
	}
	note, _ := os.ReadFile(path)
	return strings.Contains(string(note), worker)
}

// supervised is `fairshare up`, which restarts the workers that die.
type supervised struct {
	*testing.T
	dir, api, token string
}

func supervise(t *testing.T, binary string, workers int) *supervised {
	sites := must(web.Listen("127.0.0.1:0", nil))
	t.Cleanup(func() { sites.Close() })
	s := &supervised{T: t, dir: t.TempDir()}
	log := must(os.Create(filepath.Join(s.dir, "up.log")))
	defer log.Close()
	up := exec.Command(binary, "up", "--data", filepath.Join(s.dir, "cluster"), "--listen", "127.0.0.1:0", "--workers", fmt.Sprint(workers),
		"--slots", "16", "--worker-memory", "128MiB", "--connect-to", "*.test="+sites.Address())
	up.Env, up.Stderr = append(os.Environ(), "FAIRSHARE_BROWSER=off"), log
	check(up.Start())
	t.Cleanup(func() {
		up.Process.Signal(syscall.SIGTERM)
		up.Wait()
	})
	s.await("the cluster is up", func() bool {
		c, err := fault.Open(filepath.Join(s.dir, "cluster/cluster.json"))
		if err == nil {
			s.api, s.token = c.API[0], c.Token
		}
		return err == nil
	})
	return s
}

// await's limit only keeps a broken test from hanging.
func (s *supervised) await(what string, happened func() bool) {
	s.Helper()
	for deadline := time.Now().Add(90 * time.Second); !happened(); time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.Fatalf("gave up waiting until %s", what)
		}
	}
}

type answer struct {
	ID, State, Reason string
	Progress          struct{ Saved int64 }
	Partitions        []struct{ Worker string }
}

func (s *supervised) call(method, path, body string) (a answer) {
	s.Helper()
	var r reply
	if method == "GET" {
		r = user{s.T, &deployment{API: []string{s.api}}, s.token}.poll(path)
	} else {
		r = ask(s.api, s.token, method, path, body)
	}
	if err := json.Unmarshal(r.body, &a); err != nil || r.status >= 300 {
		s.Fatalf("%s %s: %d %.300s", method, path, r.status, r.body)
	}
	return a
}

// submit starts an endless crawl that is wide enough to be lent.
func (s *supervised) submit(name string) string {
	seed := web.Site{Name: name, KB: 2, LatencyMS: 100}.Graph().URL(web.Seed)
	return s.call("POST", "/v1/crawls", `{"seeds": ["`+seed+`"], "politeness": {"delay_ms": 0, "connections": 32}}`).ID
}

func (s *supervised) startInnocents() (ids []string) {
	for i := range 5 {
		ids = append(ids, s.submit(fmt.Sprint("innocent", i)))
	}
	s.wantProgress(ids)
	return ids
}

// wantProgress waits until each crawl has saved more, and on a worker rather than in a cell.
func (s *supervised) wantProgress(ids []string) {
	s.Helper()
	before := map[string]int64{}
	for _, id := range ids {
		before[id] = s.call("GET", "/v1/crawls/"+id, "").Progress.Saved
	}
	for _, id := range ids {
		s.await("an innocent crawl saves more", func() bool {
			now := s.call("GET", "/v1/crawls/"+id, "")
			if now.State != "running" {
				s.Fatalf("an innocent crawl is %s: %s", now.State, now.Reason)
			}
			return now.Progress.Saved > before[id]
		})
		if holder := s.holder(id); strings.Contains(holder, id) {
			s.Errorf("an innocent crawl is on trial, in %s", holder)
		}
	}
}

func (s *supervised) awaitPause(id, reason string) {
	s.Helper()
	var last answer
	start := time.Now()
	s.await("the crawl is paused", func() bool {
		last = s.call("GET", "/v1/crawls/"+id, "")
		return last.State != "running"
	})
	if last.State != "paused" || last.Reason != reason {
		s.Fatalf("the crawl is %s (%s), want paused (%s)", last.State, last.Reason, reason)
	}
	s.Logf("paused after %.1f s; %d workers have died", time.Since(start).Seconds(), s.deaths())
}

func (s *supervised) holder(id string) string {
	for _, p := range s.call("GET", "/v1/crawls/"+id+"/partitions", "").Partitions {
		return p.Worker
	}
	return ""
}

// signal reports whether that process was there. A dead holder's last commit can show before its successor does.
func (s *supervised) signal(name string, signal syscall.Signal) bool {
	for _, n := range must(fault.Open(filepath.Join(s.dir, "cluster/cluster.json"))).Nodes {
		if n.Name == name && n.PID > 0 {
			return syscall.Kill(n.PID, signal) == nil
		}
	}
	return false
}

// damageStore inverts every object that commits name.
func (s *supervised) damageStore() {
	objects := must(filepath.Glob(filepath.Join(s.dir, "cluster/store/data/*/*")))
	for _, path := range objects {
		data := must(os.ReadFile(path))
		for i := range data {
			data[i] ^= 0xff
		}
		check(os.Remove(path))
		check(os.WriteFile(path, data, 0o666))
	}
}

func (s *supervised) deaths() int {
	return strings.Count(string(must(os.ReadFile(filepath.Join(s.dir, "up.log")))), "a node has died")
}

func (s *supervised) logged(text string) (n int) {
	for _, path := range must(filepath.Glob(filepath.Join(s.dir, "cluster/logs/*"))) {
		n += strings.Count(string(must(os.ReadFile(path))), text)
	}
	return n
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}
