package catalog

// An import can have millions of revisits, and each crawl that leaves its collection must be matched with them. So the cache
// keeps clues to the originals that each stretch of an import wants, and a crawl is matched only with the stretches that it fits.

import (
	"context"
	"hash/maphash"
	"iter"
	"slices"
	"strings"
	"sync"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/collection"
	archiveindex "github.com/harborlight/fairshare/internal/archive/index"
)

const (
	stretchRows = 1024
	// maxCachedClueBytes are of one import, and enough for about a million revisits of different originals.
	maxCachedClueBytes = 16 << 20
	// A crawl of more than maxCluedURLs is matched with every revisit.
	maxCluedURLs = 100_000
)

// A clue is a hash of a URL's path, and of a digest or a timestamp. A revisit shares one with each capture that may be its original.
type clue uint64

var clueSeed = maphash.MakeSeed()

// cluesTo leaves out the query, since a key has a POST's body there.
func cluesTo(url string, traits ...string) (clues []clue) {
	path, _, _ := strings.Cut(archiveindex.URLPrefix(url), "?")
	for _, trait := range traits {
		clues = append(clues, clue(maphash.Comparable(clueSeed, [2]string{strings.TrimRight(path, " /"), trait})))
	}
	return clues
}

// cluesOf returns none unless the entry is a revisit.
func cluesOf(e archiveindex.Entry) []clue {
	if e.Kind != archiveindex.KindRevisit {
		return nil
	}
	url, at, _ := e.Referent()
	return cluesTo(url, archiveindex.UsualDigest(e.Digest), at.UTC().Format(archiveindex.TimeLayout))
}

// ownClues returns a test for those of the crawl's captures. All pass if it cannot tell.
func (m *match) ownClues(ctx context.Context) func(clue) bool {
	if m.crawl.Head.GetPosition().GetSaved() > maxCluedURLs {
		return anyClue
	}
	read := sync.OnceValues(func() (map[clue]bool, error) { return m.readOwnClues(ctx) })
	return func(c clue) bool {
		own, err := read()
		return err != nil || own[c]
	}
}

func (m *match) readOwnClues(ctx context.Context) (map[clue]bool, error) {
	view, err := m.indexes.Latest(ctx, m.ArchiveOf(m.crawl.ID))
	if err != nil {
		return nil, err
	}
	own := map[clue]bool{}
	for row, err := range archiveindex.Each(view.Rows(ctx, archiveindex.ByURL)) {
		if err != nil {
			return nil, err
		}
		e := archiveindex.Decode(row.Value)
		for _, c := range cluesTo(e.URL, archiveindex.UsualDigest(e.Digest), e.Time.UTC().Format(archiveindex.TimeLayout), archiveindex.UsualDigest("")) { // A 304 has no digest.
			own[c] = true
		}
	}
	return own, nil
}

func anyClue(clue) bool { return true }

// revisits yields those of an import.
func (m *match) revisits(ctx context.Context, id string) iter.Seq2[*collection.Capture, error] {
	return m.revisitsWith(ctx, id, anyClue)
}

// revisitsWith yields at least those that have a clue which fits.
func (m *match) revisitsWith(ctx context.Context, id string, fits func(clue) bool) iter.Seq2[*collection.Capture, error] {
	return func(yield func(*collection.Capture, error) bool) {
		view, err := m.indexes.Latest(ctx, m.reporting(id))
		room := int64(maxCachedClueBytes)
		for from := archiveindex.ByOffset; err == nil && from != ""; {
			key := stretchKey{id, view.Version, from}
			s, known := m.Cache.nodes.Get(key).(stretch)
			if !known {
				s, err = readStretch(ctx, view, from)
			}
			if room -= s.bytes(); err == nil && !known && room > 0 {
				m.Cache.nodes.Put(key, s, s.bytes())
			}
			if err == nil && slices.ContainsFunc(s.clues, fits) && !s.eachRevisit(ctx, view, id, fits, yield) {
				return
			}
			from = s.until
		}
		if err != nil {
			yield(nil, err)
		}
	}
}

type stretchKey struct {
	crawl   string
	version int64
	from    string
}

// A stretch is some rows of an import's index, with the clues of their revisits.
type stretch struct {
	from, until string // The last has no end.
	clues       []clue
}

func (s stretch) bytes() int64 { return int64(256 + 8*cap(s.clues)) }

func readStretch(ctx context.Context, view *archive.View, from string) (stretch, error) {
	s, rows := stretch{from: from}, 0
	for row, err := range archiveindex.Each(view.Rows(ctx, from)) {
		if rows++; err != nil {
			return s, err
		} else if rows > stretchRows && row.Key != from {
			s.until = strings.Clone(row.Key)
			break
		}
		s.clues = append(s.clues, cluesOf(archiveindex.Decode(row.Value))...)
	}
	slices.Sort(s.clues)
	s.clues = slices.Clone(slices.Compact(s.clues))
	return s, ctx.Err()
}

// eachRevisit reports whether yield wants more.
func (s stretch) eachRevisit(ctx context.Context, view *archive.View, id string, fits func(clue) bool, yield func(*collection.Capture, error) bool) bool {
	for row, err := range archiveindex.Each(view.Rows(ctx, s.from)) {
		if err == nil && s.until != "" && row.Key >= s.until {
			break
		}
		if e := archiveindex.Decode(row.Value); (err != nil || slices.ContainsFunc(cluesOf(e), fits)) && !yield(&collection.Capture{Entry: e, Crawl: id}, err) {
			return false
		}
	}
	return true
}
