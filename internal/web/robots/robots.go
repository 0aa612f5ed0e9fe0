// Package robots reads robots.txt as RFC 9309 says, for the product token
// "fairshare", and also its Crawl-delay.
//
// A crawl holds rules for each of its hosts, so only the group that applies to
// us is kept: as one string, which takes a single pass to make and to search.
package robots

import (
	"strconv"
	"strings"
	"time"
)

// Token is the name by which a robots.txt addresses this crawler.
const Token = "fairshare"

// MaxBytes is how much of a file a caller should parse. The RFC asks for at least 500 KiB.
const MaxBytes = 512 << 10

const maxCrawlDelay = 60 * time.Second

const linesPerYield = 128

// The first byte of each line of Rules.lines.
const (
	allowMark    = '+'
	disallowMark = '-'
)

// Rules are what one robots.txt asks of us. They never change.
type Rules struct {
	lines string // a mark, a canonical pattern and a newline each
	delay time.Duration

	wildcards int // lines that have any, and so may search the whole of a URL
}

func newRules(lines string, delay time.Duration) *Rules {
	r := &Rules{lines: lines, delay: delay}
	for line := range strings.Lines(lines) {
		if strings.Contains(line, "*") {
			r.wildcards++
		}
	}
	return r
}

// AllowAll returns the rules of a site that has no robots.txt.
func AllowAll() *Rules { return &Rules{} }

// DenyAll returns the rules of a site whose robots.txt is unreachable.
func DenyAll() *Rules { return &Rules{lines: string(disallowMark) + "/\n"} }

// Allows reports whether a URL with this path and query may be fetched.
func (r *Rules) Allows(requestURI string) bool { return r.AllowsYielding(requestURI, nil) }

// Steps returns the most work that Allows may have with a path and query of this length. A step takes 10 to 20 ns.
// The worst file takes up to 0.4 s over one URL.
func (r *Rules) Steps(uriBytes int) int {
	return (len(r.lines) + r.wildcards*uriBytes) / 4
}

// AllowsYielding is Allows for a caller that shares its CPU. It calls yield now and then, unless that is nil.
func (r *Rules) AllowsYielding(requestURI string, yield func()) bool {
	if r.lines == "" || requestURI == "/robots.txt" {
		return true
	}
	uri := canonical(requestURI)
	plainer := withPlainQuery(uri)
	covers := func(pattern string) bool {
		return matches(pattern, uri) || len(plainer) < len(uri) && matches(pattern, plainer)
	}
	// The longest pattern that matches decides, and allow wins a tie.
	allowed, longest, read := true, 0, 0
	for line := range strings.Lines(r.lines) {
		if read++; yield != nil && read%linesPerYield == 0 {
			yield()
		}
		allows := line[0] == allowMark
		if (len(line) > longest || len(line) == longest && allows) && covers(line[1:len(line)-1]) {
			allowed, longest = allows, len(line)
		}
	}
	return allowed
}

// CrawlDelay returns the rest that the site asks for between requests, at most a minute.
func (r *Rules) CrawlDelay() time.Duration { return r.delay }

// Size returns roughly how many bytes of memory r holds.
func (r *Rules) Size() int { return 32 + len(r.lines) }

// Encode returns the rules in a form that costs next to nothing to read again: a
// line with the delay in milliseconds, and then the rules as they are held.
func (r *Rules) Encode() []byte {
	text := strconv.AppendInt(make([]byte, 0, 8+len(r.lines)), r.delay.Milliseconds(), 10)
	return append(append(text, '\n'), r.lines...)
}

// Decode reverses Encode. It reports false for anything that Encode cannot have made.
func Decode(encoded []byte) (*Rules, bool) {
	text := string(encoded)
	first, lines, _ := strings.Cut(text, "\n")
	milliseconds, err := strconv.ParseUint(first, 10, 32)
	if err != nil || !strings.HasSuffix(text, "\n") || strings.Contains(text, "\n\n") {
		return nil, false
	}
	return newRules(lines, time.Duration(milliseconds)*time.Millisecond), true
}

// matches reports whether a canonical pattern matches the start of uri. Taking
// the leftmost place for each piece between stars is never wrong, so no
// pattern can make it backtrack.
func matches(pattern, uri string) bool {
	pattern, anchored := strings.CutSuffix(pattern, "$")
	piece, pattern, more := strings.Cut(pattern, "*")
	uri, ok := strings.CutPrefix(uri, piece)
	for ok && more {
		if piece, pattern, more = strings.Cut(pattern, "*"); anchored && !more {
			return strings.HasSuffix(uri, piece)
		}
		_, uri, ok = strings.Cut(uri, piece)
	}
	return ok && (!anchored || uri == "")
}

// canonical gives each octet of literal text one spelling, so that patterns and
// URLs can be compared as bytes. It escapes '*' and '$', which leaves them free
// to mean something in a pattern.
func canonical(text string) string {
	return string(appendCanonical(make([]byte, 0, 128), text, false))
}

// withPlainQuery unescapes the colons and slashes in the query of a canonical URL or pattern. They separate nothing there,
// and section 2.2.2 has both spellings match. A pattern without a '?' may still mean a query, so URLs are tried in both.
func withPlainQuery(text string) string {
	path, query, _ := strings.Cut(text, "?")
	if !strings.Contains(query, "%") {
		return text
	}
	return path + "?" + strings.ReplaceAll(strings.ReplaceAll(query, "%3A", ":"), "%2F", "/")
}

func appendCanonical(out []byte, text string, keepStars bool) []byte {
	const hex = "0123456789ABCDEF"
	for i := 0; i < len(text); i++ {
		c := text[i]
		plain := c == '*' && keepStars || isPlain(c)
		if c == '%' && i+2 < len(text) {
			if n, err := strconv.ParseUint(text[i+1:i+3], 16, 8); err == nil {
				c, i = byte(n), i+2
				plain = isUnreserved(c)
			}
		}
		if plain {
			out = append(out, c)
		} else {
			out = append(out, '%', hex[c>>4], hex[c&15])
		}
	}
	return out
}

// isPlain reports whether c needs no escape. The apostrophe is escaped because
// a normalised query has it so.
func isPlain(c byte) bool {
	return isUnreserved(c) || c == '/' || strings.IndexByte("?&=:@!()+,;[]", c) >= 0
}

func isUnreserved(c byte) bool {
	return 'a' <= c|0x20 && c|0x20 <= 'z' || '0' <= c && c <= '9' || c == '-' || c == '.' || c == '_' || c == '~'
}
