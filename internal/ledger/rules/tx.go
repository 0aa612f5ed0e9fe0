package rules

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/wire"
)

// KeysPerTxn and HeadsPerTxn bound a transaction, and so the work that one conflict repeats.
const KeysPerTxn, HeadsPerTxn = 1024, 128

// maxInlineSpecBytes is far above a spec without patterns or headers.
const maxInlineSpecBytes = 4 << 10

// Env is what a decision takes from outside the ledger.
type Env struct {
	Now    time.Time
	Random *rand.Rand
	// Loads are the leader's latest figures, by lease: from 0 for an idle worker to 1 for one that is full, or math.MaxFloat64 for
	// one that the store fails, or infinite for one that cannot fetch.
	Loads map[string]float64
	// StoreCapacity is the room that the store has for all archives, in bytes. Zero means that it is not known.
	StoreCapacity int64
	// CapacityIsGiven tells the operator's figure from an estimate.
	CapacityIsGiven bool
	// Contended says that the decision has met conflicts, and should take no more than one thing.
	Contended bool
}

// A Tx is a decision in the making. It reads a State, and collects what the decision depends
// on and what it writes. It does not see its own writes. A decision whose outcome is
// unknown is made again, so each one copes with finding its own work done.
type Tx struct {
	*State
	env    Env
	txn    kv.Txn
	placed map[*leaseState]placed // partitions that this decision has given out
	bytes  int                    // of the values that it writes
	err    error

	repeats int64 // see Repeats
}

// Decide calls decide with a new Tx, and returns the transaction that it has built. If decide fails
// the writes must be dropped, but the error stands only if the conditions hold.
func (s *State) Decide(env Env, decide func(*Tx) error) (kv.Txn, error) {
	t := &Tx{State: s, env: env}
	err := decide(t)
	return t.txn, errors.Join(err, t.err)
}

// Full reports whether a decision on many things should leave the rest to another.
func (t *Tx) Full() bool { return t.bytes >= kv.BatchBytes || t.env.Contended && len(t.txn.Then) > 0 }

// depend makes the decision stand only if key is still as the mirror has it.
func (t *Tx) depend(key string) {
	t.txn.If = append(t.txn.If, kv.Condition{Key: key, Revision: t.stamps[key].revision})
}

// tolerate is like depend, but lets the key have been written n more times.
func (t *Tx) tolerate(key string, n int) {
	t.txn.If = append(t.txn.If, kv.Condition{Key: key, VersionBelow: t.stamps[key].version + int64(n) + 1})
}

func (t *Tx) put(key string, value proto.Message) {
	data, err := proto.Marshal(value)
	if err != nil {
		t.err = fmt.Errorf("encode key %s: %w", key, err)
	}
	t.putBytes(key, data)
}

func (t *Tx) putBytes(key string, data []byte) {
	t.txn.Then, t.bytes = append(t.txn.Then, kv.Write{Key: key, Value: data}), t.bytes+len(data)
}

func (t *Tx) touch(key string)  { t.txn.Then = append(t.txn.Then, kv.Write{Key: key}) }
func (t *Tx) delete(key string) { t.txn.Then = append(t.txn.Then, kv.Write{Key: key, Delete: true}) }

// crawl returns a crawl on which the decision now depends, or nil.
func (t *Tx) crawl(id string) *crawlState {
	t.depend(keyHead + id)
	return t.crawls[id]
}

// lease returns a lease on which the decision now depends, or nil.
func (t *Tx) lease(id string) *leaseState {
	t.depend(keyLease + id)
	return t.leases[id]
}

// tenant returns a tenant on which the decision now depends, or nil.
func (t *Tx) tenant(name string) *wire.TenantRecord {
	t.depend(keyTenant + name)
	return t.tenants[name]
}

// putCrawl writes a crawl's record, under a new version, its head, and whatever follows from a new state. The record must be a copy.
func (t *Tx) putCrawl(id string, record *wire.CrawlRecord, head *wire.Head) {
	record.Version++
	if crawl.State(record.State).Ended() {
		t.keepBounds(id, record)
	}
	head = unconcluded(record, head)
	t.putRecord(id, record)
	t.put(keyHead+id, head)
	old := t.crawls[id]
	var known crawl.State
	if old != nil {
		known = old.state()
		t.noteEnd(old, record, head)
	}
	if known == crawl.Finished && record.State != string(known) {
		known = t.takeFinishBack(old, record)
	}
	if record.State != string(known) {
		t.putEvent(id, record)
	}
	if old != nil && len(old.record.Orders) > 0 && old.record.Orders[0] != record.Orders[0] {
		t.noteRequest(olderChange(id, old.record.Orders[0]), record.Tenant, CrawlIDPrefix(t.env.Now))
	}
	if record.Schedule != "" && crawl.State(record.State).Ended() {
		t.noteRunEnded(id, record, head.Position)
	}
}

// putRecord keeps a spec that is or was large under a key of its own, which a change of state does not write.
func (t *Tx) putRecord(id string, record *wire.CrawlRecord) {
	if apart := t.stamps[keySpec+id].version > 0; apart || len(record.Spec) > maxInlineSpecBytes {
		if !apart || !bytes.Equal(record.Spec, t.crawls[id].specApart) {
			t.putBytes(keySpec+id, record.Spec)
		}
		defer func(spec []byte) { record.Spec = spec }(record.Spec)
		record.Spec = nil
	}
	t.put(keyCrawl+id, record)
}

// earlierRequest returns the id of what was made with an idempotency key, if there is one and it has been used.
func (t *Tx) earlierRequest(digest string) string {
	if digest != "" {
		t.depend(keyRequest + digest)
		t.repeats = max(t.repeats, t.stamps[keyRequest+digest].revision)
	}
	return t.MadeBy(digest)
}

// MadeBy returns the id of what a request has made, or "".
func (s *State) MadeBy(digest string) string { return s.requests[digest].GetCrawl() }

func (t *Tx) noteRequest(digest, tenant, id string) {
	if digest != "" {
		t.put(keyRequest+digest, &wire.RequestRecord{Crawl: id, Tenant: tenant})
	}
}

// AdoptRequest has a request that has made nothing stand for a crawl.
func (t *Tx) AdoptRequest(digest, tenant, id string) {
	if t.earlierRequest(digest) == "" {
		t.noteRequest(digest, tenant, id)
	}
}

// copyHead returns a head that may be changed. It shares its position, losses and gaps.
func copyHead(h *wire.Head) *wire.Head {
	head := &wire.Head{
		Partition: h.Partition, Holder: h.Holder, Token: h.Token, Position: h.Position,
		SealedBytes: h.SealedBytes, SealedSpans: h.SealedSpans, SettledSequence: h.SettledSequence, Losses: h.Losses, Gaps: h.Gaps, Slow: h.Slow,
		Standby: h.Standby, Copies: h.Copies, HeldSince: h.HeldSince, Unconcluded: h.Unconcluded, Counters: h.Counters, BacklogMark: h.BacklogMark,
	}
	head.ProtoReflect().SetUnknown(h.ProtoReflect().GetUnknown()) // in case a newer release has not raised wire.Format
	return head
}

// handOver gives a partition to a lease under a new token, or to nobody.
func (t *Tx) handOver(head *wire.Head, to *leaseState) {
	if to == nil {
		head.Holder, head.Standby = "", ""
		return
	}
	head.Holder, head.HeldSince = to.Lease.Id, t.env.Now.Unix()
	t.fence(head)
	if head.Standby != "" { // The store may be away, and then no commit would ask for one.
		t.nameStandby(head, "")
	}
}
