package upkeep_test

import (
	"errors"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

// checkWhileAway has a new leader check a crawl of which the replica has lost a file, and fails unless that gets it back.
func (v *vault) checkWhileAway(away time.Duration) error {
	v.replica = storetest.New()
	v.lead()
	h := v.ofEveryKind("library")
	v.awaitReplica()
	lost := v.wholeFile(h).Object
	check(v.replica.Delete(v.ctx, lost))
	back := time.Now().Add(away)
	v.replica.SetHook(func(storetest.Call) (fault storetest.Fault) {
		if time.Now().Before(back) {
			fault.Err = storetest.ErrInjected
		}
		return fault
	})
	v.lead()
	v.verify(h.id, "library")
	time.Sleep(away + 5*time.Minute)
	if _, err := store.Read(v.ctx, v.replica, lost); err != nil {
		return errors.New("the check has ended, and the replica still lacks the file")
	}
	return nil
}

func TestACheckMendsAReplicaThatIsBrieflyAway(t *testing.T) {
	simulateVault(t, func(v *vault) {
		if err := v.checkWhileAway(10 * time.Second); err != nil {
			v.Error(err)
		}
	})
}

func TestACheckMendsAReplicaThatIsLongAway(t *testing.T) {
	simulateVault(t, func(v *vault) {
		if err := v.checkWhileAway(5 * time.Minute); err != nil {
			v.Error(err)
		}
	})
}
