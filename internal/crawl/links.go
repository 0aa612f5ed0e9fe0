package crawl

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// A Link is a request that a page leads to.
type Link struct {
	URL     []byte // normalised
	Details Details
	Hop     Hop
	// In a crawl with seed lists only the frontier knows the whole scope. An unchecked link is in scope only if one of those seeds covers it.
	Unchecked bool
}

// Key is the Request.Key of the link.
func (l Link) Key() []byte {
	if l.Details.isPlain() {
		return l.URL
	}
	return l.Details.appendIdentity(slices.Clone(l.URL))
}

// Links are the in-scope links of one page. Each URL is stored as what it
// changes in the one before, so that they cross the network as they are, cost no
// allocation each, and stay small under a long base URL or before a long signature.
type Links []byte

// MaxTooDeepBytes bounds the links beyond max_depth that one page reports. They serve only for a warning.
const MaxTooDeepBytes = 32 << 10

// An encoded link begins with a byte that has its hop and these flags.
const (
	flagUnchecked = 0x20
	flagOwnEnd    = 0x40 // Every hop has this bit. It is cleared if the URL ends as the one before, and a length follows.
	flagDetails   = 0x80
)

// minSharedEnd is the shortest end that is worth sharing.
const minSharedEnd = 32

// Each yields each link. Its URL is valid until the next is yielded. Malformed bytes end the sequence.
func (l Links) Each() iter.Seq[Link] {
	return func(yield func(Link) bool) {
		url := make([]byte, 0, 256)
		for rest := []byte(l); len(rest) > 0; {
			head := rest[0]
			shared, n := binary.Uvarint(rest[1:])
			if n <= 0 || shared > uint64(len(url)) {
				return
			}
			var end uint64
			if rest = rest[1+n:]; head&flagOwnEnd == 0 {
				if end, n = binary.Uvarint(rest); n <= 0 || end > uint64(len(url))-shared {
					return
				}
				rest = rest[n:]
			}
			var added, details []byte
			var ok bool
			if added, rest, ok = cutBytes(rest); ok && head&flagDetails != 0 {
				details, rest, ok = cutBytes(rest)
			}
			url = slices.Replace(url, int(shared), len(url)-int(end), added...)
			hop := Hop(head&^(flagUnchecked|flagDetails) | flagOwnEnd)
			if !ok || !yield(Link{URL: url, Details: Details(details), Hop: hop, Unchecked: head&flagUnchecked != 0}) {
				return
			}
		}
	}
}

// cutBytes reads a length, and so many bytes.
func cutBytes(data []byte) (value, rest []byte, ok bool) {
	length, n := binary.Uvarint(data)
	if n <= 0 || length > uint64(len(data)-n) {
		return nil, nil, false
	}
	return data[n : n+int(length)], data[n+int(length):], true
}

// Without returns the links but those that drop accepts, which it is asked once about each. If there are none such, it copies nothing.
func (l Links) Without(drop func(Link) bool) Links {
	var kept LinksBuilder
	leading, dropped := 0, false
	for link := range l.Each() {
		switch {
		case drop(link):
			if !dropped {
				kept.addFirst(l, leading)
			}
			dropped = true
		case dropped:
			kept.AddLink(link)
		default:
			leading++
		}
	}
	if !dropped {
		return l
	}
	return kept.Links()
}

// All yields each URL and its hop, for those who only look. Links that are passed on need Each.
func (l Links) All() iter.Seq2[[]byte, Hop] {
	return func(yield func([]byte, Hop) bool) {
		for link := range l.Each() {
			if !yield(link.URL, link.Hop) {
				return
			}
		}
	}
}

// A LinksBuilder encodes Links. The zero value is ready to use.
type LinksBuilder struct {
	links Links
	last  []byte
}

// Add appends a GET of a URL that is in scope.
func (b *LinksBuilder) Add(url []byte, hop Hop) { b.AddLink(Link{URL: url, Hop: hop}) }

// AddLink appends a copy of a link.
func (b *LinksBuilder) AddLink(link Link) {
	url, head := link.URL, byte(link.Hop)
	if link.Unchecked {
		head |= flagUnchecked
	}
	if link.Details != "" {
		head |= flagDetails
	}
	shared := SharedPrefix(url, b.last)
	end := sharedEnd(url[shared:], b.last[shared:])
	if end == 0 {
		b.links = binary.AppendUvarint(append(b.links, head|flagOwnEnd), uint64(shared))
	} else {
		b.links = binary.AppendUvarint(append(b.links, head&^flagOwnEnd), uint64(shared))
		b.links = binary.AppendUvarint(b.links, uint64(end))
	}
	b.links = binary.AppendUvarint(b.links, uint64(len(url)-shared-end))
	b.links = append(b.links, url[shared:len(url)-end]...)
	if link.Details != "" {
		b.links = append(binary.AppendUvarint(b.links, uint64(len(link.Details))), link.Details...)
	}
	b.last = append(b.last[:shared], url[shared:]...)
}

// sharedEnd returns how many bytes two texts end with alike, if that is worth it.
func sharedEnd(a, b []byte) (n int) {
	for n < min(len(a), len(b)) && a[len(a)-1-n] == b[len(b)-1-n] {
		n++
	}
	if n < minSharedEnd {
		return 0
	}
	return n
}

// SharedPrefix returns how many bytes two texts begin with alike.
func SharedPrefix[A, B string | []byte](a A, b B) int {
	const word = 8
	shared, limit := 0, min(len(a), len(b))
	for shared+word <= limit && weburl.Eight(a[shared:shared+word]) == weburl.Eight(b[shared:shared+word]) {
		shared += word
	}
	for shared < limit && a[shared] == b[shared] {
		shared++
	}
	return shared
}

func (b *LinksBuilder) addFirst(links Links, n int) {
	for link := range links.Each() {
		if n--; n < 0 {
			return
		}
		b.AddLink(link)
	}
}

// Links returns what was added. It is valid until Reset.
func (b *LinksBuilder) Links() Links { return b.links }

// Reset empties the builder and keeps its memory.
func (b *LinksBuilder) Reset() { b.links, b.last = b.links[:0], b.last[:0] }
