package backlogs

// A decoded entry takes several times the memory of an encoded one, and most runs touch few entries.
// So a merge keeps its lists encoded, and decodes one entry at a time.

import (
	"iter"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
)

// An encodedEntry is one entry of a List, without its length.
type encodedEntry []byte

// The numbers of the fields of an Entry that a merge reads of every entry.
const urlField, pathField, restField, savedAtField = 1, 3, 12, 15

func (l List) encoded() iter.Seq[encodedEntry] {
	return func(yield func(encodedEntry) bool) {
		for rest := []byte(l); len(rest) > 0; {
			raw, n := protowire.ConsumeBytes(rest)
			if n < 0 || !yield(raw) {
				return
			}
			rest = rest[n:]
		}
	}
}

// decode returns nil if the entry is absent or malformed.
func (raw encodedEntry) decode() *Entry {
	if len(raw) == 0 {
		return nil
	}
	e := new(Entry)
	if proto.Unmarshal(raw, e) != nil {
		return nil
	}
	return e
}

// glance returns the entry's key. It also reports whether the entry ages: whether a crawl that has not met the URL may change it.
func (raw encodedEntry) glance() (_ Key, ages bool) {
	var url, path []byte
	for len(raw) > 0 {
		field, _, n := protowire.ConsumeField(raw)
		if n < 0 {
			break
		}
		switch value := raw[protowire.SizeTag(field):n]; field {
		case urlField:
			url, _ = protowire.ConsumeBytes(value)
		case pathField:
			path, _ = protowire.ConsumeBytes(value)
		case restField, savedAtField:
			ages = true
		}
		raw = raw[n:]
	}
	return keyOf(string(url), crawl.Entry{Path: string(path)}.IsEmbed()), ages
}
