package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

func TestContractOfTheCommands(t *testing.T) {
	t.Parallel()
	binary := program(t)
	together(t, func(t *testing.T) shell { return shell{t, binary, newInternet(t), t.TempDir()} }, map[string]func(shell){
		"up restarts nodes and carries on": upCarriesOn, "no-restart and argv": restartByArgv, "up is killed": upIsKilled,
		"the cluster's queue": clusterQueue, "broken downloads": brokenDownloads, "crawl": crawlCommand,
	})
}

type shell struct {
	*testing.T
	binary string
	web    *internet
	dir    string
}

func (s shell) up(flags ...string) user {
	return deploy(s.T, s.binary, s.dir, s.web, flags...).operator(s.T)
}

// alive counts a process that has died as dead, even if nobody has waited for it.
func alive(pid int) bool {
	state, _ := exec.Command("ps", "-o", "stat=", "-p", strconv.Itoa(pid)).Output()
	return len(state) > 0 && state[0] != 'Z'
}

func (u user) kill(nodes ...node) {
	for _, n := range nodes {
		if n.PID > 0 {
			syscall.Kill(n.PID, syscall.SIGKILL)
		}
	}
	for _, n := range nodes {
		eventually(u.T, n.Name+" is dead", func() bool { return !alive(n.PID) })
	}
}

func (u user) awaitHealth() {
	for _, api := range u.API {
		eventually(u.T, api+" is healthy", func() bool { return ask(api, "", "GET", "/healthz", "").status == 200 })
	}
}

func upCarriesOn(s shell) {
	u := s.up("--workers", "4", "--racks", "2", "--slots", "7", "--worker-memory", "256MiB")
	cluster := u.call(200, "GET", "/v1/cluster", "")
	cluster.has(s.T, "slots", 28, "running", 0, "workers.#", 4, "workers.0.slots", 7, "workers.0.partitions", 0)
	same(s.T, "max_running and lease_ttl_ms", cluster.number("max_running") > 0 && cluster.number("lease_ttl_ms") > 0, true)
	racks := map[string]int{}
	for i := range 4 {
		name := cluster.text(fmt.Sprintf("workers.%d.name", i))
		n := u.Nodes[slices.IndexFunc(u.Nodes, func(n node) bool { return n.Name == name })]
		cluster.has(s.T, fmt.Sprintf("workers.%d.rack", i), n.Rack)
		same(s.T, "role", n.Role, "worker")
		same(s.T, "the token is in argv", strings.Contains(fmt.Sprint(n.Argv), u.Token), false)
		racks[n.Rack]++
	}
	same(s.T, "racks", len(racks), 2)
	j := u.tenant("lasting", "").submit(s.web.site("lasting.test", broad(300, 20*time.Millisecond)), hasty)
	j.saves(1)
	before := slices.Clone(u.Nodes)
	u.kill(before...)
	eventually(s.T, "cluster.json has the new pids", func() bool {
		return u.read() && !slices.ContainsFunc(u.Nodes, func(n node) bool { return n.PID == 0 || !alive(n.PID) })
	})
	u.awaitHealth()
	j.saves(1)
	u.stop(syscall.SIGINT)
	same(s.T, "exit code", u.up.ProcessState.ExitCode(), 0)
	for _, n := range u.Nodes {
		same(s.T, n.Name+" outlived up", alive(n.PID), false)
	}
	again := s.up("--workers", "1")
	same(s.T, "the token", again.Token, u.Token)
	j.deployment = again.deployment
	j.finishes("lasting.test", "/ "+numbered("/%d", 300), 0)
}

func restartByArgv(s shell) {
	u := s.up("--coordinators", "3", "--workers", "1", "--no-restart")
	port := func(i int) int {
		api, _ := url.Parse(u.API[i])
		n, _ := strconv.Atoi(api.Port())
		return n
	}
	same(s.T, "ports", []int{port(1) - port(0), port(2) - port(0)}, "[4 8]")
	j := u.submit(s.web.site("argv.test", broad(300, 20*time.Millisecond)), hasty)
	j.saves(1)
	restart := func(i int) {
		command := exec.Command(u.Nodes[i].Argv[0], u.Nodes[i].Argv[1:]...)
		command.Env, command.Dir = environment("FAIRSHARE_TOKEN="+u.Token), "/"
		noError(s.T, command.Start())
		s.Cleanup(func() { command.Process.Kill(); command.Wait() })
	}
	u.kill(u.Nodes[3])
	eventually(s.T, "only live workers are shown", func() bool { return u.call(200, "GET", "/v1/cluster", "").text("workers") == "[]" })
	j.get("/partitions").has(s.T, "partitions.0.worker", nil)
	u.kill(u.Nodes[1], u.Nodes[2])
	u.call(503, "GET", "/v1/crawls/"+j.id, "")
	u.call(503, "POST", "/v1/crawls", `{"seeds": ["http://argv.test/"]}`)
	u.call(503, "GET", "/healthz", "")
	same(s.T, "the status of a dead coordinator", ask(u.API[1], "", "GET", "/healthz", "").status, 0)
	for i := 1; i <= 3; i++ {
		if i != 2 {
			noError(s.T, os.RemoveAll(u.Nodes[i].Data))
		}
		restart(i)
	}
	u.awaitHealth()
	j.finishes("argv.test", "/ "+numbered("/%d", 300), 0)
}

