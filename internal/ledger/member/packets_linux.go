package member

import (
	"net"

	"golang.org/x/sys/unix"
)

// packets takes one for lost if it was sent again, unless the reader has said that it got both. A closed connection has none.
func (c raftConn) packets() (p packets) {
	if socket, err := c.Conn.(*net.TCPConn).SyscallConn(); err == nil {
		_ = socket.Control(func(fd uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				p = packets{sent: int64(info.Data_segs_out), lost: int64(info.Total_retrans) - int64(info.Dsack_dups), acked: int64(info.Bytes_acked), mending: info.Lost+info.Retrans > 0}
			}
		})
	}
	return p
}
