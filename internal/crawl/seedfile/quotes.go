package seedfile

// People type quotes inside cells, so a table is read leniently. A quote that is then not taken to close its cell must cost no row.

import (
	"bytes"
	"encoding/csv"
	"errors"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/transform"
)

var errOpenQuote = errors.New("a double quote is not closed at the end of its cell")

// maxPadding is how many spaces tightQuotes looks across. They must fit into a transform.Reader's buffer.
const maxPadding = 1 << 10

// tightQuotes takes out the spaces between a double quote and the end of its cell.
type tightQuotes struct {
	transform.NopResetter
	separator byte
}

func (t tightQuotes) isPadding(r rune) bool {
	return unicode.IsSpace(r) && r != '\n' && r != rune(t.separator)
}

func (t tightQuotes) Transform(dst, src []byte, atEOF bool) (written, read int, _ error) {
	for ; read < len(src); written, read = written+1, read+1 {
		if written == len(dst) {
			return written, read, transform.ErrShortDst
		}
		if dst[written] = src[read]; src[read] != '"' {
			continue
		}
		rest := bytes.TrimLeftFunc(src[read+1:], t.isPadding)
		switch spaces := len(src[read+1:]) - len(rest); {
		case spaces > maxPadding:
		case !utf8.FullRune(rest) && !atEOF:
			return written, read, transform.ErrShortSrc
		case len(rest) == 0, rest[0] == '\n', rest[0] == t.separator:
			read += spaces
		}
	}
	return written, read, nil
}

// joinsCells also takes the row as it is written. It reports whether that has a stray quote, and several lines or a cell that runs on into a URL.
func joinsCells(cells []string, written []byte, separator rune) bool {
	runsOn := func(cell string) bool {
		_, later, _ := strings.Cut(cell, string(separator))
		return strings.Contains(later, "://")
	}
	if !bytes.ContainsRune(bytes.TrimSpace(written), '\n') && !slices.ContainsFunc(cells, runsOn) {
		return false
	}
	strict := csv.NewReader(bytes.NewReader(written))
	strict.Comma = separator
	_, err := strict.Read()
	return errors.Is(err, csv.ErrQuote)
}

// swallowsRows reports whether a cell of several lines has one that looks like a row with a seed.
// A note may have a URL on a line of its own, so that counts only after a quote that is never closed.
func swallowsRows(cell string, separator rune) bool {
	_, later, _ := strings.Cut(cell, "\n")
	isOpen := strings.HasSuffix(cell, endMark)
	for line := range strings.Lines(later) {
		if cells := strings.Split(line, string(separator)); (len(cells) > 1 || isOpen) && slices.ContainsFunc(cells, isSeed) {
			return true
		}
	}
	return false
}

// hidesSeed takes a row with too few cells, and reports whether a stray quote may have kept its seed out of the seeds' column.
func hidesSeed(cells []string) bool {
	text := strings.Join(cells, "")
	return strings.Contains(text, `"`) && strings.Contains(text, "://")
}
