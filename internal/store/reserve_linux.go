package store

import (
	"os"

	"golang.org/x/sys/unix"
)

// setAside gives a file room and leaves it empty, so that nothing is written, or copied into backups. ZFS and older NFS cannot.
func setAside(file *os.File, size int64) bool {
	if unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, size) != nil {
		return false
	}
	info, err := file.Stat()
	return err == nil && roomOf(info) >= size
}
