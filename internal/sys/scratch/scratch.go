// Package scratch makes files for what is too large for memory and need not last.
package scratch

import (
	"errors"
	"os"
)

// File returns an empty file that has no name, so that not even a crash leaves it
// behind. It lies in dir, or in the system's temporary directory if dir is empty.
func File(dir string) (*os.File, error) {
	if dir != "" {
		// A node's directory may be lost at any time, so it is not enough to make it once.
		if err := os.MkdirAll(dir, 0o700); err != nil {
			return nil, err
		}
	}
	file, err := os.CreateTemp(dir, "scratch-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
