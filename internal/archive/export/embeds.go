package export

// A run with only_new does not fetch a style sheet that its collection has already. It relies on the record in the
// earlier run, and its head lists such records as needs. An output that stands alone has those records too.
//
// Each of them enters the job's index as a borrowed row. That looks like the row of a revisit whose own record has no
// bytes, so originals.go places it among the originals.

import (
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/wire"
)

func isBorrowed(e *index.Entry) bool { return e.IsRevisit() && e.Length == 0 }

// needsAt returns the needs of the job's crawl at a version. A running crawl comes to need more, but the bytes of a version
// must not change while a viewer reads them by ranges. So whoever first asks for a version leaves a note of its needs in the store.
func (j job) needsAt(version int64) (archive.Needs, error) {
	c := j.crawl
	if !c.OnlyNew || c.Ended && version == c.Version {
		return c.Needs, nil
	}
	name, note := fmt.Sprintf("%sneeds-%d", archive.Folder(c.ID), version), &wire.Position{Needs: c.Needs}
	switch data, err := store.Read(j.ctx, j.store, name); {
	case err == nil && proto.Unmarshal(data, note) == nil:
		return note.Needs, nil
	case err != nil && !errors.Is(err, store.ErrNotFound):
		return nil, err
	case err == nil, c.Ended: // The needs of a later version include those of this one.
		return c.Needs, nil
	}
	data, _ := proto.Marshal(note) // It has only ids and numbers.
	if err := store.Write(j.ctx, j.store, name, data); !errors.Is(err, store.ErrFull) {
		return c.Needs, err
	}
	return c.Needs, nil // A full store takes no more pages either, so the needs do not grow.
}

// borrowEmbeds finds the records that the job's crawl has these needs of, and those that its Earlier crawls need. It fails with *Pending if giveUp delivers first.
func (j job) borrowEmbeds(own archive.Needs, version int64, giveUp <-chan time.Time) (*resolved, error) {
	embeds := map[string][]*wire.Need{} // by the crawl that has them
	needs := slices.Clone(own)
	for _, earlier := range j.crawl.Earlier {
		needs = append(needs, earlier.Needs...)
	}
	var digest uint32
	for _, need := range needs {
		if len(need.Embeds) > 0 && !j.includes(need.Crawl) {
			embeds[need.Crawl] = append(embeds[need.Crawl], need)
			digest = crc32.Update(digest, crc32.IEEETable, fmt.Append(nil, need.Crawl, need.Embeds))
		}
	}
	if len(embeds) == 0 {
		return nil, nil
	}
	b, release, err := j.build(layoutKey{j.crawl.ID, "embeds", fmt.Sprint(digest, len(j.crawl.Earlier))}, j, func(j job) ([]piece, error) { return findEmbeds(j, embeds) })
	if err != nil {
		return nil, err
	}
	defer release()
	if err := b.await(j.ctx, giveUp, version); err != nil {
		return nil, err
	}
	return b.pieces[0].resolved, nil
}

// includes reports whether the job's output has all the records of a crawl.
func (j job) includes(id string) bool {
	return id == j.crawl.ID || slices.ContainsFunc(j.crawl.Earlier, func(c Crawl) bool { return c.ID == id })
}

func findEmbeds(j job, embeds map[string][]*wire.Need) ([]piece, error) {
	var r resolved
	var bytes int64
	seen := map[string]index.Row{} // by the place of the payload
	for lender, needs := range embeds {
		err := j.index.EachEmbed(j.ctx, j.crawl.Originals(lender), archive.EmbedsOf(needs...), func(e *index.Entry) error {
			place := e.Payload(lender)
			if j.includes(place.Crawl) {
				return nil
			}
			e.Time, e.Offset, e.Length, e.Trailing, e.Original = place.Time, 0, 0, 0, place.String()
			row := index.Row{Key: e.URLKey(), Value: string(e.Append(nil))}
			if other, repeated := seen[e.Original]; repeated && other.Value <= row.Value { // The order of the lenders must not matter.
				return nil
			} else if bytes += index.Bytes([]index.Row{row}); bytes > maxBorrowedBytes {
				return ErrTooManyOriginals
			}
			seen[e.Original] = row
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	for _, row := range seen {
		r.borrowed, r.digest = append(r.borrowed, row), r.digest+crc32.ChecksumIEEE([]byte(row.Value))
	}
	slices.SortFunc(r.borrowed, compareRows)
	return []piece{{memory: bytes, resolved: &r}}, nil
}
