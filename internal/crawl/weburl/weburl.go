// Package weburl resolves and normalises http and https URLs as the WHATWG URL
// standard says, and drops their fragments.
//
// A crawler resolves far more URLs than it fetches, so the standard's rules for
// schemes, paths, queries and ordinary host names are applied here, to bytes,
// without allocating. Credentials and international names take a slower way. IPv6, and
// IPv4 in its odd spellings, go to a complete implementation, against which the rest is fuzzed.
//
// A normalised URL normalises to itself. It is printable ASCII and always has a path, so its parts can
// be cut out of it by looking for delimiters.
package weburl

import (
	"bytes"
	"encoding/base64"
	"errors"
	"fmt"
	"math/bits"
	neturl "net/url"
	"strings"
)

// ErrInvalid marks text that is not an absolute http or https URL.
var ErrInvalid = errors.New("not an absolute http or https URL")

// Normalize returns the canonical form of an absolute URL.
func Normalize(raw string) (string, error) {
	return Resolve("", raw)
}

// Resolve returns the normalised URL that ref means on the page at base, which
// is normalised or empty. For many references, use a Resolver.
func Resolve(base, ref string) (string, error) {
	room := append(make([]byte, 0, 2*(len(ref)+len(base))+8), ref...) // one allocation, for the reference, the base and most results
	r := Resolver{base: room[len(ref) : len(ref) : len(ref)+len(base)], url: room[len(ref)+len(base) : len(ref)+len(base)]}
	r.SetBase(base)
	url, ok := r.Resolve(room[:len(ref):len(ref)])
	if !ok {
		return "", fmt.Errorf("%.200q: %w", ref, ErrInvalid)
	}
	return string(url), nil
}

// Host returns a normalised URL's host name, without the port. An IPv6 address
// keeps its brackets.
func Host(url string) string {
	start, end, _ := hostBounds(url)
	return url[start:end]
}

// HostBytes is Host for a byte slice.
func HostBytes(url []byte) []byte {
	start, end, _ := hostBounds(url)
	return url[start:end]
}

// HostPort returns a normalised URL's host, with the port unless that is the default.
func HostPort(url string) string {
	start, _, path := hostBounds(url)
	return url[start:path]
}

// Origin returns scheme://host[:port] of a normalised URL, without credentials.
func Origin(url string) string {
	start, _, path := hostBounds(url)
	if scheme := authorityStart(url); start > scheme {
		return url[:scheme] + url[start:path]
	}
	return url[:path]
}

// RequestURI returns a normalised URL's path and query.
func RequestURI[T string | []byte](url T) T {
	_, _, path := hostBounds(url)
	return url[path:]
}

// Userinfo returns a normalised URL's user[:password], still percent-encoded.
func Userinfo(url string) string {
	start, _, _ := hostBounds(url)
	return strings.TrimSuffix(url[authorityStart(url):start], "@")
}

// Authorization returns the value of that header for a normalised URL's user and password, or "" if it has none.
func Authorization(url string) string {
	userinfo := Userinfo(url)
	if userinfo == "" {
		return ""
	}
	user, password, _ := strings.Cut(userinfo, ":")
	return "Basic " + base64.StdEncoding.EncodeToString([]byte(unescapeIfValid(user)+":"+unescapeIfValid(password)))
}

func unescapeIfValid(text string) string {
	if plain, err := neturl.PathUnescape(text); err == nil {
		return plain
	}
	return text
}

// Split returns a normalised URL's host name, its host[:port]/path, and its path.
func Split(url []byte) (host, hostAndPath, path []byte) {
	start, end, pathStart := hostBounds(url)
	if query := bytes.IndexByte(url[pathStart:], '?'); query >= 0 {
		url = url[:pathStart+query]
	}
	return url[start:end], url[start:], url[pathStart:]
}

func authorityStart[T string | []byte](url T) int {
	if len(url) > 4 && url[4] == 's' {
		return min(len(url), len("https://"))
	}
	return min(len(url), len("http://"))
}

// hostBounds returns where the host name starts and ends, and where the path starts.
func hostBounds[T string | []byte](url T) (start, end, path int) {
	start = authorityStart(url)
	end = -1
	path = start
	for ; path+8 <= len(url); path += 8 {
		if marks := endsOfName(Eight(url[path : path+8])); marks != 0 {
			path += bits.TrailingZeros64(marks) / 8
			break
		}
	}
	for ; path < len(url) && url[path] != '/'; path++ {
		switch url[path] {
		case ':':
			end = path
		case ']':
			end = -1
		case '@':
			start, end = path+1, -1
		}
	}
	if end < 0 {
		end = path
	}
	return start, end, path
}

// Eight returns the first eight bytes of a text as one number, so that they can be looked at together.
func Eight[T string | []byte](text T) uint64 {
	_ = text[7]
	return uint64(text[0]) | uint64(text[1])<<8 | uint64(text[2])<<16 | uint64(text[3])<<24 |
		uint64(text[4])<<32 | uint64(text[5])<<40 | uint64(text[6])<<48 | uint64(text[7])<<56
}

// These have the lowest and the highest bit of each byte.
const ones, tops = 0x0101010101010101, 0x8080808080808080

// below is not zero if one of eight bytes is less than limit, which is ASCII.
func below(eight, limit uint64) uint64 { return (eight - ones*limit) &^ eight & tops }

// endsOfName has its lowest bit in the first of eight bytes that ends a host's name or a user's. It is zero if none does.
func endsOfName(eight uint64) uint64 {
	return below(eight^ones*'/', 1) | below(eight^ones*':', 1) | below(eight^ones*'@', 1)
}