// upIsKilled kills every process, so that cluster.json is left behind.
func upIsKilled(s shell) {
	u := s.up("--coordinators", "3", "--workers", "1")
	j := u.submit(s.web.site("killed.test", broad(200, 20*time.Millisecond)), hasty)
	j.saves(1)
	u.stop(syscall.SIGKILL)
	u.kill(u.Nodes...)
	j.deployment = s.up("--coordinators", "3", "--workers", "1").deployment
	eventually(s.T, "cluster.json is current", func() bool { return j.read() && alive(j.Nodes[0].PID) })
	j.finishes("killed.test", "/ "+numbered("/%d", 200), 0)
}

func clusterQueue(s shell) {
	u := s.up("--workers", "1", "--slots", "1")
	most := u.call(200, "GET", "/v1/cluster", "").number("max_running")
	var jobs []job
	for i := range most + 2 {
		jobs = append(jobs, u.submit(s.web.site(fmt.Sprintf("full%d.test", i), broad(1000, 0))))
	}
	u.call(200, "GET", "/v1/cluster", "").has(s.T, "running", most)
	jobs[most-1].get("").has(s.T, "state", "running")
	jobs[most].get("").has(s.T, "state", "queued", "queue_position", 1)
	jobs[most+1].get("").has(s.T, "state", "queued", "queue_position", 2)
	jobs[0].do("cancel")
	jobs[most].saves(1)
	jobs[most+1].get("").has(s.T, "state", "queued", "queue_position", 1)
}

func brokenDownloads(s shell) {
	store := s.TempDir()
	u := s.up("--workers", "1", "--store", "file://"+store)
	j := u.submit(s.web.site("noise.test", routes{"/": linksTo(numbered("/%d", 40)), "*": noise(1 << 20)}), hasty)
	j.until("finished")
	eventually(s.T, "it is sealed", func() bool { return u.call(200, "GET", "/wasapi/v1/webdata", "").number("files.#") > 0 })
	whole := j.get("/warc").body

	request, _ := http.NewRequest("GET", u.API[0]+"/v1/crawls/"+j.id+"/warc", nil)
	request.Header.Set("Authorization", "Bearer "+u.Token)
	response, err := http.DefaultClient.Do(request)
	noError(s.T, err)
	defer response.Body.Close()
	u.kill(u.Nodes[0])
	if n, err := io.Copy(io.Discard, response.Body); err == nil && n < int64(len(whole)) {
		s.Errorf("the coordinator died, and the download ended quietly after %d bytes", n)
	}
	u.awaitHealth()

	noError(s.T, filepath.Walk(store, func(path string, info fs.FileInfo, err error) error {
		if err != nil || info.Size() < 1<<20 {
			return nil // the garbage collector is at work here too
		}
		data, _ := os.ReadFile(path)
		if at := bytes.Index(data, whole[len(whole)-1<<19:][:64]); at >= 0 { // in the middle of the last page
			data[at]++
			return errors.Join(os.Remove(path), os.WriteFile(path, data, 0o600))
		}
		return nil
	}))
	if r := ask(u.API[0], u.Token, "GET", "/v1/crawls/"+j.id+"/warc", ""); r.status != 0 || string(r.body) != "unexpected EOF" {
		s.Errorf("a download of a damaged archive ended with status %d: %.40q", r.status, r.body)
	}
}

func crawlCommand(s shell) {
	seed := s.web.site("cli.test", routes{"/": linksTo("/a http://sub.cli.test/")})
	crawl := func(env []string, args ...string) {
		command := exec.Command(s.binary, append([]string{"crawl", "--delay", "10ms", "--connections", "2"}, args...)...)
		command.Env, command.Dir = environment(env...), s.dir
		if output, err := command.CombinedOutput(); err != nil {
			s.Fatalf("%v: %v\n%s", args, err, output)
		}
	}
	saved := func(name string) []string {
		data, err := os.ReadFile(filepath.Join(s.dir, name))
		noError(s.T, err)
		urls, _ := readWARC(s.T, data)
		return urls
	}
	crawl(nil, seed, "--scope", "domain", "--connect-to", s.web.rule(), "-o", "a.warc.gz")
	same(s.T, "on an embedded cluster", saved("a.warc.gz"), "[http://cli.test/ http://cli.test/a http://sub.cli.test/]")
	crawl(nil, s.web.URL, "--allow-net", "127.0.0.0/8", "-o", "b.warc.gz")
	same(s.T, "with --allow-net", saved("b.warc.gz"), "["+s.web.URL+"/]")
	crawl(nil, seed, "--connect-to", s.web.rule(), "-o", "c.wacz")
	wacz, _ := os.ReadFile(filepath.Join(s.dir, "c.wacz"))
	same(s.T, "a WACZ is a ZIP", strings.HasPrefix(string(wacz), "PK"), true)
	u := deploy(s.T, s.binary, s.TempDir(), s.web, "--workers", "1").operator(s.T)
	crawl([]string{"FAIRSHARE_URL=" + u.API[0], "FAIRSHARE_TOKEN=" + u.Token}, seed, "http://second.test/", "-o", "d.warc.gz")
	same(s.T, "on a cluster", saved("d.warc.gz"), "[http://cli.test/ http://cli.test/a http://second.test/]")
	u.call(200, "GET", "/v1/crawls", "").has(s.T, "crawls.#", 1, "crawls.0.politeness.delay_ms", 10, "crawls.0.politeness.connections", 2)
}
