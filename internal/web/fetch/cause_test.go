package fetch

import (
	"context"
	"errors"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/dns/dnsmessage"
)

// serveDNS answers that "missing*" does not exist, fails for "broken*", and puts any
// other name at 127.0.0.1. It returns its address.
func serveDNS(t *testing.T) string {
	return serveDNSWith(t, func(m *dnsmessage.Message) {
		switch q := m.Questions[0]; {
		case strings.HasPrefix(q.Name.String(), "missing"):
			m.RCode = dnsmessage.RCodeNameError
		case strings.HasPrefix(q.Name.String(), "broken"):
			m.RCode = dnsmessage.RCodeServerFailure
		case q.Type == dnsmessage.TypeA:
			header := dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class}
			m.Answers = []dnsmessage.Resource{{Header: header, Body: &dnsmessage.AResource{A: [4]byte{127, 0, 0, 1}}}}
		}
	})
}

// serveDNSWith has a function turn each query into its answer.
func serveDNSWith(t *testing.T, answer func(*dnsmessage.Message)) string {
	socket, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { socket.Close() })
	go func() {
		for packet := make([]byte, 1500); ; {
			n, from, err := socket.ReadFrom(packet)
			var m dnsmessage.Message
			if err != nil || m.Unpack(packet[:n]) != nil {
				return
			}
			m.Response, m.RecursionAvailable = true, true
			answer(&m)
			reply, _ := m.Pack()
			socket.WriteTo(reply, from)
		}
	}()
	return socket.LocalAddr().String()
}

func TestAFailureSaysHowFarTheRequestGot(t *testing.T) {
	rude, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer rude.Close()
	go func() {
		for conn, err := rude.Accept(); err == nil; conn, err = rude.Accept() {
			conn.Close()
		}
	}()
	_, port, _ := net.SplitHostPort(rude.Addr().String())
	client := newClient(t, Config{Resolver: serveDNS(t)})
	for url, want := range map[string]Cause{
		"http://missing.test/":         NoSuchName,
		"http://broken.test/":          ResolverFailed,
		"http://a.test:1/":             NoAnswer,
		"http://a.test:" + port + "/":  BadAnswer,
		"https://a.test:" + port + "/": BadAnswer,
		"http://10.0.0.1/":             Local,
	} {
		if _, err := client.Do(t.Context(), Request{URL: url}); err == nil || CauseOf(err) != want {
			t.Errorf("%s: cause %v, want %v: %v", url, CauseOf(err), want, err)
		}
	}
	if _, err := NewClient(Config{Resolver: "127.0.0.1"}); err == nil {
		t.Error("a resolver without a port is accepted")
	}
}

func TestConnectingTakesTenSecondsAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := newClient(t, Config{Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}})
		began := time.Now()
		_, err := client.Do(t.Context(), Request{URL: "http://a.test/"})
		if took := time.Since(began); took != 10*time.Second || CauseOf(err) != NoAnswer {
			t.Errorf("after %v: %v", took, err)
		}
	})
}

func TestHalfAnAnswerFromDNSIsNotRemembered(t *testing.T) {
	for _, c := range []struct {
		failing    dnsmessage.Type
		has, first string
	}{
		{dnsmessage.TypeA, "8.8.8.8", ""},
		{dnsmessage.TypeA, "8.8.8.8 2606::1", ""},
		{dnsmessage.TypeAAAA, "2606::1", ""},
		{dnsmessage.TypeAAAA, "8.8.8.8 2606::1", "8.8.8.8"},
	} {
		var well atomic.Bool
		client := newClient(t, Config{Resolver: serveDNSWith(t, func(m *dnsmessage.Message) {
			q := m.Questions[0]
			if q.Type == c.failing && !well.Load() {
				m.RCode = dnsmessage.RCodeServerFailure
				return
			}
			header := dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class}
			for _, address := range addresses(c.has) {
				if address.Is4() && q.Type == dnsmessage.TypeA {
					m.Answers = append(m.Answers, dnsmessage.Resource{Header: header, Body: &dnsmessage.AResource{A: address.As4()}})
				} else if address.Is6() && q.Type == dnsmessage.TypeAAAA {
					m.Answers = append(m.Answers, dnsmessage.Resource{Header: header, Body: &dnsmessage.AAAAResource{AAAA: address.As16()}})
				}
			}
		})})
		got, err := client.dialer.resolve(t.Context(), "a.test")
		if !slices.Equal(got, addresses(c.first)) || err != nil && CauseOf(err) != ResolverFailed {
			t.Errorf("%v, at first: %v, %v", c, got, err)
		}
		well.Store(true)
		got, err = client.dialer.names.resolve(t.Context(), "a.test")
		for len(got) > 0 && errors.Is(err, context.Canceled) { // The machine stalled for longer than ipv6Grace.
			got, err = client.dialer.names.resolve(t.Context(), "a.test")
		}
		if !slices.Equal(got, addresses(c.has)) || err != nil {
			t.Errorf("%v, once DNS is well: %v, %v", c, got, err)
		}
	}
}

func TestARefusalDoesNotTellWhereAnInnerNameLeads(t *testing.T) {
	if _, err := dialled(t, Config{}, "http://db.inner.test/", "10.1.2.3"); !errors.Is(err, ErrRefused) || strings.Contains(err.Error(), "10.1.2.3") {
		t.Error(err)
	}
}

func TestANameWithAHyphenAtTheEndOfALabelIsLookedUp(t *testing.T) {
	client := newClient(t, Config{Resolver: serveDNSWith(t, func(m *dnsmessage.Message) {
		if q := m.Questions[0]; q.Type == dnsmessage.TypeA && !strings.Contains(q.Name.String(), "_") {
			m.Answers = []dnsmessage.Resource{{Header: dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class}, Body: &dnsmessage.AResource{A: [4]byte{8, 8, 8, 8}}}}
		}
	})})
	for _, host := range []string{"my-blog-.a.test", "-blog.a.test", "www.-.a.test."} {
		if got, err := client.dialer.resolve(t.Context(), host); !slices.Equal(got, addresses("8.8.8.8")) {
			t.Errorf("%s: %v, %v", host, got, err)
		}
	}
}

func TestManyFetchesReachAHostWhoseServersNeverAnswerForIPv6(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		names := newNameCache(byFamily(func(ctx context.Context, network, _ string) answer {
			if network == "ip6" {
				<-ctx.Done()
				return answer{err: ctx.Err()}
			}
			return answer{addresses: addresses("8.8.8.8")}
		}))
		var fetches sync.WaitGroup
		began := time.Now()
		for range 64 {
			fetches.Go(func() {
				if got, err := names.resolve(t.Context(), "a.test"); len(got) == 0 || time.Since(began) > ipv6Grace {
					t.Errorf("after %v: %v, %v", time.Since(began), got, err)
				}
			})
		}
		fetches.Wait()
	})
}
