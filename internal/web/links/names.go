package links

import (
	"math"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/fairshare/internal/crawl"
)

// A NameSet collects the names in class attributes, ids or selectors. The zero value is empty.
type NameSet struct {
	Names crawl.Names
	has   [math.MaxUint16/64 + 1]uint64
}

// Add takes each word of a text. Digits are left out, so that post-1 and post-2 are one name.
func (s *NameSet) Add(text []byte) {
	hash := uint64(0)
	for _, c := range text {
		switch {
		case isLetter(c) || c == '-' || c == '_' || c >= 0x80:
			hash = (hash ^ uint64(c)) * fnvPrime
		case !isDigit(c):
			s.add(hash)
			hash = 0
		}
	}
	s.add(hash)
}

func (s *NameSet) add(long uint64) {
	hash := shortHash(long)
	if word, bit := &s.has[hash/64], uint64(1)<<(hash%64); long != 0 && *word&bit == 0 && len(s.Names) < 2*crawl.MaxNames {
		*word, s.Names = *word|bit, s.Names.With(hash)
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

// withData appends the page's data attributes.
func (s *htmlScanner) withData(names crawl.Names) crawl.Names {
	var seen [maxData][2]uint16
	count := 0
next:
	for _, d := range s.data {
		pair, values := [2]uint16{hashWord(d.name.in(s.text)), hashChoice(d.value.in(s.text))}, 0
		for _, other := range seen[:count] {
			if other[0] == pair[0] {
				if values++; other == pair || values == maxValues {
					continue next
				}
			}
		}
		names, seen[count] = names.WithPair(pair[0], pair[1]), pair
		if count++; count == maxData {
			break
		}
	}
	return names
}

// names is Summary.Names.
func (s *htmlScanner) names() crawl.Names {
	if s.scripts == 0 {
		return nil
	}
	var set NameSet
	var seen [512]uint64 // Most values come many times.
	for _, value := range s.named {
		if hash := xxh3.Hash(value.in(s.text)); seen[hash%uint64(len(seen))] != hash {
			seen[hash%uint64(len(seen))] = hash
			set.Add(value.in(s.text))
		}
	}
	return s.withGiven(s.withData(set.Names))
}
