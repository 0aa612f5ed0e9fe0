// Package backlogs is the list of what a collection's crawls have come to know of, and have not saved.
//
// A watch never walks through the pages that it skips, so it would never find such a URL again. Each collection therefore has two
// backlogs: one for crawls that are signed in, and one for the others. Their invariant: a URL that an ended crawl left pending, or
// that went wrong in it, stays listed until a crawl has saved it, its tries are used up, or a warning has counted it.
//
//   - When a crawl has ended, the leader merges its Remains into the backlog (merge.go). It reads them from the crawl's
//     committed log and index, so it needs no holder, and a cancel changes nothing. One transaction replaces the
//     list and marks the crawl's head. Until then the ledger keeps the log, even if the crawl is deleted.
//   - A run with only_new reads the list in rounds (pick.go). Reading takes nothing out of it, so a run that dies loses nothing.
//   - A link that is not listed because another crawl has its page stays as a claim, and comes back if that crawl leaves (claims.go).
//   - A crawl whose head lacks the list's mark is unlisted. An earlier format wrote it, or the list has been lost or doubted since:
//     a user has moved a crawl in or out, or deleted one. The next run with its seed searches its pages instead, once.
//     See worker/pipeline/unlisted.go.
package backlogs

import (
	"context"
	"fmt"
	"iter"
	"strings"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// MaxURLs and MaxBytes bound one backlog. The crawl that overflows it warns.
const MaxURLs, MaxBytes = 250_000, 64 << 20

// An Entry is one URL of a backlog, as a link or as an embed.
type Entry = wire.BacklogEntry

// A List is a backlog's entries in their order, each after its length. It is never changed.
type List []byte

// With returns a list that ends in one more entry. Like append, it may use the list's spare capacity.
func (l List) With(e *Entry) List {
	l = protowire.AppendVarint(l, uint64(proto.Size(e)))
	l, _ = proto.MarshalOptions{UseCachedSize: true}.MarshalAppend(l, e) // Normalised URLs are UTF-8.
	return l
}

// All yields the entries. Malformed bytes end the sequence.
func (l List) All() iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		for raw := range l.encoded() {
			if e := raw.decode(); e == nil || !yield(e) {
				return
			}
		}
	}
}

// Write stores a list as an object, and again as its twin. An empty list needs none, and its Ref is nil.
func (l List) Write(ctx context.Context, s store.Store, name string) (*wire.Ref, error) {
	if len(l) == 0 {
		return nil, nil
	}
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20), zstd.WithEncoderLevel(zstd.SpeedFastest))
	if err != nil {
		return nil, err
	}
	stored := encoder.EncodeAll(l, nil)
	return &wire.Ref{Object: name, Length: int64(len(stored)), Crc: pack.Checksum(0, stored)}, writeTwice(ctx, s, name, stored)
}

// Read undoes Write.
func Read(ctx context.Context, s store.Store, ref *wire.Ref) (List, error) {
	if ref == nil {
		return nil, nil
	}
	stored, err := readEither(ctx, s, ref)
	if err != nil {
		return nil, err
	}
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(2*MaxBytes))
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	list, err := decoder.DecodeAll(stored, nil)
	if err != nil {
		return nil, fmt.Errorf("the backlog %s: %w: %w", ref.Object, pack.ErrDamaged, err)
	}
	return list, nil
}

// WayOf returns the way by which a crawl came to an entry's URL.
func WayOf(e *Entry) crawl.Entry {
	return crawl.Entry{URL: e.Url, Via: e.Via, Path: e.Path, Depth: e.Depth, Seed: e.Seed}.InCharset(e.Charset)
}

// LastStep returns the page from which a way's URL is queued again, and the link. The way's last redirects are left out.
// The way must not be a seed's.
func LastStep(way crawl.Entry) (page crawl.Entry, link crawl.Link) {
	path := strings.TrimRight(way.Path, string(crawl.HopRedirect))
	link = crawl.Link{URL: []byte(way.URL), Hop: crawl.Hop(path[len(path)-1])}
	page = crawl.Entry{URL: way.Via, Path: path[:len(path)-1], Depth: way.Depth, Seed: way.Seed}
	if link.Hop == crawl.HopFile {
		link.Hop, link.Details = crawl.HopLink, link.Details.With(crawl.CalledFile, "1")
	}
	if link.Hop == crawl.HopLink && page.Depth > 0 {
		page.Depth--
	}
	return page, link
}

// A Key tells entries apart. A URL that is both linked and embedded has two. Keys are stored in the logs of running crawls.
type Key uint64

// KeyOf returns that of an entry.
func KeyOf(e *Entry) Key { return keyOf(e.Url, crawl.Entry{Path: e.Path}.IsEmbed()) }

func keyOf(url string, embed bool) Key {
	key := Key(crawl.RetryKey(url)) &^ 1
	if embed {
		key++
	}
	return key
}
