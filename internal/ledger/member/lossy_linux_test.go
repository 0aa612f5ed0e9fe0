package member_test

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/harborlight/fairshare/internal/ledger/member"
)

func TestALeaderWhoseLinksLosePacketsGivesUpTheLeadAndServesOn(t *testing.T) {
	c, configs := newCluster(t, 0), inProcess(t, 3)
	var lossy [3]atomic.Bool
	for i := range configs {
		configs[i].SeemLossy(lossy[i].Load)
	}
	members := startAll(t, configs...)
	leader := func() int { return slices.IndexFunc(members, (*member.Member).IsLeader) }
	var first int
	c.eventually("one to lead", func() bool { first = leader(); return first >= 0 })
	lossy[first].Store(true)
	c.eventually("another to lead", func() bool { next := leader(); return next >= 0 && next != first })
	c.eventually("the first to write again", func() bool {
		_, err := members[first].Client().Put(t.Context(), "k", "v")
		return err == nil
	})
}
