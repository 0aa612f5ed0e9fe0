package seedfile

// This file notices rows of another kind than the text began with, as when a list and a table have been joined.

import (
	"errors"
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// mostStrangers is how many rows in a row may be in doubt. A lone one is more likely just an odd URL.
const mostStrangers = 2

var (
	errTableInList = errors.New("here the list seems to go on as a table; give the two apart, with nothing between a closing quote and the next cell, or name the format list if the separators belong to the URLs")
	errListInTable = errors.New("here the table seems to go on as a list; give the two apart, or name the format table if the separators part columns")
)

// checkKind refuses a row that would be misread if it is of the other kind, as it or its neighbours suggest.
func (r *Reader) checkKind(row row) error {
	check, refusal := r.layout.mayBeOfList, errListInTable
	if r.layout.separator == 0 {
		check, refusal = mayBeOfTable, errTableInList
	}
	may, is := check(row)
	if r.strangers++; !may {
		r.strangers = 0
	}
	if is || r.strangers > mostStrangers {
		return refusal
	}
	return nil
}

var (
	// labels matches what follows the first separator of a row, if that has a word or a date, and otherwise only numbers.
	labels     = regexp.MustCompile(`^(\d*[,;|])*(\pL+|\d{4}-\d\d-\d\d)([,;|][\pL\d-]*)*$`)
	dated      = regexp.MustCompile(`\pL[,;|]\d{4}-\d\d-\d\d([,;|]|$)`)
	quotedCell = regexp.MustCompile(`^"[^"]*"[\s\pZ]*[,;|]`)
	// ids matches what news sites put behind a title, such as nId,712.
	ids = regexp.MustCompile(`^\p{Ll}+\p{Lu}\pL*,\d+$`)
)

// mayBeOfTable is for a line of a list.
func mayBeOfTable(row row) (may, is bool) {
	line := trim(row.cells[0])
	if strings.HasPrefix(line, `"`) && quotedCell.MatchString(line) {
		return true, true
	}
	end := strings.IndexAny(line, ",;|")
	if end < 0 || unquote(line) != line || strayColumns.MatchString(line) || !isSeed(line[:end]) || strings.ContainsAny(line[:end], "# ") {
		return false, false
	}
	rest := line[end+1:]
	may = labels.MatchString(rest) && !ids.MatchString(rest) && (!strings.Contains(line, "?") || dated.MatchString(rest))
	return may, may && dated.MatchString(rest)
}

// mayBeOfList is for a row of a table.
func (l layout) mayBeOfList(row row) (may, is bool) {
	cells := row.cells
	if l.column > 0 {
		return false, len(cells) < l.width && cellAt(cells, l.column) == "" && hasScheme(trim(cells[0]))
	}
	if l.separator == '\t' || row.isQuoted || !mayBeOneURL(cells) {
		return false, false
	}
	isOdd := hasTail(cells) && !l.hasTails
	switch last := trim(cells[len(cells)-1]); {
	case len(cells) != l.named:
	case !isOdd, plainValue.MatchString(last) && !hasPlainTail(cells):
		return false, false // It has a cell for each heading, and nothing that a cell would not have.
	case documentName.MatchString(last):
		return l.isPlain, false
	}
	return len(cells) < l.width || l.isPlain && (isOdd || hasPlainTail(cells)), isOdd && (len(cells) != l.width || hasPlainTail(cells))
}

// mayBeOneURL reports whether the cells could be the pieces of a seed.
func mayBeOneURL(cells []string) bool {
	return hasColumns(cells) && isSeed(cells[0]) && !isWhole(trim(cells[0])) &&
		!slices.ContainsFunc(cells, func(cell string) bool { return cell == "" || strings.ContainsFunc(trim(cell), unicode.IsSpace) }) &&
		!unicode.IsSpace(rune(cells[1][0]))
}

// hasTail reports whether the last of several cells looks like the end of a URL.
func hasTail(cells []string) bool {
	last := trim(cells[len(cells)-1])
	return hasColumns(cells) && urlTail.MatchString(last) && !hasScheme(last) && !strings.Contains(last, "@")
}

// plainTail matches those of urlTail that are no title, date or amount, as Node.js, Jan/2020 and 4.5 are.
var plainTail = regexp.MustCompile(`[,;|]_[^,;|]*$|(=|%[[:xdigit:]]{2})[^,;|]*$|/$|\.([sx]?html?|php|aspx?|jsp|cfm|pdf|xml|jpe?g|png|gif)$|\d\.\d+,-?\d+\.\d+z?$`)

var plainValue = regexp.MustCompile(`(?i)^(#?n/a|[-\d.]+%?)$`)

var documentName = regexp.MustCompile(`^\pL[\pL\d_.-]*\.(pdf|xml|jpe?g|png|gif)$`)

func hasPlainTail(cells []string) bool {
	return hasTail(cells) && plainTail.MatchString(trim(strings.Join(cells, ",")))
}
