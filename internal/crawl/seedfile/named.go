package seedfile

// This file reads a table whose columns go by their names, such as a collection's sites.

import (
	"errors"
	"io"
	"iter"
	"slices"
	"strings"
)

// ErrNoHeader is the error of a table in which no early row has the column that its reader needs.
var ErrNoHeader = errors.New("no row names the columns")

// A Row is one of a table, with trimmed cells. Lines count from 1.
type Row struct {
	Line  int
	Cells []string
	// MayHaveOthers says that a later line of some cell looks like a row, as it does between two stray quotes.
	MayHaveOthers bool
	// IsOpen says that the text ends without ending this row's line.
	IsOpen bool
}

// Trim takes white space and invisible marks off both ends, as is done to each cell.
func Trim(text string) string { return trim(text) }

// SeedIn returns the seed in a table's cell as crawl.SpellSeed spells it, and whether there was more beside it.
func SeedIn(cell string) (seed string, noted bool, err error) { return readCell(cell, Table) }

// NamedRows yields the rows of a table that are not empty, in the encodings that NewReader takes. The table's header is the
// first row that has a cell which isKey, and decides the separator. The rows end at the first error, which is a *LineError.
func NamedRows(raw io.Reader, maxBytes int, tooLarge error, isKey func(name string) bool) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		text, start, err := decode(raw, maxBytes, tooLarge)
		separator := headerSeparator(start, isKey)
		if err == nil && separator == 0 {
			err = ErrNoHeader
		}
		if err != nil {
			yield(Row{}, &LineError{1, err})
			return
		}
		for row, err := range rowsOf(text, separator) {
			if err != nil {
				yield(Row{}, &LineError{row.line, err})
				return
			}
			next := Row{Line: row.line, Cells: make([]string, len(row.cells)), IsOpen: row.isOpen}
			for i, cell := range row.cells {
				_, later, _ := strings.Cut(cell, "\n")
				next.Cells[i] = trim(cell)
				next.MayHaveOthers = next.MayHaveOthers || strings.Contains(later, "://") && strings.ContainsRune(later, separator)
			}
			if slices.ContainsFunc(next.Cells, func(cell string) bool { return cell != "" }) && !yield(next, nil) {
				return
			}
		}
	}
}

// headerSeparator returns the separator that parts a header into the most cells, or zero if none gives a header.
// A table of one column is read as if it had tabs, since no URL has those.
func headerSeparator(start string, isKey func(string) bool) (best rune) {
	width, line := 0, 0
	for _, separator := range separators {
		n := 0
		for row, err := range rowsOf(strings.NewReader(start), separator) {
			if n++; n > maxHeadings {
				break
			} else if err != nil || !slices.ContainsFunc(row.cells, func(cell string) bool { return isKey(trim(cell)) }) {
				continue
			}
			if best == 0 || row.line < line || row.line == line && len(row.cells) > width {
				best, width, line = separator, len(row.cells), row.line
			}
			break
		}
	}
	return best
}
