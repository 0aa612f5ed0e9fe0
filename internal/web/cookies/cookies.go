// Package cookies keeps the cookies of one crawl, as RFC 6265 says.
//
// The crawl's holder has the Jar, and decides which request gets which cookies. Each result brings back those
// that its response set, from whichever worker, and they are committed with it.
//
// The standard library's jar would not do: it has no bound, and cannot be stored or sent.
package cookies

import (
	"cmp"
	"errors"
	"iter"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/net/publicsuffix"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	maxListBytes = 8 << 10 // many servers refuse a longer header
	cookieBytes  = 64      // what a cookie counts for beside its text

	maxLifetime = 400 * 24 * time.Hour // as in browsers
)

// siteOf returns the widest domain for which a host may set cookies.
func siteOf(host string) string {
	if _, err := netip.ParseAddr(strings.Trim(host, "[]")); err == nil {
		return host
	}
	site, _ := publicsuffix.EffectiveTLDPlusOne(host) // It fails for a suffix, such as localhost.
	return cmp.Or(site, host)
}

func within(host, domain string) bool { return host == domain || strings.HasSuffix(host, "."+domain) }

func size(c *wire.Cookie) int {
	return cookieBytes + len(c.Name) + sentBytes(c.Value) + len(c.Domain) + len(c.Path)
}

// Parse reads the Set-Cookie headers of a response, as far as they fit in a List. It leaves out
// those that are malformed, or meant for another site. One that deletes a cookie has expired.
func Parse(now time.Time, url string, headers iter.Seq[string]) (set List) {
	room := maxListBytes
	for header := range headers {
		if room < cookieBytes {
			break // A hostile response has thousands.
		}
		if c := parse(now, url, header); c != nil && size(c) <= room {
			set, room = append(set, c), room-size(c)
		} else {
			room -= cookieBytes
		}
	}
	return set
}

// Overflow reports whether Parse lacks room for some.
func Overflow(now time.Time, url string, headers iter.Seq[string]) bool {
	room := maxListBytes
	for header := range headers {
		if room -= size(cmp.Or(parse(now, url, header), new(wire.Cookie))); room < 0 {
			return true
		}
	}
	return false
}

// parse follows RFC 6265bis. Package net/http refuses names, values and dates that sites use and browsers take.
func parse(now time.Time, url, header string) *wire.Cookie {
	pair, rest, _ := strings.Cut(header, ";")
	if !strings.Contains(pair, "=") {
		pair = "=" + pair // It is a value without a name.
	}
	name, value := cutPair(pair)
	if name+value == "" || hasControl(name+value) {
		return nil
	}
	a, host := parseAttributes(now, rest), weburl.Host(url)
	if a.domain != "" && (!within(host, a.domain) || !within(a.domain, siteOf(host))) {
		return nil
	}
	if !strings.HasPrefix(a.path, "/") || !utf8.ValidString(a.path) {
		path := pathOf(url)
		a.path = path[:max(strings.LastIndexByte(path, '/'), 1)]
	}
	// Cloning the parts lets go of the response's header, however long that is.
	c := &wire.Cookie{
		Name: pack(name), Value: pack(value), Path: strings.Clone(a.path),
		Domain: strings.Clone(cmp.Or(a.domain, host)), HostOnly: a.domain == "", Secure: a.secure,
	}
	if a.lifetime > 0 { // Otherwise it expired at time zero, which no worker's clock will dispute.
		c.ExpiresUnix = now.Add(min(a.lifetime, maxLifetime)).Unix()
	}
	return c
}

type attributes struct {
	domain, path string
	secure       bool
	lifetime     time.Duration
}

func parseAttributes(now time.Time, text string) attributes {
	a, hasMaxAge := attributes{lifetime: maxLifetime}, false
	for attribute := range strings.SplitSeq(text, ";") {
		switch name, value := cutPair(attribute); strings.ToLower(name) {
		case "domain":
			a.domain = strings.ToLower(strings.TrimPrefix(value, "."))
		case "path":
			a.path = value
		case "secure":
			a.secure = true
		case "expires":
			if date, ok := parseDate(value); ok && !hasMaxAge {
				a.lifetime = date.Sub(now)
			}
		case "max-age":
			if seconds, err := strconv.ParseInt(value, 10, 32); err == nil || errors.Is(err, strconv.ErrRange) {
				a.lifetime, hasMaxAge = time.Duration(seconds)*time.Second, true
			}
		}
	}
	return a
}

