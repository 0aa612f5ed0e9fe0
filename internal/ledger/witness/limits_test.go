package witness_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
	"github.com/harborlight/fairshare/internal/wire"
)

func breachIf(broken bool, how string) error {
	if broken {
		return errors.New(how)
	}
	return nil
}

func TestCoordinatorsThatRestartWhileTheStoreIsAwayServe(t *testing.T) {
	simulate(t, func(s *set) {
		s.submit()
		s.restart(s.kv.Disk())
		s.cutStore()
		time.Sleep(time.Minute)
		knownbug.Shows(t, "H11 (a restart of all while the store is away)", s.members[0].Sync(s.ctx))
	})
}

func TestTheStoresCopyHasNoPasswordOfATenant(t *testing.T) {
	simulate(t, func(s *set) {
		must(s.members[0].CreateWebhook(s.ctx, "tenant", &wire.Webhook{Url: "http://me:hunter2@hooks.test/"}, ""))
		s.members[0].Confirm(s.ctx)
		readable := slices.ContainsFunc(s.objects(""), func(name string) bool {
			data, _ := store.Read(s.ctx, s.bucket, name)
			return bytes.Contains(data, []byte("hunter2"))
		})
		knownbug.Shows(t, "S7 (passwords in the ledger's copy)", breachIf(readable, "whoever reads the store has the password"))
	})
}
