package export

// An import's revisits have their originals anywhere in its collection, and under any URL. So an
// output that needs those first looks all of them up, and its tag changes only if what it finds does.

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/store"
)

// maxBorrowedBytes of rows are about 80,000 originals.
const maxBorrowedBytes = layoutCacheBytes * 3 / 4

// ErrTooManyOriginals refuses an output.
var ErrTooManyOriginals = errors.New("the crawl relies on too many records of other crawls; download those crawls too, each without originals")

// resolved is what the collection has for an import's revisits.
type resolved struct {
	digest uint32
	// borrowed has a row for each original in another crawl, if the output is to have those. The entry
	// has its offset in the output, and its Original says where it is read.
	borrowed []index.Row
}

// beginResolving gives the job its collection, and has what that holds looked up until release, if the output needs them.
// An output that may be early takes the collection as it is, without waiting for an edition.
func (j *job) beginResolving(early bool) (release func(), err error) {
	if j.crawl.Collection == nil || j.crawl.Originals == nil && j.crawl.Text == nil {
		return func() {}, nil
	} else if j.crawl.Edition != noCollection {
		if j.collection, err = j.crawl.Collection(j.ctx); err != nil {
			return nil, err
		}
	}
	if j.collection == nil {
		if j.edition = noCollection; cmp.Or(j.crawl.Edition, noCollection) != noCollection {
			return nil, ErrEditionGone
		}
		j.resolved, j.crawl.Originals = new(resolved), nil
		return func() {}, nil
	}
	shows := allButOthersSecrets(j.crawl.ID)
	if early {
		state, err := j.collection.Pin(j.ctx)
		if err != nil {
			return nil, err
		}
		j.state = state[:stateDigits]
	} else {
		ed, err := j.freeze(j.ctx, j.collection, j.crawl.Edition, "")
		if err != nil {
			return nil, err
		}
		j.edition, j.state, shows = ed.String(), ed.digest, ed.within(shows)
	}
	j.imported = j.collection.Originals(shows)
	key, began := layoutKey{j.crawl.ID, "revisits", fmt.Sprint(j.view.Version, " ", j.state, j.crawl.Originals != nil)}, time.Now()
	j.resolving, release, err = j.build(key, *j, func(j job) ([]piece, error) {
		found, err := findOriginals(j)
		if err == nil && time.Since(began) > resolvePatience/2 { // See early.go. Without the note, a download only begins anew.
			_ = store.Write(j.ctx, j.store, j.noteName(j.state), fmt.Append(nil, found[0].resolved.digest))
		}
		return found, err
	})
	return release, err
}

func (j *job) awaitResolved(giveUp <-chan time.Time) error {
	if j.resolving == nil {
		return nil
	} else if err := j.resolving.await(j.ctx, giveUp, j.view.Version); err != nil {
		return naming(j.edition, err)
	}
	if j.resolved, j.resolving = j.resolving.pieces[0].resolved, nil; len(j.resolved.borrowed) == 0 {
		j.crawl.Originals = nil
	}
	return nil
}

// allButOthersSecrets passes over what other signed-in crawls have saved, since a link or a token for one crawl must not give that away.
func allButOthersSecrets(own string) collection.Filter {
	return func(c *collection.Capture) (bool, error) { return !c.Secret || c.Crawl == own, nil }
}

func (j job) originalOfImported(revisit index.Entry) (original collection.Capture, found bool, _ error) {
	if j.collection == nil {
		return original, false, nil
	}
	c := collection.Capture{Entry: revisit}
	c.Crawl = j.crawl.ID
	return j.imported.Of(j.ctx, &c)
}

func findOriginals(j job) ([]piece, error) {
	var r resolved
	var bytes int64
	seen := map[index.Row]bool{}
	for row, err := range index.Each(j.view.Rows(j.ctx, index.ByURL)) {
		if err != nil {
			return nil, err
		}
		revisit := index.Decode(row.Value)
		if revisit.Kind != index.KindRevisit {
			continue
		}
		c, found, err := j.originalOfImported(revisit)
		if err != nil {
			return nil, err
		} else if !found && j.collection.HasPassedOver() {
			return nil, collection.ErrPassedOver
		} else if !found {
			continue
		}
		place, e := c.Payload(c.Crawl), c.Entry
		r.digest += crc32.ChecksumIEEE(fmt.Append(nil, revisit.Offset, place)) // Rows with one key come in any order.
		e.Time, e.Offset, e.Length, e.Trailing, e.Original = place.Time, 0, place.Length, 0, place.String()
		row = index.Row{Key: e.URLKey(), Value: string(e.Append(nil))}
		if j.crawl.Originals == nil || place.Crawl == j.crawl.ID || seen[row] {
			continue
		} else if bytes += index.Bytes([]index.Row{row}); bytes > maxBorrowedBytes {
			return nil, ErrTooManyOriginals
		}
		seen[row], r.borrowed = true, append(r.borrowed, row)
	}
	slices.SortFunc(r.borrowed, compareRows)
	offset := j.size()
	for i, row := range r.borrowed {
		e := index.Decode(row.Value)
		offset += bytesOfOriginal(&e)
		e.Offset = offset - e.Length
		r.borrowed[i].Value = string(e.Append(nil))
	}
	return []piece{{memory: bytes, resolved: &r}}, nil
}

// indexRows yields the borrowed rows as those of ordinary records.
func (r *resolved) indexRows(from string) index.Rows {
	return func(yield func([]index.Row, error) bool) {
		for row := range index.Each(index.From(r.borrowed, from)) {
			e := index.Decode(row.Value)
			if e.Original = ""; !yield([]index.Row{{Key: row.Key, Value: string(e.Append(nil))}}, nil) {
				return
			}
		}
	}
}

func compareRows(a, b index.Row) int {
	return cmp.Or(strings.Compare(a.Key, b.Key), strings.Compare(a.Value, b.Value))
}
