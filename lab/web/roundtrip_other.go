//go:build !linux

package web

import "syscall"

func roundTripUS(syscall.RawConn) uint32 { return 0 }
