package server

import "golang.org/x/sys/unix"

// peerHasClosed asks the kernel, which knows that even while the peer's last bytes are unread.
func peerHasClosed(socket uintptr) bool {
	polled := []unix.PollFd{{Fd: int32(socket), Events: unix.POLLRDHUP}}
	for {
		if n, err := unix.Poll(polled, 0); err != unix.EINTR {
			return n > 0
		}
	}
}
