package cli_test

import (
	"bytes"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/cli"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/sys/long"
)

// With this variable set the test binary is the fairshare program, for the tests
// and for the nodes that `up` starts.
const beProgram = "FAIRSHARE_TEST_PROGRAM"

func TestMain(m *testing.M) {
	if os.Getenv(beProgram) != "" {
		os.Exit(cli.Main(os.Args[1:]))
	}
	os.Exit(m.Run())
}

// shell runs the program in a directory of its own, with only the given variables.
type shell struct {
	t   *testing.T
	dir string
	env []string
}

func newShell(t *testing.T, env ...string) shell {
	return shell{t, t.TempDir(), append(env, beProgram+"=1", "GORACE=atexit_sleep_ms=0", "FAIRSHARE_BROWSER=off")}
}

func (s shell) command(args ...string) *exec.Cmd {
	program, err := os.Executable()
	if err != nil {
		s.t.Fatal(err)
	}
	cmd := exec.Command(program, args...)
	cmd.Dir, cmd.Env = s.dir, s.env
	return cmd
}

func (s shell) run(wantCode int, args ...string) (stdout, stderr string) {
	s.t.Helper()
	var out, errs bytes.Buffer
	cmd := s.command(args...)
	cmd.Stdout, cmd.Stderr = &out, &errs
	if err := cmd.Run(); cmd.ProcessState.ExitCode() != wantCode {
		s.t.Fatalf("fairshare %s: %v, want exit code %d\n%s", strings.Join(args, " "), err, wantCode, &errs)
	}
	return out.String(), errs.String()
}

func (s shell) crawl(args ...string) (c api.Crawl) {
	s.t.Helper()
	out, _ := s.run(0, append(args, "--json")...)
	if err := json.Unmarshal([]byte(out), &c); err != nil {
		s.t.Fatalf("%v in %q", err, out)
	}
	return c
}

func (s shell) read(name string) []byte {
	s.t.Helper()
	data, err := os.ReadFile(filepath.Join(s.dir, name))
	if err != nil {
		s.t.Fatal(err)
	}
	return data
}

func (s shell) write(name string, data []byte) {
	s.t.Helper()
	if err := os.WriteFile(filepath.Join(s.dir, name), data, 0o600); err != nil {
		s.t.Fatal(err)
	}
}

func (s shell) wantOnly(name string) {
	s.t.Helper()
	if entries, _ := os.ReadDir(s.dir); len(entries) != 1 || entries[0].Name() != name {
		s.t.Errorf("the directory holds %v, want only %s", entries, name)
	}
}

func TestCrawlNeedsNoClusterAndLeavesOnlyTheArchive(t *testing.T) {
	t.Parallel()
	sh := newShell(t)
	_, stderr := sh.run(0, "crawl", localtest.Seed("a.test", 25), "--connect-to", localtest.Site(t), "--delay", "0s", "-o", "a.warc.gz")
	if pages := localtest.Pages(t, sh.read("a.warc.gz")); pages != 25 {
		t.Errorf("%d pages, want 25", pages)
	}
	if strings.ContainsAny(stderr, "\r\x1b") {
		t.Errorf("terminal controls in a pipe: %q", stderr)
	}
	sh.wantOnly("a.warc.gz")
}

func TestASeedWithoutASchemeIsHTTPS(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t)
	sh := newShell(t, "FAIRSHARE_URL="+cluster.URL, "FAIRSHARE_TOKEN="+cluster.Token)
	sh.write("seeds", []byte("c.test/news?from=http://d.test/\nhttp://e.test/\n"))
	seeds := strings.Join(sh.crawl("crawl", "--detach", "a.test", "b.test:8443/x", "--seeds", "seeds").Seeds, " ")
	if want := "a.test/ b.test:8443/x c.test/news?from=http://d.test/ http://e.test/"; seeds != want {
		t.Errorf("the seeds are %s, want %s", seeds, want)
	}
	for _, slip := range []string{"news", "./seeds.txt", "me@a.test", "ftp://a.test/"} {
		sh.run(2, "crawl", "--detach", slip)
	}
}