func cutPair(text string) (name, value string) {
	name, value, _ = strings.Cut(text, "=")
	return strings.Trim(name, " \t\r"), strings.Trim(value, " \t\r")
}

// hasControl reports whether s has a character that no request may carry.
func hasControl(s string) bool {
	return strings.ContainsFunc(s, func(r rune) bool { return r < ' ' || r == 0x7f })
}

func pathOf(url string) string {
	path, _, _ := strings.Cut(weburl.RequestURI(url), "?")
	return path
}

// A List is cookies of one site, or of one chain of redirects, oldest first. Neither it nor its cookies are ever changed, so goroutines may share it.
type List []*wire.Cookie

// Size returns roughly how many bytes the list takes.
func (l List) Size() (bytes int) {
	for _, c := range l {
		bytes += size(c)
	}
	return bytes
}

// With returns the list after the cookies in set have taken their namesakes' places. The oldest make room for them.
func (l List) With(now time.Time, set List) List {
	if len(set) == 0 {
		return l
	}
	return l.Merged(set).Fitted(now)
}

// Fitted returns the list without the cookies that have expired, and without the oldest of those that a request has no room for.
func (l List) Fitted(now time.Time) List { return l.live(now).trimmed() }

func (l List) live(now time.Time) List {
	return slices.DeleteFunc(slices.Clone(l), func(c *wire.Cookie) bool { return expired(c, now) })
}

// Lasting returns the same cookies without their time limits, for a visitor who would have gone on at once.
// Those that delete a cookie still do.
func (l List) Lasting(now time.Time) (lasting List) {
	for _, c := range l {
		if c.ExpiresUnix != 0 {
			c = proto.CloneOf(c)
			c.ExpiresUnix = now.Add(maxLifetime).Unix()
		}
		lasting = append(lasting, c)
	}
	return lasting
}

// Then returns what a chain of redirects has set or deleted, after one more response.
func (l List) Then(now time.Time, set List) List { return l.Merged(set.Lasting(now)).trimmed() }

// AreNamesakes reports whether one cookie takes the other's place.
func AreNamesakes(a, b *wire.Cookie) bool {
	return a.Name == b.Name && a.Domain == b.Domain && a.Path == b.Path && a.Anonymous == b.Anonymous
}

// Merged is With, but drops no cookie for its age or for room.
func (l List) Merged(set List) List {
	l = slices.Clone(l)
	for _, c := range set {
		if i := slices.IndexFunc(l, func(old *wire.Cookie) bool { return AreNamesakes(old, c) }); i >= 0 {
			l[i] = c
		} else {
			l = append(l, c)
		}
	}
	return l
}

// trimmed drops a stranger's cookies first, so that they cannot crowd out the user's.
func (l List) trimmed() List {
	for l.Size() > maxListBytes {
		i := max(0, slices.IndexFunc(l, (*wire.Cookie).GetAnonymous))
		l = slices.Delete(l, i, i+1)
	}
	return l
}

// Header returns the value of the Cookie header for a URL, or "".
func (l List) Header(now time.Time, url string) string { return l.Pairs(now, url).String() }

// GoesTo reports whether a cookie's domain takes in a host.
func GoesTo(c *wire.Cookie, host string) bool {
	return host == c.Domain || !c.HostOnly && within(host, c.Domain)
}

// For returns the cookies that go to a URL.
func (l List) For(now time.Time, url string) List {
	if len(l) == 0 {
		return nil
	}
	host, path, secure := weburl.Host(url), pathOf(url), strings.HasPrefix(url, "https:")
	return slices.DeleteFunc(slices.Clone(l), func(c *wire.Cookie) bool {
		rest, under := strings.CutPrefix(path, c.Path)
		under = under && (rest == "" || rest[0] == '/' || strings.HasSuffix(c.Path, "/"))
		return !under || !GoesTo(c, host) || c.Secure && !secure || expired(c, now)
	})
}

// Pairs returns the cookies that go to a URL, in the order in which they are sent.
func (l List) Pairs(now time.Time, url string) Pairs {
	wanted := l.For(now, url)
	slices.SortStableFunc(wanted, func(a, b *wire.Cookie) int { return len(b.Path) - len(a.Path) })
	pairs := make(Pairs, len(wanted))
	for i, c := range wanted {
		pairs[i] = Pair{unpack(c.Name), unpack(c.Value)}
	}
	return pairs
}
