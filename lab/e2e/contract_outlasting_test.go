package e2e

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"
)

func TestContractOfOutlasting(t *testing.T) {
	t.Parallel()
	binary := program(t)
	together(t, func(t *testing.T) shell { return shell{t, binary, newInternet(t), t.TempDir()} }, map[string]func(shell){
		"Retry-After outlasts everything": retryAfterOutlasts, "lists without the store": listsWithoutTheStore,
	})
}

func retryAfterOutlasts(s shell) {
	const host, rest = "weary.test", 20 * time.Second
	u := s.up("--workers", "2")
	seed := s.web.site(host, routes{"/": inTurn(respond(429, "", "Retry-After", "20"), html(""))})
	first := u.submit(seed, hasty)
	eventually(s.T, "it is refused", func() bool { return len(s.web.requests(host, "/")) > 0 })
	time.Sleep(takesEffect)
	u.kill(slices.Clone(u.Nodes)...)
	u.awaitHealth()
	second := u.submit(seed, hasty)
	first.until("finished")
	second.until("finished")
	hits := s.web.requests(host, "")
	refusal := slices.IndexFunc(hits, func(h hit) bool { return h.path == "/" })
	same(s.T, "the host was left alone", hits[refusal+1].start.Sub(hits[refusal].start) >= rest, true)
}

func listsWithoutTheStore(s shell) {
	u := s.up("--workers", "1", "--keep-ended", "1s", "--gc-period", "1s")
	u.submit(s.web.site("brief.test", routes{"/": html("")}), hasty).until("finished")
	store := filepath.Join(s.dir, "store")
	eventually(s.T, "it is retired", func() bool { _, err := os.Stat(filepath.Join(store, "ended")); return err == nil })
	time.Sleep(takesEffect) // and has left the ledger
	noError(s.T, os.Rename(store, store+".away"))
	u.call(200, "GET", "/v1/crawls", "").has(s.T, "crawls.#", 1)
}
