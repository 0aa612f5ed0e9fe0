package rules

import (
	"strconv"
	"testing"

	"github.com/harborlight/fairshare/internal/sys/knownbug"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestRunsThatKeepDaysHasKeptLeaveTheirTenantRoomForNewCrawls(t *testing.T) {
	s := NewState(Config{})
	s.tenants["library"] = new(wire.TenantRecord)
	kept := &wire.KeptCrawl{Tenant: "library", Settled: true}
	for n := range 2_100_000 {
		s.indexKept(strconv.Itoa(n), kept, (*sortedSet).add, +1)
	}
	knownbug.Shows(t, "173", s.checkFootprint("library"))
}
