// Package seedfile reads seeds from text as people save it: a list with notes, or a spreadsheet's table.
//
// The start of the text decides whether it is a table, and which column has the seeds (layout.go, column.go).
// The rest is read as a stream, and each line or cell is parted into its seed and its note (cell.go).
//
// No seed vanishes: each line that has a URL gives a seed, a note or an error with the line's number.
// A text that reads both as a list and as a table is refused until its user names its Format. No stray quote is mended (table.go).
package seedfile

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"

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
	format           Format
	layout           layout
	refusesPasswords bool
	room             int // in multiples of MaxSeeds and MaxBytes
	seeds            int
	headings         []string // what the rows before the first seed have in its column
	comments         lineNumbers
	strangers        int         // the latest rows, which may be of another kind
	notes            int         // beside seeds
	unfilled         lineNumbers // rows that have something, but not in the seeds' column
	unused           lineNumbers // other lines that have a URL, and gave no seed
}

// NewReader returns a Reader of a text in UTF-8, or in UTF-16 with a byte order mark, which may be gzipped.
func NewReader(text io.Reader) *Reader { return &Reader{text: text, format: FormatOf(text), room: 1} }

// MakeRoom is for a retry's list, which may have as many URLs as a user's, and then the old crawl's seeds and their targets.
func (r *Reader) MakeRoom() { r.room = 4 }

// RefusePasswords is for seeds that are to be stored as they are.
func (r *Reader) RefusePasswords() { r.refusesPasswords = true }

// Seeds yields the seeds as crawl.SpellSeed spells them. It ends at the first error, which is a *LineError.
func (r *Reader) Seeds() iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		text, start, err := decode(r.text, r.room*MaxBytes, errTooLarge)
		if err == nil {
			r.layout, err = layoutOf(start, r.format)
		}
		if err != nil {
			yield("", &LineError{1, err})
			return
		}
		for row, err := range rowsOf(text, r.layout.separator) {
			var seed string
			if err == nil {
				seed, err = r.seedOf(row)
			}
			if err == nil {
				err = r.checkOtherLines(row)
			}
			if err == nil && (r.format == "" || r.format != r.kind()) {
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
func (r *Reader) seedOf(row row) (string, error) {
	cells := row.cells
	cell := cellAt(cells, r.layout.column)
	switch {
	case isComment(cells[0]) && (r.layout.column == 0 || !slices.Contains(formulaErrors, trim(cells[0]))):
		r.comments.add(row.line)
		return "", nil
	case r.seeds > 0 && len(cells) <= r.layout.column && hasURL(cells):
		return "", fmt.Errorf("it has a URL, but ends before column %d, which has the other seeds; put the URL into that column, or # before the line", r.layout.column+1)
	case cell == "", r.seeds > 0 && cell == "```": // The latter ends a list that was copied from Markdown.
		if trim(strings.Join(cells, "")) != "" {
			r.unfilled.add(row.line)
		}
		return "", nil
	case slices.Contains(r.headings, cell): // Two exports have been joined.
		if hasURL(cells) {
			r.unused.add(row.line)
		}
		return "", nil
	case r.layout.mayHaveSplitSeed(cells):
		return "", fmt.Errorf("it has %d columns where other rows have %d; if the URL has a %q of its own, put it in double quotes", len(cells), r.layout.width, r.layout.separator)
	}
	seed, noted, err := readCell(cell, r.kind())
	switch {
	case err != nil && r.seeds == 0 && len(r.headings) < maxHeadings && mayBeHeading(cell):
		if r.headings = append(r.headings, cell); hasURL(cells) {
			r.unused.add(row.line)
		}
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

// kind says how the text is being read. It is "" for a list that its user has not called one.
func (r *Reader) kind() Format {
	if r.layout.separator != 0 {
		return Table
	} else if r.format == List {
		return List
	}
	return ""
}

// A row has at least one cell, unless it comes with an error.
type row struct {
	line  int
	cells []string // valid until the next row

	isQuoted bool // its first cell, if it has more
	isOpen   bool // no line end follows it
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
