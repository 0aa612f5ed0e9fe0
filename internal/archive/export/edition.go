package export

// A collection's WACZ is made from all of the collection's crawls, and an import finds its originals among those. Both would
// change with each crawl that ends. So they are made from an edition: the crawls that had ended by some time. Its name has that
// time, a digest and a roll, and nothing is stored. Any coordinator makes the same bytes from that name, or knows that it cannot.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/wire"
)

// ErrEditionGone refuses an output that would be another file than its address stands for.
var ErrEditionGone = errors.New("this download can no longer be made as it was, since its collection's crawls or blocks have changed; " +
	"begin it again with a new link, or without as_of")

// noCollection is the edition of an import that is in none.
const noCollection = "none"

type edition struct {
	members map[string]*wire.Member
	until   int64  // when the last of them ended
	digest  string // of stateDigits
	roll    roll   // of the members, since others may yet join with an earlier end
}

func (e edition) String() string { return fmt.Sprint(e.until, "-", e.digest, "-", e.roll.String()) }

func (e edition) within(shows collection.Filter) collection.Filter {
	return func(c *collection.Capture) (bool, error) {
		if e.members[c.Crawl] == nil {
			return false, nil
		}
		return shows(c)
	}
}

func endOf(m *wire.Member) int64 { return cmp.Or(m.Imported, m.Ended) }

// freeze returns the edition of a name, or the latest for none. Hiding names whatever else decides which captures are shown.
func (e *Exporter) freeze(ctx context.Context, captures *collection.Reader, name, hiding string) (ed edition, err error) {
	if ed.members, err = captures.Freeze(ctx); err != nil {
		return ed, err
	}
	if name != "" {
		digits, rest, _ := strings.Cut(name, "-")
		_, rolled, _ := strings.Cut(rest, "-")
		until, _ := strconv.ParseInt(digits, 10, 64) // A name that does not parse differs from the edition's.
		ed.members = maps.Clone(ed.members)          // The Reader goes on checking its own.
		maps.DeleteFunc(ed.members, func(_ string, m *wire.Member) bool { return endOf(m) > until })
		for _, id := range parseRoll(rolled).lacks(slices.Collect(maps.Keys(ed.members))) {
			delete(ed.members, id)
		}
	}
	sum := sha256.New()
	fmt.Fprintf(sum, "%d %q", e.release, hiding)
	ids := slices.Sorted(maps.Keys(ed.members))
	ed.roll = rollOf(ids)
	for _, id := range ids {
		m := ed.members[id]
		ed.until = max(ed.until, endOf(m))
		fmt.Fprintln(sum, id, m.Deleted, m.Pruned, m.Originals, m.Embeds)
	}
	if ed.digest = fmt.Sprintf("%.*x", stateDigits/2, sum.Sum(nil)); name != "" && name != ed.String() {
		return ed, ErrEditionGone
	}
	return ed, nil
}

// EditionOf returns the name of a selection's latest edition, for Selection.Edition. It uses the selection's Captures up.
func (e *Exporter) EditionOf(ctx context.Context, s Selection) (string, error) {
	ed, err := e.freeze(ctx, s.Captures, "", s.Hiding)
	return ed.String(), err
}

// EditionOfImport is likewise for Crawl.Edition.
func (e *Exporter) EditionOfImport(ctx context.Context, c Crawl) (string, error) {
	captures, err := c.Collection(ctx)
	if captures == nil {
		return noCollection, err
	}
	return e.EditionOf(ctx, Selection{Captures: captures})
}

// naming has an error that is a *Pending name the edition that is being prepared.
func naming(edition string, err error) error {
	if pending, ok := errors.AsType[*Pending](err); ok {
		named := *pending // Other requests may have the same one.
		named.AsOf = edition
		return &named
	}
	return err
}
