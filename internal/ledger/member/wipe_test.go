package member_test

import (
	"os"
	"testing"

	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/sys/long"
)

func TestAWipeRemovesTheDataThatWasSetAsideBeforeIt(t *testing.T) {
	long.AndWithRace(t)
	cfg, c := inProcess(t, 1)[0], &cluster{t: t}
	client, kept := startAll(t, cfg)[0].Client(), cfg.Dir+"/ledger/kept"
	if err := os.MkdirAll(kept+"/member", 0o700); err != nil {
		t.Fatal(err)
	}
	c.eventually("a wipe is due", func() bool {
		reply, err := client.Put(t.Context(), kv.WipeKey, "")
		if err == nil {
			_, err = client.Compact(t.Context(), reply.Header.Revision)
		}
		return err == nil
	})
	c.eventually("the data is gone", func() bool {
		_, err := os.Stat(kept)
		return os.IsNotExist(err)
	})
}
