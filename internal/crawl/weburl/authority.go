package weburl

import (
	"bytes"
	"strings"

	whatwg "github.com/nlnwa/whatwg-url/url"
)

// maxAuthorityBytes bounds the work that one reference can cause: the complete
// parser is quadratic in places. DNS names end at 253 bytes.
const maxAuthorityBytes = 1024

// appendAuthority appends the canonical [userinfo@]host[:port] to a scheme.
func (r *Resolver) appendAuthority(scheme, authority []byte) ([]byte, bool) {
	if len(authority) == 0 || len(authority) > maxAuthorityBytes {
		return scheme, false
	}
	host, port, hasPort := bytes.Cut(authority, []byte(":"))
	if isCanonicalHost(host) && (!hasPort || isCanonicalPort(port)) {
		return append(scheme, authority...), true
	}
	canonical := r.odd.normalize(append(scheme, authority...))
	return append(scheme[:0], canonical...), canonical != ""
}

// isCanonicalHost reports whether the standard certainly leaves host as it is.
func isCanonicalHost(host []byte) bool {
	label := 0
	for i, c := range host {
		switch {
		case 'a' <= c && c <= 'z', isDigit(c), c == '_':
		case c == '-' && string(host[label:i]) != "xn-": // Punycode has to be validated.
		case c == '.' && i > label:
			label = i + 1
		default:
			return false
		}
	}
	// A name whose last label is a number is an IPv4 address, in some spelling.
	return label < len(host) && (!isDigit(host[label]) || isDottedQuad(host))
}

func isDottedQuad(host []byte) bool {
	for range 3 {
		part, rest, _ := bytes.Cut(host, []byte("."))
		if !isDecimal(part, 255) {
			return false
		}
		host = rest
	}
	return isDecimal(host, 255)
}

func isCanonicalPort(port []byte) bool {
	return isDecimal(port, 65535) && string(port) != "80" && string(port) != "443"
}

// isDecimal reports whether digits is a number up to limit, without leading zeros.
func isDecimal(digits []byte, limit int) bool {
	n := 0
	for _, c := range digits {
		if n = n*10 + int(c-'0'); !isDigit(c) || n > limit {
			return false
		}
	}
	return len(digits) == 1 || len(digits) > 1 && digits[0] != '0'
}

// An oddAuthority asks the complete parser, and remembers the last answer: a
// page on an international domain tends to name it in every link.
type oddAuthority struct{ raw, canonical string }

// normalize returns the canonical form of scheme://authority, or "".
func (o *oddAuthority) normalize(raw []byte) string {
	if string(raw) == o.raw {
		return o.canonical
	}
	o.raw, o.canonical = string(raw), ""
	if url, err := whatwg.Parse(o.raw + "/"); err == nil && url.Hostname() != "" {
		if href := url.Href(true); len(href) <= maxAuthorityBytes {
			o.canonical = strings.TrimSuffix(href, "/")
		}
	}
	return o.canonical
}
