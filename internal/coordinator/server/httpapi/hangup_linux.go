package httpapi

import (
	"time"

	"golang.org/x/sys/unix"
)

// peerHasClosed asks the kernel, which knows that even while the peer's last bytes are unread.
func peerHasClosed(socket uintptr) bool {
	polled := []unix.PollFd{{Fd: int32(socket), Events: unix.POLLRDHUP}}
	for {
		if n, err := unix.Poll(polled, 0); err != unix.EINTR {
			return n > 0
		}
	}
}

// peerSilence is the time since the peer's last bytes reached this machine, however late they were read.
func peerSilence(socket uintptr) time.Duration {
	info, err := unix.GetsockoptTCPInfo(int(socket), unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return time.Duration(info.Last_data_recv) * time.Millisecond
}
