package fetch

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func addresses(list string) (parsed []netip.Addr) {
	for address := range strings.FieldsSeq(list) {
		parsed = append(parsed, netip.MustParseAddr(address))
	}
	return parsed
}

func TestOnlyPublicOrAllowedAddressesPass(t *testing.T) {
	policy := newAddressPolicy([]netip.Prefix{netip.MustParsePrefix("10.1.0.0/16")})
	for want, list := range map[bool]string{
		false: "8.8.8.8 172.32.0.1 100.128.0.1 2606:4700::1 ::ffff:8.8.8.8 64:ff9b::808:808 10.1.2.3 ::ffff:10.1.2.3",
		true: `127.0.0.1 127.9.9.9 0.0.0.0 10.2.0.1 172.31.0.1 192.168.0.1 169.254.169.254 100.64.0.1 224.0.0.1 255.255.255.255
			:: ::1 fe80::1%eth0 fd00:ec2::254 ff02::1 ::ffff:127.0.0.1 ::7f00:1 64:ff9b::a9fe:a9fe 64:ff9b:1::1 2002:7f00:1:: 2001::1`,
	} {
		for _, address := range addresses(list) {
			if policy.refuses(address) != want {
				t.Errorf("refuses(%v) is not %v", address, want)
			}
		}
	}
}

// dialled returns the addresses that a fetch of url tries, none of which answers.
func dialled(t *testing.T, cfg Config, url, dnsAnswer string) (tried []string, err error) {
	client, err := NewClient(cfg)
	if err != nil {
		t.Fatal(err)
	}
	client.dialer.names.lookup = func(context.Context, string, string) answer { return answer{addresses: addresses(dnsAnswer)} }
	client.dialer.dial = func(_ context.Context, _, address string) (net.Conn, error) {
		tried = append(tried, address)
		return nil, errors.New("no answer")
	}
	_, err = client.Do(t.Context(), Request{URL: url})
	return tried, err
}

func TestAddressesAreCheckedAfterDNS(t *testing.T) {
	for _, c := range []struct{ url, dns, want string }{
		{"http://127.0.0.1/", "8.8.8.8", ""},
		{"http://[::1]:81/", "8.8.8.8", ""},
		{"http://a.test/", "10.0.0.1 ::ffff:127.0.0.1", ""},
		{"https://a.test/", "8.8.8.8 10.0.0.1 2606:4700::1", "8.8.8.8:443 [2606:4700::1]:443"},
		{"http://a.test/", "2606::1 2606::2 2606::3 8.8.8.8", "8.8.8.8:80 [2606::1]:80 [2606::2]:80 [2606::3]:80"},
		{"http://[2606:4700::1]:81/", "", "[2606:4700::1]:81"},
	} {
		tried, err := dialled(t, Config{}, c.url, c.dns)
		if strings.Join(tried, " ") != c.want || errors.Is(err, ErrRefused) != (c.want == "") {
			t.Errorf("%s at %s: tried %v: %v", c.url, c.dns, tried, err)
		}
	}
}

func TestConnectToGivesEachHostOneOfItsAddressesForGood(t *testing.T) {
	cfg := Config{ConnectTo: []string{"own.test=127.0.0.1:9", "*.TEST=127.0.0.1:1,127.0.0.1:2,127.0.0.1:3"}}
	used := map[string]bool{}
	for i := range 30 {
		first, _ := dialled(t, cfg, fmt.Sprintf("http://a.h%d.test/", i), "")
		second, _ := dialled(t, cfg, fmt.Sprintf("https://a.h%d.test:81/", i), "")
		if len(first) != 1 || !slices.Equal(first, second) {
			t.Fatalf("host %d went to %v, then to %v", i, first, second)
		}
		used[first[0]] = true
	}
	if own, _ := dialled(t, cfg, "http://own.test/", ""); len(used) != 3 || own[0] != "127.0.0.1:9" {
		t.Errorf("used %v and %v", used, own)
	}
	if _, err := dialled(t, cfg, "http://127.0.0.1:1/", ""); !errors.Is(err, ErrRefused) {
		t.Errorf("a URL may name the operator's address itself: %v", err)
	}
	for _, flag := range []string{"*.test", "=a:1", "[=a:1", "*.test=a", "*.test=a:1,", "*.test=a:99999"} {
		if _, err := NewClient(Config{ConnectTo: []string{flag}}); err == nil {
			t.Errorf("%q is accepted", flag)
		}
	}
}

// slowDNS takes a second to find a name or to miss "dead*", and never answers for "silent*".
func slowDNS(lookups *atomic.Int32) *nameCache {
	return newNameCache(func(ctx context.Context, _, host string) answer {
		lookups.Add(1)
		wait := time.After(time.Second)
		if strings.HasPrefix(host, "silent") {
			wait = nil
		}
		select {
		case <-wait:
		case <-ctx.Done():
			return answer{err: ctx.Err()}
		}
		if strings.HasPrefix(host, "dead") {
			return answer{err: &net.DNSError{IsNotFound: true}}
		}
		return answer{addresses: addresses("8.8.8.8"), ttl: time.Hour}
	})
}

func TestANameIsLookedUpOnceWhileItIsFresh(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for host, ttl := range map[string]time.Duration{"a.test": maxTTL, "dead.test": missingTTL} {
			var lookups atomic.Int32
			names := slowDNS(&lookups)
			for _, step := range []struct {
				after time.Duration
				want  int32
			}{{0, 1}, {ttl - time.Second, 1}, {time.Second, 2}} {
				time.Sleep(step.after)
				var fetches sync.WaitGroup
				for range 10 {
					fetches.Go(func() { names.resolve(t.Context(), host) })
				}
				if fetches.Wait(); lookups.Load() != step.want {
					t.Errorf("%s: %d lookups, want %d", host, lookups.Load(), step.want)
				}
			}
		}
	})
}

func TestOneFetchsTimeoutDoesNotFailAnothersLookup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		names := slowDNS(new(atomic.Int32))
		hasty, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		go names.resolve(hasty, "a.test")
		synctest.Wait()
		if _, err := names.resolve(t.Context(), "a.test"); err != nil {
			t.Error(err)
		}
	})
}

func TestDeadNamesNeitherDelayNorEvictLiveOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		names := slowDNS(new(atomic.Int32))
		names.resolve(t.Context(), "old.test")
		for i := range 200 {
			go names.resolve(t.Context(), fmt.Sprintf("silent%d.test", i))
		}
		for batch := range 10 {
			var fetches sync.WaitGroup
			for i := range maxCachedNames / 4 {
				fetches.Go(func() { names.resolve(t.Context(), fmt.Sprintf("dead%d-%d.test", batch, i)) })
			}
			fetches.Wait()
		}
		began := time.Now()
		names.resolve(t.Context(), "old.test")
		names.resolve(t.Context(), "new.test")
		if took := time.Since(began); took != time.Second || len(names.missing) > maxCachedNames {
			t.Errorf("one lookup's worth took %v; %d dead names are held", took, len(names.missing))
		}
	})
}

func TestAWithheldRequestDialsNotEvenAHostThatNeedsNoLookup(t *testing.T) {
	client := newClient(t, Config{Dial: func(_ context.Context, _, address string) (net.Conn, error) {
		t.Errorf("dialled %s", address)
		return nil, errors.New("no answer")
	}})
	if _, err := client.Do(t.Context(), Request{URL: "http://site.test/", Locate: true, Withhold: true}); !errors.Is(err, ErrWithheld) {
		t.Errorf("got %v", err)
	}
}
