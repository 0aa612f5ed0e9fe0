package collection

// A URL can have thousands of revisits between one of them and its original, or no original at all. So once
// a search has been long, the URL's rows are read once more, and later searches begin where they can find something.

import (
	"cmp"
	"context"
	"hash/maphash"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/archive/index"
)

const (
	// longSearch is how many rows a search may read without a directory, for each revisit anew.
	longSearch = 32
	// directoryBytes have room for about 100,000 versions, which is one an hour for ten years.
	directoryBytes, signpostBytes = 16 << 20, 24
)

// A trait is what an original is sought by: one of the first three, and among the answers to POSTs also their URL.
type trait struct {
	digest, stamp string
	status        int64
	url           string
}

func traitsOf(c *Capture) []trait {
	digest, stamp := index.UsualDigest(c.Digest), c.Time.UTC().Format(index.TimeLayout)
	traits := []trait{{digest: digest}, {stamp: stamp}, {status: c.Status, url: c.URL}}
	if c.Method != "" {
		traits = append(traits, trait{digest: digest, url: c.URL}, trait{stamp: stamp, url: c.URL})
	}
	return traits
}

// A signpost says that a capture with a trait, or with another of that hash, lies under a key.
type signpost struct {
	trait uint64
	key   string
}

func (a signpost) compare(b signpost) int {
	return cmp.Or(cmp.Compare(a.trait, b.trait), strings.Compare(a.key, b.key))
}

// A directory has the sorted signposts to all possible originals in a span.
type directory []signpost

// Either of these may stand in a directory's place.
type (
	dueDirectory       struct{}
	oversizedDirectory struct{}
)

type directoryKey struct {
	parts *indexPart // Later ones may have other rows.
	whole span
}

// seeker returns one for the pieces of a span, which need find only captures that have one of some traits.
func (o *Originals) seeker(whole span, traits ...trait) seeker {
	return func(ctx context.Context, parts []indexPart, s span, better func(a, b *Capture) bool, filter Filter) (_ Capture, err error) {
		if len(parts) == 0 {
			return Capture{}, nil
		}
		key := directoryKey{&parts[0], whole}
		known := o.directories.Get(key)
		if known == (dueDirectory{}) {
			if known, err = o.makeDirectory(ctx, parts, key); err != nil {
				return Capture{}, err
			}
		}
		if d, ok := known.(directory); ok {
			if s = o.narrow(s, d, traits); s.from >= s.until {
				return Capture{}, nil
			}
		}
		rows := 0
		return o.reader.first(ctx, parts, s, better, func(c *Capture) (bool, error) {
			if rows++; rows == longSearch && known == nil {
				o.directories.Put(key, dueDirectory{}, int64(2*len(whole.from)))
			}
			return filter(c)
		})
	}
}

// makeDirectory returns what it has put under the key.
func (o *Originals) makeDirectory(ctx context.Context, parts []indexPart, key directoryKey) (any, error) {
	var d directory
	bytes, mayBeOriginal := 2*len(key.whole.from), o.filter.and(func(*Capture) bool { return true })
	err := o.reader.scan(ctx, parts, key.whole, usualPace(), func(row index.Row) (bool, error) {
		c := decode(row)
		keep, err := mayBeOriginal(&c)
		if keep {
			key, traits := strings.Clone(row.Key), traitsOf(&c)
			for _, t := range traits {
				d = append(d, signpost{maphash.Comparable(o.seed, t), key})
			}
			bytes += len(key) + len(traits)*signpostBytes
		}
		return bytes <= directoryBytes, err
	})
	if err != nil {
		return nil, err
	} else if bytes > directoryBytes {
		o.directories.Put(key, oversizedDirectory{}, int64(2*len(key.whole.from)))
		return oversizedDirectory{}, nil
	}
	slices.SortFunc(d, signpost.compare)
	o.directories.Put(key, d, int64(bytes))
	return d, nil
}

// narrow returns the part of a span from its first key with one of some traits to its last.
func (o *Originals) narrow(s span, d directory, traits []trait) span {
	part := s
	part.from, part.until = s.until, s.from
	for _, t := range traits {
		hash := maphash.Comparable(o.seed, t)
		first, _ := slices.BinarySearchFunc(d, signpost{hash, s.from}, signpost.compare)
		end, _ := slices.BinarySearchFunc(d, signpost{hash, s.until}, signpost.compare)
		if first < end {
			part.from, part.until = min(part.from, d[first].key), max(part.until, d[end-1].key+"\x00")
		}
	}
	return part
}
