package links

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/fairshare/internal/crawl"
)

// A NameSet collects the names in class attributes, ids or selectors. The zero value is empty.
type NameSet struct {
	Names    crawl.Names
	has      hashSet
	prefixed *prefixed // unless nil, it gets each new word too
}

type hashSet [math.MaxUint16/64 + 1]uint64

// add reports whether the hash is new.
func (s *hashSet) add(hash uint16) bool {
	word, bit := &s[hash/64], uint64(1)<<(hash%64)
	isNew := *word&bit == 0
	*word |= bit
	return isNew
}

// Add takes each word of a text. Digits are left out, so that post-1 and post-2 are one name.
func (s *NameSet) Add(text []byte) {
	hash, start := uint64(0), 0
	for at, c := range text {
		switch {
		case isLetter(c) || c == '-' || c == '_' || c >= 0x80:
			hash = (hash ^ uint64(c)) * fnvPrime
		case !isDigit(c):
			s.add(hash, text[start:at])
			hash, start = 0, at+1
		}
	}
	s.add(hash, text[start:])
}

func (s *NameSet) add(long uint64, word []byte) {
	if hash := shortHash(long); long != 0 && len(s.Names) < 2*crawl.MaxNames && s.has.add(hash) {
		if s.Names = s.Names.With(hash); s.prefixed != nil {
			s.prefixed.add(word)
		}
	}
}

func shortHash(long uint64) uint16 { return min(uint16(long^long>>32), crawl.GivenMark-1) }

// A datum is a data attribute.
type datum struct{ name, value span }

// Only so many data attributes of a page are told apart, and so many values of one. Longer values are no choice among a few.
const maxData, maxValues, maxChoiceBytes = 64, 4, 24

// maxDataSeen bounds those among which they are sought.
const maxDataSeen = 4096

// hashWord is what Add makes of a text that is one word.
func hashWord(text []byte) uint16 {
	hash := uint64(0)
	for _, c := range text {
		if !isDigit(c) {
			hash = (hash ^ uint64(c)) * fnvPrime
		}
	}
	return shortHash(hash)
}

// hashChoice is hashWord, but tells a count of nothing from other numbers, and a long text from none.
func hashChoice(value []byte) uint16 {
	if kind := kindOf(value); kind == kindZero || kind == kindNumber || len(value) > maxChoiceBytes {
		return kind
	}
	return hashWord(value)
}

// withData appends the page's data attributes. Those that find no room go to the surplus.
func (s *htmlScanner) withData(names crawl.Names, rest *surplus) crawl.Names {
	var seen [maxData][2]uint16
	count := 0
next:
	for _, d := range s.data {
		pair, values := [2]uint16{hashWord(d.name.in(s.text)), hashChoice(d.value.in(s.text))}, 0
		for _, other := range seen[:count] {
			if other == pair {
				continue next
			} else if other[0] == pair[0] {
				values++
			}
		}
		if values == maxValues || count == maxData {
			rest.add(pair[0], pair[1])
			continue
		}
		names, seen[count] = names.WithPair(pair[0], pair[1]), pair
		count++
	}
	return names
}

// noteElement puts the name of an element among the page's names, since scripts look for those too. It passes over most repeats.
func (s *htmlScanner) noteElement(start, end int) {
	if start+8 > len(s.text) || len(s.named) >= maxRefs {
		return
	}
	key := binary.LittleEndian.Uint64(s.text[start:]) << (64 - 8*min(end-start, 8))
	if seen := &s.elements[key*0x9e3779b97f4a7c15>>58]; *seen != key || end-start > 8 {
		*seen, s.named = key, append(s.named, span{int32(start), int32(end)})
	}
}

// maxPrefixed bounds the pairs that prefixed makes for one page.
const maxPrefixed = 128

// prefixed takes class names such as language-rust as a name and a value, since a script may look for all that begin with language-.
type prefixed struct {
	pairs  [maxPrefixed][2]uint16
	count  int
	values [256]uint8 // by the hashes of prefixes
}

func (p *prefixed) add(word []byte) {
	dash := bytes.IndexByte(word, '-')
	if dash < 1 || p.count == maxPrefixed {
		return
	}
	name := hashWord(word[:dash+1])
	if values := &p.values[uint8(name)]; *values < maxValues {
		p.pairs[p.count], p.count, *values = [2]uint16{name, hashWord(word[dash+1:])}, p.count+1, *values+1
	}
}

// names is Summary.Names.
func (s *htmlScanner) names() crawl.Names {
	if s.scripts == 0 {
		return nil
	}
	set := NameSet{prefixed: new(prefixed)}
	var seen [512]uint64 // Most values come many times.
	for _, value := range s.named {
		if hash := xxh3.Hash(value.in(s.text)); seen[hash%uint64(len(seen))] != hash {
			seen[hash%uint64(len(seen))] = hash
			set.Add(value.in(s.text))
		}
	}
	names := set.Names
	for _, pair := range set.prefixed.pairs[:set.prefixed.count] {
		names = names.WithPair(pair[0], pair[1])
	}
	var rest surplus
	return rest.appendTo(s.withGiven(s.withData(names, &rest), &rest))
}
