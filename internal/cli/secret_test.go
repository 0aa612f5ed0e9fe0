package cli_test

import (
	"strings"
	"syscall"
	"testing"

	"github.com/harborlight/fairshare/internal/wire/rpc"
)

func TestAShortSecretCannotBeGuessedOffline(t *testing.T) {
	t.Parallel()
	const short = "crawl42"
	sh := newShell(t, "FAIRSHARE_TOKEN="+short)
	const node = " --name n --data d --listen 127.0.0.1:0 --store gopher://hole"
	for _, args := range []string{"token worker", "ledger status 127.0.0.1:1", "coordinator" + node, "worker --join 127.0.0.1:1" + node, "renderer --join 127.0.0.1:1" + node} {
		if _, stderr := sh.run(2, strings.Fields(args)...); !strings.Contains(stderr, "FAIRSHARE_OLD_TOKEN") {
			t.Errorf("fairshare %s: %s", args, stderr)
		}
	}

	// With up it is only the operator's token, and the keys come from a random secret that lasts.
	var secrets []string
	for range 2 {
		u := sh.up("--workers", "1")
		secrets = append(secrets, string(sh.read("c/secret")))
		if u.Token != short || len(u.liveWorkers()) != 1 || string(sh.read("c/worker-token")) == rpc.WorkerToken(short) {
			t.Errorf("the token is %q, and the workers are %v", u.Token, u.liveWorkers())
		}
		sh.run(0, "ledger", "status", "--secret-file", "c/secret", strings.TrimPrefix(u.API[0], "http://"))
		u.signal(u.cmd.Process.Pid, syscall.SIGTERM)
		_ = u.cmd.Wait()
	}
	if secrets[0] != secrets[1] || len(secrets[0]) < rpc.MinSecretBytes {
		t.Errorf("the secrets were %q", secrets)
	}
}
