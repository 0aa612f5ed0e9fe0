package seedfile

// This file reads the rows of a table. A cell that begins with a double quote must be written as RFC 4180 says.
// A quote anywhere else, as in 7" singles, is part of its cell's text.

import (
	"bytes"
	"encoding/csv"
	"errors"
	"io"
	"iter"
	"slices"
	"strings"
)

var (
	errOpenQuote = errors.New("a double quote is not closed at the end of its cell; put nothing after the closing quote, not even a space, and write each quote inside the cell twice")
	errRowInCell = errors.New("a double quote makes a cell run on into a line that looks like another row; close the quote, or name the format table if that line belongs to the cell")
)

// rowsOf yields the rows of a table, or without a separator each line as one cell.
func rowsOf(text io.Reader, separator rune) iter.Seq2[row, error] {
	if separator == 0 {
		return linesOf(text)
	}
	return func(yield func(row, error) bool) {
		bounded := &boundedReader{text: text, excess: errors.New("the row is too long; is a double quote not closed?")}
		var ahead bytes.Buffer // what the table has read beyond its last row
		table := csv.NewReader(io.TeeReader(bounded, &ahead))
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
			written := bytes.TrimLeft(ahead.Next(int(table.InputOffset()-start)), "\n")
			if !isSpeltBy(cells, written) {
				err = errOpenQuote
			}
			if !yield(row{line: line, cells: cells, isQuoted: len(cells) > 1 && written[0] == '"', isOpen: !bytes.HasSuffix(written, []byte("\n"))}, err) {
				return
			}
		}
	}
}

// isSpeltBy reports whether writing the cells again gives the text that they were read from. If not, package csv has guessed at a stray quote.
func isSpeltBy(cells []string, written []byte) bool {
	for _, cell := range cells {
		if bytes.HasPrefix(written, []byte(`"`)) {
			cell = `"` + strings.ReplaceAll(cell, `"`, `""`) + `"`
		}
		if len(written) < len(cell) || string(written[:len(cell)]) != cell {
			return false
		}
		written = written[min(len(cell)+1, len(written)):]
	}
	return true
}

// checkOtherLines takes a row of several lines, and accounts for the URLs that are not on the line of its seed.
// Two stray quotes can make one such row out of several.
func (r *Reader) checkOtherLines(row row) error {
	if !slices.ContainsFunc(row.cells, func(cell string) bool { return strings.Contains(cell, "\n") }) {
		return nil
	}
	seedLine := row.line + strings.Count(strings.Join(row.cells[:min(r.layout.column, len(row.cells))], ""), "\n")
	separator := string(r.layout.separator)
	line, noted := row.line, 0
	for i, cell := range row.cells {
		for n, text := range strings.Split(cell, "\n") {
			line += min(n, 1)
			switch pieces := strings.Split(text, separator); {
			case line == seedLine, i == r.layout.column && len(pieces) == 1, !hasURL(pieces):
			case r.format != Table && (len(pieces) > 1 || len(row.cells) > r.layout.width):
				return errRowInCell
			case line != noted:
				r.unused.add(line)
				noted = line
			}
		}
	}
	return nil
}

func hasURL(cells []string) bool {
	return slices.ContainsFunc(cells, func(cell string) bool { return strings.Contains(cell, "://") || isSeed(cell) })
}
