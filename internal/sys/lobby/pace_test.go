package lobby

import (
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

type caller struct {
	net.Conn
	from net.IP
}

func (c caller) RemoteAddr() net.Addr { return &net.TCPAddr{IP: c.from} }

func TestAFloodGetsFewHandshakesAndDelaysNoQuietAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const perSecond, seconds = 100, 10
		var served atomic.Int64
		config := PaceHandshakes(&tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			served.Add(1)
			return nil, net.ErrClosed // which spares the test the handshake itself
		}}, perSecond)
		greet := func(address byte) time.Duration {
			began := time.Now()
			ours, theirs := net.Pipe()
			defer ours.Close()
			go tls.Server(caller{theirs, net.IPv4(192, 0, 2, address)}, config).Handshake()
			_ = tls.Client(ours, &tls.Config{ServerName: "a", CurvePreferences: []tls.CurveID{tls.X25519}}).Handshake()
			return time.Since(began)
		}
		var flood sync.WaitGroup
		for range 8 {
			flood.Go(func() {
				for began := time.Now(); time.Since(began) < seconds*time.Second; time.Sleep(time.Millisecond) {
					greet(1)
				}
			})
		}
		time.Sleep(seconds * time.Second / 2)
		if waited := min(greet(2), greet(3), greet(4), greet(5)); waited > 0 { // One of them may share the flood's limiter.
			t.Errorf("another address waited for %v", waited)
		}
		flood.Wait()
		if most := int64((5+seconds+1)*perSecond + quietBurst + seconds*quietPerSecond); served.Load() > most || served.Load() < seconds*perSecond {
			t.Errorf("%d handshakes were begun, where %d are allowed", served.Load(), most)
		}
	})
}
