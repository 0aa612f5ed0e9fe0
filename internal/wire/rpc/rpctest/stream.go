package rpctest

import (
	"context"
	"io"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// A stream is a call with many messages. Each that the caller sends meets the hook, whose Fault also applies to the
// replies that follow. A message that is lost breaks the stream. While the stream is idle, the hook is asked
// about its last request again, as keepalive would probe a connection.
type stream struct {
	grpc.ClientStream // for the methods that no node uses

	conn     conn
	name     string
	ctx      context.Context // It ends with the stream, and its cause says why.
	end      context.CancelCauseFunc
	requests chan message
	replies  chan []byte
	started  bool
}

type message struct {
	body  []byte
	fault Fault
}

func (c conn) NewStream(ctx context.Context, _ *grpc.StreamDesc, name string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	s := &stream{conn: c, name: name, requests: make(chan message), replies: make(chan []byte, 1)}
	s.ctx, s.end = context.WithCancelCause(ctx)
	return s, nil
}

func (s *stream) SendMsg(request any) error {
	body, err := marshal(request)
	if err != nil {
		return err
	}
	call := Call{s.conn.from, s.conn.to, s.name, proto.Clone(request.(proto.Message))}
	m := message{body, s.conn.net.fault(call)}
	if m.fault.Refuse {
		s.end(s.conn.unavailable())
	} else if s.pass(m.fault.DropRequest, m.fault.Delay) && !s.started {
		if s.started = true; !s.conn.net.spawn(func() { s.serve(call) }) {
			s.end(s.conn.unavailable())
		}
	}
	select {
	case s.requests <- m:
		return nil
	case <-s.ctx.Done():
		return io.EOF // as gRPC does, whose RecvMsg then says why
	}
}

// pass reports whether a message arrives.
func (s *stream) pass(isLost bool, delay time.Duration) bool {
	if isLost {
		delay = silenceLimit
	}
	if !s.conn.net.sleep(s.ctx, delay) || isLost {
		s.end(s.conn.unavailable())
	}
	return s.ctx.Err() == nil
}

func (s *stream) RecvMsg(reply any) error {
	select {
	case body := <-s.replies:
		return proto.Unmarshal(body, reply.(proto.Message))
	case <-s.ctx.Done():
	}
	if len(s.replies) > 0 {
		return proto.Unmarshal(<-s.replies, reply.(proto.Message))
	}
	err := context.Cause(s.ctx)
	if _, isStatus := status.FromError(err); isStatus || err == io.EOF {
		return err
	}
	return status.FromContextError(err).Err()
}

// serve runs the handler, which outlives neither its server nor the stream's end for long.
func (s *stream) serve(first Call) {
	n := s.conn.net
	n.mu.Lock()
	server := n.servers[s.conn.to]
	var handle func(grpc.ServerStream) error
	if server != nil {
		handle = server.streams[s.name]
	}
	n.mu.Unlock()
	if handle == nil || server.ctx.Err() != nil {
		s.end(s.conn.unavailable())
		return
	}
	ctx, cancel := context.WithCancel(server.ctx) // not the caller's: its values do not cross the wire
	defer cancel()
	defer context.AfterFunc(s.ctx, cancel)()
	defer context.AfterFunc(server.ctx, func() { s.end(s.conn.unavailable()) })()
	n.spawn(func() {
		for n.sleep(s.ctx, silenceLimit) {
			if fault := n.fault(first); fault.Refuse || fault.DropRequest || fault.DropReply {
				s.end(s.conn.unavailable())
			}
		}
	})
	if err := handle(&servedStream{stream: s, ctx: ctx}); server.ctx.Err() != nil {
		s.end(s.conn.unavailable())
	} else if err != nil {
		s.end(status.Convert(err).Err())
	}
	s.end(io.EOF)
}

// A servedStream is a stream as its handler sees it.
type servedStream struct {
	grpc.ServerStream
	stream *stream
	ctx    context.Context
	fault  Fault // of the latest request
}

func (s *servedStream) Context() context.Context { return s.ctx }

func (s *servedStream) RecvMsg(request any) error {
	select {
	case m := <-s.stream.requests:
		s.fault = m.fault
		return proto.Unmarshal(m.body, request.(proto.Message))
	case <-s.ctx.Done():
		return status.FromContextError(s.ctx.Err()).Err()
	}
}

func (s *servedStream) SendMsg(reply any) error {
	body, err := marshal(reply)
	if err != nil {
		return err
	}
	if s.stream.pass(s.fault.DropReply, s.fault.ReplyDelay) && s.ctx.Err() == nil {
		select {
		case s.stream.replies <- body:
			return nil
		case <-s.ctx.Done():
		}
	}
	return s.stream.conn.unavailable()
}
