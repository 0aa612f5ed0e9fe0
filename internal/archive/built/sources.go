package built

import (
	"iter"
	"slices"
	"strings"
)

// Sources are the URLs of the responses from which a text may have come, so that a block on one of them can hide the text.
// They are sorted, one to a line. A list that would pass MaxSourceBytes becomes AnySource, and stays so.
type Sources string

const (
	// AnySource says that the text may have come from any URL.
	AnySource Sources = "*"
	// MaxSourceBytes bounds the Sources of one text.
	MaxSourceBytes = 64 << 10
)

// SourcesOf takes normalised URLs in any order.
func SourcesOf(urls []string) Sources {
	list := strings.Join(slices.Compact(slices.Sorted(slices.Values(urls))), "\n")
	if len(list) > MaxSourceBytes || slices.Contains(urls, string(AnySource)) {
		return AnySource
	}
	return Sources(list)
}

// Lines yields the URLs, or else AnySource.
func (s Sources) Lines() iter.Seq[string] {
	return strings.FieldsFuncSeq(string(s), func(r rune) bool { return r == '\n' })
}

// With returns the sources of both lists.
func (s Sources) With(more Sources) Sources {
	if more == "" || more == s {
		return s
	}
	return SourcesOf(slices.AppendSeq(slices.Collect(s.Lines()), more.Lines()))
}

// AreAmong is false if either list is AnySource, since that does not say which URLs it has.
func (s Sources) AreAmong(others Sources) bool {
	return others != AnySource && others.With(s) == others
}
