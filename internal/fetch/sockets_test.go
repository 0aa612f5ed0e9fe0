package fetch_test

import (
	"context"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/fetch"
)

func TestLackOfSocketsIsToldFromASitesFault(t *testing.T) {
	for _, c := range []struct {
		address string
		errno   syscall.Errno
		want    bool
	}{
		{"127.0.0.1:80", syscall.EADDRNOTAVAIL, true},
		{"127.0.0.1:80", syscall.EMFILE, true},
		{"127.0.0.1:80", syscall.ECONNREFUSED, false},
		{"[::1]:80", syscall.EADDRNOTAVAIL, false},
	} {
		client, err := fetch.NewClient(fetch.Config{
			ConnectTo: []string{"*.test=" + c.address}, SpoolDir: t.TempDir(),
			Dial: func(_ context.Context, network, address string) (net.Conn, error) {
				site, _ := net.ResolveTCPAddr(network, address)
				return nil, &net.OpError{Op: "dial", Net: network, Addr: site, Err: os.NewSyscallError("connect", c.errno)}
			},
		})
		if err != nil {
			t.Fatal(err)
		}
		_, err = client.Do(t.Context(), fetch.Request{URL: "http://a.test/", UserAgent: "test", Timeout: time.Minute, MaxBodyBytes: 1})
		if client.Close(); fetch.OutOfSockets(err) != c.want {
			t.Errorf("OutOfSockets(%v) is not %v", err, c.want)
		}
	}
}
