package fetch

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAResponseThatCrossedARequestIsNotItsAnswer(t *testing.T) {
	theirs := make(chan net.Conn, 2)
	s := &site{answer: func(conn net.Conn) { io.WriteString(conn, hello); theirs <- conn }}
	client, req := newClient(t, Config{}), Request{URL: s.listen(t)}
	mustFetch(t, client, req)
	ours, conn := client.idle.byAge.Front().Value.(*conn), <-theirs
	defer conn.Close()
	ours.stream = beforeWrite{ours.stream, func() {
		io.WriteString(conn, responseWith("extra"))
		dropAllAt(t, conn) // The request stays on its way.
	}}
	if _, err := client.Do(t.Context(), req); !errors.Is(err, ErrDropped) {
		t.Errorf("got %v", err)
	}
}

// A connection that is reset holds no port afterwards.
func TestAConnectionForWhichThePoolHasNoRoomIsReset(t *testing.T) {
	ended := make(chan error, 2)
	s := &site{answer: func(conn net.Conn) {
		io.WriteString(conn, hello)
		_, err := conn.Read(make([]byte, 1))
		ended <- err
	}}
	client, url := newClient(t, Config{MaxIdle: 1}), s.listen(t)
	for i := range 2 {
		mustFetch(t, client, Request{URL: url, UserAgent: fmt.Sprint("crawl/", i)})
	}
	if err := <-ended; !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the site saw %v", err)
	}
}

func TestARequestThatVanishesOnAKeptConnectionIsStuck(t *testing.T) {
	theirs := make(chan net.Conn, 2)
	s := &site{answer: func(conn net.Conn) { io.WriteString(conn, hello); theirs <- conn }}
	client, req := newClient(t, Config{}), Request{URL: s.listen(t)}
	mustFetch(t, client, req)
	conn := <-theirs
	defer conn.Close()
	dropAllAt(t, conn)
	ctx, cancel := context.WithCancel(t.Context())
	req.Stuck = cancel
	if _, err := client.Do(ctx, req); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

func dropAllAt(t *testing.T, conn net.Conn) {
	raw, _ := conn.(*net.TCPConn).SyscallConn()
	raw.Control(func(fd uintptr) {
		dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		if err := unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll); err != nil {
			t.Error(err)
		}
	})
}
