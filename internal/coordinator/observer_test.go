package coordinator_test

import (
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/rpc"
)

func TestEveryCoordinatorTimesStartsAndRecoveriesAcrossLeaders(t *testing.T) {
	simulate(t, func(c *cluster) {
		ledger := rpc.NewLedgerClient(c.network.Conn(nodeAddress(1)))
		commit := func(lease, id string, position *wire.Position) {
			commits := []*wire.Commit{{Crawl: id, Token: c.partition(id).Token, Position: position}}
			if result := must(ledger.Commit(c.ctx, &wire.CommitRequest{Lease: lease, Commits: commits})).Results[0]; result.Rejected {
				c.Fatal(result.Why)
			}
		}
		must(ledger.Renew(c.ctx, &wire.RenewRequest{Lease: &wire.Lease{Id: "doomed", Name: "doomed", Slots: 8}, First: true}))
		id := c.submit()
		time.Sleep(700 * time.Millisecond)
		_, _ = c.leaderClient().Report(c.ctx, &wire.Usage{Lease: "doomed", StartedAgo: map[string]int64{id: int64(400 * time.Millisecond)}})
		commit("doomed", id, &wire.Position{Sequence: 1, Saved: 1, Discovered: 9})
		lost := time.Now()
		c.join("heir")
		time.Sleep(3 * time.Second)
		c.leader.Store(1)
		time.Sleep(6 * time.Second)

		commit("heir", id, &wire.Position{Sequence: 2, Saved: 1, Failed: 1, Discovered: 9})
		if p := operate[api.Promises](c, 0, "GET", "/v1/cluster/promises", ""); p.Recovering != 1 {
			c.Errorf("before a page is saved, %d crawls are recovering", p.Recovering)
		}
		if limit := must(c.servers[2].Crawls.Crawl(c.ctx, library(), id)).Standing.Limit; limit != "recovery" {
			c.Errorf("its owner is told that it is limited by %q", limit)
		}
		time.Sleep(time.Second)
		commit("heir", id, &wire.Position{Sequence: 3, Saved: 2, Failed: 1, Discovered: 9})
		took := time.Since(lost).Seconds()
		time.Sleep(4 * time.Second)

		near := func(got, want float64) bool { return want-0.05 < got && got < want+0.05 }
		for i := range c.servers {
			p := operate[api.Promises](c, i, "GET", "/v1/cluster/promises?limit=1", "")
			if p.Starts.Count != 1 || !near(p.Starts.Max, 0.3) {
				c.Errorf("coordinator %d: starts %+v, want one of 0.3 s", i, p.Starts)
			}
			if p.Recovering != 0 || p.Recoveries.Count != 1 || !near(p.Recoveries.Max, took) || p.Recoveries.Latest[0].Worker != "doomed" {
				c.Errorf("coordinator %d: recoveries %+v, want one of %.2f s", i, p.Recoveries, took)
			}
			if history := p.Shares[0].History; len(history) < 6 || history[len(history)-1].Share != 3 {
				c.Errorf("coordinator %d: history %+v", i, history)
			}
		}
	})
}
