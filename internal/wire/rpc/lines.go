package rpc

// Nodes make the same few calls many times a second, and much of a call's cost is the opening and closing of its
// stream. So a stream that has carried a call stays open for the method's next. Such a stream is a line.
//
// A line carries one call at a time, and a call that finds none idle opens another. So no call waits behind another, and each
// keeps its own deadline. A call that fails or is given up takes its line with it, so a late reply never answers a later call.

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/encoding"
	protocodec "google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// maxIdleLines are kept for each method of a connection. Each costs the server a goroutine.
const maxIdleLines = 4

// lines is a connection whose unary calls go on lines.
type lines struct {
	*grpc.ClientConn

	mu   sync.Mutex
	idle map[string][]*line // by method
}

type line struct {
	stream grpc.ClientStream
	end    context.CancelFunc
}

func newLines(conn *grpc.ClientConn) *lines {
	return &lines{ClientConn: conn, idle: map[string][]*line{}}
}

// Invoke implements grpc.ClientConnInterface. Its options apply to a line that it opens, and stay with that.
func (l *lines) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	for ctx.Err() == nil {
		next := l.take(method)
		wasIdle := next != nil
		if !wasIdle {
			var err error
			if next, err = l.open(ctx, method, options); err != nil {
				return orGivenUp(ctx, err)
			}
		}
		untie := context.AfterFunc(ctx, next.end)
		err := next.stream.SendMsg(&timed{timeLeft(ctx), request.(proto.Message)})
		brokeWhileIdle := wasIdle && err == io.EOF // and has sent nothing
		if !brokeWhileIdle && (err == nil || err == io.EOF) {
			err = next.stream.RecvMsg(reply)
		}
		if !untie() || err != nil || !l.keep(method, next) {
			next.end()
		}
		if !brokeWhileIdle {
			return orGivenUp(ctx, err)
		}
	}
	return orGivenUp(ctx, ctx.Err())
}

// orGivenUp tells a caller whose context has ended just that, since its line knows only that it was cancelled.
func orGivenUp(ctx context.Context, err error) error {
	if err != nil && ctx.Err() != nil {
		return status.FromContextError(ctx.Err()).Err()
	}
	return err
}

func timeLeft(ctx context.Context) time.Duration {
	if deadline, ok := ctx.Deadline(); ok {
		return time.Until(deadline)
	}
	return math.MaxInt64
}

func (l *lines) open(call context.Context, method string, options []grpc.CallOption) (*line, error) {
	ctx, end := context.WithCancel(context.Background())
	defer context.AfterFunc(call, end)()
	stream, err := l.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method, append(options, grpc.ForceCodecV2(newLineCodec()))...)
	if err != nil {
		end()
		return nil, err
	}
	return &line{stream, end}, nil
}

func (l *lines) take(method string) *line {
	l.mu.Lock()
	defer l.mu.Unlock()
	idle := l.idle[method]
	if len(idle) == 0 {
		return nil
	}
	l.idle[method] = idle[:len(idle)-1]
	return idle[len(idle)-1]
}

func (l *lines) keep(method string, done *line) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.idle[method]) == maxIdleLines {
		return false
	}
	l.idle[method] = append(l.idle[method], done)
	return true
}

// RegisterService implements grpc.ServiceRegistrar. It serves each unary method on lines.
func (s *Server) RegisterService(service *grpc.ServiceDesc, impl any) {
	onLines := *service
	onLines.Methods, onLines.Streams = nil, slices.Clone(service.Streams)
	for _, method := range service.Methods {
		onLines.Streams = append(onLines.Streams, grpc.StreamDesc{
			StreamName: method.MethodName, ClientStreams: true, ServerStreams: true,
			Handler: func(impl any, stream grpc.ServerStream) error { return serveLine(impl, method.Handler, stream) },
		})
	}
	s.Server.RegisterService(&onLines, impl)
}

func serveLine(impl any, method grpc.MethodHandler, stream grpc.ServerStream) error {
	var call timed
	receive := func(request any) error {
		call.request = request.(proto.Message)
		return stream.RecvMsg(&call)
	}
	within := func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
		ctx, cancel := context.WithTimeout(ctx, call.timeout)
		defer cancel()
		if err := ctx.Err(); err != nil { // A caller that has just thawed sends before its timers fire.
			return nil, err
		}
		return handle(ctx, request)
	}
	for {
		reply, err := method(impl, stream.Context(), receive, within)
		if err == nil {
			err = stream.SendMsg(reply)
		}
		if err != nil {
			return err
		}
	}
}

// timed is a request on a line. Its timeout comes first, in eight bytes.
type timed struct {
	timeout time.Duration
	request proto.Message
}

// lineCodec is gRPC's own codec for all but those.
type lineCodec struct{ encoding.CodecV2 }

func newLineCodec() lineCodec { return lineCodec{encoding.GetCodecV2(protocodec.Name)} }

func (c lineCodec) Marshal(message any) (mem.BufferSlice, error) {
	t, isTimed := message.(*timed)
	if !isTimed {
		return c.CodecV2.Marshal(message)
	}
	body, err := c.CodecV2.Marshal(t.request)
	return append(mem.BufferSlice{mem.SliceBuffer(binary.BigEndian.AppendUint64(nil, uint64(t.timeout)))}, body...), err
}

func (c lineCodec) Unmarshal(data mem.BufferSlice, message any) error {
	t, isTimed := message.(*timed)
	if !isTimed {
		return c.CodecV2.Unmarshal(data, message)
	}
	buffer := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer buffer.Free()
	bytes := buffer.ReadOnlyData()
	if len(bytes) < 8 {
		return errors.New("the request lacks its timeout")
	}
	t.timeout = time.Duration(binary.BigEndian.Uint64(bytes))
	return proto.Unmarshal(bytes[8:], t.request)
}
