package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// makeDir makes one directory below the root. If the root's group may write, so it may here, whatever the umask: nodes may be different users.
func (f *folder) makeDir(path string) error {
	const groupWrites = 0o020
	root, err := os.Stat(f.root)
	if err != nil || root.Mode()&groupWrites == 0 {
		return os.Mkdir(path, dirMode)
	}
	if err := os.Mkdir(path, dirMode|groupWrites); err != nil {
		return err
	}
	return os.Chmod(path, dirMode|groupWrites|root.Mode()&fs.ModeSetgid)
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
