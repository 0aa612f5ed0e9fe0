// Package aside sets room on a disk aside for a file, without writing anything.
package aside

import (
	"io/fs"
	"syscall"

	"golang.org/x/sys/unix"
)

// Of returns the room that a file has. It counts blocks beyond its end too.
func Of(info fs.FileInfo) int64 {
	return max(info.Size(), 512*info.Sys().(*syscall.Stat_t).Blocks)
}

// Room returns how much of a path's disk is free, and its size.
func Room(path string) (free, total int64, known bool) {
	var disk unix.Statfs_t
	if unix.Statfs(path, &disk) != nil {
		return 0, 0, false
	}
	return int64(disk.Bavail) * int64(disk.Bsize), int64(disk.Blocks) * int64(disk.Bsize), true
}
