package cookies

import (
	"slices"
	"strings"
)

// Pairs are the cookies of one request.
type Pairs []Pair

// A Pair is a cookie as it is sent. Its name may be empty.
type Pair struct{ Name, Value string }

// ParsePairs reads the value of a Cookie header.
func ParsePairs(header string) (pairs Pairs) {
	for pair := range strings.FieldsFuncSeq(header, func(r rune) bool { return r == ';' }) {
		if !strings.Contains(pair, "=") {
			pair = "=" + pair
		}
		name, value := cutPair(pair)
		pairs = append(pairs, Pair{name, value})
	}
	return pairs
}

// Without returns the pairs whose names none of the others has.
func (p Pairs) Without(others Pairs) Pairs {
	names := map[string]bool{}
	for _, pair := range others {
		names[pair.Name] = true
	}
	return slices.DeleteFunc(slices.Clone(p), func(pair Pair) bool { return names[pair.Name] })
}

// String returns the value of a Cookie header.
func (p Pairs) String() string {
	texts := make([]string, len(p))
	for i, pair := range p {
		if texts[i] = pair.Value; pair.Name != "" {
			texts[i] = pair.Name + "=" + pair.Value
		}
	}
	return strings.Join(texts, "; ")
}
