package store

import (
	"os"
	"syscall"
)

// FreeBytes returns the room that is left on a folder's disk. It is not known for any other store, nor while the folder is away.
func FreeBytes(s Store) (free int64, known bool) {
	if f, isFolder := s.(*folder); isFolder && f.prove() == nil {
		free, _, known = f.room(f.root)
	}
	return free, known
}

// A sparingWriter writes a large object, and finds the disk full while there is still room for 16 more
// like it, or a tenth of the disk. A quota stops a tenant only after some seconds, and what it has
// fetched by then is still stored and sealed. That must not take the room for other crawls' commits.
// It looks before each write, since others fill the disk meanwhile.
type sparingWriter struct {
	folder     *folder
	file       *os.File
	size, left int64
}

func (w *sparingWriter) Write(p []byte) (int, error) {
	if free, total, known := w.folder.room(w.folder.root); known && free-w.left < min(16*w.size, total/10) {
		return 0, syscall.ENOSPC
	}
	w.left -= int64(len(p))
	return w.file.Write(p)
}
