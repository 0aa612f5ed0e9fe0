// Package suffixes finds a host's registered domain by a copy of the public suffix list that never changes.
//
// A frontier's stored keys depend on the answers. With a newer list, a running crawl would not recognise some of the URLs
// that it has saved. For any other purpose use crawl.RegisteredDomain, which follows the present list.
//
// public_suffix_list.dat is the Public Suffix List (https://publicsuffix.org) of 9 February 2023, unchanged. It is the work of the
// Mozilla Foundation and its contributors, and is under the Mozilla Public License 2.0, as its first lines say.
package suffixes

import (
	"bytes"
	_ "embed"
	"strings"
	"sync"

	"golang.org/x/net/idna"
)

//go:embed public_suffix_list.dat
var list string

// A rule is what the list says of one name. A name that only ends longer rules has none of these.
type rule uint8

const (
	isSuffix    rule = 1 << iota // co.uk
	hasWildcard                  // ck, for *.ck
	isException                  // www.ck, for !www.ck
)

var rules = sync.OnceValue(func() map[string]rule {
	all := make(map[string]rule, 10_000)
	for line := range strings.Lines(list) {
		name, r := strings.TrimSpace(line), isSuffix
		if name == "" || strings.HasPrefix(name, "//") {
			continue
		}
		if rest, ok := strings.CutPrefix(name, "*."); ok {
			name, r = rest, hasWildcard
		} else if rest, ok := strings.CutPrefix(name, "!"); ok {
			name, r = rest, isException
		}
		name, _ = idna.Punycode.ToASCII(name) // This only encodes, so no table of Unicode can change it.
		for more := true; more; r = 0 {
			all[name] |= r
			_, name, more = strings.Cut(name, ".")
		}
	}
	return all
})

// Domain returns the end of a normalised host that is its registered domain, such as example.co.uk.
// An address, and a name that is a suffix itself, is a domain of its own. It does not allocate.
func Domain(host []byte) []byte {
	if host = bytes.TrimSuffix(host, []byte(".")); isAddress(host) {
		return host
	}
	labelBefore := func(start int) int { return bytes.LastIndexByte(host[:max(start-1, 0)], '.') + 1 }
	all, start := rules(), labelBefore(len(host)+1)
	for suffix, parent := start, rule(0); ; start = labelBefore(start) {
		r, listed := all[string(host[start:])]
		if r&isException != 0 {
			return host[start:]
		}
		if r&isSuffix != 0 || parent&hasWildcard != 0 {
			suffix = start
		}
		if parent = r; !listed || start == 0 {
			return host[labelBefore(suffix):]
		}
	}
}

// isAddress goes by the last label, as browsers do.
func isAddress(host []byte) bool {
	rest := host
	for len(rest) > 0 && rest[len(rest)-1]-'0' < 10 {
		rest = rest[:len(rest)-1]
	}
	return len(rest) == 0 || rest[len(rest)-1] == '.' || rest[0] == '['
}

// HasDomainsUnder reports whether a host that ends in this name may be of another registered domain, as under gov.uk or amazonaws.com.
func HasDomainsUnder(name []byte) bool {
	if name = bytes.TrimSuffix(name, []byte(".")); isAddress(name) {
		return false
	}
	all := rules()
	_, endsRule := all[string(name)]
	_, parent, hasParent := bytes.Cut(name, []byte("."))
	return endsRule || !hasParent || all[string(parent)]&hasWildcard != 0
}
