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
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/sys/wait"
)

// etcd bounds raft's log in entries, whatever their size. So a large write brings one entry that changes
// nothing for every bytesPerEntry, which makes that a bound in bytes: about 160 MiB of memory.
const bytesPerEntry = 32 << 10

// A proxy lets one client reach whichever identity's etcd server is serving. Calls fail while
// none is. Disconnecting waits for the open calls, which would otherwise run into a closed database.
type proxy struct {
	mu      sync.Mutex
	current *backend
}

// A backend is one identity's server, for as long as it serves.
type backend struct {
	ctx     context.Context
	cancel  context.CancelFunc
	calls   sync.WaitGroup
	kv      etcdserverpb.KVServer
	watcher *clientv3.Client
}

// An impatientKV gives a transaction up soon after a change of leader. One that was on its
// way to the old leader is never answered, and its lane would wait for the whole timeout.
type impatientKV struct {
	etcdserverpb.KVServer
	server *etcdserver.EtcdServer
}

func (k impatientKV) Txn(ctx context.Context, r *etcdserverpb.TxnRequest) (*etcdserverpb.TxnResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	changed := k.server.LeaderChangedNotify()
	go func() {
		select {
		case <-changed:
			wait.Sleep(ctx, pollInterval) // for those that the new leader does have
			cancel()
		case <-ctx.Done():
		}
	}()
	return k.KVServer.Txn(ctx, r)
}

func (p *proxy) client() *clientv3.Client {
	client := clientv3.NewCtxClient(context.Background())
	client.KV, client.Watcher = clientv3.NewKVFromKVClient(p, client), p
	return client
}

func (p *proxy) connect(server *etcdserver.EtcdServer) {
	b := &backend{kv: impatientKV{v3rpc.NewQuotaKVServer(server), server}, watcher: v3client.New(server)}
	b.ctx, b.cancel = context.WithCancel(context.Background())
	p.mu.Lock()
	defer p.mu.Unlock()
	p.current = b
}

func (p *proxy) disconnect() {
	p.mu.Lock()
	b := p.current
	p.current = nil
	p.mu.Unlock()
	if b != nil {
		b.cancel()
		b.calls.Wait()
		b.watcher.Close() // closes every watch
	}
}

// enter returns nil if no server is connected. Otherwise the caller owes calls.Done.
func (p *proxy) enter() *backend {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.current != nil {
		p.current.calls.Add(1)
	}
	return p.current
}

func forward[Request, Reply any](ctx context.Context, p *proxy, request Request,
	method func(etcdserverpb.KVServer, context.Context, Request) (*Reply, error),
) (*Reply, error) {
	b := p.enter()
	if b == nil {
		return nil, rpctypes.ErrGRPCNoLeader
	}
	defer b.calls.Done()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(b.ctx, cancel)()
	reply, err := method(b.kv, ctx, request)
	if err != nil && b.ctx.Err() != nil {
		err = rpctypes.ErrGRPCStopped // a write may still have landed
	}
	return reply, err
}

// These methods are etcdserverpb.KVClient.

func (p *proxy) Range(ctx context.Context, r *etcdserverpb.RangeRequest, _ ...grpc.CallOption) (*etcdserverpb.RangeResponse, error) {
	return forward(ctx, p, r, etcdserverpb.KVServer.Range)
}

func (p *proxy) Put(ctx context.Context, r *etcdserverpb.PutRequest, _ ...grpc.CallOption) (*etcdserverpb.PutResponse, error) {
	return forward(ctx, p, r, etcdserverpb.KVServer.Put)
}

func (p *proxy) DeleteRange(ctx context.Context, r *etcdserverpb.DeleteRangeRequest, _ ...grpc.CallOption) (*etcdserverpb.DeleteRangeResponse, error) {
	return forward(ctx, p, r, etcdserverpb.KVServer.DeleteRange)
}

// Txn pads the log as bytesPerEntry describes.
func (p *proxy) Txn(ctx context.Context, r *etcdserverpb.TxnRequest, _ ...grpc.CallOption) (*etcdserverpb.TxnResponse, error) {
	var padding sync.WaitGroup
	defer padding.Wait()
	for range proto.Size(r) / bytesPerEntry {
		padding.Go(func() { _, _ = p.DeleteRange(ctx, &etcdserverpb.DeleteRangeRequest{Key: []byte{0}}) }) // No such key exists.
	}
	return forward(ctx, p, r, etcdserverpb.KVServer.Txn)
}

func (p *proxy) Compact(ctx context.Context, r *etcdserverpb.CompactionRequest, _ ...grpc.CallOption) (*etcdserverpb.CompactionResponse, error) {
	return forward(ctx, p, r, etcdserverpb.KVServer.Compact)
}

func (p *proxy) RangeStream(context.Context, *etcdserverpb.RangeRequest, ...grpc.CallOption) (etcdserverpb.KV_RangeStreamClient, error) {
	return nil, status.Error(codes.Unimplemented, "read in pages instead")
}

// These are clientv3.Watcher.

func (p *proxy) Watch(ctx context.Context, key string, options ...clientv3.OpOption) clientv3.WatchChan {
	b := p.enter()
	if b == nil {
		closed := make(chan clientv3.WatchResponse)
		close(closed)
		return closed
	}
	b.calls.Done() // closing the watcher is what ends a watch
	return b.watcher.Watch(ctx, key, options...)
}

func (p *proxy) RequestProgress(ctx context.Context) error {
	b := p.enter()
	if b == nil {
		return rpctypes.ErrNoLeader
	}
	b.calls.Done()
	return b.watcher.RequestProgress(ctx)
}

func (p *proxy) Close() error { return nil }
