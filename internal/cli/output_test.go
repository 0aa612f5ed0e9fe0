package cli_test

import (
	"bufio"
	"bytes"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/sys/filelock"
	"github.com/harborlight/fairshare/internal/sys/long"
)

// withArchive returns a shell at a cluster, and the id and the archive of a crawl that has finished there.
func withArchive(t *testing.T) (sh shell, id string, archive []byte) {
	t.Parallel()
	cluster := localtest.Start(t)
	sh = newShell(t, "FAIRSHARE_URL="+cluster.URL, "FAIRSHARE_TOKEN="+cluster.Token)
	id = sh.crawl("crawl", localtest.Seed("a.test", 10), "--delay", "0s", "-o", "a.warc.gz").ID
	return sh, id, sh.read("a.warc.gz")
}

func TestCrawlThatWentWrongReplacesNoArchive(t *testing.T) {
	sh, _, good := withArchive(t)
	stdout, _ := sh.run(6, "crawl", "http://a.test/missing", "--delay", "0s", "-o", "a.warc.gz")
	if !bytes.Equal(sh.read("a.warc.gz"), good) {
		t.Fatal("a crawl without a page has replaced the archive")
	}
	beside := strings.Fields(stdout)[0]
	localtest.Pages(t, sh.read(beside))
	sh.run(6, "download", strings.Split(beside, ".")[1], "-o", "a.warc.gz")
	if !bytes.Equal(sh.read("a.warc.gz"), good) {
		t.Fatal("its download has replaced the archive")
	}
	sh.run(0, "crawl", localtest.Seed("a.test", 3), "--delay", "0s", "-o", "a.warc.gz")
	if pages := localtest.Pages(t, sh.read("a.warc.gz")); pages != 3 {
		t.Errorf("%d pages, want the 3 of the crawl that went well", pages)
	}
}

func TestDownloadKeepsOnlyWhatIsSoundOfAPart(t *testing.T) {
	sh, id, whole := withArchive(t)
	for _, lost := range [][2]int{{0, 100}, {20_000, 20_100}, {30_000, 40_000}} {
		part := slices.Clone(whole[:40_000])
		clear(part[lost[0]:lost[1]])
		sh.write("b.warc.gz."+id+".part", part)
		if sh.run(0, "download", id, "-o", "b.warc.gz"); !bytes.Equal(sh.read("b.warc.gz"), whole) {
			t.Errorf("with zeros at %v, the archive is corrupt", lost)
		}
	}
}

func TestTwoDownloadsDoNotShareAPart(t *testing.T) {
	sh, id, _ := withArchive(t)
	part := "b.wacz." + id + ".part"
	sh.write(part, []byte("the first one's"))
	first, err := filelock.Take(t.Context(), filepath.Join(sh.dir, part), 0)
	if err != nil {
		t.Fatal(err)
	}
	defer first.Close()
	if sh.run(1, "download", id, "-o", "b.wacz"); string(sh.read(part)) != "the first one's" {
		t.Error("the second download has written to the first one's part")
	}
}

func TestDownloadFollowsLinksAndKeepsAFilePrivate(t *testing.T) {
	sh, id, whole := withArchive(t)
	sh.write("old", []byte("old"))
	for _, target := range []string{"old", "new"} {
		link := filepath.Join(sh.dir, "to-"+target)
		if err := os.Symlink(target, link); err != nil {
			t.Fatal(err)
		}
		sh.run(0, "download", id, "-o", link)
		if _, err := os.Readlink(link); err != nil || !bytes.Equal(sh.read(target), whole) {
			t.Errorf("the link to %s was not followed: %v", target, err)
		}
	}
	if info, err := os.Stat(filepath.Join(sh.dir, "old")); err != nil || info.Mode().Perm() != 0o600 {
		t.Errorf("the private file is now %v: %v", info.Mode(), err)
	}
	if stdout, _ := sh.run(0, "download", id, "-o", "/dev/stdout"); stdout != string(whole) {
		t.Errorf("/dev/stdout got %d bytes, want the archive's %d", len(stdout), len(whole))
	}
}

// interruptInPipe does what Ctrl-C does to "fairshare ... 2>&1 | tee log", once the command has said something.
func (s shell) interruptInPipe(awaited string, args ...string) (code int) {
	s.t.Helper()
	cmd := s.command(args...)
	r, w, err := os.Pipe()
	if err != nil {
		s.t.Fatal(err)
	}
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = w, w, &syscall.SysProcAttr{Setsid: true}
	if err := cmd.Start(); err != nil {
		s.t.Fatal(err)
	}
	s.t.Cleanup(func() { _ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) })
	w.Close()
	for lines := bufio.NewScanner(r); lines.Scan() && !strings.Contains(lines.Text(), awaited); {
	}
	r.Close()
	_ = cmd.Process.Signal(os.Interrupt)
	_ = cmd.Wait()
	return cmd.ProcessState.ExitCode()
}

func TestCtrlCInAPipeStillWritesTheArchive(t *testing.T) {
	long.AndWithRace(t)
	t.Parallel()
	sh := newShell(t)
	code := sh.interruptInPipe("at least", "crawl", localtest.Seed("a.test", 1_000_000), "--connect-to", localtest.Site(t), "--delay", "50ms", "-o", "a.warc.gz")
	if code != 130 || localtest.Pages(t, sh.read("a.warc.gz")) == 0 {
		t.Errorf("exit code %d, want 130 and some pages", code)
	}
	sh.wantOnly("a.warc.gz")
}

func TestCtrlCInAPipeStillStopsTheNodes(t *testing.T) {
	t.Parallel()
	if code := newShell(t).interruptInPipe("is up", "up", "--data", "c", "--listen", "127.0.0.1:0", "--workers", "1"); code != 0 {
		t.Errorf("exit code %d, so up did not live to stop them", code)
	}
}

func TestNoChangeIsReportedThatARedirectHasTurnedIntoARead(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t)
	behind := func(status int) shell {
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			http.Redirect(w, r, cluster.URL+r.URL.RequestURI(), status)
		}))
		t.Cleanup(proxy.Close)
		return newShell(t, "FAIRSHARE_URL="+proxy.URL, "FAIRSHARE_TOKEN="+cluster.Token)
	}
	id := behind(308).crawl("crawl", "--detach", localtest.Seed("a.test", 1000)).ID
	for _, status := range []int{301, 302, 303} {
		sh := behind(status)
		sh.run(0, "status", id)
		for _, args := range []string{"crawl --detach http://a.test/", "set --weight 2 " + id, "delete " + id} {
			if _, stderr := sh.run(1, strings.Fields(args)...); !strings.Contains(stderr, cluster.URL) {
				t.Errorf("after a %d, fairshare %s does not say where the cluster is: %s", status, args, stderr)
			}
		}
	}
	behind(308).run(4, "status", ".")
}

func TestJSONDoesNotSteerTheTerminal(t *testing.T) {
	sh, _, _ := withArchive(t)
	const name = "\u009b2J\u202eé\x7f"
	c := sh.crawl("crawl", "--detach", "--name", name, localtest.Seed("a.test", 1))
	if out, _ := sh.run(0, "status", "--json", c.ID); c.Name != name || strings.ContainsAny(out, "\u009b\u202e\x7f") {
		t.Errorf("the name is %q, in %q", c.Name, out)
	}
}
