package cli

// This file writes the user's files, none of which may be left damaged, whatever is interrupted or run twice.

import (
	"bufio"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"syscall"
)

// isStdout also knows other names for it, such as /dev/stdout. Nothing else may then be printed there.
func isStdout(path string) bool {
	named, err := os.Stat(path)
	stdout, _ := os.Stdout.Stat()
	return path == "-" || err == nil && named.Mode()&os.ModeDevice == 0 && os.SameFile(named, stdout)
}

// openOutput returns where to write, and for an ordinary file the step that gives
// it its name. A pipe or a device is written in place: renaming would replace it.
func openOutput(path, id string) (file *os.File, whole func() error, err error) {
	if isStdout(path) {
		return os.Stdout, nil, nil
	}
	old, err := os.Stat(path)
	if err == nil && !old.Mode().IsRegular() {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		return file, nil, err
	} else if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, nil, err
	}
	path = followLinks(path)
	file, err = openPart(path + "." + url.PathEscape(id) + ".part")
	if err == nil && old != nil {
		_ = file.Chmod(old.Mode().Perm() | 0o600) // not every file system has modes
	}
	return file, func() error {
		if err := file.Sync(); err != nil {
			return err
		}
		if err := os.Rename(file.Name(), path); err != nil {
			return err
		}
		// An embedded cluster's store is deleted next, so the new name must outlast a power cut.
		folder, _ := filepath.Split(path)
		if dir, err := os.Open(folder + "."); err == nil {
			_ = dir.Sync() // not every file system can
			dir.Close()
		}
		return nil
	}, err
}

// followLinks returns the name that a path leads to, even if no file has that yet. The links must not form a loop.
func followLinks(path string) string {
	for {
		target, err := os.Readlink(path)
		if err != nil {
			return path
		}
		if folder, _ := filepath.Split(path); !filepath.IsAbs(target) {
			target = folder + target // filepath.Join would take ".." the wrong way past a linked folder
		}
		path = target
	}
}

// openPart opens a partial download, and keeps others out of it until it is closed.
func openPart(name string) (*os.File, error) {
	file, err := os.OpenFile(name, os.O_RDWR|os.O_CREATE|syscall.O_NOFOLLOW, 0o666)
	if err != nil {
		return nil, err
	}
	// Any other error means a file system without locks, which is no reason to refuse a download.
	taken := errors.Is(syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB), syscall.EWOULDBLOCK)
	opened, _ := file.Stat()
	if named, _ := os.Stat(name); taken || !os.SameFile(opened, named) { // its last owner may just have renamed it
		file.Close()
		return nil, fmt.Errorf("another download is writing %s; wait for it, or choose another --output", name)
	}
	return file, nil
}

// soundBytes returns the length of the undamaged gzip members with which a file begins.
// After a power cut, what a file's length promises may not have reached the disk.
func soundBytes(file io.ReadSeeker) (n int64) {
	buffered := bufio.NewReaderSize(file, 256<<10)
	for member := new(gzip.Reader); member.Reset(buffered) == nil; {
		member.Multistream(false)
		if _, err := io.Copy(io.Discard, member); err != nil {
			break
		}
		read, err := file.Seek(0, io.SeekCurrent)
		if err != nil {
			break
		}
		n = read - int64(buffered.Buffered())
	}
	return n
}
