package member

import (
	"context"
	"sync"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3client"
	"go.etcd.io/etcd/server/v3/etcdserver/api/v3rpc"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// door lets one client reach whichever identity is serving. It is shut while
// none is, and shutting it waits for the calls inside, which would otherwise
// run into a closed database.
type door struct {
	mu      sync.Mutex
	current *room
}

// room is one identity's time of service.
type room struct {
	ctx     context.Context
	cancel  context.CancelFunc
	calls   sync.WaitGroup
	kv      etcdserverpb.KVServer
	watcher *clientv3.Client
}

func (d *door) client() *clientv3.Client {
	client := clientv3.NewCtxClient(context.Background())
	client.KV, client.Watcher = clientv3.NewKVFromKVClient(d, client), d
	return client
}

func (d *door) open(server *etcdserver.EtcdServer) {
	r := &room{kv: v3rpc.NewQuotaKVServer(server), watcher: v3client.New(server)}
	r.ctx, r.cancel = context.WithCancel(context.Background())
	d.mu.Lock()
	defer d.mu.Unlock()
	d.current = r
}

func (d *door) shut() {
	d.mu.Lock()
	r := d.current
	d.current = nil
	d.mu.Unlock()
	if r != nil {
		r.cancel()
		r.calls.Wait()
		r.watcher.Close() // closes every watch
	}
}

// enter returns nil if the door is shut. Otherwise the caller owes calls.Done.
func (d *door) enter() *room {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.current != nil {
		d.current.calls.Add(1)
	}
	return d.current
}

func through[Request, Reply any](ctx context.Context, d *door, request Request,
	method func(etcdserverpb.KVServer, context.Context, Request) (*Reply, error),
) (*Reply, error) {
	r := d.enter()
	if r == nil {
		return nil, rpctypes.ErrGRPCNoLeader
	}
	defer r.calls.Done()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(r.ctx, cancel)()
	reply, err := method(r.kv, ctx, request)
	if err != nil && r.ctx.Err() != nil {
		err = rpctypes.ErrGRPCStopped // a write may still have landed
	}
	return reply, err
}

// These methods are etcdserverpb.KVClient.

func (d *door) Range(ctx context.Context, r *etcdserverpb.RangeRequest, _ ...grpc.CallOption) (*etcdserverpb.RangeResponse, error) {
	return through(ctx, d, r, etcdserverpb.KVServer.Range)
}

func (d *door) Put(ctx context.Context, r *etcdserverpb.PutRequest, _ ...grpc.CallOption) (*etcdserverpb.PutResponse, error) {
	return through(ctx, d, r, etcdserverpb.KVServer.Put)
}

func (d *door) DeleteRange(ctx context.Context, r *etcdserverpb.DeleteRangeRequest, _ ...grpc.CallOption) (*etcdserverpb.DeleteRangeResponse, error) {
	return through(ctx, d, r, etcdserverpb.KVServer.DeleteRange)
}

func (d *door) Txn(ctx context.Context, r *etcdserverpb.TxnRequest, _ ...grpc.CallOption) (*etcdserverpb.TxnResponse, error) {
	return through(ctx, d, r, etcdserverpb.KVServer.Txn)
}

func (d *door) Compact(ctx context.Context, r *etcdserverpb.CompactionRequest, _ ...grpc.CallOption) (*etcdserverpb.CompactionResponse, error) {
	return through(ctx, d, r, etcdserverpb.KVServer.Compact)
}

func (d *door) RangeStream(context.Context, *etcdserverpb.RangeRequest, ...grpc.CallOption) (etcdserverpb.KV_RangeStreamClient, error) {
	return nil, status.Error(codes.Unimplemented, "read in pages instead")
}

// These are clientv3.Watcher.

func (d *door) Watch(ctx context.Context, key string, options ...clientv3.OpOption) clientv3.WatchChan {
	r := d.enter()
	if r == nil {
		closed := make(chan clientv3.WatchResponse)
		close(closed)
		return closed
	}
	r.calls.Done() // closing the watcher is what ends a watch
	return r.watcher.Watch(ctx, key, options...)
}

func (d *door) RequestProgress(ctx context.Context) error {
	r := d.enter()
	if r == nil {
		return rpctypes.ErrNoLeader
	}
	r.calls.Done()
	return r.watcher.RequestProgress(ctx)
}

func (d *door) Close() error { return nil }
