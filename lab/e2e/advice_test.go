package e2e

import (
	"syscall"
	"testing"
)

func TestARetryGetsAPrivateAddressOnceTheWorkersAllowIt(t *testing.T) {
	long(t)
	t.Parallel()
	s := shell{t, program(t), newInternet(t), t.TempDir()}
	u := s.up("--workers", "1")
	seed := u.serveAt("127.77.2.1", nil) + "/"
	refused := u.submit(seed, hasty)
	refused.until("finished").has(t, "progress.saved", 0, "warnings.0.code", "address_refused")

	u.stop(syscall.SIGTERM)
	refused.user = s.up("--workers", "1", "--allow-net", "127.77.0.0/16")
	refused.retry("").until("finished").has(t, "seed_saved", true, "warnings.#", 0)
}
