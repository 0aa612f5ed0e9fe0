package weburl

import (
	"bytes"
	"net/url"
	"strconv"
	"strings"
	"unicode/utf8"

	whatwg "github.com/nlnwa/whatwg-url/url"
	"golang.org/x/net/idna"
)

// These bound the work that one reference can cause. Punycode is quadratic, and DNS names end at 253 bytes.
const (
	maxAuthorityBytes = 1024
	maxNameRunes      = 254
)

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

// An oddAuthority remembers the last answer: a page on an international domain tends to name it in every link.
type oddAuthority struct{ raw, canonical string }

// normalize returns the canonical form of scheme://authority, or "".
func (o *oddAuthority) normalize(raw []byte) string {
	if string(raw) != o.raw {
		o.raw = string(raw)
		o.canonical = canonicalAuthority(o.raw)
		// Stored URLs are normalised again. No table of the library's may make one that it then refuses.
		if o.canonical != o.raw && (len(o.canonical) > maxAuthorityBytes || canonicalAuthority(o.canonical) != o.canonical) {
			o.canonical = ""
		}
	}
	return o.canonical
}

func canonicalAuthority(raw string) string {
	start := authorityStart(raw)
	at := max(start-1, strings.LastIndexByte(raw, '@'))
	host, port := raw[at+1:], ""
	if colon := strings.LastIndexByte(host, ':'); colon > strings.LastIndexByte(host, ']') {
		host, port = host[:colon], host[colon+1:]
	}
	number, err := strconv.ParseUint(port, 10, 16)
	if host = canonicalHost(host); host == "" || port != "" && err != nil {
		return ""
	}
	url := append(appendUserinfo([]byte(raw[:start]), raw[start:max(start, at)]), host...)
	if secure := start == len("https://"); port != "" && (number != 80 || secure) && (number != 443 || !secure) {
		url = strconv.AppendUint(append(url, ':'), number, 10)
	}
	return string(url)
}

func appendUserinfo(url []byte, userinfo string) []byte {
	user, password, _ := strings.Cut(userinfo, ":")
	url, _ = appendEscaped(url, []byte(user), &userinfoClass)
	if password != "" {
		url, _ = appendEscaped(append(url, ':'), []byte(password), &userinfoClass)
	}
	if user != "" || password != "" {
		url = append(url, '@')
	}
	return url
}

// names is the standard's "domain to ASCII". The complete parser's own is stricter, and refuses an underscore in an international name.
var names = idna.New(idna.MapForLookup(), idna.BidiRule(), idna.StrictDomainName(false), idna.CheckHyphens(false), idna.Transitional(false))

// canonicalHost returns "" if text is no host.
func canonicalHost(text string) string {
	if strings.HasPrefix(text, "[") {
		return canonicalAddress(text)
	}
	name, err := url.PathUnescape(text)
	if err != nil || !utf8.ValidString(name) {
		return ""
	}
	if lower := strings.ToLower(name); !strings.Contains(lower, "xn--") && utf8.RuneCountInString(name) == len(name) {
		name = lower
	} else if utf8.RuneCountInString(name) > maxNameRunes {
		return ""
	} else if name, err = names.ToASCII(name); err != nil {
		return ""
	}
	if strings.ContainsFunc(name, func(c rune) bool { return c <= ' ' || c > '~' || strings.ContainsRune(`#%/:<>?@[\]^|`, c) }) {
		return ""
	}
	if endsInNumber(name) {
		return canonicalAddress(name)
	}
	return name
}

func endsInNumber(name string) bool {
	name = strings.TrimSuffix(name, ".")
	last := name[strings.LastIndexByte(name, '.')+1:]
	if digits, hex := strings.CutPrefix(last, "0x"); hex {
		return strings.Trim(digits, "0123456789abcdef") == ""
	}
	return last != "" && strings.Trim(last, "0123456789") == ""
}

// canonicalAddress leaves the many spellings of IP addresses to the complete parser.
func canonicalAddress(text string) string {
	if len(text) > maxNameRunes {
		return ""
	}
	parsed, err := whatwg.Parse("http://" + text + "/")
	if err != nil || !parsed.IsIPv4() && !parsed.IsIPv6() || parsed.Port() != "" {
		return ""
	}
	return parsed.Hostname()
}
