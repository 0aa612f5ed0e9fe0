package member_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/harborlight/fairshare/internal/ledger/member"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/long"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

// inProcess returns configurations for members that run in the test's process.
//
// A test that restarts one must not be parallel. The others start processes, and until such a
// child executes it has a copy of the closed member's lock and listeners.
func inProcess(t *testing.T, size int) []member.Config {
	var configs []member.Config
	objects := storetest.New()
	for _, n := range newCluster(t, size).nodes {
		n.Member.Store, n.Member.Log = objects, lastWords()
		configs = append(configs, n.Member)
	}
	return configs
}

// lastWords logs errors straight to standard error. An etcd that gives up ends the whole process, and a test's own log would go with it.
func lastWords() *slog.Logger {
	return slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelError}))
}

func startAll(t *testing.T, configs ...member.Config) []*member.Member {
	members := make([]*member.Member, len(configs))
	group, ctx := errgroup.WithContext(t.Context()) // or the rest would wait for ever for one that fails
	for i, cfg := range configs {
		group.Go(func() (err error) {
			if members[i], err = member.Start(ctx, cfg); err == nil {
				t.Cleanup(members[i].Close)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	return members
}

func TestAClientOutlivesItsMembersIdentity(t *testing.T) {
	configs := inProcess(t, 3)
	members := startAll(t, configs...)
	client := members[0].Client()
	before, err := client.Put(t.Context(), "k", "before")
	if err != nil {
		t.Fatal(err)
	}
	watch := client.Watch(t.Context(), "k")
	members[1].Close()
	members[2].Close()
	startAll(t, configs[1:]...)
	for range watch { // it must end, or its reader would wait for ever
	}

	(&cluster{t: t}).eventually("a write", func() bool {
		_, err := client.Put(t.Context(), "k", "after")
		return err == nil
	})
	events := (<-client.Watch(t.Context(), "k", clientv3.WithRev(before.Header.Revision+1))).Events
	if len(events) == 0 || string(events[0].Kv.Value) != "after" {
		t.Errorf("a watch from the old revision got %v", events)
	}
	if first, second := members[0].Err(), members[1].Err(); first != nil || !errors.Is(second, member.ErrClosed) {
		t.Errorf("Err: %v while running, %v after Close", first, second)
	}
}

// It is not parallel, since etcd gives up after some seconds, which a dozen clusters beside it could use up.
func TestALargeTransactionFits(t *testing.T) {
	var puts []clientv3.Op
	for i := range 4096 {
		puts = append(puts, clientv3.OpPut(fmt.Sprint(i), strings.Repeat("v", 2000)))
	}
	m := startAll(t, inProcess(t, 1)...)[0]
	if _, err := m.Client().Txn(t.Context()).Then(puts...).Commit(); err != nil || !m.IsLeader() {
		t.Errorf("leads: %v; %v", m.IsLeader(), err)
	}
}

func TestARestartNeedsNoStore(t *testing.T) {
	cfg := inProcess(t, 1)[0]
	startAll(t, cfg)[0].Close()
	cfg.Store = storetest.New().View(func(storetest.Call) storetest.Fault { return storetest.Fault{Delay: 10 * patience} })
	startAll(t, cfg)
}

func TestMembersListenOnOneAddressAndAreKnownByAnother(t *testing.T) {
	configs := inProcess(t, 3)
	for i, cfg := range configs {
		_, port, _ := net.SplitHostPort(cfg.Listen)
		configs[i].Listen, configs[i].Advertise, cfg.Peers[cfg.Name] = "0.0.0.0:"+port, "", "localhost:"+port
	}
	startAll(t, configs...)[0].Close()
	startAll(t, configs[0])
}

func TestBothPortsNeedTheSecret(t *testing.T) {
	t.Parallel()
	cfg := inProcess(t, 1)[0]
	startAll(t, cfg)
	known, _ := rpc.NewLedgerSecurity(secret)
	guessed, _ := rpc.NewLedgerSecurity("guess")
	workers, _ := rpc.NewSecurity(secret)
	for _, offset := range []int{2, 3} {
		address, _ := rpc.OffsetPort(cfg.Listen, offset)
		for certificates, want := range map[*tls.Config]bool{known.TLS(): true, guessed.TLS(): false, workers.TLS(): false, {}: false} {
			certificates.InsecureSkipVerify = true
			client := http.Client{Transport: &http.Transport{TLSClientConfig: certificates, DisableKeepAlives: true}}
			response, err := client.Get("https://" + address + "/members")
			if err == nil {
				response.Body.Close()
			}
			if (err == nil) != want {
				t.Errorf("port +%d: %v; want an answer: %v", offset, err, want)
			}
		}
	}
}

func TestADirectoryOfAnOlderFormatIsOpenedAndOneOfANewerIsLeftAlone(t *testing.T) {
	cfg := inProcess(t, 1)[0]
	m := startAll(t, cfg)[0]
	if _, err := m.Client().Put(t.Context(), "k", "kept"); err != nil {
		t.Fatal(err)
	}
	m.Close()
	relabel := func(from, to int) {
		t.Helper()
		path, label := filepath.Join(cfg.Dir, "ledger", "guard.json"), `format": %d`
		data, err := os.ReadFile(path)
		before, after := fmt.Sprintf(label, from), fmt.Sprintf(label, to)
		if err != nil || strings.Count(string(data), before) != 2 {
			t.Fatalf("the record is not of format %d: %s, %v", from, data, err)
		}
		if err := os.WriteFile(path, []byte(strings.ReplaceAll(string(data), before, after)), 0o600); err != nil {
			t.Fatal(err)
		}
	}

	relabel(wire.Format, wire.Format+1)
	if m, err := member.Start(t.Context(), cfg); err == nil {
		m.Close()
		t.Fatal("it started on a newer release's data")
	} else if !strings.Contains(err.Error(), "run the newer release") {
		t.Errorf("it does not say what to do: %v", err)
	}

	relabel(wire.Format+1, wire.Format-1)
	m = startAll(t, cfg)[0]
	if got, err := m.Client().Get(t.Context(), "k"); err != nil || got.Count != 1 {
		t.Errorf("of the older release's data it has %v, %v", got, err)
	}
	m.Close()
	relabel(wire.Format, wire.Format) // the older release would now refuse it
}

// Memory holds the log's latest 5,000 entries.
func TestLargeWritesPushEarlierOnesOutOfTheLog(t *testing.T) {
	m := startAll(t, inProcess(t, 1)...)[0]
	const size, mostInMemory = 4 << 20, 200 << 20
	first, err := m.Client().Put(t.Context(), "k", "")
	if err != nil {
		t.Fatal(err)
	}
	before := m.AppliedEntries()
	if _, err := m.Client().Txn(t.Context()).Then(clientv3.OpPut("k", strings.Repeat("x", size))).Commit(); err != nil {
		t.Fatal(err)
	}
	last, err := m.Client().Put(t.Context(), "k", "")
	if err != nil {
		t.Fatal(err)
	}
	if kept := 5000 * size / (m.AppliedEntries() - before); kept > mostInMemory || last.Header.Revision != first.Header.Revision+2 {
		t.Errorf("the log would keep %d MiB of such writes, and two of them made %d revisions", kept>>20, last.Header.Revision-first.Header.Revision)
	}
}

func TestTheLeadCanBeHandedToANamedMember(t *testing.T) {
	t.Parallel()
	members := startAll(t, inProcess(t, 3)...)
	for _, next := range members {
		(&cluster{t: t}).eventually("the lead to move", func() bool {
			for _, m := range members {
				m.HandOver(t.Context(), next.Status().Name)
			}
			return next.IsLeader()
		})
	}
}

// Until a child executes, it has a copy of each open file, and with it the lock on a log that has just been written and closed.
func TestAMemberStartsWhileItsProcessStartsOthers(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	var forks sync.WaitGroup
	defer forks.Wait()
	defer stop()
	for range 8 {
		forks.Go(func() {
			for ctx.Err() == nil {
				exec.Command("true").Run()
			}
		})
	}
	for range 12 {
		startAll(t, inProcess(t, 1)...)[0].Close()
	}
}

func TestAWrongStoreIsOnlyAnOutageToAMemberThatHasServed(t *testing.T) {
	long.AndWithRace(t)
	configs := inProcess(t, 3)
	own := storetest.New()
	members := startAll(t, configs...)
	claim := store.OwnerPrefix + members[0].Status().Cluster
	closeAll(members)
	configs[0].Store = own
	(&cluster{t: t}).must(store.Write(t.Context(), own, claim, nil))
	members = startAll(t, configs...)
	writeMarker(t, members[0])

	(&cluster{t: t}).must(own.Delete(t.Context(), claim))
	closeAll(members[1:])
	before := members[0].Status().Promised
	startAll(t, configs[1:]...)
	(&cluster{t: t}).eventually("it to serve again, or to stop", func() bool {
		status := members[0].Status()
		return status.Promised > before && status.Serving || members[0].Err() != nil
	})
	if err := members[0].Err(); err != nil {
		t.Fatal(err)
	}
}

func TestOneWrongGatewayDoesNotKeepACoordinatorFromStarting(t *testing.T) {
	cfg, theirs := inProcess(t, 1)[0], storetest.New()
	startAll(t, cfg)[0].Close()
	(&cluster{t: t}).must(store.Write(t.Context(), theirs, store.OwnerPrefix+"theirs", nil))
	gateways := []http.Handler{storetest.Gateway(cfg.Store), storetest.Gateway(theirs)}
	var err error
	cfg.Store, err = storetest.OpenS3(t.Context(), len(gateways), func(i int) http.Handler { return gateways[i] })
	(&cluster{t: t}).must(err)
	startAll(t, cfg)
}
