package faulttest

import (
	"slices"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/sys/long"
)

// holderOf returns the worker that holds a user's crawl, or any if none does.
func (r *run) holderOf(u *user) string {
	r.heads.mu.Lock()
	lease := r.heads.latest[u.crawlID()].GetHolder()
	r.heads.mu.Unlock()
	return r.workers[max(0, slices.IndexFunc(r.workers, func(node string) bool { return r.process(node).lease.Load() == lease }))]
}

func TestAGiantKeepsItsShareThoughItsHoldersAreCutOff(t *testing.T) {
	t.Parallel()
	long.AndWithRace(t)
	cut := func(node string) condition {
		return dropCalls(func(from, to, _ string) bool { return from == node || to == node }, true)
	}
	strikeHolders(t, [3]int{1, 2, 3}, cut)
}

func refuseSites(node string) condition {
	return condition{route: func(from string) route { return map[bool]route{true: refusing, false: open}[from == node] }}
}

// Its hosts rest until it has moved, so it seems to want nothing.
func TestAGiantKeepsItsShareThoughItsHoldersReachNoSite(t *testing.T) {
	t.Parallel()
	long.AndWithRace(t)
	strikeHolders(t, [3]int{1, 2, 3}, refuseSites)
}

// The others have little to repay it with.
func TestAGiantWithMostOfTheSlotsKeepsItsShareThoughItsHoldersReachNoSite(t *testing.T) {
	t.Parallel()
	long.AndWithRace(t)
	strikeHolders(t, [3]int{1, 10, 1}, refuseSites)
}

// strikeHolders cuts off the holder of the second of three giants six times in five minutes, and judges their shares of the other slots.
func strikeHolders(t *testing.T, weights [3]int, cut func(node string) condition) {
	const from, window, cuts, cutFor = 30 * second, 300 * second, 6, 10 * second
	threeGiants := func(r *run) {
		r.users = r.users[:3]
		for i, u := range r.users {
			u.site, u.plan, u.arrival = r.web.sites[i], nil, 0
			u.site.pages, u.site.hosts, u.site.latency, u.site.crawlDelay, u.site.retryAfter, u.site.large = 20_000, 32, 3*second, 0, 0, -1
			u.spec.Seeds, u.spec.Weight, u.spec.Limits.MaxPages, u.spec.Limits.MaxSlots = []string{u.site.url(0)}, weights[i], nil, nil
			u.spec.Politeness.Connections, u.spec.Politeness.DelayMS = 8, 0
		}
	}
	forSeeds(t, 1, threeGiants, func(r *run, _ *dice) {
		r.slots, r.memoryBytes = 48/len(r.workers), 64<<20
		for _, node := range r.workers {
			r.process(node).kill()
			r.start(node)
		}
		r.during("its holders are cut off", func() {
			for r.sleep(from); r.now() < from+window; r.sleep(window/cuts - cutFor) {
				r.endure(cutFor, cut(r.holderOf(r.users[1])))
			}
		})
		for _, u := range r.users {
			u.cancel()
		}
		r.awaitCrawls()
		live := time.Duration(r.slots) * (time.Duration(len(r.workers))*window - cuts*cutFor)
		for _, u := range r.users {
			var got time.Duration
			for _, q := range r.web.requests() {
				if q.site == u.site {
					got += max(0, min(q.end, from+window)-max(q.start, from))
				}
			}
			part := got.Seconds() / (live.Seconds() * float64(u.spec.Weight) / float64(weights[0]+weights[1]+weights[2]))
			if t.Logf("the giant of weight %d had %.1f%% of its share", u.spec.Weight, 100*part); part < 0.9 {
				r.breach("the giant of weight %d had %.0f%% of its share", u.spec.Weight, 100*part)
			}
		}
	})
}
