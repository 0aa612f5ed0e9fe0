// Package seedfile reads seeds from text as people save it: a list with notes, or a spreadsheet's table.
//
// The start of the text decides whether it is a table, and which column has the seeds (layout.go, column.go).
// The rest is read as a stream, and each line or cell is parted into its seed and its note (cell.go).
// What could be read in two ways is refused, with its line and the remedy. Whatever is passed over is counted, and Notes says so.
package seedfile

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"
	"golang.org/x/text/transform"

	"github.com/harborlight/fairshare/internal/crawl"
)

// The bounds of one text. The bytes are counted without compression.
const (
	MaxSeeds = 50_000_000
	MaxBytes = 4 << 30
)

// maxHeadings is how many rows of titles and column names may come before the first seed.
const maxHeadings = 10

var errTooLarge = fmt.Errorf("a list may have at most %d seeds, in %d bytes", MaxSeeds, MaxBytes)

// A LineError says what is wrong with a text. Lines count from 1.
type LineError struct {
	Line int
	Err  error
}

func (e *LineError) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Err) }

// Line returns the text that is read as exactly this seed, which crawl.SpellSeed has spelt.
// The tab makes it a row of a table, so that the seed's own commas are in no doubt.
func Line(seed string) string { return seed + "\t\n" }

// A Reader reads one text.
type Reader struct {
	text             io.Reader
	layout           layout
	refusesPasswords bool
	room             int // in multiples of MaxSeeds and MaxBytes
	seeds            int
	headings         []string // what the rows before the first seed have in its column
	comments         int
	strangers        int // the latest rows, which may be of another kind
	notes            int // beside seeds
	unfilled         int // rows that have something, but not in the seeds' column
}

// NewReader returns a Reader of a text in UTF-8, or in UTF-16 with a byte order mark, which may be gzipped.
func NewReader(text io.Reader) *Reader { return &Reader{text: text, room: 1} }

// MakeRoom is for a retry's list, which may have as many URLs as a user's, and then the old crawl's seeds and their targets.
func (r *Reader) MakeRoom() { r.room = 4 }

// RefusePasswords is for seeds that are to be stored as they are.
func (r *Reader) RefusePasswords() { r.refusesPasswords = true }

// Seeds yields the seeds as crawl.SpellSeed spells them. It ends at the first error, which is a *LineError.
func (r *Reader) Seeds() iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		text, start, err := decode(r.text, r.room*MaxBytes)
		if err == nil {
			r.layout, err = layoutOf(start)
		}
		if err != nil {
			yield("", &LineError{1, err})
			return
		}
		for row, err := range rowsOf(text, r.layout.separator) {
			var seed string
			if err == nil {
				seed, err = r.seedOf(row.cells)
			}
			if err == nil {
				err = r.checkKind(row)
			}
			if err != nil {
				yield("", &LineError{row.line, err})
				return
			}
			if seed != "" && !yield(seed, nil) {
				return
			}
		}
	}
}

// seedOf returns "" for a row that is passed over.
func (r *Reader) seedOf(cells []string) (string, error) {
	cell := cellAt(cells, r.layout.column)
	switch {
	case isComment(cells[0]) && (r.layout.column == 0 || !slices.Contains(formulaErrors, trim(cells[0]))):
		r.comments++
		return "", nil
	case r.seeds+len(r.headings) > 0 && len(cells) <= r.layout.column && hidesSeed(cells):
		return "", errOpenQuote
	case cell == "":
		if trim(strings.Join(cells, "")) != "" {
			r.unfilled++
		}
		return "", nil
	case slices.Contains(r.headings, cell): // Two exports have been joined.
		return "", nil
	case r.layout.mayHaveSplitSeed(cells):
		return "", fmt.Errorf("it has %d columns where other rows have %d; if the URL has a %q of its own, put it in double quotes", len(cells), r.layout.width, r.layout.separator)
	}
	seed, noted, err := readCell(cell, r.layout.separator != 0)
	switch {
	case err != nil && r.seeds == 0 && len(r.headings) < maxHeadings && mayBeHeading(cell):
		r.headings = append(r.headings, cell)
		return "", nil
	case err != nil:
		return "", err
	case r.refusesPasswords && crawl.HasPassword(seed):
		return "", crawl.ErrListedPassword
	case r.seeds == r.room*MaxSeeds:
		return "", errTooLarge
	case noted:
		r.notes++
	}
	r.seeds++
	return seed, nil
}

