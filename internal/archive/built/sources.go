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

// LacksNoMoreThan reports whether a run has gone without nothing that another had. A query may differ at each
// load, so two requests count as one if they have one path, unless the other run has also got something there.
func (t Text) LacksNoMoreThan(other Text) bool {
	if t.Lacked == AnySource || other.Lacked == AnySource || other.Sources == AnySource {
		return t.Lacked == ""
	}
	pathOf := func(name string) string { return name[:strings.IndexAny(name+" ", " ?")] }
	wasLacked, pathWasLacked := map[string]bool{}, map[string]bool{}
	for name := range other.Lacked.Lines() {
		wasLacked[name], pathWasLacked[pathOf(name)] = true, true
	}
	for url := range other.Sources.Lines() {
		pathWasLacked[pathOf(url)] = pathWasLacked[pathOf(url)] && wasLacked[url] // A refusal is a source too.
	}
	for name := range t.Lacked.Lines() {
		if !wasLacked[name] && !pathWasLacked[pathOf(name)] {
			return false
		}
	}
	return true
}
