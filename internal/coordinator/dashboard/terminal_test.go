package dashboard_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/harborlight/fairshare/internal/cli"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

// With this variable set, the test binary is the fairshare program.
func TestMain(m *testing.M) {
	if os.Getenv("FAIRSHARE_TEST_PROGRAM") != "" {
		os.Exit(cli.Main(os.Args[1:]))
	}
	os.Exit(m.Run())
}

// A terminal types the commands of a page of the manual into one shell, which stops at the first failure.
// The commands are the page's blocks that are marked sh.
type terminal struct {
	t      *testing.T
	blocks []string
	input  io.Writer
	dir    string
	log    string
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// openTerminal reads a page under docs/. The changes are pairs of an old and a new text, for addresses and ports.
func openTerminal(t *testing.T, page string, changes ...string) *terminal {
	dir, docs := t.TempDir(), must(filepath.Abs("../../../docs"))
	term := &terminal{t: t, dir: dir, log: filepath.Join(dir, "log")}
	changer := strings.NewReplacer(changes...)
	for _, block := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(must(os.ReadFile(filepath.Join(docs, page))), -1) {
		term.blocks = append(term.blocks, changer.Replace(string(block[1])))
	}
	log := must(os.Create(term.log))
	defer log.Close()
	shell := exec.Command("bash", "-e", "-o", "pipefail")
	shell.Dir, shell.Stdout, shell.Stderr, shell.SysProcAttr = dir, log, log, &syscall.SysProcAttr{Setsid: true}
	shell.Env = append(os.Environ(), "FAIRSHARE_TEST_PROGRAM=1", "FAIRSHARE_BROWSER=off", "npm_config_prefer_offline=true", "PATH="+dir+":"+os.Getenv("PATH"))
	term.input = must(shell.StdinPipe())
	if err := shell.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		_ = syscall.Kill(-shell.Process.Pid, syscall.SIGKILL)
		_ = shell.Wait()
		if t.Failed() {
			t.Logf("the terminal said:\n%s", must(os.ReadFile(term.log)))
		}
	})
	term.enter(fmt.Sprintf("trap 'echo that failed' ERR; ln -s %q docs; ln -s %q fairshare", docs, must(os.Executable())))
	return term
}

// says waits for output that matches a pattern, and returns the pattern's last group.
func (term *terminal) says(pattern string) string {
	term.t.Helper()
	var match []string
	localtest.Eventually(term.t, "the terminal says "+pattern, func() bool {
		text := string(must(os.ReadFile(term.log)))
		if strings.Contains(text, "that failed") {
			term.t.Fatal("a command has failed")
		}
		match = regexp.MustCompile(pattern).FindStringSubmatch(text)
		return match != nil
	})
	return match[len(match)-1]
}

func (term *terminal) enter(commands string) {
	term.t.Helper()
	done := fmt.Sprintf("done at %d.", len(must(os.ReadFile(term.log))))
	fmt.Fprintf(term.input, "%s\necho %s\n", commands, done)
	term.says(regexp.QuoteMeta(done))
}

// next enters the page's next block of commands, and waits for the servers that it starts.
func (term *terminal) next() {
	term.t.Helper()
	block := term.blocks[0]
	term.blocks = term.blocks[1:]
	term.enter(block)
	for _, server := range regexp.MustCompile(`http.server (\d+)`).FindAllStringSubmatch(block, -1) {
		localtest.Eventually(term.t, "Python listens", func() bool {
			response, err := http.Head("http://127.0.0.1:" + server[1])
			return err == nil && response.Body.Close() == nil
		})
	}
}

// allWereTried fails the test if the page has further commands.
func (term *terminal) allWereTried() {
	term.t.Helper()
	if len(term.blocks) > 0 {
		term.t.Errorf("these commands were not tried: %q", term.blocks)
	}
}
