package seedfile

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// separators may part a table's columns. All but the tab can also be part of a URL.
const separators = "\t,;|"

// A layout says where a text has its seeds. The zero value is a list, with one seed a line.
type layout struct {
	separator rune
	column    int
	width     int      // the cells of a usual row
	named     int      // and of the header
	others    []string // the names of the other columns that have a heading or a value
	hasTails  bool     // their cells may look like the end of a URL
	isPlain   bool     // few rows could be one URL
	kept      rune     // of a list: the separator that most of its URLs have
}

// A sample is the start of a text, read as a table with one separator.
type sample struct {
	separator rune
	header    []string   // the row before the first with a seed
	rows      [][]string // those with a seed
	quoted    int        // how many of them begin with a cell in quotes
}

func sampleOf(start string, separator rune) sample {
	s := sample{separator: separator}
	for row, err := range rowsOf(strings.NewReader(start), separator) {
		switch {
		case len(row.cells) == 0, isComment(row.cells[0]) && !isMarkedHeader(row.cells):
		case slices.ContainsFunc(row.cells, isSeed):
			s.rows = append(s.rows, slices.Clone(row.cells))
			if row.isQuoted {
				s.quoted++
			}
		case len(s.rows) == 0 && err == nil:
			s.header = slices.Clone(row.cells)
		}
	}
	return s
}

// layoutOf takes the separator that plainly parts the most rows, if any does. Failing that, a text is a list unless it
// reads as a table too. Only the format can then decide.
func layoutOf(start string, format Format) (layout, error) {
	if format == List {
		return layout{}, nil
	}
	var best, doubtful sample
	var list layout
	most, mostInDoubt := 0, 0
	for _, separator := range separators {
		if !strings.ContainsRune(start, separator) {
			continue
		}
		s := sampleOf(start, separator)
		if parted := s.count(s.isPlainlyParted); parted > most && 3*parted >= len(s.rows) && 2*s.count(hasColumns) > len(s.rows) {
			best, most = s, parted
		} else if n := s.count(readsBothWays); n > mostInDoubt && (format == Table || s.readsAsTable()) {
			doubtful, mostInDoubt = s, n
		} else if 2*n > len(s.rows) {
			list.kept = separator
		}
	}
	if most == 0 && mostInDoubt == 0 {
		return list, nil
	} else if most == 0 {
		best = doubtful
	}
	if format != Table && (most == 0 || best.mayBeTitledList()) {
		return layout{}, fmt.Errorf("a %q may part columns here, or belong to the URLs; name the format, which is list if it belongs to them and table if not (--seeds-format, or ?format=)", best.separator)
	}
	return best.layout()
}

// readsAsTable reports whether most rows could be a seed and its cells, and do not end as only a URL does.
// One line alone is a URL that someone has pasted, unless it ends in a label.
func (s sample) readsAsTable() bool {
	if len(s.rows) == 1 && len(s.header) == 0 {
		cells := s.rows[0]
		return readsBothWays(cells) && !strings.ContainsAny(cells[0], "?#") && label.MatchString(trim(cells[len(cells)-1]))
	}
	return 2*s.count(func(cells []string) bool { return readsBothWays(cells) && !endsAsURL(cells) }) > len(s.rows)
}

var label = regexp.MustCompile(`^(\pL+|\d{4}-\d\d-\d\d)$`)

// endsAsURL is true of /0,1518,123,00.html and /title,nId,712, and false of /page,report.pdf, whose second cell may name a file.
func endsAsURL(cells []string) bool {
	cells = slices.Clone(cells)
	last := &cells[len(cells)-1]
	*last, _, _ = strings.Cut(*last, "#")
	return hasPlainTail(cells) && (len(cells) > 2 || !documentName.MatchString(trim(*last))) || ids.MatchString(trim(strings.Join(cells[1:], ",")))
}

// readsBothWays reports whether a row is a seed and further cells, and also a longer seed.
func readsBothWays(cells []string) bool {
	return hasColumns(cells) && isSeed(cells[0]) && !strings.ContainsFunc(trim(cells[0]), unicode.IsSpace) && !hasScheme(trim(cells[1]))
}

