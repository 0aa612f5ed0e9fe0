package server_test

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/coordinator"
	"github.com/harborlight/fairshare/internal/ledger/member"
	"github.com/harborlight/fairshare/internal/sys/long"
	"github.com/harborlight/fairshare/internal/sys/ports"
)

// effects has what the look of each of the mutationCases shows once its call is made, or with "!" no longer does.
func effects() map[string]string {
	return map[string]string{
		"create-crawl": "NAME.test", "update-crawl": `"weight":2`, "suspend-crawl": `"suspended"`, "resume-crawl": `!"suspended"`,
		"cancel-crawl": `"cancelled"`, "delete-crawl": `"crawls":[]`, "verify-crawl": `"verifying":true|"verified"`, "add-seeds": `"seed_count":2`,
		"release-crawl": "!withheld", "withhold-crawl": `"withheld":true`,
		"create-collection": `"name":"c"`, "update-collection": `"access":"public"`, "delete-collection": `"collections":[]`,
		"create-schedule": "@yearly", "update-schedule": `!"paused":true`, "run-schedule": "NAME.test", "delete-schedule": `"schedules":[]`,
		"add-site": "NAME.test", "import-sites": "first.test", "update-site": `"yearly"`, "remove-site": `"sites":[]`, "crawl-site": "NAME.test",
		"create-block": "order", "delete-block": "!order", "create-webhook": "hooks.test", "delete-webhook": "!hooks.test",
		"create-token": "Ada", "delete-token": "!Ada", "create-seed-list": `"seeds":1`, "delete-seed-list": `!"seeds":1`,
		"create-import": `!"imports":[]`, "delete-import": `"imports":[]`,
		"set-host": `"delay_ms":7`, "update-host": `"delay_ms":8`, "delete-host": `!"delay_ms":7`,
		"set-sign-in": `"first"`, "delete-sign-in": `!"first"`, "delete-tenant": `"status":404`,
		"create-tenant": `"revoked":false`, "update-tenant": `"max_queued":2,`, "rotate-token": `"revoked":false`, "revoke-token": `"revoked":true`,
	}
}

func (u *mutationUser) shows(c mutationCase, effect string) (bool, string) {
	look, _ := u.spell("GET " + c.look)
	got := string(u.insist(look, "", "").raw)
	texts, absent := strings.CutPrefix(strings.ReplaceAll(effect, "NAME", u.name), "!")
	for text := range strings.SplitSeq(texts, "|") {
		if strings.Contains(got, text) {
			return !absent, got
		}
	}
	return absent, got
}

// restoreElsewhere takes a cluster's store away while that runs, and returns the URL of a new coordinator that has nothing else.
func restoreElsewhere(t *testing.T, cluster *localtest.Cluster, stopping *sync.WaitGroup) string {
	folder := filepath.Join(cluster.Dir, "taken")
	if err := os.Rename(filepath.Join(cluster.Dir, "store"), folder); err != nil {
		t.Fatal(err)
	}
	reserved, err := ports.Reserve("127.0.0.1", 4)
	if err != nil {
		t.Fatal(err)
	}
	address := fmt.Sprint("127.0.0.1:", reserved.First)
	cfg := coordinator.Config{
		Name: "new", Dir: t.TempDir(), Listen: address, Peers: map[string]string{"new": address},
		StoreURL: "file://" + folder, Secret: cluster.Token, Log: slog.New(slog.DiscardHandler),
	}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	t.Cleanup(func() { cancel(); running.Wait(); reserved.Release() })
	stopping.Go(cluster.Stop)
	running.Go(func() {
		if err := coordinator.Run(ctx, cfg); err != nil {
			t.Error(err)
		}
	})
	localtest.Eventually(t, "the restore is done", func() bool {
		// The old coordinator is being stopped. Unless it is told so, each restore waits over two minutes for that silent address.
		order := member.RestoreOrder{FormerStopped: true}
		_ = member.Restore(ctx, cluster.Token, address, order) // It fails until the coordinator listens, and once that has data.
		a, err := user{t, "http://" + address, ""}.try("GET /healthz", "")
		return err == nil && a.StatusCode == 200
	})
	return "http://" + address
}

func TestEveryConfirmedChangeSurvivesARestoreFromTheStoreAlone(t *testing.T) {
	long.Only(t)
	t.Parallel()
	var stopping sync.WaitGroup // A worker without its store takes long.
	defer stopping.Wait()
	for id, c := range mutationCases() {
		cluster := localtest.Start(t)
		t.Run(id, func(t *testing.T) {
			u := c.begin(user{t, cluster.URL, cluster.Token}, id)
			if already, _ := u.shows(c, effects()[id]); already && len(c.inverse) > 0 {
				u.succeed(c.inverse[0])
			}
			if already, got := u.shows(c, effects()[id]); already {
				t.Fatalf("it has its effect before the call: %s", got)
			}
			u.succeed(c.call)
			u.url = restoreElsewhere(t, cluster, &stopping)
			if kept, got := u.shows(c, effects()[id]); !kept {
				t.Errorf("it should show %s: %s", effects()[id], got)
			}
		})
	}
}
