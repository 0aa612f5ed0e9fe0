package suffixes

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
)

func TestTheListNeverChanges(t *testing.T) {
	if got := fmt.Sprintf("%x", sha256.Sum256([]byte(list))); got != "87d2e11f3602b504fc5dbea9218429a4ce3c0f62aa6ce7a1371024add024baed" {
		t.Errorf("The list has the digest %s. Put the old list back: running crawls would save pages twice.", got)
	}
}

func TestAHostHasItsRegisteredDomain(t *testing.T) {
	for host, want := range map[string]string{
		"example.org": "example.org", "a.b.example.org.": "example.org", "www.example.co.uk": "example.co.uk", "a.b.test": "b.test",
		"co.uk": "co.uk", "localhost": "localhost", "": "", "a.me.github.io": "me.github.io", "a.b.amazonaws.com": "amazonaws.com",
		"a.b.c.ck": "b.c.ck", "c.ck": "c.ck", "a.www.ck": "www.ck", "a.city.kobe.jp": "city.kobe.jp", "a.b.c.kobe.jp": "b.c.kobe.jp", "kobe.jp": "kobe.jp",
		"a.b.xn--55qx5d.cn": "b.xn--55qx5d.cn", "192.0.2.1": "192.0.2.1", "[::ffff:192.0.2.1]": "[::ffff:192.0.2.1]", "a.b.c1": "b.c1",
	} {
		if got := string(Domain([]byte(host))); got != want {
			t.Errorf("%q has the domain %q, want %q", host, got, want)
		}
	}
}

// slowDomain follows the list's own description, and tries every rule.
func slowDomain(host string) string {
	labels, longest := strings.Split(host, "."), 1
	for n := 1; n <= len(labels); n++ {
		name := strings.Join(labels[len(labels)-n:], ".")
		_, parent, _ := strings.Cut(name, ".")
		if strings.Contains(list, "\n!"+name+"\n") {
			return name
		} else if strings.Contains(list, "\n"+name+"\n") || strings.Contains(list, "\n*."+parent+"\n") {
			longest = n
		}
	}
	return strings.Join(labels[max(len(labels)-longest-1, 0):], ".")
}

func TestTheRulesWithWildcardsAndManyLabelsAreFollowed(t *testing.T) {
	for name, r := range rules() {
		if strings.Contains(name, "xn--") || r == isSuffix && strings.Count(name, ".") < 4 {
			continue
		}
		for _, host := range []string{name, "a." + name, "c.b.a." + name} {
			if got, want := string(Domain([]byte(host))), slowDomain(host); got != want {
				t.Errorf("%q has the domain %q, want %q", host, got, want)
			}
		}
	}
}

func FuzzADomainEndsItsHost(f *testing.F) {
	for _, host := range []string{"a.b.c.ck", "..", ".a", "a..b.", "[", "1"} {
		f.Add([]byte(host))
	}
	f.Fuzz(func(t *testing.T, host []byte) {
		if domain := Domain(host); !bytes.HasSuffix(bytes.TrimSuffix(host, []byte(".")), domain) {
			t.Errorf("%q has the domain %q", host, domain)
		}
	})
}
