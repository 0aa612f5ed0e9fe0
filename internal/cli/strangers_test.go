package cli_test

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/cli/local"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

func TestSilentStrangersCannotUseUpACoordinatorsFiles(t *testing.T) {
	t.Parallel()
	sh, log := newShell(t), filepath.Join(t.TempDir(), "log")
	up := sh.command("up", "--data", "c", "--listen", "127.0.0.1:0", "--workers", "1", "--no-restart", "--connect-to", localtest.Site(t))
	limited := exec.Command("sh", append([]string{"-c", `ulimit -n 256 && exec "$@"`, "sh"}, up.Args...)...)
	limited.Dir, limited.Env = up.Dir, up.Env
	startLogged(t, limited, log)
	var info local.Info
	localtest.Eventually(t, "the cluster is up", func() bool {
		info, _ = local.ReadInfo(filepath.Join(sh.dir, "c"))
		return len(info.API) > 0
	})

	api := netip.MustParseAddrPort(strings.TrimPrefix(info.API[0], "http://"))
	for offset := range uint16(4) {
		var conns []net.Conn
		for range 100 {
			conn, err := net.Dial("tcp", netip.AddrPortFrom(api.Addr(), api.Port()+offset).String())
			if err != nil {
				t.Fatal(err)
			}
			defer conn.Close()
			conns = append(conns, conn)
		}
		// Once the last has had a reply, all have been accepted. Left alone, the first would last 5 s at least.
		_, _ = conns[99].Write([]byte("nonsense\r\n\r\n"))
		_, _ = conns[99].Read(make([]byte, 1))
		_ = conns[0].SetReadDeadline(time.Now().Add(3 * time.Second))
		if _, err := conns[0].Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("the API's port + %d keeps 100 silent connections, of 256 files", offset)
		}
	}
	sh.run(0, "crawl", "--cluster", "c", localtest.Seed("a.test", 5), "--delay", "0s")
}