// mayBeTitledList reports whether the header may be a title or a comment, above URLs with separators of their own.
func (s sample) mayBeTitledList() bool {
	return s.separator != '\t' && s.quoted == 0 && len(s.header) > 1 && (isSpaced(s.header) || isComment(s.header[0])) &&
		2*s.count(func(cells []string) bool { return mayBeOneURL(cells) && hasPlainTail(cells) }) > s.count(hasColumns)
}

func (s sample) count(holds func(cells []string) bool) (n int) {
	for _, cells := range s.rows {
		if holds(cells) {
			n++
		}
	}
	return n
}

func hasColumns(cells []string) bool { return len(cells) > 1 }

// isPlainlyParted reports whether a row cannot well be one URL with separators of its own.
func (s sample) isPlainlyParted(cells []string) bool {
	if !hasColumns(cells) {
		return false
	}
	seed := trim(cells[slices.IndexFunc(cells, isSeed)])
	rest, _, _ := strings.Cut(strings.Join(cells[1:], ""), " #")
	rest = strings.TrimRightFunc(rest, unicode.IsSpace)
	switch {
	case s.separator == '\t', len(s.header) >= len(cells), s.quoted == len(s.rows) && !strings.Contains(cells[0], `"`):
		return true
	case strings.ContainsFunc(seed, unicode.IsSpace), strayColumns.MatchString(seed): // The separator is in a note, or in another's cell.
		return false
	case !isSeed(cells[0]), rest == "", unicode.IsSpace(rune(rest[0])):
		return true
	}
	next, _, spaced := strings.Cut(rest, " ")
	if isWhole(seed) && hasScheme(cells[1]) || strayColumns.MatchString(seed+string(s.separator)+next) {
		return true
	}
	return (spaced || isWhole(seed)) && !urlTail.MatchString(next)
}

// urlTail matches what follows a separator that is a URL's own: a parameter, more of the path, or a file's name.
var urlTail = regexp.MustCompile(`^_|[=%&]|\D/|/$|\.[a-z]{2,5}$|^-?\d+\.\d+z?$`)

// layout finds the seeds' column, and notes what a usual row is like.
func (s sample) layout() (l layout, err error) {
	var widths []int
	for _, cells := range s.rows {
		widths = append(widths, len(cells))
	}
	slices.Sort(widths)
	l = layout{separator: s.separator, named: len(s.header), width: max(len(s.header), widths[(len(widths)-1)/2])}
	l.hasTails = 2*s.count(hasTail) > len(s.rows) || s.count(func(cells []string) bool { return hasTail(cells) && !mayBeOneURL(cells) }) > 0
	l.isPlain = 3*s.count(mayBeOneURL) < len(s.rows)
	l.column, err = s.seedColumn(slices.Max(widths))
	l.others = s.namesBeside(l.column, max(l.named, slices.Max(widths)))
	return l, err
}

// namesBeside returns the heading of each column but one, or its number if it has only values.
func (s sample) namesBeside(taken, width int) (names []string) {
	filled := make([]bool, width)
	for _, cells := range s.rows {
		for i, cell := range cells {
			filled[i] = filled[i] || trim(cell) != ""
		}
	}
	for i := range width {
		switch heading := cellAt(s.header, i); {
		case i == taken:
		case heading != "":
			names = append(names, fmt.Sprintf("%.40q", heading))
		case filled[i]:
			names = append(names, fmt.Sprint("column ", i+1))
		}
	}
	return names
}

// mayHaveSplitSeed reports whether a row has cells too many, which may be the rest of an unquoted URL.
func (l layout) mayHaveSplitSeed(cells []string) bool {
	if l.separator == 0 || l.separator == '\t' || len(cells) <= l.width {
		return false
	}
	return !isWhole(cellAt(cells, l.column)) && cellAt(cells, l.column+1) != "" && isSeed(cells[l.column])
}
