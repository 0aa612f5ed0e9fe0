package aside

import (
	"os"

	"golang.org/x/sys/unix"
)

// Set gives a file room for so many bytes and leaves its size, so that nothing is written, or copied into backups. ZFS and older NFS cannot.
func Set(file *os.File, size int64) bool {
	if unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, size) != nil {
		return false
	}
	info, err := file.Stat()
	return err == nil && Of(info) >= size
}
