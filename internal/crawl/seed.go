package crawl

import (
	"fmt"
	"net/netip"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// A seed is an absolute URL or a bare name, and may end in a route.

// ErrLongSeed is ParseSeed's error for a URL that the trap rules would not let in.
var ErrLongSeed = fmt.Errorf("longer than %d bytes", MaxURLBytes)

// ParseSeed returns the normalised URL that is fetched first for a seed. Its errors are written for the user who gave it.
func ParseSeed(seed string) (string, error) { return parseSeed(seed, IsBareName(seed)) }

func parseSeed(seed string, isBare bool) (string, error) {
	absolute := seed
	if isBare {
		absolute = "https://" + seed
	}
	url, err := weburl.Normalize(absolute)
	if err != nil {
		return "", fmt.Errorf("%.100q is not an absolute http or https URL, like https://example.org/, nor a name like example.org", seed)
	}
	if len(url) > MaxURLBytes {
		return "", ErrLongSeed
	}
	return url, nil
}

// isName reports whether text is labels with dots between them. The last begins with a letter, so that a number or a date is no name.
func isName(text string) bool {
	var last string
	for label := range strings.SplitSeq(text, ".") {
		if last = label; label == "" || !isLabel(label) {
			return false
		}
	}
	first, size := utf8.DecodeRuneInString(last)
	return unicode.IsLetter(first) && len(last) > size
}

func isLabel(text string) bool {
	for i := range len(text) {
		if c := text[i]; c-'a' >= 26 && c-'0' >= 10 && c != '-' { // Those are nearly all, and need no look at Unicode's tables.
			return strings.TrimFunc(text[i:], isOfLabel) == ""
		}
	}
	return true
}

func isOfLabel(r rune) bool {
	return unicode.IsLetter(r) || unicode.IsDigit(r) || r == '-' || r == '_' || unicode.IsMark(r)
}

// IsBareName reports whether a seed lacks a scheme, as in example.org/news. It is then tried by https, and then by http.
// A name without a dot or a port is more likely a slip than a host.
func IsBareName(seed string) bool {
	if strings.HasPrefix(seed, "http://") || strings.HasPrefix(seed, "https://") {
		return false
	}
	if end := strings.IndexAny(seed, "/?#"); end >= 0 {
		seed = seed[:end]
	}
	host, port, hasPort := strings.Cut(seed, ":")
	if hasPort && (port == "" || strings.Trim(port, "0123456789") != "") {
		return false
	}
	if name := strings.TrimSuffix(host, "."); isName(name) {
		return hasPort || strings.Contains(name, ".")
	}
	_, err := netip.ParseAddr(host)
	return err == nil
}

// routeSpelling treats white space as a browser does.
var routeSpelling = strings.NewReplacer("\t", "", "\r", "", "\n", "", " ", "%20")

// SpellSeed returns a seed in the one spelling in which lists keep it: normalised, with its route, and still bare if it was.
func SpellSeed(seed string) (string, error) {
	isBare := IsBareName(seed)
	url, err := parseSeed(seed, isBare)
	if bare := strings.TrimPrefix(url, "https://"); isBare && (strings.TrimSuffix(bare, "/") == seed || IsBareName(bare)) {
		url = bare
	}
	_, route := SplitRoute(seed)
	route = routeSpelling.Replace(route)
	if err == nil && len(url)+len(route) > MaxURLBytes {
		err = ErrLongSeed
	}
	return url + route, err
}
