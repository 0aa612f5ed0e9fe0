package index

import (
	"fmt"
	"slices"
	"sort"
	"strings"
	"sync"

	"github.com/harborlight/fairshare/internal/store/pack"
)

// KeptErrors is how many of a batch's errors become rows.
const KeptErrors = 50

// TimeLayout is how a CDXJ writes a time.
const TimeLayout = "20060102150405"

// A Batch holds the entries of a run of an archive in memory. It grows at its end, and is
// safe for concurrent use. Its readers say up to which offset they want it.
type Batch struct {
	mu      sync.Mutex
	end     int64
	entries []string // encoded
	errors  []string // those among them
	bytes   int64

	// These are brought up to date only when they are needed.
	urlRows []Row // of the first entries, in the same order
	tally   Tally // of the first so many entries:
	tallied int
}

// bytesPerEntry is about what a batch spends on an entry, apart from its encoding.
const bytesPerEntry = 48

// NewBatch returns an empty batch that begins at an offset of the WARC.
func NewBatch(start int64) *Batch {
	return &Batch{end: start, tally: Tally{}}
}

// Extent returns where the batch ends, and about how much memory it holds.
func (b *Batch) Extent() (end, bytes int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.end, b.bytes + int64(len(b.tally))*4*bytesPerEntry
}

// Add takes the entries of a span's records, which lie between two offsets. Those that it has already it ignores.
func (b *Batch) Add(start, end int64, stored []byte) error {
	var entries []Entry
	at := start
	for d := decoder(stored); d != ""; {
		e := d.entry()
		e.Offset += at
		entries, at = append(entries, e), e.End()
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if at != end || start > b.end {
		return fmt.Errorf("the entries of the records from %d to %d end at %d: %w", start, end, at, pack.ErrDamaged)
	}
	var buffer []byte
	for _, e := range entries {
		if e.End() > b.end {
			buffer = e.Append(buffer[:0])
			b.addLocked(&e, string(buffer))
		}
	}
	return nil
}

func (b *Batch) addLocked(e *Entry, encoded string) {
	b.entries, b.end = append(b.entries, encoded), e.End()
	b.bytes += int64(len(encoded)) + bytesPerEntry
	if e.IsError() && !e.isUnwanted() {
		b.errors = append(b.errors, encoded)
	}
}

// AddRow takes the next row of the kind ByOffset.
func (b *Batch) AddRow(row Row) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.addLocked(new(Decode(row.Value)), row.Value)
}

func endOf(encoded string) int64 { return new(Decode(encoded)).End() }

// upTo returns the entries that end at an offset or before it.
func upTo(entries []string, end int64) []string {
	return entries[:sort.Search(len(entries), func(i int) bool { return endOf(entries[i]) > end })]
}

func (b *Batch) snapshot(end int64) (entries, errors []string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return upTo(b.entries, end), upTo(b.errors, end)
}

// EndsRecord reports whether one of the batch's records ends at an offset.
func (b *Batch) EndsRecord(end int64) bool {
	entries, _ := b.snapshot(end)
	return len(entries) > 0 && endOf(entries[len(entries)-1]) == end
}

// Rows yields the rows from a key on, of the records up to an offset. Those of the kind Busiest
// may count later records too. For ByURL and the other totals it works through the whole batch.
func (b *Batch) Rows(from string, end int64) Rows {
	return func(yield func([]Row, error) bool) {
		if from[:1] != ByOffset {
			yield(within(b.Sorted(from[:1], end), from), nil)
			return
		}
		entries, _ := b.snapshot(end)
		first := sort.Search(len(entries), func(i int) bool { return NumberKey(ByOffset, endOf(entries[i])) >= from })
		for some := range slices.Chunk(entries[first:], stepRows) {
			if !yield(rowsOf(some, offsetRow), nil) {
				return
			}
		}
	}
}

// Sorted returns all the rows of a kind, and perhaps those of other kinds.
func (b *Batch) Sorted(kind string, end int64) []Row {
	entries, errors := b.snapshot(end)
	switch kind {
	case ByURL:
		return sortRows(slices.Clone(b.unsortedURLRows()[:len(entries)]))
	case Errors:
		return sortRows(rowsOf(errors[max(0, len(errors)-KeptErrors):], errorRow))
	case Busiest:
		b.mu.Lock()
		defer b.mu.Unlock()
		count(b.tally, b.entries[b.tallied:])
		b.tallied = len(b.entries)
		return b.tally.Ranking().Rows()
	}
	return count(Tally{}, entries).rows()
}

func count(t Tally, entries []string) Tally {
	for _, encoded := range entries {
		e := Decode(encoded)
		t.Count(&e)
	}
	return t
}

func rowsOf(entries []string, row func(encoded string) Row) []Row {
	rows := make([]Row, len(entries))
	for i, encoded := range entries {
		rows[i] = row(encoded)
	}
	return rows
}

func offsetRow(encoded string) Row { return Row{NumberKey(ByOffset, endOf(encoded)), encoded} }
func errorRow(encoded string) Row  { return Row{NumberKey(Errors, ^endOf(encoded)), encoded} }

// urlRow leaves out what no lookup needs, since these rows are stored again by each merge.
func urlRow(encoded string) Row {
	e := Decode(encoded)
	if e.Kind == KindBuilt {
		return Row{e.builtKey(), encoded}
	}
	if !e.IsError() && !e.NeedsRetry() { // The seed tells whether a URL has been added since it went wrong.
		e.Seed = 0
	}
	e.Title, e.Detail, e.DurationMS, e.Token = "", "", 0, 0
	if !e.IsHTML() || !e.Way().IsTarget() { // Otherwise it may be a wall, which shows by the page that was sent there.
		e.Via = ""
	}
	return Row{e.URLKey(), string(e.Append(make([]byte, 0, 256)))}
}

func (b *Batch) unsortedURLRows() []Row {
	b.mu.Lock()
	defer b.mu.Unlock()
	added := rowsOf(b.entries[len(b.urlRows):], urlRow)
	b.urlRows, b.bytes = append(b.urlRows, added...), b.bytes+Bytes(added)
	return b.urlRows
}

// Lookup yields the rows whose keys begin with a URLPrefix. It sorts no others, so it is quick although the batch keeps growing.
func (b *Batch) Lookup(prefix string) Rows {
	var rows []Row
	for _, row := range b.unsortedURLRows() {
		if len(row.Key) == len(prefix)+len(TimeLayout) && strings.HasPrefix(row.Key, prefix) {
			rows = append(rows, row)
		}
	}
	return From(sortRows(rows), prefix)
}

// AllRows returns the rows of every kind but Busiest, in order.
func (b *Batch) AllRows() []Rows {
	end, _ := b.Extent()
	totals := func(yield func([]Row, error) bool) { yield(b.Sorted(Sum, end), nil) }
	return []Rows{b.Rows(ByOffset, end), b.Rows(ByURL, end), b.Rows(Errors, end), totals}
}