func TestTheOutputsNameChoosesItsFormat(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t)
	sh := newShell(t, "FAIRSHARE_URL="+cluster.URL, "FAIRSHARE_TOKEN="+cluster.Token)
	id := sh.crawl("crawl", localtest.Seed("a.test", 25), "--delay", "0s", "-o", "a.wacz").ID
	for name, want := range map[string]string{"a.warc.gz": "\x1f\x8b", "a.cdxj": "test,a)/25/1 ", "a.log": "20", "a.json": `{"crawl":`} {
		if sh.run(0, "download", id, "-o", name); !bytes.HasPrefix(sh.read(name), []byte(want)) {
			t.Errorf("%s begins %.40q", name, sh.read(name))
		}
	}
	if wacz := sh.read("a.wacz"); !bytes.HasPrefix(wacz, []byte("PK")) || !bytes.Contains(wacz, sh.read("a.warc.gz")) {
		t.Error("the WACZ is no ZIP that holds the WARC")
	}
	if out, _ := sh.run(0, "report", id); !strings.Contains(strings.Join(strings.Fields(out), " "), "SIZE text/html 25 0 0") {
		t.Errorf("the report is\n%s", out)
	}
}

func TestInterruptedEmbeddedCrawlKeepsWhatItSaved(t *testing.T) {
	long.AndWithRace(t)
	t.Parallel()
	sh := newShell(t)
	log := filepath.Join(t.TempDir(), "log")
	cmd := sh.command("crawl", localtest.Seed("a.test", 1_000_000), "--connect-to", localtest.Site(t), "--delay", "50ms", "-o", "a.warc.gz")
	startLogged(t, cmd, log)
	localtest.Eventually(t, "it reports saved pages", func() bool {
		text, _ := os.ReadFile(log)
		return bytes.Contains(text, []byte("at least"))
	})
	if err := cmd.Process.Signal(os.Interrupt); err != nil {
		t.Fatal(err)
	}
	if err := cmd.Wait(); cmd.ProcessState.ExitCode() != 130 {
		t.Errorf("%v, want exit code 130", err)
	}
	if localtest.Pages(t, sh.read("a.warc.gz")) == 0 {
		t.Error("the archive has no pages")
	}
	sh.wantOnly("a.warc.gz")
}

func TestEmbeddedCrawlWhoseOutputCannotBeWrittenIsNotLost(t *testing.T) {
	t.Parallel()
	if _, err := os.Stat("/dev/full"); err != nil {
		t.Skip("needs a disk that is always full")
	}
	sh := newShell(t)
	if err := os.Symlink("/dev/full", filepath.Join(sh.dir, "full.warc.gz")); err != nil {
		t.Fatal(err)
	}
	_, stderr := sh.run(1, "crawl", localtest.Seed("a.test", 25), "--connect-to", localtest.Site(t), "--delay", "0s", "-o", "full.warc.gz")
	advice := regexp.MustCompile(`'fairshare up --data (\S+)'.*'fairshare download --cluster \S+ (\w+)'`).FindStringSubmatch(stderr)
	if advice == nil {
		t.Fatalf("no word of where the crawl is:\n%s", stderr)
	}
	if err := os.Rename(filepath.Join(sh.dir, advice[1]), filepath.Join(sh.dir, "c")); err != nil {
		t.Fatal(err)
	}
	sh.up("--workers", "1")
	sh.run(0, "download", "--cluster", "c", advice[2], "-o", "a.warc.gz")
	if pages := localtest.Pages(t, sh.read("a.warc.gz")); pages != 25 {
		t.Errorf("%d pages, want 25", pages)
	}
}

