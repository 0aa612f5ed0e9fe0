package ledger

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// LeaseTTL is the least time for which a lease outlives the sending of its
	// last acknowledged renewal.
	LeaseTTL = 3 * time.Second
	// watchWait leaves time to answer within the second that a Watch may last.
	watchWait = 900 * time.Millisecond
	// commitsPerSecond is what all crawls together are asked to keep to, so that the
	// ledger's cost stops growing with their number.
	commitsPerSecond = 4000
	// noNewsLife is for how long one barrier lets Watch say that there is no news.
	noNewsLife = 250 * time.Millisecond
)

// errDismissed is not an expiry: the lease stands for as long as it was promised.
var errDismissed = errors.New("the lease is not renewed, as its worker is out of touch with the leader")

// Renew creates or renews a lease, and records changes to it.
func (l *Ledger) Renew(ctx context.Context, request *wire.RenewRequest) (*wire.RenewReply, error) {
	lease := request.GetLease()
	if lease.GetId() == "" || lease.Slots <= 0 {
		return nil, fmt.Errorf("%w: a lease needs an id and slots", ErrMalformed)
	}
	reply := &wire.RenewReply{TtlMs: LeaseTTL.Milliseconds()}
	err := l.update(ctx, l.renewals, func(t *tx) error {
		known := t.lease(lease.Id)
		if reply.Expired = known == nil && (!request.First || t.hasEnded(lease.Id)); reply.Expired {
			return nil
		}
		if known != nil && known.Dismissed {
			return errDismissed
		}
		if known == nil {
			t.put(keyLease+lease.Id, &wire.LeaseRecord{Lease: lease, Serial: t.revision})
			if lease.Cell != nil {
				t.enterCell(lease)
			}
		} else if lease.Lending >= known.Lease.Lending && !proto.Equal(known.Lease, lease) {
			t.put(keyLease+lease.Id, &wire.LeaseRecord{Lease: lease, Serial: known.Serial, Barred: known.Barred})
		}
		t.touch(keyRenewal + lease.Id)
		return nil
	})
	if err != nil {
		return nil, err
	}
	l.mirror.view(func(s *state) {
		reply.LeaderAddress, reply.LeaderEpoch = s.leader.GetAddress(), s.stamps[keyLeader].revision
		reply.Generation = max(1, s.generations.GetCurrent())
		reply.RoundMs = int64(1000 * s.count("", crawl.Running) / commitsPerSecond)
		reply.Removed, reply.Newer = s.outdated(lease.Id, request.Held)
		reply.Replaced = s.leases[lease.Id] != nil && s.leases[lease.Id].replaced
	})
	return reply, nil
}

// outdated finds the assignments that a worker follows, and should not. The state must
// be newer than the worker's request, as it is after the renewal has been written.
func (s *state) outdated(lease string, followed map[string]*wire.AssignmentVersion) (removed []string, newer map[string]int64) {
	held, newer := s.held(lease), map[string]int64{}
	for id, known := range followed {
		if c := held[id]; c == nil || c.head.Token != known.Token {
			removed = append(removed, id)
		} else if s.version(c) > known.Version {
			newer[id] = s.version(c)
		}
	}
	return removed, newer
}

// Leave ends a lease. The leader finds holders for whatever it still held.
func (l *Ledger) Leave(ctx context.Context, request *wire.LeaveRequest) (*wire.LeaveReply, error) {
	reply := new(wire.LeaveReply)
	err := l.update(ctx, l.control, func(t *tx) error {
		known := t.lease(request.Lease)
		reply.Refused = request.UnlessLending && known != nil && known.Lease.Lending%2 == 1
		if !reply.Refused && !t.hasEnded(request.Lease) {
			t.endLease(request.Lease)
		}
		return nil
	})
	return reply, err
}

func (t *tx) hasEnded(lease string) bool {
	t.depend(keyEnded + lease)
	return !t.ended[lease].IsZero()
}

func (t *tx) endLease(id string) {
	t.delete(keyLease + id)
	t.delete(keyRenewal + id)
	t.touch(keyEnded + id)
}

