package e2e

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"crypto/tls"
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"
)

// TestContractOfOperating follows docs/operating.md, with each node started by hand.
func TestContractOfOperating(t *testing.T) {
	t.Parallel()
	binary := program(t)
	together(t, func(t *testing.T) *installation { return plan(t, binary) }, map[string]func(*installation){
		"a coordinator moves": coordinatorMoves, "override": override, "the operator's token": tokenChanges,
		"old disks": oldDisks, "backup": backup, "takeover": takeover, "a trial restore": trialRestore,
		"upgrade in turn": upgradeInTurn, "upgrade at once": upgradeAtOnce,
		"TLS for the API": apiOverTLS, "TLS between nodes": nodesOverTLS,
		"another cluster's store": anothersStore, "metrics": metrics, "exit codes": exitCodes,
	})
}

// An installation has three coordinators and two workers. Each has an address of its own on loopback, as if on a machine.
type installation struct {
	user
	binary  string
	address map[string]string
	running map[string]*exec.Cmd
	env     []string
	store   string // a URL, unless it is a folder of the installation's

	coordinatorFlags, workerFlags []string
}

const (
	coordinators = "c1 c2 c3"
	workers      = "w1 w2"
	everything   = workers + " " + coordinators
)

func plan(t *testing.T, binary string) *installation {
	token := rand.Text()
	in := &installation{binary: binary, address: map[string]string{}, running: map[string]*exec.Cmd{}}
	in.user = user{t, &deployment{Token: token, dir: t.TempDir(), web: newInternet(t)}, token}
	in.move(everything)
	t.Cleanup(func() {
		in.signal(everything, syscall.SIGKILL)
		for name := range strings.FieldsSeq(everything) {
			if log := in.log(name); t.Failed() {
				t.Logf("the end of %s's log:\n%s", name, log[max(0, len(log)-2000):])
			}
		}
	})
	return in
}

// move gives nodes new addresses, which count for whatever is started from now on.
func (in *installation) move(names string) {
	for name := range strings.FieldsSeq(names) {
		var random [3]byte
		rand.Read(random[:])
		in.address[name] = fmt.Sprintf("127.%d.%d.%d:7740", random[0]%200+1, random[1], random[2]%250+1)
	}
	in.API = in.each(coordinators, "http://%[2]s")
}

// each fills in the format with each node's name and address.
func (in *installation) each(names, format string) (all []string) {
	for name := range strings.FieldsSeq(names) {
		all = append(all, fmt.Sprintf(format, name, in.address[name]))
	}
	return all
}

func (in *installation) path(name string) string { return filepath.Join(in.dir, name) }

func (in *installation) log(name string) string {
	data, _ := os.ReadFile(in.path(name + ".log")) // one that never ran has none
	return string(data)
}

func (in *installation) command(args ...string) *exec.Cmd {
	command := exec.Command(in.binary, args...)
	command.Env = append(environment("FAIRSHARE_TOKEN="+in.token, "FAIRSHARE_URL="+strings.Join(in.API, ",")), in.env...)
	return command
}

