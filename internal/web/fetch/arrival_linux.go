package fetch

import (
	"io"
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// stamp returns nil unless the system notes when the socket's bytes arrive.
func stamp(socket net.Conn, raw syscall.RawConn) *stampedSocket {
	tcp, ok := socket.(*net.TCPConn)
	if !ok || raw == nil {
		return nil
	}
	var refused error
	enable := func(fd uintptr) { refused = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) }
	if raw.Control(enable) != nil || refused != nil {
		return nil
	}
	s := &stampedSocket{TCPConn: tcp, raw: raw}
	s.try = s.receive
	return s
}

// reading is the state of one Read. It is kept here so that a Read allocates nothing.
type reading struct {
	try     func(fd uintptr) bool
	into    unix.Iovec
	message unix.Msghdr
	control struct {
		unix.Cmsghdr
		at unix.Timespec
	}
	n     uintptr
	errno syscall.Errno
}

func (s *stampedSocket) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	s.into.Base = &p[0]
	s.into.SetLen(len(p))
	err := s.raw.Read(s.try)
	s.into.Base, s.arrived = nil, time.Time{}
	if failed, ok := err.(*net.OpError); ok {
		err = failed.Err
	}
	switch {
	case err != nil:
	case s.errno != 0:
		err = os.NewSyscallError("read", s.errno)
	case s.n == 0:
		return 0, io.EOF
	default:
		if s.message.Controllen > 0 && s.control.Level == unix.SOL_SOCKET && s.control.Type == unix.SCM_TIMESTAMPNS {
			s.arrived = time.Unix(s.control.at.Unix())
		}
		return int(s.n), nil
	}
	return 0, &net.OpError{Op: "read", Net: "tcp", Source: s.LocalAddr(), Addr: s.RemoteAddr(), Err: err} // as the socket's own Read would
}

// receive reports false if it must be called again once there is something to read.
func (s *stampedSocket) receive(fd uintptr) bool {
	for {
		s.message = unix.Msghdr{Iov: &s.into, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&s.control))}
		s.message.SetControllen(int(unsafe.Sizeof(s.control)))
		if s.n, _, s.errno = unix.Syscall(unix.SYS_RECVMSG, fd, uintptr(unsafe.Pointer(&s.message)), 0); s.errno != unix.EINTR {
			return s.errno != unix.EAGAIN
		}
	}
}
