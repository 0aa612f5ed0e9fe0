package rules

import "slices"

// sortedSet is a plain slice. Ids grow with time, so the long sets change near
// their ends, and little is moved.
type sortedSet []string

func (s *sortedSet) add(member string) {
	if i, found := slices.BinarySearch(*s, member); !found {
		*s = slices.Insert(*s, i, member)
	}
}

func (s *sortedSet) remove(member string) {
	i, found := slices.BinarySearch(*s, member)
	switch {
	case found && i < len(*s)/2:
		copy((*s)[1:], (*s)[:i])
		(*s)[0], *s = "", (*s)[1:]
	case found:
		*s = slices.Delete(*s, i, i+1)
	}
}

// last returns at most n members, the last of those that sort below before, if that is given.
func (s sortedSet) last(n int, before string) sortedSet {
	end := len(s)
	if before != "" {
		end, _ = slices.BinarySearch(s, before)
	}
	return s[max(0, end-n):end]
}

// sortedSets holds no empty set.
type sortedSets[K comparable] map[K]sortedSet

func (m sortedSets[K]) edit(key K, member string, edit func(*sortedSet, string)) {
	set := m[key]
	edit(&set, member)
	m[key] = set
	if len(set) == 0 {
		delete(m, key)
	}
}
