package gate

import (
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

func TestOnlyATenantsOtherOpenCrawlsCountAsSiblings(t *testing.T) {
	now, agent := time.Unix(1, 0), NewAgent("lease", func() {})
	open := func(tenant string, hosts ...string) *Table {
		table := agent.Open(hosts[0], 1, Policy{1, 1, 0}, func() {})
		table.SetOwner(&wire.Owner{Tenant: tenant})
		for _, host := range hosts {
			table.Want(now, host, 1, 0)
		}
		return table
	}
	own, sibling, stranger := open("library", "a"), open("library", "b", "c"), open("museum", "d", "e", "f", "g")
	if got, strangers := own.SiblingHosts(), stranger.SiblingHosts(); got != 2 || strangers != 0 {
		t.Errorf("got %d, and %d for another tenant; want 2 and 0", got, strangers)
	}
	if sibling.Close(now); own.SiblingHosts() != 0 {
		t.Error("a crawl that has left still counts")
	}
}