// Notes tells the user which column was taken, and what has been passed over so far.
func (r *Reader) Notes() (notes []string) {
	if r.layout.hasOthers {
		notes = append(notes, fmt.Sprintf("took the seeds from column %d, and passed over the other columns", r.layout.column+1))
	}
	for _, heading := range r.headings {
		notes = append(notes, fmt.Sprintf("passed over the heading %.60q", heading))
	}
	count := func(n int, one, many string) {
		if n > 0 {
			notes = append(notes, "passed over "+english.Plural(n, one, many))
		}
	}
	count(r.comments, "line that begins with #", "lines that begin with #")
	count(r.notes, "note beside a seed", "notes beside seeds")
	count(r.unfilled, "row with nothing in that column", "rows with nothing in that column")
	return notes
}

// A row has at least one cell, unless it comes with an error.
type row struct {
	line  int
	cells []string // valid until the next row

	isQuoted bool // its first cell, if it has more
}

func cellAt(cells []string, column int) string {
	if column >= len(cells) {
		return ""
	}
	return trim(cells[column])
}

// formulaErrors are what a spreadsheet exports for a formula that has failed.
var formulaErrors = []string{"#N/A", "#REF!", "#VALUE!", "#DIV/0!", "#NAME?", "#NUM!", "#NULL!", "#ERROR!"}

func isComment(cell string) bool { return strings.HasPrefix(trim(cell), "#") }

// endMark follows a table. Empty lines are passed over, unless a quote is still open.
const endMark = "\n\n\n\n\n\n\n\n"

// rowsOf yields the rows of a table, or without a separator each line as one cell.
func rowsOf(text io.Reader, separator rune) iter.Seq2[row, error] {
	if separator == 0 {
		return linesOf(text)
	}
	return func(yield func(row, error) bool) {
		bounded := &boundedReader{text: text, excess: errors.New("the row is too long; is a double quote not closed?")}
		var ahead bytes.Buffer // what the table has read beyond its last row
		tight := transform.NewReader(bounded, tightQuotes{separator: byte(separator)})
		table := csv.NewReader(io.TeeReader(io.MultiReader(tight, strings.NewReader(endMark)), &ahead))
		table.Comma, table.FieldsPerRecord = separator, -1
		table.LazyQuotes, table.ReuseRecord = true, true
		for line := 0; ; {
			bounded.left = maxRowBytes
			start := table.InputOffset()
			cells, err := table.Read()
			if err == io.EOF {
				return
			} else if err != nil {
				yield(row{line: line + 1}, err)
				return
			}
			line, _ = table.FieldPos(0)
			written := ahead.Next(int(table.InputOffset() - start))
			if joinsCells(cells, written, separator) || slices.ContainsFunc(cells, func(cell string) bool { return swallowsRows(cell, separator) }) {
				err = errOpenQuote
			}
			next := row{line: line, cells: cells}
			if len(cells) > 1 {
				_, second := table.FieldPos(1)
				next.isQuoted = second != len(cells[0])+2
			}
			if !yield(next, err) {
				return
			}
		}
	}
}

func linesOf(text io.Reader) iter.Seq2[row, error] {
	return func(yield func(row, error) bool) {
		lines, next := bufio.NewScanner(text), row{line: 1, cells: make([]string, 1)}
		for ; lines.Scan() && lines.Err() == nil; next.line++ { // After an error the last line may be cut short.
			if next.cells[0] = lines.Text(); !yield(next, nil) {
				return
			}
		}
		if err := lines.Err(); errors.Is(err, bufio.ErrTooLong) {
			yield(next, crawl.ErrLongSeed)
		} else if err != nil {
			yield(next, err)
		}
	}
}
