package collection

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/contain"
	"github.com/harborlight/fairshare/internal/wire"
)

// A Merger makes and changes tables. What it returns counts only once the ledger has taken it.
type Merger struct {
	Store    store.Store
	Index    *archive.Index
	Archives func(crawl string) archive.Source
	Compute  func(work func()) // is called once for each block that is written
}

// UnreadCrawl is the error of a merge that may succeed without that crawl.
type UnreadCrawl struct {
	ID    string
	Cause error
}

func (u *UnreadCrawl) Error() string { return fmt.Sprintf("crawl %s: %v", u.ID, u.Cause) }
func (u *UnreadCrawl) Unwrap() error { return u.Cause }

// Merge stores the rows that count of some parts as a table, under a name that is new.
func (g Merger) Merge(ctx context.Context, name string, m Merge) (*wire.CollectionTable, error) {
	crawls, err := g.open(ctx, m.Crawls)
	if err != nil {
		return nil, err
	}
	table := &wire.CollectionTable{Name: name, Totals: new(wire.MemberTotals), ByTime: true, ReadWhole: true}
	var parts []indexPart
	var sources []index.Rows
	for _, t := range m.Tables {
		table.ByTime, table.ReadWhole = table.ByTime && t.ByTime, table.ReadWhole && t.ReadWhole
		p := &renumbering{tablePart: tablePart{CollectionTable: t, reader: g.Index.Tables()}, numbers: make([]int32, t.Members)}
		parts, sources = append(parts, p), append(sources, p.enter(ctx, table))
	}
	for i := range crawls {
		c := &crawls[i]
		parts, sources = append(parts, c), append(sources, func(yield func([]index.Row, error) bool) {
			c.number = int(table.Members)
			yield([]index.Row{enter(table, c.Member)}, nil)
		})
	}
	for _, kind := range []string{pages, originals, index.ByURL} { // By then every member has its number.
		sources = append(sources, func(yield func([]index.Row, error) bool) { merged(ctx, parts, allOf(kind))(yield) })
	}
	table.Root, err = index.NewWriter(ctx, g.Store, name, g.Compute).Write(sources...)
	return table, err
}

func (g Merger) open(ctx context.Context, memberships map[string]*wire.Membership) ([]crawlPart, error) {
	crawls := make([]crawlPart, len(memberships))
	o := &opener{index: g.Index, archives: g.Archives}
	opens, ctx := contain.WithContext(ctx)
	for i, id := range slices.Sorted(maps.Keys(memberships)) {
		opens.Go(func() (err error) {
			crawls[i], err = o.open(ctx, memberships[id].Now)
			return err
		})
	}
	return crawls, opens.Wait()
}

// enter counts a table's next member, and returns its row.
func enter(t *wire.CollectionTable, m *wire.Member) index.Row {
	value, _ := proto.Marshal(m) // It has been encoded before.
	row := index.Row{Key: index.NumberKey(members, t.Members), Value: string(value)}
	t.Members, t.Urls = t.Members+1, t.Urls+m.Urls
	t.Lowest, t.Highest = min(cmp.Or(t.Lowest, m.Crawl), m.Crawl), max(t.Highest, m.Crawl)
	t.Totals.Add(m.Totals())
	return row
}

// members yields the rows that convert makes of the table's members that are not struck.
func (t tablePart) members(ctx context.Context, convert func(number int, m *wire.Member) index.Row) index.Rows {
	s := allOf(members)
	return s.clip(t.stored(ctx, s), func(row index.Row) (index.Row, bool) {
		number, m := int(index.Number(row.Key)), new(wire.Member)
		if isStruck(t.CollectionTable, number) {
			return row, false
		}
		_ = proto.Unmarshal([]byte(row.Value), m) // It has passed a checksum.
		return convert(number, m), true
	})
}

// A renumbering is a table that is going into another.
type renumbering struct {
	tablePart
	numbers []int32 // there, by those here
}

func (r *renumbering) enter(ctx context.Context, into *wire.CollectionTable) index.Rows {
	return r.members(ctx, func(number int, m *wire.Member) index.Row {
		r.numbers[number] = int32(into.Members)
		return enter(into, m)
	})
}

func (r *renumbering) rows(ctx context.Context, s span) index.Rows {
	return s.clip(r.stored(ctx, s), func(row index.Row) (index.Row, bool) {
		number := numberOf(row.Value)
		return index.Row{Key: row.Key, Value: renumbered(row.Value, int(r.numbers[number]))}, !isStruck(r.CollectionTable, number)
	})
}

// Strike returns a table in which the rows of some crawls no longer count. That is the same if it has none of them, and nil if it has no others.
func (g Merger) Strike(ctx context.Context, t *wire.CollectionTable, crawls map[string]*wire.Membership) (*wire.CollectionTable, error) {
	mayHave := func(id string) bool { return crawls[id].GetIndexed() != nil && t.Lowest <= id && id <= t.Highest }
	if !slices.ContainsFunc(slices.Collect(maps.Keys(crawls)), mayHave) {
		return t, nil
	}
	next, struck, left := proto.CloneOf(t), 0, 0
	next.Struck = append(next.Struck, make([]byte, int(t.Members+7)/8-len(t.Struck))...)
	next.Totals, next.StruckAt = new(wire.MemberTotals), cmp.Or(t.StruckAt, time.Now().UnixNano())
	for _, err := range (tablePart{CollectionTable: t, reader: g.Index.Tables()}).members(ctx, func(number int, m *wire.Member) (none index.Row) {
		if mayHave(m.Crawl) {
			next.Struck[number/8] |= 1 << (number % 8)
			struck++
		} else {
			next.Totals.Add(m.Totals())
			left++
		}
		return none
	}) {
		if err != nil {
			return nil, err
		}
	}
	switch {
	case struck == 0:
		return t, nil
	case left == 0:
		return nil, nil
	}
	return next, nil
}
