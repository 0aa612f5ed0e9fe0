// Package rpctest is a network in one process, with faults to order. It uses no
// sockets, so whole clusters can run on it inside testing/synctest.
//
// It keeps what callers can tell about gRPC: messages are marshalled and
// bounded, errors arrive as statuses, deadlines reach the handler, and the
// handler runs on a goroutine of its own, which may outlive the call.
package rpctest

import (
	"context"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/wire/rpc"
)

// A caller without a deadline notices a lost message after this long, as
// keepalive would tell it on a real connection.
const silenceLimit = 15 * time.Second

// Call describes a call that is about to be sent.
type Call struct {
	From, To string
	Method   string        // as in rpc.Ledger_Commit_FullMethodName
	Request  proto.Message // not to be changed or kept
}

// Fault is what happens to a call. The zero value lets it through at once.
type Fault struct {
	Refuse      bool          // fail at once with codes.Unavailable
	Delay       time.Duration // of the request
	ReplyDelay  time.Duration
	DropRequest bool // the caller hears nothing
	DropReply   bool // the handler runs, and the caller hears nothing
	// Late delivers the request after Delay even if the caller has given up by
	// then, and the handler's context does not tell it so.
	Late bool
}

// Hook chooses each call's fault. It is called concurrently, by the callers.
type Hook func(Call) Fault

// Net connects servers and callers.
type Net struct {
	ctx    context.Context
	cancel context.CancelFunc
	calls  sync.WaitGroup

	mu      sync.Mutex
	hook    Hook
	servers map[string]*Server
}

// New returns a network without faults.
func New() *Net {
	n := &Net{servers: map[string]*Server{}}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	return n
}

// SetHook replaces the hook. Nil ends the faults.
func (n *Net) SetHook(hook Hook) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.hook = hook
}

// Close stops every server, drops what is on its way, and waits for the handlers.
func (n *Net) Close() {
	n.mu.Lock()
	n.cancel()
	n.mu.Unlock()
	n.calls.Wait()
}

// Server is a grpc.ServiceRegistrar at one address.
type Server struct {
	net     *Net
	ctx     context.Context
	cancel  context.CancelFunc
	methods map[string]method // guarded by net.mu, like streams
	streams map[string]func(grpc.ServerStream) error
}

type method func(ctx context.Context, decode func(any) error) (any, error)

// Listen returns a new server at an address, and stops any that was there.
func (n *Net) Listen(address string) *Server {
	s := &Server{net: n, methods: map[string]method{}, streams: map[string]func(grpc.ServerStream) error{}}
	s.ctx, s.cancel = context.WithCancel(n.ctx)
	n.mu.Lock()
	defer n.mu.Unlock()
	if old := n.servers[address]; old != nil {
		old.Stop()
	}
	n.servers[address] = s
	return s
}

// RegisterService implements grpc.ServiceRegistrar.
func (s *Server) RegisterService(service *grpc.ServiceDesc, impl any) {
	s.net.mu.Lock()
	defer s.net.mu.Unlock()
	for _, m := range service.Streams {
		s.streams["/"+service.ServiceName+"/"+m.StreamName] = func(stream grpc.ServerStream) error { return m.Handler(impl, stream) }
	}
	for _, m := range service.Methods {
		s.methods["/"+service.ServiceName+"/"+m.MethodName] = func(ctx context.Context, decode func(any) error) (any, error) {
			return m.Handler(impl, ctx, decode, nil)
		}
	}
}

// Stop acts like the death of the process: open calls and later ones fail with
// codes.Unavailable, and the handlers' contexts end.
func (s *Server) Stop() { s.cancel() }

// From returns the network as one caller sees it. Hooks see that name in Call.From.
func (n *Net) From(name string) rpc.Network { return conn{net: n, from: name} }

type conn struct {
	net      *Net
	from, to string
}

func (c conn) Conn(address string) grpc.ClientConnInterface { return conn{c.net, c.from, address} }

type answer struct {
	reply []byte
	err   error
}