func (in *installation) start(names string, flags ...string) {
	for name := range strings.FieldsSeq(names) {
		args := append([]string{"coordinator", "--peers", strings.Join(in.each(coordinators, "%s=%s"), ",")}, in.coordinatorFlags...)
		if name[0] == 'w' {
			args = slices.Concat([]string{"worker", "--join", strings.Join(in.each(coordinators, "%[2]s"), ","), "--slots", "64", "--memory", "512MiB"}, in.workerFlags, []string{"--connect-to", in.web.rule()})
		}
		args = append(args, "--name", name, "--data", in.path(name), "--listen", in.address[name], "--store", cmp.Or(in.store, "file://"+in.path("store")))
		log, err := os.OpenFile(in.path(name+".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
		noError(in.T, err)
		defer log.Close()
		in.running[name] = in.command(append(args, flags...)...)
		in.running[name].Stderr = log
		noError(in.T, in.running[name].Start())
	}
}

// signal waits for the nodes to exit.
func (in *installation) signal(names string, signal os.Signal) {
	for name := range strings.FieldsSeq(names) {
		if command := in.running[name]; command != nil {
			delete(in.running, name)
			command.Process.Signal(signal)
			defer command.Wait()
		}
	}
}

func (in *installation) wipe(names string) {
	for name := range strings.FieldsSeq(names) {
		noError(in.T, os.RemoveAll(in.path(name)))
	}
}

// cli runs a command that may fail, and returns its exit code.
func (in *installation) cli(args ...string) (output string, code int) {
	command := in.command(args...)
	data, _ := command.CombinedOutput()
	return string(data), command.ProcessState.ExitCode()
}

func (in *installation) ledgerStatus() string {
	output, _ := in.cli(append([]string{"ledger", "status"}, in.each(coordinators, "%[2]s")...)...)
	return output
}

func (in *installation) awaitVoters() {
	in.Helper()
	voter := regexp.MustCompile(`(?m) (voter|leader)$`)
	eventually(in.T, "all three vote", func() bool { return len(voter.FindAllString(in.ledgerStatus(), -1)) == 3 })
}

func (in *installation) awaitService() {
	in.Helper()
	in.awaitVoters()
	in.awaitHealth()
	eventually(in.T, "both workers have joined", func() bool { return ask(in.API[0], in.token, "GET", "/v1/cluster", "").number("workers.#") == 2 })
}

func (in *installation) open() {
	in.Helper()
	in.start(everything)
	in.awaitService()
}

// lasting starts a crawl that cannot end before finish is called, which then checks its archive.
func (u user) lasting(host string) (j job, finish func()) {
	u.Helper()
	j = u.submit(u.web.site(host, broad(1000, 0)), `"politeness": {"delay_ms": 300}`)
	j.saves(1)
	return j, func() {
		u.Helper()
		j.patch(`{"politeness": {"delay_ms": 0, "connections": 4}}`)
		j.finishes(host, "/ "+numbered("/%d", 1000), 0)
	}
}

func coordinatorMoves(in *installation) {
	in.open()
	_, finish := in.lasting("moved.test")
	old := in.address["c3"]
	in.signal("c3", syscall.SIGKILL)
	in.wipe("c3")
	in.move("c3")
	in.start("c3", "--replaces", old)
	in.awaitVoters()
	for _, name := range []string{"c1", "c2", workers} {
		in.signal(name, syscall.SIGTERM)
		in.start(name)
		in.awaitService()
	}
	// Only with the vote of the one that moved is there now a quorum.
	in.signal("c2", syscall.SIGKILL)
	eventually(in.T, "two coordinators serve", func() bool {
		return ask(in.API[0], in.token, "POST", "/v1/crawls", `{"seeds": ["http://after.test/"]}`).status == 201
	})
	finish()
}

func (in *installation) giveWord() {
	in.Helper()
	word := []string{"ledger", "override", in.address["c1"], "--without", "c2,c3"}
	eventually(in.T, "c1 says that it waits", func() bool { return strings.Contains(in.ledgerStatus(), "wait") })
	if output, code := in.cli(word...); code == 0 {
		in.Errorf("an override without --accept-data-loss went ahead: %s", output)
	}
	eventually(in.T, "c1 says 503", func() bool { return ask(in.API[0], "", "GET", "/healthz", "").status == 503 })
	if output, code := in.cli(append(word, "--accept-data-loss")...); code != 0 {
		in.Fatalf("the override ended with %d: %s", code, output)
	}
}

// override loses two disks while a crawl runs.
func override(in *installation) {
	in.open()
	_, finish := in.tenant("survivor", "").lasting("overridden.test")
	in.signal(coordinators, syscall.SIGKILL)
	in.wipe("c2 c3")
	in.start("c1")
	in.giveWord()
	eventually(in.T, "c1 serves alone", func() bool { return ask(in.API[0], "", "GET", "/healthz", "").status == 200 })
	in.submit("http://alone.test/", hasty).finishes("alone.test", "/", 0)
	in.start("c2 c3")
	in.awaitService()
	finish()
}

// oldDisks puts a copy of one coordinator's disk on another, and empties the rest. The workers live through it.
func oldDisks(in *installation) {
	in.open()
	in.signal("c2", syscall.SIGTERM)
	noError(in.T, os.CopyFS(in.path("copy"), os.DirFS(in.path("c2"))))
	in.start("c2")
	in.awaitService()
	in.survives(func() {
		in.signal(coordinators, syscall.SIGKILL)
		in.wipe(coordinators)
		noError(in.T, os.Rename(in.path("copy"), in.path("c1")))
		in.start(coordinators)
	})
}

// backup keeps nothing but the store.
func backup(in *installation) {
	in.open()
	_, code := in.cli("ledger", "restore", in.address["c1"])
	same(in.T, "a running cluster is restored", code == 0, false)
	in.survives(func() {
		in.signal(everything, syscall.SIGKILL)
		in.wipe(everything)
		in.start(everything)
		eventually(in.T, "all say what they wait for", func() bool { return strings.Count(in.ledgerStatus(), "fairshare ledger restore") == 3 })
		same(in.T, "health before the restore", ask(in.API[0], "", "GET", "/healthz", "").status, 503)
		if output, code := in.cli("ledger", "restore", in.address["c3"]); code != 0 {
			in.Fatalf("the restore ended with %d: %s", code, output)
		}
	})
}

// takeover restores the store's cluster on new coordinators while the old ones are still running.
func takeover(old *installation) {
	old.open()
	old.submit("http://first.test/", hasty).finishes("first.test", "/", 0)
	in := plan(old.T, old.binary)
	in.token, in.Token = old.token, old.Token
	noError(in.T, os.Symlink(old.path("store"), in.path("store")))
	in.start(coordinators)
	eventually(in.T, "the restore succeeds", func() bool {
		_, code := in.cli("ledger", "restore", in.address["c1"])
		return code == 0
	})
	in.awaitHealth()
	in.call(200, "GET", "/v1/crawls", "").has(in.T, "crawls.#", 1)
	for _, api := range old.API {
		eventually(in.T, "the old set gives up", func() bool {
			ask(api, old.token, "POST", "/v1/crawls", `{"seeds": ["http://late.test/"]}`)
			return ask(api, "", "GET", "/healthz", "").status == 503
		})
	}
	in.call(200, "GET", "/v1/crawls", "").has(in.T, "crawls.#", 1)
}

// trialRestore gives a copy of a cluster's store the first cluster's replica and ledger store.
func trialRestore(live *installation) {
	live.coordinatorFlags = []string{"--replica", "file://" + live.path("replica"), "--ledger-store", "file://" + live.path("apart")}
	live.open()
	first := live.submit("http://first.test/", hasty)
	first.finishes("first.test", "/", 0)
	copies := func() []string {
		names, _ := filepath.Glob(live.path("replica/warc/" + first.id + "/*.warc.gz"))
		return names
	}
	eventually(live.T, "the replica has the crawl", func() bool { return len(copies()) > 0 })
	in := plan(live.T, live.binary)
	in.token, in.Token, in.coordinatorFlags = live.token, live.Token, live.coordinatorFlags
	live.signal(everything, syscall.SIGTERM)
	noError(in.T, os.CopyFS(in.path("store"), os.DirFS(live.path("store"))))
	live.open()
	in.start(coordinators)
	eventually(in.T, "the restore is refused", func() bool {
		output, code := in.cli("ledger", "restore", in.address["c1"])
		return code != 0 && strings.Contains(output, "--take-over")
	})
	live.call(201, "POST", "/v1/collections", `{"name": "later"}`)

	live.signal(everything, syscall.SIGTERM)
	eventually(in.T, "the take-over succeeds", func() bool {
		_, code := in.cli("ledger", "restore", in.address["c1"], "--take-over", "--old-stopped")
		return code == 0
	})
	in.awaitHealth()
	in.poll("/v1/collections/later")
	in.call(204, "DELETE", "/v1/crawls/"+first.id, "")
	eventually(in.T, "its deletion reaches the replica", func() bool { return len(copies()) == 0 })

	live.start(coordinators) // They have their disks, and so need no restore.
	eventually(in.T, "the first cluster says what it waits for", func() bool { return strings.Contains(live.log("c1"), "--take-over") })
	in.call(201, "POST", "/v1/collections", `{"name": "last"}`)
}

// survives checks that a tenant, a crawl that has ended and one that is running all outlast a loss of disks.
func (in *installation) survives(loss func()) {
	owner := in.tenant("archivist", "")
	ended := owner.submit(in.web.site("kept.test", broad(20, 0)), hasty)
	ended.until("finished")
	running, finish := owner.lasting("running.test")
	running.saves(5)
	archive, prefix := ended.get("/warc").body, running.get("/warc").body
	loss()
	in.awaitService()
	same(in.T, "the running crawl has kept its pages", bytes.HasPrefix(running.get("/warc").body, prefix), true)
	ended.finishes("kept.test", "/ "+numbered("/%d", 20), 0)
	same(in.T, "the archive is as it was", slices.Equal(ended.get("/warc").body, archive), true)
	owner.submit("http://after.test/", hasty).finishes("after.test", "/", 0)
	finish()
}

func tokenChanges(in *installation) {
	in.open()
	_, finish := in.tenant("unmoved", "").lasting("rekeyed.test")
	former := in.user
	in.signal(everything, syscall.SIGTERM)
	in.token = rand.Text()
	in.open()
	former.call(401, "GET", "/v1/cluster", "")
	finish()
}

func upgradeInTurn(in *installation) {
	old := lastReleaseOr(in.binary)
	if formatOf(in.T, old) != formatOf(in.T, in.binary) {
		old = in.binary // Releases of different formats cannot run side by side.
	}
	upgrade(in, old, strings.Fields(coordinators+" "+workers))
}

func upgradeAtOnce(in *installation) { upgrade(in, lastReleaseOr(in.binary), []string{everything}) }

func formatOf(t *testing.T, binary string) int {
	output, err := exec.Command(binary, "--version").Output()
	noError(t, err)
	_, format, _ := strings.Cut(string(output), "format")
	return must(strconv.Atoi(strings.TrimSpace(format)))
}

// upgrade restarts one group of nodes after another.
func upgrade(in *installation, old string, groups []string) {
	current := in.binary
	in.binary = old
	in.start(coordinators)
	in.start(workers, "--slots", "2")
	in.awaitService()
	j, finish := in.lasting("upgraded.test")
	// Two crawls that share a host, and that want more than one worker has.
	seed := in.web.site("busy.test", broad(20000, 50*time.Millisecond))
	const bold = `"politeness": {"delay_ms": 0, "connections": 4}`
	busy := []job{in.submit(seed, bold), in.submit(seed, bold, `"weight": 9`)}
	busy[0].saves(1)
	in.binary = current
	for _, group := range groups {
		for name := range strings.FieldsSeq(group) {
			in.signal(name, syscall.SIGTERM)
		}
		for name := range strings.FieldsSeq(group) {
			if name[0] == 'w' {
				in.start(name, "--slots", "2")
			} else {
				in.start(name)
			}
		}
		in.awaitService()
		j.saves(1)
		busy[0].saves(1)
	}
	for _, j := range busy {
		j.do("cancel")
		urls, _ := j.archive()
		j.get("").has(in.T, "progress.saved", len(urls), "progress.saved", len(slices.Compact(urls)))
	}
	finish()
	same(in.T, "at most 4 connections", mostAtOnce(in.web.requests("busy.test", ""), 0) <= 4, true)
	same(in.T, "requests, with robots.txt left out", len(in.web.requests("upgraded.test", ""))-len(in.web.requests("upgraded.test", "/robots.txt")), 1001)
}

func apiOverTLS(in *installation) {
	certificate := selfSigned(in.T, time.Now().Add(time.Hour), in.each(coordinators, "%[2]s")...)
	noError(in.T, os.WriteFile(in.path("cert"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Certificate[0]}), 0o600))
	noError(in.T, os.WriteFile(in.path("key"), keyPEM(in.T, certificate), 0o600))
	in.start(coordinators, "--tls-cert", in.path("cert"), "--tls-key", in.path("key"))
	in.start(workers)
	in.awaitVoters()
	same(in.T, "it answers in the clear", ask(in.API[0], in.token, "GET", "/v1/crawls", "").status == 200, false)
	in.API = in.each(coordinators, "https://%[2]s")
	output, _ := in.cli("cluster")
	same(in.T, "an unknown authority is refused: "+output, strings.Contains(output, "certificate"), true)
	in.env = []string{"SSL_CERT_FILE=" + in.path("cert")}
	if output, code := in.cli("crawl", "http://secure.test/", "--delay", "0s", "-o", in.path("a.warc.gz")); code != 0 {
		in.Fatalf("crawl ended with %d: %s", code, output)
	}
	data, err := os.ReadFile(in.path("a.warc.gz"))
	noError(in.T, err)
	urls, _ := readWARC(in.T, data)
	same(in.T, "the archive", urls, "[http://secure.test/]")
}

func nodesOverTLS(in *installation) {
	in.open()
	host, _, _ := net.SplitHostPort(in.address["c1"])
	forged := selfSigned(in.T, time.Now().Add(time.Hour), host+":7741")
	for _, address := range []string{host + ":7741", host + ":7742", host + ":7743", in.address["w1"]} {
		if r := ask("http://"+address, in.token, "GET", "/version", ""); r.status != 0 && r.status != 400 {
			in.Errorf("%s answers %d in the clear", address, r.status)
		}
		for _, certificates := range [][]tls.Certificate{nil, {forged}} {
			shown := false
			transport := &http.Transport{ForceAttemptHTTP2: true, TLSClientConfig: &tls.Config{
				InsecureSkipVerify: true, Certificates: certificates, VerifyConnection: func(tls.ConnectionState) error { shown = true; return nil },
			}}
			if response, err := (&http.Client{Transport: transport}).Get("https://" + address + "/version"); err == nil {
				response.Body.Close()
				in.Errorf("%s answers a stranger with %s", address, response.Status)
			}
			same(in.T, address+" speaks TLS", shown, true)
		}
	}
	in.signal("w2", syscall.SIGTERM)
	in.env = []string{"FAIRSHARE_TOKEN=" + rand.Text()}
	in.start("w2")
	_, code := in.cli("ledger", "override", in.address["c1"], "--without", "c2,c3", "--accept-data-loss")
	same(in.T, "an override with another token is obeyed", code == 0, false)
	eventually(in.T, "a worker with another token says so", func() bool { return strings.Contains(in.log("w2"), "another key") })
	in.call(200, "GET", "/v1/cluster", "").has(in.T, "workers.#", 1)
}

func anothersStore(in *installation) {
	in.open()
	j := in.submit("http://mine.test/", hasty)
	j.until("finished")
	intruder := plan(in.T, in.binary)
	noError(in.T, os.Symlink(in.path("store"), intruder.path("store")))
	intruder.start(coordinators, "--gc-grace", "0s", "--gc-period", "100ms")
	eventually(in.T, "a node says whose store it is", func() bool {
		return strings.Contains(intruder.log("c1")+intruder.log("c2")+intruder.log("c3"), "the store belongs to")
	})
	same(in.T, "the intruder's health", ask(intruder.API[0], "", "GET", "/healthz", "").status, 503)
	j.finishes("mine.test", "/", 0)
}

func metrics(in *installation) {
	in.open()
	reports := func(line string) {
		in.Helper()
		for _, api := range in.API {
			eventually(in.T, api+" reports "+line, func() bool {
				return strings.Contains(string(ask(api, in.token, "GET", "/metrics", "").body), "\nfairshare_"+line+"\n")
			})
		}
	}
	j, finish := in.lasting("watched.test")
	in.signal(j.get("/partitions").text("partitions.0.worker"), syscall.SIGKILL)
	in.submit(in.web.site("full.test", broad(9, 0)), hasty, `"limits": {"max_frontier": 1}`).until("paused")
	in.tenant("waiting", `, "max_running": 0`).submit("http://waiting.test/")
	finish()
	for _, line := range []string{"pages_saved_total 1002", "workers 1", "slots 64", "takeovers_total 1", "regressions_total 0",
		`crawls{state="queued"} 1`, `crawls_paused{reason="max_frontier"} 1`} {
		reports(line)
	}
	page := string(in.call(200, "GET", "/metrics", "").body)
	for _, file := range []string{"../../docs/sizing.md", "../../docs/monitoring.md", "../../docs/fixity.md", "../../docs/troubleshooting.md", "../../deploy/prometheus/alerts.yml"} {
		text, err := os.ReadFile(file)
		noError(in.T, err)
		for _, name := range regexp.MustCompile(`fairshare_\w+`).FindAllString(string(text), -1) {
			same(in.T, name+" exists", strings.Contains(page, "\n"+name), true)
		}
	}
}

func exitCodes(in *installation) {
	exits := func(want int, args ...string) {
		in.Helper()
		output, code := in.cli(args...)
		same(in.T, fmt.Sprint("the exit code of ", args, " after ", output), code, want)
	}
	in.open()
	exits(0, "cluster")
	exits(2, "cluster", "--nonsense")
	exits(4, "status", "unknown")
	in.web.site("paused.test", broad(9, 0))
	exits(6, "crawl", "http://paused.test/", "--delay", "0s", "--max-frontier", "1", "-o", in.path("a.warc.gz"))
	in.env = []string{"FAIRSHARE_TOKEN=" + rand.Text()}
	exits(3, "list")
	in.signal(coordinators, syscall.SIGKILL)
	exits(5, "list")
}
