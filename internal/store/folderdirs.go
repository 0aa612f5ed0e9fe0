package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// makeDir makes one directory below the root. If the root's group may read or write, so it may here, whatever the umask: nodes may be different users.
func (f *folder) makeDir(path string) error {
	const groupReads, groupWrites = 0o040, 0o020
	root, err := os.Stat(f.root)
	if err != nil || root.Mode()&(groupReads|groupWrites) == 0 {
		return os.Mkdir(path, dirMode)
	}
	mode := dirMode | root.Mode()&(groupWrites|fs.ModeSetgid)
	if err := os.Mkdir(path, mode); err != nil {
		return err
	}
	if made, err := os.Stat(path); err != nil || made.Mode()&mode == mode {
		return err
	}
	return os.Chmod(path, mode)
}

// makeDirs is makeDir for a whole path, which may exist.
func (f *folder) makeDirs(path string) error {
	err := f.makeDir(path)
	if errors.Is(err, fs.ErrNotExist) {
		if err = f.makeDirs(filepath.Dir(path)); err == nil {
			err = f.makeDir(path)
		}
	}
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	return err
}