func (c conn) Invoke(ctx context.Context, name string, request, reply any, _ ...grpc.CallOption) error {
	if ctx.Err() != nil {
		return status.FromContextError(ctx.Err()).Err()
	}
	body, err := marshal(request)
	if err != nil {
		return err
	}
	fault := c.net.fault(Call{c.from, c.to, name, request.(proto.Message)})
	if fault.Refuse {
		return c.unavailable()
	}
	answers := make(chan answer, 1)
	if !c.net.spawn(func() { answers <- c.travel(ctx, name, body, fault) }) {
		return c.unavailable()
	}
	select {
	case a := <-answers:
		if ctx.Err() != nil {
			break
		}
		if a.err != nil {
			return a.err
		}
		return proto.Unmarshal(a.reply, reply.(proto.Message))
	case <-ctx.Done():
	}
	return status.FromContextError(ctx.Err()).Err()
}

func (n *Net) fault(call Call) Fault {
	n.mu.Lock()
	hook := n.hook
	n.mu.Unlock()
	if hook == nil {
		return Fault{}
	}
	return hook(call)
}

func (n *Net) spawn(f func()) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.ctx.Err() != nil {
		return false
	}
	n.calls.Go(f)
	return true
}

// travel takes a request to its server and the answer back.
func (c conn) travel(caller context.Context, name string, body []byte, fault Fault) answer {
	request := caller
	if fault.Late {
		request = context.Background()
	}
	if !fault.DropRequest && c.net.sleep(request, fault.Delay) {
		a := c.serve(request, name, body)
		if !fault.DropReply && c.net.sleep(caller, fault.ReplyDelay) {
			return a
		}
	}
	c.net.sleep(caller, silenceLimit)
	return answer{err: c.unavailable()}
}

// sleep reports whether d passed before the context or the network ended.
func (n *Net) sleep(ctx context.Context, d time.Duration) bool {
	if d <= 0 {
		return true
	}
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
	case <-n.ctx.Done():
	}
	return false
}

// serve runs the handler. Unlike a real server it lets a panic through, to fail the test.
func (c conn) serve(caller context.Context, name string, body []byte) answer {
	c.net.mu.Lock()
	server := c.net.servers[c.to]
	var handle method
	if server != nil {
		handle = server.methods[name]
	}
	c.net.mu.Unlock()
	if server == nil || server.ctx.Err() != nil {
		return answer{err: c.unavailable()}
	}
	if handle == nil {
		return answer{err: status.Errorf(codes.Unimplemented, "%s does not serve %s", c.to, name)}
	}

	ctx, cancel := context.WithCancel(server.ctx) // not the caller's: its values do not cross the wire
	defer cancel()
	defer context.AfterFunc(caller, cancel)()
	if deadline, ok := caller.Deadline(); ok {
		var release context.CancelFunc
		ctx, release = context.WithDeadline(ctx, deadline)
		defer release()
	}
	answers := make(chan answer, 1)
	c.net.spawn(func() { answers <- run(ctx, handle, body) })
	select {
	case a := <-answers:
		if server.ctx.Err() == nil {
			return a
		}
	case <-server.ctx.Done():
	}
	return answer{err: c.unavailable()}
}

func run(ctx context.Context, handle method, body []byte) answer {
	reply, err := handle(ctx, func(request any) error { return proto.Unmarshal(body, request.(proto.Message)) })
	if err == nil {
		data, err := marshal(reply)
		return answer{data, err}
	}
	s, ok := status.FromError(err)
	if !ok {
		s = status.FromContextError(err)
	}
	return answer{err: s.Err()}
}

func marshal(message any) ([]byte, error) {
	data, err := proto.Marshal(message.(proto.Message))
	if err != nil {
		return nil, status.Error(codes.Internal, err.Error())
	}
	if len(data) > rpc.MaxMessageBytes {
		return nil, status.Errorf(codes.ResourceExhausted, "message of %d bytes", len(data))
	}
	return data, nil
}

func (c conn) unavailable() error {
	return status.Errorf(codes.Unavailable, "%s cannot reach %s", c.from, c.to)
}