func TestErrorsHaveACodeAndSayWhatToDo(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t)
	nobody := newShell(t)
	stranger := newShell(t, "FAIRSHARE_URL="+cluster.URL, "FAIRSHARE_TOKEN=wrong-secret")
	tenant := newShell(t, "FAIRSHARE_URL="+cluster.URL, "FAIRSHARE_TOKEN="+cluster.Tenant(t, "a"))
	for _, c := range []struct {
		sh         shell
		args, says string
		code       int
	}{
		{nobody, "crwal", "Did you mean", 2},
		{nobody, "tenant frobnicate", "--help", 2},
		{nobody, "up", `"data" not set`, 2},
		{nobody, "crawl", "--seeds", 2},
		{nobody, "crawl http://a.test/ --delay 5", "like 500ms", 2},
		{nobody, "crawl http://a.test/ -o missing/a.warc.gz", "missing", 2},
		{nobody, "crawl http://a.test/ --detach", "FAIRSHARE_URL", 2},
		{nobody, "crawl http://127.0.0.1:1/", "--allow-net", 6},
		{nobody, "worker --name w --data d --join 127.0.0.1:1 --store file:///s", "FAIRSHARE_TOKEN", 2},
		{nobody, "list", "FAIRSHARE_TOKEN", 3},
		{nobody, "list --cluster nowhere", "fairshare up --data nowhere", 5},
		{stranger, "list", "FAIRSHARE_TOKEN", 3},
		{tenant, "cluster", "only the operator", 3},
		{tenant, "status nothing", "fairshare list", 4},
		{tenant, "crawl ftp://a.test/", "https://example.org/", 2},
	} {
		if _, stderr := c.sh.run(c.code, strings.Fields(c.args)...); !strings.Contains(stderr, c.says) || strings.Contains(stderr, "wrong-secret") {
			t.Errorf("fairshare %s should mention %s, and no token:\n%s", c.args, c.says, stderr)
		}
	}
}

func TestCrawlFromSubmissionToDeletion(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t)
	operator := newShell(t, "FAIRSHARE_URL=http://127.0.0.1:1,"+cluster.URL, "FAIRSHARE_TOKEN="+cluster.Token)
	token, _ := operator.run(0, "tenant", "create", "library", "--max-weight", "5")
	sh := newShell(t, "FAIRSHARE_URL="+cluster.URL, "FAIRSHARE_TOKEN="+token)

	sh.write("seeds.txt", []byte("\ufeff# ours\r\n"+localtest.Seed("a.test", 10)+"\r\n\r\n"+localtest.Seed("b.test", 10)+"\r\n"))
	id := sh.crawl("crawl", "--seeds", "seeds.txt", "--detach", "--delay", "1h", "--max-pages", "3", "--name", "\x1b[2Jmine").ID
	if c := sh.crawl("suspend", id); c.State != "suspended" || len(c.Seeds) != 2 {
		t.Fatalf("%s, with seeds %q", c.State, c.Seeds)
	}
	if list, _ := operator.run(0, "list", "--state", "suspended"); !strings.Contains(list, id) || strings.Contains(list, "\x1b") {
		t.Errorf("the list should show the crawl, and not obey its name: %q", list)
	}
	if offered, _ := sh.run(0, "__complete", "resume", ""); !strings.Contains(offered, id) {
		t.Errorf("completion offers %q", offered)
	}
	sh.run(2, "set", id, "--weight", "6")
	sh.run(0, "set", id, "--delay", "0s", "--max-pages", "none", "--exclude", "/10$")
	sh.run(0, "resume", id)
	if c := sh.crawl("download", id, "--wait", "-o", "all.warc.gz"); c.Progress.Saved != 18 {
		t.Errorf("saved %d, want 20 less the 2 excluded", c.Progress.Saved)
	}

	// Bytes that the server never sent show that it was not asked for them again.
	want := sh.read("all.warc.gz")
	want[4]++ // the time in the first record's gzip header, which no checksum covers
	sh.write("again.warc.gz."+id+".part", want[:len(want)/2])
	sh.run(0, "download", id, "-o", "again.warc.gz")
	if !bytes.Equal(sh.read("again.warc.gz"), want) {
		t.Error("the download did not carry on from the part that was there")
	}
	sh.run(0, "delete", id)
	sh.run(4, "status", id)
}

