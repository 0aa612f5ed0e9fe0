package backup_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestCoordinatorsThatRestartWhileTheStoreIsAwayServeNothing(t *testing.T) {
	simulate(t, func(s *set) {
		s.submit()
		s.restart(s.kv.Disk())
		s.cutStore()
		time.Sleep(time.Minute)
		if s.members[0].Sync(s.ctx, ledger.Latest) == nil {
			t.Error("they serve from disks that might be old")
		}
	})
}

func TestTheStoresCopyHasNoPasswordOfATenant(t *testing.T) {
	simulate(t, func(s *set) {
		must(s.members[0].CreateWebhook(s.ctx, ledger.OwnWork, "tenant", &wire.Webhook{Url: "http://me:hunter2@hooks.test/"}, ""))
		s.members[0].Confirm(s.ctx, ledger.OwnWork)
		readable := slices.ContainsFunc(s.objects(""), func(name string) bool {
			data, _ := store.Read(s.ctx, s.bucket, name)
			return bytes.Contains(data, []byte("hunter2"))
		})
		if readable {
			t.Error("whoever reads the store has the password")
		}
	})
}
