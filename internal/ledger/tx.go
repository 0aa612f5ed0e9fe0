package ledger

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

// tx is a decision in the making: it reads the mirror, and collects what the
// decision depends on and what it writes. It does not see its own writes.
type tx struct {
	*state
	ledger *Ledger
	now    time.Time
	txn    Txn
	placed map[*leaseState]placed // partitions that this decision has given out
	err    error
}

// update runs decide on the mirror, and has the KV check what it depended on and
// make its writes, until that succeeds. A decision that writes nothing is checked
// too, and so is an error from decide, which drops the writes: no answer rests on
// a stale mirror.
//
// A try whose outcome is unknown is followed by another, so decide must cope
// with finding its own work done. Afterwards the mirror includes the writes.
func (l *Ledger) update(ctx context.Context, lane *lane, decide func(*tx) error) error {
	if err := l.mirror.checkQuorum(); err != nil {
		return err
	}
	for {
		t := &tx{ledger: l}
		var verdict error
		l.mirror.view(func(s *state) {
			t.state, t.now = s, time.Now()
			verdict = decide(t)
		})
		if verdict = errors.Join(verdict, t.err); verdict != nil {
			t.txn.Then = nil
		}
		if len(t.txn.If)+len(t.txn.Then) == 0 {
			return verdict
		}
		held, err := lane.propose(ctx, t.txn)
		if held {
			return verdict
		}
		if err != nil && (!wait.Sleep(ctx, retryPause) || l.mirror.sync(ctx) != nil) {
			return err
		}
	}
}

// depend makes the decision stand only if key is still as the mirror has it.
func (t *tx) depend(key string) {
	t.txn.If = append(t.txn.If, Condition{Key: key, Revision: t.stamps[key].revision})
}

// tolerate is like depend, but lets the key have been written n more times.
func (t *tx) tolerate(key string, n int) {
	t.txn.If = append(t.txn.If, Condition{Key: key, VersionBelow: t.stamps[key].version + int64(n) + 1})
}

func (t *tx) put(key string, value proto.Message) {
	data, err := proto.Marshal(value)
	if err != nil {
		t.err = fmt.Errorf("encode key %s: %w", key, err)
	}
	t.txn.Then = append(t.txn.Then, Write{Key: key, Value: data})
}

func (t *tx) touch(key string)  { t.txn.Then = append(t.txn.Then, Write{Key: key}) }
func (t *tx) delete(key string) { t.txn.Then = append(t.txn.Then, Write{Key: key, Delete: true}) }

// crawl returns a crawl on which the decision now depends, or nil.
func (t *tx) crawl(id string) *crawlState {
	t.depend(keyHead + id)
	return t.crawls[id]
}

// lease returns a lease on which the decision now depends, or nil.
func (t *tx) lease(id string) *leaseState {
	t.depend(keyLease + id)
	return t.leases[id]
}

// tenant returns a tenant on which the decision now depends, or nil.
func (t *tx) tenant(name string) *wire.TenantRecord {
	t.depend(keyTenant + name)
	return t.tenants[name]
}

// putCrawl writes a record of the caller's own under a new version, and its head.
func (t *tx) putCrawl(id string, record *wire.CrawlRecord, head *wire.Head) {
	record.Version++
	t.put(keyCrawl+id, record)
	t.put(keyHead+id, head)
}

// copyHead returns a head that may be changed. It shares its position and its losses.
func copyHead(h *wire.Head) *wire.Head {
	return &wire.Head{
		Partition: h.Partition, Holder: h.Holder, Token: h.Token, Position: h.Position,
		SealedBytes: h.SealedBytes, SealedSpans: h.SealedSpans, SettledSequence: h.SettledSequence, Losses: h.Losses,
	}
}

// handOver gives a partition to a lease under a new token, or to nobody.
func handOver(head *wire.Head, to *leaseState) {
	head.Holder = ""
	if to != nil {
		head.Holder = to.Lease.Id
		head.Token++
	}
}
