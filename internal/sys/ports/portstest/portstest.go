// Package portstest gives tests addresses that no other test takes.
package portstest

import (
	"fmt"
	"testing"

	"github.com/harborlight/fairshare/internal/sys/ports"
)

// Coordinator returns a loopback address whose port, and the next three, are the test's until it ends.
func Coordinator(t testing.TB) string {
	t.Helper()
	r, err := ports.Reserve("127.0.0.1", 4)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(r.Release)
	return fmt.Sprint("127.0.0.1:", r.First)
}
