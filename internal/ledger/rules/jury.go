package rules

// This file names the jury: see package wire/jury.

import (
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/sys/failpoint"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/jury"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// Juries returns the addresses of each jury on whose word a worker may be riding.
func (s *Workers) Juries() [][]string {
	return slices.DeleteFunc([][]string{s.jury.GetMembers(), s.jury.GetFormer()}, func(members []string) bool { return len(members) == 0 })
}

// KeepJury follows the workers that come and go. Only one former jury is remembered, so a change waits until nobody can ride on that.
func (s *Workers) KeepJury(t *Tx) {
	if len(s.jury.GetFormer()) > 0 && t.env.Now.Sub(s.juryChanged) < timing.RideFor {
		return
	}
	next := &wire.Jury{Members: s.chooseJury()}
	if !slices.Equal(next.Members, s.jury.GetMembers()) {
		next.Former = s.jury.GetMembers()
	} else if len(s.jury.GetFormer()) == 0 {
		return
	}
	t.depend(keyJury)
	t.put(keyJury, next)
}

// chooseJury takes the racks in turn.
func (s *Workers) chooseJury() (addresses []string) {
	var rounds [jury.Largest][]string
	taken := map[string]int{} // by rack
	for _, l := range s.newest {
		if round := taken[l.Lease.Rack]; l.Lease.Juror && round < len(rounds) {
			rounds[round] = append(rounds[round], l.Lease.Address)
			taken[l.Lease.Rack]++
		}
	}
	addresses = slices.Concat(rounds[:]...)
	addresses = addresses[:min(len(addresses), jury.Largest)]
	slices.Sort(addresses)
	if addresses = slices.Compact(addresses); len(addresses) < jury.Smallest { // A process that two leases name has one vote.
		return nil
	}
	return addresses
}

// juryFor returns the jurors that a renewal names. A restore keeps only a lease and a jury that the store has.
func (s *Workers) juryFor(lease *leaseState) []string {
	if lease == nil || !s.backup.Has(max(lease.begun, s.keys.stamps[keyJury].revision)) {
		return nil
	}
	return s.jury.GetMembers()
}

// mayRide reports whether a jury could still be keeping the lease's permit.
func (s *Workers) mayRide(lease *leaseState, now time.Time) bool {
	return len(s.Juries()) > 0 && now.Sub(lease.heard) < timing.RideFor
}

// LapsedUnlessRiding returns the leases whose permits only a jury can have kept through a swap of the coordinators' disks.
// That outlasts any lease but a starved worker's. One that has been renewed since may have ridden until then, whatever the jury says now.
func (s *Workers) LapsedUnlessRiding() (leases []string) {
	noJury := len(s.Juries()) == 0
	for id, lease := range s.leases {
		if !lease.isStarved() && (noJury || s.keys.stamps[keyRenewal+id].version == 0) {
			leases = append(leases, id)
		}
	}
	return leases
}

// Seized returns a time by which a crawl, or a part of it, was last taken from a lease that lived and did not let go.
// That worker may have missed it, and ride. It is zero if there is no jury.
func (s *Crawls) Seized(id string) (last time.Time) {
	if c := s.byID[id]; c != nil && len(s.workers.Juries()) > 0 && !failpoint.On("forget-seizures") {
		for _, p := range c.partitions() {
			if p.seized.After(last) {
				last = p.seized
			}
		}
	}
	return last
}

// StartedBy returns the versions of the assignments of a tenant's crawls that have had a holder, by id.
func (s *Crawls) StartedBy(tenant string) map[string]int64 {
	versions := map[string]int64{}
	for id, c := range s.byID {
		if c.record.GetTenant() == tenant && c.head.GetToken() > 0 && !c.isPart() {
			versions[id] = s.workers.version(c)
		}
	}
	return versions
}

// noteSeizure compares a crawl's next head with the one that it has. A holder lets go by a commit.
func (s *Crawls) noteSeizure(now time.Time, c *crawlState, head *wire.Head) {
	switch old := c.head; {
	case head == nil:
	case old == nil && head.Token > 1: // The State is being loaded.
		c.seized = wait.Earliest(time.Unix(head.HeldSince+1, 0), now)
	case old != nil && s.workers.leases[old.Holder] != nil && old.Holder != head.Holder && old.Position.GetSequence() == head.Position.GetSequence():
		c.seized = now
	}
}
