package coordinator_test

import (
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/long"
	"github.com/harborlight/fairshare/internal/sys/ports/portstest"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

const secret = "a secret for the tests of this package"

// start runs a coordinator until the test ends or stop is called.
func start(t testing.TB, cfg coordinator.Config) (stop func()) {
	cfg.Secret, cfg.Listen = secret, cfg.Peers[cfg.Name]
	cfg.Log = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError})) // an etcd that gives up ends the process
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		if err := coordinator.Run(ctx, cfg); err != nil {
			t.Errorf("coordinator %s: %v", cfg.Name, err)
		}
	}()
	stop = func() { cancel(); <-done }
	t.Cleanup(stop)
	return stop
}

// call makes an operator's request, and decodes a successful answer into reply.
func call(address, method, path, body string, reply any) (*http.Response, error) {
	return callAs(secret, address, method, path, body, reply)
}

func callAs(token, address, method, path, body string, reply any) (*http.Response, error) {
	request, err := http.NewRequest(method, "http://"+address+path, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if err == nil && reply != nil && response.StatusCode < 300 {
		err = json.Unmarshal(data, reply)
	}
	return response, err
}

// await repeats a GET until it is answered with a status.
func await(t testing.TB, address, path string, status int, reply any) *http.Response {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		response, err := call(address, "GET", path, "", reply)
		if err == nil && response.StatusCode == status {
			return response
		}
		if time.Now().After(deadline) {
			t.Fatalf("GET %s never answered %d: %v, %v", path, status, response, err)
		}
	}
}

func TestCoordinatorWithoutItsPeersSaysTryLater(t *testing.T) {
	t.Parallel()
	peers := map[string]string{"a": portstest.Coordinator(t), "b": portstest.Coordinator(t), "c": portstest.Coordinator(t)}
	start(t, coordinator.Config{Name: "a", Dir: t.TempDir(), Peers: peers, StoreURL: "file://" + t.TempDir()})
	for _, path := range []string{"/healthz", "/v1/crawls"} {
		if await(t, peers["a"], path, http.StatusServiceUnavailable, nil).Header.Get("Retry-After") == "" {
			t.Errorf("%s: a 503 without Retry-After", path)
		}
	}
}

func TestCommitOverSocketsSurvivesARestart(t *testing.T) {
	t.Parallel()
	address := portstest.Coordinator(t)
	cfg := coordinator.Config{Name: "a", Dir: t.TempDir(), Peers: map[string]string{"a": address}, StoreURL: "file://" + t.TempDir()}
	stop := start(t, cfg)
	await(t, address, "/healthz", http.StatusOK, nil)

	pool := rpc.NewPool(must(rpc.NewSecurity(secret)))
	defer pool.Close()
	worker := rpc.NewLedgerClient(pool.Conn(must(rpc.NodeAddress(address))))
	must(worker.Renew(t.Context(), &wire.RenewRequest{First: true, Lease: &wire.Lease{Id: "l1", Name: "w1", Slots: 8}}))

	var created api.Crawl
	if r := must(call(address, "POST", "/v1/crawls", `{"seeds": ["http://news.test/"]}`, &created)); r.StatusCode != http.StatusCreated {
		t.Fatalf("POST answered %s", r.Status)
	}
	assigned := must(worker.Watch(t.Context(), &wire.WatchRequest{Lease: "l1"})).Changed[0]
	must(worker.Commit(t.Context(), &wire.CommitRequest{Lease: "l1", Commits: []*wire.Commit{{
		Crawl: assigned.Crawl, Token: assigned.Head.Token, Version: assigned.Version, Ending: wire.Ending_FINISH,
		Position: &wire.Position{Sequence: 1, Saved: 3, Discovered: 3},
	}}}))
	await(t, address, "/metrics", http.StatusOK, nil)

	stop()
	start(t, cfg)
	var got api.Crawl
	await(t, address, "/v1/crawls/"+created.ID, http.StatusOK, &got)
	if got.State != crawl.Finished || got.Progress.Saved != 3 || got.Seeds[0] != "http://news.test/" {
		t.Errorf("after the restart: %+v", got)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func TestACoordinatorThatNamesACopyOfTheStoreStaysOut(t *testing.T) {
	long.AndWithRace(t)
	t.Parallel()
	peers := map[string]string{"a": portstest.Coordinator(t), "b": portstest.Coordinator(t), "c": portstest.Coordinator(t)}
	dir, old, moved := t.TempDir(), t.TempDir(), t.TempDir()
	run := func(name, store string) (stop func()) {
		return start(t, coordinator.Config{Name: name, Dir: filepath.Join(dir, name), Peers: peers, StoreURL: "file://" + store})
	}
	stops := []func(){run("a", old), run("b", old), run("c", old)}
	await(t, peers["c"], "/healthz", http.StatusOK, nil)
	for _, stop := range stops {
		stop()
	}
	if err := os.CopyFS(moved, os.DirFS(old)); err != nil {
		t.Fatal(err)
	}
	run("a", moved)
	run("b", moved)
	await(t, peers["a"], "/healthz", http.StatusOK, nil)
	marks := func() int { return len(must(filepath.Glob(filepath.Join(moved, "mark", "*")))) }
	before, stop := marks(), run("c", old)
	for deadline := time.Now().Add(time.Minute); marks() < before+6; time.Sleep(20 * time.Millisecond) { // It has looked several times by then.
		if r, err := call(peers["c"], "GET", "/healthz", "", nil); err == nil && r.StatusCode == http.StatusOK || time.Now().After(deadline) {
			t.Fatal("it serves, or has stopped looking")
		}
	}
	stop()
	run("c", moved)
	await(t, peers["c"], "/healthz", http.StatusOK, nil)
}