// Watch waits until a worker's assignments differ from those that it knows, or
// for most of a second.
func (l *Ledger) Watch(ctx context.Context, request *wire.WatchRequest) (*wire.WatchReply, error) {
	if err := l.mirror.checkQuorum(); err != nil {
		return nil, err
	}
	timeout := time.NewTimer(watchWait)
	defer timeout.Stop()
	for waiting := true; waiting; {
		var changed broadcast
		var revision int64
		l.mirror.view(func(s *state) {
			changed, revision = s.leasesChanged, s.revision
			if lease := s.leases[request.Lease]; lease != nil {
				changed = lease.assigned
			}
			news, removed := s.differences(request)
			waiting = len(news)+len(removed) == 0
		})
		if waiting {
			select {
			case <-changed:
			case <-timeout.C:
				if l.mirror.confirmedSince(time.Now().Add(-noNewsLife)) {
					return &wire.WatchReply{Revision: revision}, nil
				}
				waiting = false
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
	}
	return l.assignments(ctx, request)
}

// assignments reads linearizably. A stale answer could hand a worker a crawl
// that it has just finished, and a coordinator that is cut off would otherwise
// keep saying that there is no news.
func (l *Ledger) assignments(ctx context.Context, request *wire.WatchRequest) (*wire.WatchReply, error) {
	var specs []crawl.Spec
	reply, err := read(ctx, l, func(s *state) (*wire.WatchReply, error) {
		news, removed := s.differences(request)
		reply := &wire.WatchReply{Revision: s.revision, Removed: removed}
		bytes := 0
		for _, c := range news {
			if bytes >= batchBytes {
				break // the next call brings the rest at once
			}
			bytes += len(c.record.Spec) + proto.Size(c.head) + seedBytes(c.seeds)
			specs = append(specs, s.boundSpec(c))
			reply.Changed = append(reply.Changed, &wire.Assignment{
				Crawl: c.id, Version: s.version(c), Run: c.state() == crawl.Running, Head: c.head,
				TrialMs:      max(0, time.Until(trialEnd(c.record.Suspicion)).Milliseconds()),
				QuarantineMs: QuarantineLeft(c.head, time.Now()).Milliseconds(),
			})
		}
		return reply, nil
	})
	for i := 0; err == nil && i < len(specs); i++ {
		reply.Changed[i].Spec, err = json.Marshal(specs[i])
	}
	return reply, err
}

func (s *state) differences(request *wire.WatchRequest) (news []*crawlState, removed []string) {
	var held map[string]*crawlState
	if s.leases[request.Lease] != nil {
		held = s.held(request.Lease)
	}
	for id, c := range held {
		if known := request.Known[id]; known.GetToken() != c.head.Token || known.GetVersion() != s.version(c) {
			news = append(news, c)
		}
	}
	for id := range request.Known {
		if held[id] == nil {
			removed = append(removed, id)
		}
	}
	return news, removed
}

// version is that of a crawl's assignment. The tenant's bounds are applied on
// the way out, so new bounds reach all its crawls without a write to each.
func (s *state) version(c *crawlState) int64 {
	return c.record.Version + s.tenants[c.record.Tenant].GetVersion()
}

func seedBytes(seeds []string) (n int) {
	for _, seed := range seeds {
		n += len(seed) + 4
	}
	return n
}

// Leases returns all leases as this coordinator knows them, and a channel that is
// closed when they change.
func (l *Ledger) Leases() (leases []*wire.LeaseRecord, changed <-chan struct{}) {
	l.mirror.view(func(s *state) {
		for _, lease := range s.leases {
			leases = append(leases, lease.LeaseRecord)
		}
		changed = s.leasesChanged
	})
	return leases, changed
}

// Holder says where a crawl's holder listens, and the crawl's token, as this coordinator
// knows them. The address is empty if there is no holder.
func (l *Ledger) Holder(id string) (address string, token int64) {
	l.mirror.view(func(s *state) {
		if c := s.crawls[id]; c != nil {
			if token = c.head.GetToken(); s.leases[c.head.GetHolder()] != nil {
				address = s.leases[c.head.Holder].Lease.Address
			}
		}
	})
	return address, token
}

// HeldBySilent counts the partitions of workers that have probably died.
func (l *Ledger) HeldBySilent() (n int) {
	l.mirror.view(func(s *state) {
		now := time.Now()
		for id, lease := range s.leases {
			if now.Sub(lease.heard) >= silence {
				n += len(s.held(id))
			}
		}
	})
	return n
}

// LastLeave returns a time no earlier than the end of any lease that this
// coordinator knows to have ended, or zero if none has for hours.
func (l *Ledger) LastLeave() (at time.Time) {
	l.mirror.view(func(s *state) { at = s.lastLeave })
	return at
}

// Cluster is the capacity that crawls share.
type Cluster struct {
	MaxRunning, Running, Queued int
	Workers                     []Worker // by name, each once
}

// Worker is the newest lease under a worker's name.
type Worker struct {
	*wire.LeaseRecord
	Partitions int
}

// Cluster describes the live workers.
func (l *Ledger) Cluster(ctx context.Context) (Cluster, error) {
	return read(ctx, l, func(s *state) (Cluster, error) {
		cluster := Cluster{MaxRunning: l.maxRunning(s), Running: s.count("", crawl.Running), Queued: s.count("", crawl.Queued)}
		for _, lease := range s.roster {
			cluster.Workers = append(cluster.Workers, Worker{lease.LeaseRecord, len(s.held(lease.Lease.Id))})
		}
		return cluster, nil
	})
}
