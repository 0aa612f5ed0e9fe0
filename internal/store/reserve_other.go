//go:build !linux

package store

import "os"

func setAside(*os.File, int64) bool { return false }
