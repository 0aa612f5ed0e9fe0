package cookies

// An id is a cookie by which a site may know its visitor again. The site can keep a language, a search or a count
// of free articles under an id, and nothing in a response shows that. So no two pages of a crawl share an id.

import (
	"net/url"
	"regexp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/wire"
)

// MinIDBytes is the least that can tell one visitor from all others.
const MinIDBytes = 6

var (
	// NamesSession is true of the usual names of a session's cookie.
	NamesSession = regexp.MustCompile(`(?i)sess|sid$`).MatchString
	// NamesFormToken is true of the cookies, and the headers, by which a site checks that a form is its own.
	NamesFormToken = regexp.MustCompile(`(?i)[cx]srf|verification-?token`).MatchString
	// isWords is true of settings such as international, north-america, zh-Hant-TW and Zürich, in any encoding.
	isWords = regexp.MustCompile(`^` + word + `([-_:=.,|/ ](` + word + `|[A-Z]{2,3})){0,5}$`).MatchString
)

const word = `(?:[A-Za-z]|[^[:ascii:]])(?:[a-z]|[^[:ascii:]]){0,14}`

// IsID reports whether a site may know its visitor again by a cookie.
func (p Pair) IsID() bool {
	return NamesSession(p.Name) || len(p.Value) >= MinIDBytes && !isWords(unescaped(p.Value))
}

// unescaped returns a value without its percent escapes, such as ASP.NET's c%3Dcy%7Cuic%3Dcy.
func unescaped(value string) string {
	if plain, err := url.PathUnescape(value); err == nil {
		return plain
	}
	return value
}

// IsID is Pair.IsID, but false of a cookie that AsSettings has returned.
func IsID(c *wire.Cookie) bool { return !c.Setting && Pair{c.Name, unpack(c.Value)}.IsID() }

// IDs returns the ids among the cookies.
func (l List) IDs() List {
	return slices.DeleteFunc(slices.Clone(l), func(c *wire.Cookie) bool { return !IsID(c) })
}

// WithoutIDs returns the other cookies.
func (l List) WithoutIDs() List { return slices.DeleteFunc(slices.Clone(l), IsID) }

// AsSettings returns the same cookies, marked as no ids whatever they look like. All of a seed's pages get such a cookie from the seed's jar.
func (l List) AsSettings() (settings List) {
	for _, c := range l {
		c = proto.CloneOf(c)
		c.Setting = true
		settings = append(settings, c)
	}
	return settings
}

// MayHoldState takes the name of an id. It is false for those of counters and bot filters, which begin with an underscore,
// and for a token against forged requests, which only pages with a form give out.
func MayHoldState(name string) bool {
	if NamesFormToken(name) {
		return false
	}
	return NamesSession(name) || !strings.HasPrefix(strings.TrimPrefix(strings.TrimPrefix(name, "__Host-"), "__Secure-"), "_")
}

// HasSession reports whether the site itself may keep something under one of the cookies.
func (l List) HasSession() bool {
	return slices.ContainsFunc(l, func(c *wire.Cookie) bool { return IsID(c) && MayHoldState(c.Name) })
}

// ownMark begins each crawl.OwnIDs, so that the detail is there also for a request that has got no ids.
const ownMark = "-"

// AsOwn returns the cookies as a value of crawl.OwnIDs.
func (l List) AsOwn() string {
	encoded, _ := proto.Marshal(&wire.Chain{Cookies: l}) // Cookies are UTF-8.
	return ownMark + string(encoded)
}

// Own reads what AsOwn has returned.
func Own(detail string) List {
	if len(detail) <= len(ownMark) {
		return nil
	}
	own := new(wire.Chain)
	_ = proto.Unmarshal([]byte(detail[len(ownMark):]), own) // Only AsOwn writes it.
	return own.Cookies
}

// maxHandedBytes bounds what one page's ids add to its links. Further embeds get the ids of the page's seed.
const maxHandedBytes = 1 << 20

// HandToEmbeds returns a page's links after those embeds to whose hosts the cookies go have got them as their own.
func (l List) HandToEmbeds(links crawl.Links) crawl.Links {
	if len(l) == 0 {
		return links
	}
	own, room := l.AsOwn(), maxHandedBytes
	var handed crawl.LinksBuilder
	for link := range links.Each() {
		if link.Hop == crawl.HopEmbed && room >= len(own) {
			host := string(weburl.HostBytes(link.URL))
			if slices.ContainsFunc(l, func(c *wire.Cookie) bool { return GoesTo(c, host) }) {
				link.Details, room = link.Details.With(crawl.OwnIDs, own), room-len(own)
			}
		}
		handed.AddLink(link)
	}
	return handed.Links()
}
