package fetch

import (
	"context"
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/dns/dnsmessage"
)

func answerWithAddress(m *dnsmessage.Message, ttl uint32) {
	if q := m.Questions[0]; q.Type == dnsmessage.TypeA {
		header := dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class, TTL: ttl}
		m.Answers = append(m.Answers, dnsmessage.Resource{Header: header, Body: &dnsmessage.AResource{A: [4]byte{8, 8, 8, 8}}})
	}
}

// It runs itself again where /etc/resolv.conf has a search domain.
func TestNoSearchDomainStandsInForASite(t *testing.T) {
	const conf = "search library.test\noptions ndots:5\n"
	if now, _ := os.ReadFile("/etc/resolv.conf"); string(now) != conf {
		file := filepath.Join(t.TempDir(), "resolv.conf")
		within := func(command ...string) *exec.Cmd {
			return exec.Command("unshare", append([]string{"-rm", "sh", "-c", `mount --bind "$0" /etc/resolv.conf && "$@"`, file}, command...)...)
		}
		if err := errors.Join(os.WriteFile(file, []byte(conf), 0o644), within("true").Run()); err != nil {
			t.Skip("needs a mount namespace:", err)
		}
		if output, err := within(os.Args[0], "-test.run", "^"+t.Name()+"$").CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	lookup := byFamily(lookupAt(serveDNSWith(t, func(m *dnsmessage.Message) {
		if strings.HasSuffix(m.Questions[0].Name.String(), ".library.test.") {
			answerWithAddress(m, 60)
		} else {
			m.RCode = dnsmessage.RCodeNameError
		}
	})))
	for _, host := range []string{"www.gone.test", "gone", "gone-.test"} {
		if got := lookup(t.Context(), "ip", host); !hasNone(got.err) {
			t.Errorf("%s: %v, %v", host, got.addresses, got.err)
		}
	}
	if got := lookup(t.Context(), "ip", "localhost"); !slices.Contains(alternateFamilies(got.addresses), addresses("127.0.0.1")[0]) {
		t.Errorf("localhost: %v, %v", got.addresses, got.err)
	}
}

func TestALookupTellsTheShortestTimeToLive(t *testing.T) {
	lookup := byFamily(lookupAt(serveDNSWith(t, func(m *dnsmessage.Message) {
		answerWithAddress(m, 900)
		answerWithAddress(m, 70)
	})))
	if got := lookup(t.Context(), "ip", "a.test"); got.ttl != 70*time.Second {
		t.Errorf("got %v, %v", got.ttl, got.err)
	}
}

func TestAddressesAreKeptForTheirTimeToLiveWithinBounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for ttl, kept := range map[time.Duration]time.Duration{time.Second: 30 * time.Second, time.Minute: time.Minute, time.Hour: 5 * time.Minute} {
			var asked []time.Time
			names := newNameCache(func(context.Context, string, string) answer {
				asked = append(asked, time.Now())
				return answer{addresses: addresses("8.8.8.8"), ttl: ttl}
			})
			for ; len(asked) < 2; time.Sleep(time.Second) {
				names.resolve(t.Context(), "a.test")
			}
			if got := asked[1].Sub(asked[0]); got != kept {
				t.Errorf("a record of %v is kept for %v, want %v", ttl, got, kept)
			}
		}
	})
}

func TestAddressesThatFailAtOnceCostNoOtherItsTry(t *testing.T) {
	d := dialer{dial: func(_ context.Context, _, address string) (net.Conn, error) {
		switch {
		case address == "8.8.8.6:80":
			return new(net.TCPConn), nil
		case address[0] == '[':
			return nil, syscall.ENETUNREACH
		}
		return nil, syscall.ECONNREFUSED
	}}
	if _, err := d.openFirst(t.Context(), alternateFamilies(addresses("2606::1 8.8.8.1 8.8.8.2 8.8.8.3 8.8.8.4 8.8.8.5 8.8.8.6")), "80"); err != nil {
		t.Error(err)
	}
	for _, list := range []string{"8.8.8.1 2606::1", "2606::1 8.8.8.1"} {
		if _, err := d.openFirst(t.Context(), addresses(list), "80"); !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("%s: %v", list, err)
		}
	}
}
