package sites

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/nlnwa/gowarc/v3"
)

// A Verdict says how much of a Reading an archive holds.
type Verdict struct {
	Asked, Archived int // distinct URLs in the reading; in the archive
	Missing         []string
	Saved, Whole    int // pages of the reading that the archive has; and of those, with all that they asked for
}

func (v Verdict) String() string {
	held := v.Asked - len(v.Missing)
	return fmt.Sprintf("%d of %d URLs (%.1f%%), among %d; %d of %d saved pages are whole", held, v.Asked, 100*float64(held)/float64(v.Asked), v.Archived, v.Whole, v.Saved)
}

// Judge compares a WARC file with the reading.
func (r Reading) Judge(warc string) (Verdict, error) {
	good, err := readArchive(warc)
	isGood := func(url string) bool { return good[withoutRouterHash(url)] }
	v := Verdict{Archived: len(good)}
	for page, urls := range r {
		if document, _, _ := strings.Cut(page, "#"); good[document] {
			if v.Saved++; len(slices.DeleteFunc(slices.Clone(urls), isGood)) == 0 {
				v.Whole++
			}
		}
	}
	asked := r.URLs()
	v.Asked, v.Missing = len(asked), slices.DeleteFunc(asked, isGood)
	return v, err
}

// withoutRouterHash drops what Next.js adds to keep caches apart. A static site ignores that, and so do replay tools.
func withoutRouterHash(url string) string {
	url, _, _ = strings.Cut(url, "?_rsc=")
	return url
}

// readArchive tells, for each URL in a WARC file, whether it has a response that is no error.
func readArchive(warc string) (map[string]bool, error) {
	reader, err := gowarc.NewWarcFileReader(warc, 0, gowarc.WithSpecViolationPolicy(gowarc.ErrIgnore))
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	good := map[string]bool{}
	for r, err := range reader.Records() {
		if err != nil {
			return nil, err
		}
		if block, ok := r.WarcRecord.Block().(gowarc.HttpResponseBlock); ok {
			target := strings.Trim(r.WarcRecord.WarcHeader().Get(gowarc.WarcTargetURI), "<>") // as Wget writes it
			target = withoutRouterHash(target)
			good[target] = good[target] || block.HttpStatusCode() < http.StatusBadRequest
		}
		r.Close()
	}
	return good, nil
}

// Replay has pywb, from the folder pytools, serve a WARC file to Chromium. It returns the pages that did not show their text within patience.
//
// It runs as a proxy, so that only the archive is judged. Its two ways of rewriting pages have faults
// of their own: that on the server breaks module scripts, and that in the browser loses routes after a #.
func Replay(ctx context.Context, pytools, warc string, pages []Page, patience time.Duration) (blank []string, err error) {
	dir, err := os.MkdirTemp("", "replay-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(dir)
	address, stopPywb, err := startPywb(ctx, pytools, warc, dir)
	if err != nil {
		return nil, err
	}
	defer stopPywb()
	browser, stop, err := startBrowser(ctx, address)
	if err != nil {
		return nil, err
	}
	defer stop()
	for _, page := range pages {
		if visit(browser, page, patience) != nil {
			blank = append(blank, page.URL)
		}
	}
	return blank, ctx.Err()
}

func startPywb(ctx context.Context, pytools, warc, dir string) (address string, stop func(), err error) {
	python := func(tool string, args ...string) *exec.Cmd {
		cmd := exec.CommandContext(ctx, filepath.Join(pytools, tool), args...)
		// Its libraries would fetch the list of public suffixes.
		cmd.Dir, cmd.Env = dir, append(os.Environ(), "HOME="+dir, "http_proxy=http://127.0.0.1:1", "https_proxy=http://127.0.0.1:1", "no_proxy=127.0.0.1,localhost")
		return cmd
	}
	if warc, err = filepath.Abs(warc); err != nil {
		return "", nil, err
	}
	for _, args := range [][]string{{"init", "site"}, {"add", "site", warc}} {
		if output, err := python("wb-manager", args...).CombinedOutput(); err != nil {
			return "", nil, fmt.Errorf("wb-manager: %w\n%s", err, output)
		}
	}
	held, err := holdPort()
	if err != nil {
		return "", nil, err
	}
	defer held.Close()
	address = held.LocalAddr().String()
	pywb := python("pywb", "--proxy", "site", "--bind", "127.0.0.1", "--port", fmt.Sprint(held.LocalAddr().(*net.TCPAddr).Port))
	if err := pywb.Start(); err != nil {
		return "", nil, err
	}
	stop = func() { pywb.Process.Kill(); pywb.Wait() }
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if connection, err := net.Dial("tcp", address); err == nil {
			return address, stop, connection.Close()
		}
	}
	stop()
	return "", nil, errors.New("pywb does not answer")
}

// holdPort returns a connection at whose own port nobody listens. While it is open, the system hands
// that port to nobody who asks for a free one, and a server that names it can still have it.
func holdPort() (net.Conn, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	defer listener.Close()
	caller, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		return nil, err
	}
	defer caller.Close()
	return listener.Accept()
}