func TestLongFileOfSeedsIsUploadedAndMoreCanBeAdded(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t)
	sh := newShell(t, "FAIRSHARE_URL="+cluster.URL, "FAIRSHARE_TOKEN="+cluster.Token)
	seeds := strings.Repeat(localtest.Seed("a.test", 10)+"\n", 60_000) + localtest.Seed("b.test", 10) + "\n"
	sh.write("seeds.txt", []byte(seeds+"ftp://c.test/\n"))
	if _, stderr := sh.run(2, "crawl", "--seeds", "seeds.txt"); !strings.Contains(stderr, "seeds.txt: line 60002") {
		t.Errorf("of a bad line it says %q", stderr)
	}
	sh.write("seeds.txt", []byte(seeds))
	id := sh.crawl("crawl", "--seeds", "seeds.txt", "--detach", "--delay", "1h", "--max-pages-per-host", "4").ID
	sh.run(0, "add-seeds", id, localtest.Seed("c.test", 10))
	sh.run(0, "set", id, "--delay", "0s")
	_, stderr := sh.run(0, "download", "--wait", id, "-o", "a.warc.gz")
	if pages := localtest.Pages(t, sh.read("a.warc.gz")); pages != 12 || !strings.Contains(stderr, "host_limit_reached") {
		t.Errorf("%d pages, want 12 and a warning:\n%s", pages, stderr)
	}
}

func TestScheduleFromCreationToDeletion(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t)
	sh := newShell(t, "FAIRSHARE_URL="+cluster.URL, "FAIRSHARE_TOKEN="+cluster.Token)
	sh.run(2, "schedule", "create", "--cron", "weekly", "http://a.test/")
	made, _ := sh.run(0, "schedule", "create", "--cron", "0 3 * * MON", "--timezone", "Asia/Tokyo", "--dedup", "--name", "Gazette", "http://a.test/")
	id := strings.Fields(made)[1]
	if list, _ := sh.run(0, "schedule", "list"); !strings.Contains(list, "03:00 JST") || !strings.Contains(list, "Gazette") || !strings.Contains(list, id) {
		t.Errorf("the list is\n%s", list)
	}
	sh.run(0, "schedule", "delete", id)
	sh.run(4, "schedule", "show", id)
}

func TestWebhookReachesLoopbackIfUpAllowsIt(t *testing.T) {
	t.Parallel()
	var events atomic.Int32
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Webhook-Signature") != "" {
			events.Add(1)
		}
	}))
	t.Cleanup(receiver.Close)
	sh := newShell(t)
	sh.up("--workers", "1", "--allow-net", "127.0.0.0/8")
	made, _ := sh.run(0, "webhook", "create", "--cluster", "c", "--event", "finished", receiver.URL)
	sh.run(0, "crawl", "--cluster", "c", "--detach", "--delay", "0s", receiver.URL)
	localtest.Eventually(t, "an event has come", func() bool { return events.Load() > 0 })
	id := strings.Fields(made)[1]
	if list, _ := sh.run(0, "webhook", "list", "--cluster", "c"); !strings.Contains(made, "whsec_") || !strings.Contains(list, id) {
		t.Errorf("it printed\n%s\nand\n%s", made, list)
	}
	sh.run(0, "webhook", "delete", "--cluster", "c", id)
}

func TestExclusionThatIsAddedMeanwhileIsKept(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t)
	direct := newShell(t, "FAIRSHARE_URL="+cluster.URL, "FAIRSHARE_TOKEN="+cluster.Token)
	id := direct.crawl("crawl", "--detach", localtest.Seed("a.test", 1000)).ID
	target, _ := url.Parse(cluster.URL)
	var meanwhile sync.Once
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPatch {
			meanwhile.Do(func() { _ = direct.command("set", id, "--exclude", "theirs").Run() })
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(w, r)
	}))
	t.Cleanup(proxy.Close)
	got := direct.crawl("set", "--url", proxy.URL, id, "--exclude", "ours").Scope.Exclude
	if strings.Join(got, " ") != "theirs ours" {
		t.Errorf("it excludes %q", got)
	}
	direct.run(2, "set", id, "--unexclude", "their")
}
