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
	hash := uint16(long ^ long>>32)
	if word, bit := &s.has[hash/64], uint64(1)<<(hash%64); long != 0 && *word&bit == 0 && len(s.Names) < 2*crawl.MaxNames {
		*word, s.Names = *word|bit, s.Names.With(hash)
	}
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
	return set.Names
}
