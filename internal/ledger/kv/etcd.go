package kv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// Etcd is the KV of a real cluster. Its server must accept transactions of
// 4,096 operations and MaxTxnBytes of values, and compact its own history.
type Etcd struct {
	Client *clientv3.Client
	group  atomic.Uint64
}

var errOtherGroup = errors.New("the coordinators have convened again")

// Attach uses etcd's cluster ID, which is new at each bootstrap.
func (e *Etcd) Attach(ctx context.Context) (uint64, error) {
	reply, err := e.barrier(ctx)
	if err != nil {
		return 0, fmt.Errorf("etcd read: %w", err)
	}
	e.group.Store(reply.Header.ClusterId)
	return reply.Header.ClusterId, nil
}

// barrier is a linearizable read of a key that does not exist.
func (e *Etcd) barrier(ctx context.Context) (*clientv3.GetResponse, error) {
	return e.Client.Get(ctx, "barrier", clientv3.WithCountOnly())
}

func (e *Etcd) checkGroup(reply *etcdserverpb.ResponseHeader) error {
	if reply.GetClusterId() != e.group.Load() {
		return errOtherGroup
	}
	return nil
}

// Apply nests each Txn in one etcd transaction, which is one entry in the raft
// log. Nesting also keeps etcd from answering a Txn without writes from this
// member's possibly stale copy.
func (e *Etcd) Apply(ctx context.Context, batch []Txn) ([]bool, int64, error) {
	nested := make([]clientv3.Op, len(batch))
	for i, txn := range batch {
		nested[i] = etcdTxn(txn)
	}
	reply, err := e.Client.Txn(ctx).Then(nested...).Commit()
	if err != nil {
		return nil, 0, fmt.Errorf("etcd transaction: %w", err)
	}
	held := make([]bool, len(batch))
	for i, r := range reply.Responses {
		held[i] = r.GetResponseTxn().GetSucceeded()
	}
	return held, reply.Header.Revision, e.checkGroup(reply.Header)
}

func etcdTxn(txn Txn) clientv3.Op {
	compares := make([]clientv3.Cmp, len(txn.If))
	for i, c := range txn.If {
		if c.VersionBelow > 0 {
			compares[i] = clientv3.Compare(clientv3.Version(c.Key), "<", c.VersionBelow)
		} else {
			compares[i] = clientv3.Compare(clientv3.ModRevision(c.Key), "=", c.Revision)
		}
	}
	writes := make([]clientv3.Op, len(txn.Then))
	for i, w := range txn.Then {
		if w.Delete {
			writes[i] = clientv3.OpDelete(w.Key)
		} else {
			writes[i] = clientv3.OpPut(w.Key, string(withChecksum(w.Key, w.Value)))
		}
	}
	return clientv3.OpTxn(compares, writes, nil)
}

// Revision implements KV.
func (e *Etcd) Revision(ctx context.Context) (int64, error) {
	reply, err := e.barrier(ctx)
	if err != nil {
		return 0, fmt.Errorf("etcd read: %w", err)
	}
	return reply.Header.Revision, e.checkGroup(reply.Header)
}

// Snapshot reads in one call: the client is in-process, so no message limit
// applies, and pages could be compacted away before the last was read.
func (e *Etcd) Snapshot(ctx context.Context) ([]Entry, int64, error) {
	reply, err := e.Client.Get(ctx, "", clientv3.WithPrefix())
	if err != nil {
		return nil, 0, fmt.Errorf("etcd range: %w", err)
	}
	entries := make([]Entry, len(reply.Kvs))
	for i, kv := range reply.Kvs {
		if entries[i], err = etcdEntry(kv); err != nil {
			return nil, 0, err
		}
	}
	return entries, reply.Header.Revision, e.checkGroup(reply.Header)
}

// Watch covers every key, so that each revision reaches the watcher.
func (e *Etcd) Watch(ctx context.Context, after int64, deliver func([]Entry)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for reply := range e.Client.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithRev(after+1), clientv3.WithCreatedNotify()) {
		if reply.CompactRevision != 0 {
			return ErrCompacted
		}
		if err := cmp.Or(reply.Err(), e.checkGroup(reply.Header)); err != nil {
			return fmt.Errorf("etcd watch: %w", err)
		}
		if len(reply.Events) == 0 {
			continue
		}
		entries := make([]Entry, len(reply.Events))
		for i, event := range reply.Events {
			var err error
			if entries[i], err = etcdEntry(event.Kv); err != nil {
				return err
			}
		}
		deliver(entries)
	}
	return cmp.Or(ctx.Err(), errors.New("etcd ended the watch"))
}

func etcdEntry(kv *mvccpb.KeyValue) (Entry, error) {
	value, unchecked, err := CutChecksum(kv.Key, kv.Value)
	return Entry{Key: string(kv.Key), Value: value, Revision: kv.ModRevision, Version: kv.Version, Unchecked: unchecked && kv.Version > 0}, err
}
