package crawl

import (
	"encoding/binary"
	"iter"
	"strings"
)

// A Hop is the way from one URL to the next, in the letters of a crawl log.
type Hop byte

// The kinds of hop. Only a link adds depth.
const (
	HopLink     Hop = 'L'
	HopEmbed    Hop = 'E'
	HopRedirect Hop = 'R'
)

// In a crawl with seed lists only the frontier knows the whole scope. A link that it has yet to
// check against those seeds has its hop in lower case.
const unchecked = 'a' - 'A'

// Unchecked reports whether the link is in scope only if a seed in the crawl's lists covers it.
func (h Hop) Unchecked() bool { return h&unchecked != 0 }

// maxPathHops bounds Entry.Path. It exceeds the longest run of redirects and
// embeds that the trap rules allow, so that a run can always be counted.
const maxPathHops = 24

// An Entry is a normalised URL and how the crawl came to it.
type Entry struct {
	URL   string
	Via   string // the page that it was first found on; empty for a seed. In a frontier, read it with Parent
	Path  string // the latest hops from the seed, oldest first
	Depth uint32
	Seed  uint32 // the number of the seed that led here, in the order in which the crawl got them
}

// Child returns the entry for a URL found on e.
func (e Entry) Child(url string, hop Hop) Entry {
	hop &^= unchecked
	child := Entry{URL: url, Via: e.URL, Path: e.Path + string(rune(hop)), Depth: e.Depth, Seed: e.Seed}
	if len(child.Path) > maxPathHops {
		child.Path = child.Path[1:]
	}
	if hop == HopLink {
		child.Depth++
	}
	return child
}

// InCharset returns e such that its children remember its character encoding, in which a style sheet that names none is read.
// The name follows the URL in their Via, so that the frontier stores it once for all the links of a page.
func (e Entry) InCharset(charset string) Entry {
	if charset != "" {
		e.URL += " " + charset
	}
	return e
}

// Parent returns the page that e was first found on, and its character encoding if that was remembered.
func (e Entry) Parent() (url, charset string) {
	url, charset, _ = strings.Cut(e.Via, " ")
	return url, charset
}

// IsSeed reports whether e is a seed, or was reached from one by redirects alone.
func (e Entry) IsSeed() bool { return strings.TrimRight(e.Path, "R") == "" }

// IsEmbed reports whether e is an embed, or was reached from one by redirects alone.
func (e Entry) IsEmbed() bool { return strings.HasSuffix(strings.TrimRight(e.Path, "R"), "E") }

// embeds reports whether a hop from e leads to an embed.
func (e Entry) embeds(hop Hop) bool { return hop == HopEmbed || hop == HopRedirect && e.IsEmbed() }

// SplitRoute separates a URL from its fragment, and returns that too if it is a route: one
// such as #/a or #!a, by which a script tells the pages that it shows in one document apart.
func SplitRoute(url string) (document, route string) {
	document, fragment, _ := strings.Cut(url, "#")
	if strings.IndexAny(fragment, "/!") == 0 {
		route = url[len(document):]
	}
	return document, route
}

// Links are the in-scope URLs found on one page. Each is stored as what it
// adds to the one before, so that they cross the network as they are, cost no
// allocation each, and stay small under a long base URL.
type Links []byte

// All yields each URL and its hop. The URL is valid until the next is yielded.
// Malformed bytes end the sequence.
func (l Links) All() iter.Seq2[[]byte, Hop] {
	return func(yield func([]byte, Hop) bool) {
		url := make([]byte, 0, 256)
		for rest := l; len(rest) > 0; {
			hop := Hop(rest[0])
			shared, n := binary.Uvarint(rest[1:])
			if n <= 0 || shared > uint64(len(url)) {
				return
			}
			rest = rest[1+n:]
			added, n := binary.Uvarint(rest)
			if n <= 0 || added > uint64(len(rest)-n) {
				return
			}
			url = append(url[:shared], rest[n:n+int(added)]...)
			rest = rest[n+int(added):]
			if !yield(url, hop) {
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

// Add appends a copy of url.
func (b *LinksBuilder) Add(url []byte, hop Hop) {
	shared := 0
	for limit := min(len(url), len(b.last)); shared < limit && url[shared] == b.last[shared]; {
		shared++
	}
	b.links = append(b.links, byte(hop))
	b.links = binary.AppendUvarint(b.links, uint64(shared))
	b.links = binary.AppendUvarint(b.links, uint64(len(url)-shared))
	b.links = append(b.links, url[shared:]...)
	b.last = append(b.last[:shared], url[shared:]...)
}

// Links returns what was added. It is valid until Reset.
func (b *LinksBuilder) Links() Links { return b.links }

// Reset empties the builder and keeps its memory.
func (b *LinksBuilder) Reset() { b.links, b.last = b.links[:0], b.last[:0] }
