package site

// This file reads and writes a table of sites. Package seedfile finds its encoding, its separator and its rows.

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/seedfile"
	"github.com/harborlight/fairshare/internal/sys/sheet"
)

// MaxTableBytes bounds a table, without compression.
const MaxTableBytes = 64 << 20

// maxColumns has room for every value that a site can have.
const maxColumns = 1000

// ErrTableTooLarge is the error of a table beyond MaxTableBytes.
var ErrTableTooLarge = fmt.Errorf("a table may have %d MiB; import it in parts, and keep the other sites", MaxTableBytes>>20)

var errNoHeader = errors.New("no column is named URL or Seed URL; put a row with the columns' names above the sites")

// A Table is a text that has a row for each site.
type Table struct {
	// Pay is called before each piece of the text is read, also where no row gives a site. Its error ends the reading.
	Pay func() error

	text    []byte
	header  seedfile.Row
	places  [][]int // of the cells of each of columns
	width   int     // up to the last cell that has a name
	unpaid  error   // of Pay
	notes   []string
	remarks map[string][]int // the lines of which something is to be said
}

// NewTable returns a Table that is yet to be read.
func NewTable(text []byte) *Table {
	return &Table{Pay: func() error { return nil }, text: text, remarks: map[string][]int{}}
}

// A paidText asks its table to pay before each read.
type paidText struct {
	table *Table
	text  io.Reader
}

func (p paidText) Read(b []byte) (int, error) {
	if p.table.unpaid == nil {
		p.table.unpaid = p.table.Pay()
	}
	if p.table.unpaid != nil {
		return 0, p.table.unpaid
	}
	return p.text.Read(b[:min(len(b), 4<<10)]) // Unpacked, that may be a thousand times as much.
}

func (t *Table) rows() iter.Seq2[seedfile.Row, error] {
	return seedfile.NamedRows(paidText{t, bytes.NewReader(t.text)}, MaxTableBytes, ErrTableTooLarge, columns[0].isNamed)
}

// A Row is one site of a table.
type Row struct {
	Line int
	Site Site
}

// Sites yields each site once, as Tidy leaves it. It lays each row over what known returns for its URL, so that what the table has no column for stays.
// It ends at the first error, which is a *seedfile.LineError unless known or Pay has failed. It may be called once.
func (t *Table) Sites(known func(url string) (Site, error)) iter.Seq2[Row, error] {
	return func(yield func(Row, error) bool) {
		type first struct {
			line  int
			cells string
		}
		seen := map[string]first{}
		for row, err := range t.rows() {
			if bad, ok := errors.AsType[*seedfile.LineError](err); ok && bad.Err == seedfile.ErrNoHeader {
				bad.Err = errNoHeader
			}
			if err = cmp.Or(t.unpaid, err); err != nil {
				yield(Row{}, err)
				return
			}
			url, err := t.urlOf(row)
			if url == "" && err == nil {
				continue
			}
			var s Site
			switch earlier, cells := seen[url], t.digest(row); {
			case err != nil:
			case earlier.line != 0 && earlier.cells == cells:
				t.remark(row.Line, "the row repeats an earlier one, and was passed over")
				continue
			case earlier.line != 0:
				err = fmt.Errorf("line %d has %.200s too, with other cells; keep one of the two rows", earlier.line, url)
			case len(seen) == MaxSites:
				err = fmt.Errorf("a collection may have %d sites; put the rest into another collection", MaxSites)
			default:
				seen[url] = first{row.Line, cells}
				if s, err = known(url); err != nil {
					yield(Row{}, err)
					return
				}
				err = cmp.Or(t.apply(row, &s), t.checkWhole(row))
			}
			if err != nil {
				yield(Row{}, &seedfile.LineError{Line: row.Line, Err: err})
				return
			} else if !yield(Row{row.Line, s}, nil) {
				return
			}
		}
		if len(seen) == 0 {
			yield(Row{}, &seedfile.LineError{Line: t.header.Line, Err: errors.New("no site follows the columns' names")})
		}
	}
}

// checkWhole refuses the last row of a file that was cut off. Its missing cells would count as empty, and so lift the site's limits and list it.
// Some spreadsheets leave out the empty cells at the end of a row, but those end the line.
func (t *Table) checkWhole(row seedfile.Row) error {
	if row.IsOpen && len(row.Cells) < t.width {
		return fmt.Errorf("the file seems cut off, since it ends after %d of this row's %d cells; if the row is whole, add a line break after it", len(row.Cells), t.width)
	}
	return nil
}

// urlOf returns "" for a row that has no site, such as the header.
func (t *Table) urlOf(row seedfile.Row) (string, error) {
	if t.places == nil {
		if slices.ContainsFunc(row.Cells, columns[0].isNamed) {
			return "", t.takeHeader(row)
		}
		t.remark(row.Line, "the row is above the columns' names, and was passed over")
		return "", nil
	}
	cell := strings.Join(t.cells(row, 0), "")
	switch {
	case slices.Equal(row.Cells, t.header.Cells): // Two exports have been joined.
		return "", nil
	case strings.HasPrefix(row.Cells[0], "#") && (cell == "" || t.places[0][0] == 0):
		t.remark(row.Line, "the row begins with #, and was passed over")
		return "", nil
	case slices.ContainsFunc(row.Cells, func(cell string) bool { return !utf8.ValidString(cell) }):
		return "", errNotUTF8
	case len(row.Cells) > t.width && strings.Join(row.Cells[t.width:], "") != "":
		return "", fmt.Errorf("it has more cells than the %d that line %d names; put double quotes round a cell that has the separator in it, or name the column", t.width, t.header.Line)
	case cell == "":
		return "", errors.New("it has no URL; fill that in, or delete the row")
	}
	url, noted, err := seedfile.SeedIn(cell)
	if noted {
		t.remark(row.Line, "the text beside the URL was passed over")
	}
	if row.MayHaveOthers {
		t.remark(row.Line, "a cell in double quotes runs on into a line that looks like another site; check that the quotes are meant")
	}
	return url, err
}

func (t *Table) takeHeader(header seedfile.Row) error {
	t.header, t.places = header, make([][]int, len(columns))
	for i, heading := range header.Cells {
		if heading != "" {
			t.width = i + 1
		}
	}
	if t.width > maxColumns {
		return fmt.Errorf("a table may have %d columns", maxColumns)
	}
	var unknown []string
	for i, heading := range header.Cells[:t.width] {
		switch c := slices.IndexFunc(columns, func(c column) bool { return c.isNamed(heading) }); {
		case c < 0 && heading == "":
			unknown = append(unknown, fmt.Sprint("column ", i+1))
		case c < 0:
			unknown = append(unknown, fmt.Sprintf("%.40q", heading))
		case t.places[c] != nil && !columns[c].repeats:
			return fmt.Errorf("the columns %.40q and %.40q both give the %s; rename or delete one", header.Cells[t.places[c][0]], heading, columns[c].name)
		default:
			t.places[c] = append(t.places[c], i)
		}
	}
	if unknown != nil {
		t.notes = append(t.notes, "These columns mean nothing here, and were passed over: "+firstOf(unknown)+".")
	}
	t.settleType()
	return nil
}

func placeOf(name string) int {
	return slices.IndexFunc(columns, func(c column) bool { return c.name == name })
}

// settleType decides on a column named Type. Archive-It has the scope there, and Dublin Core the kind of resource.
func (t *Table) settleType() {
	scope, kind := placeOf(scopeColumn), placeOf(typeColumn)
	if t.places[scope] != nil {
		return
	}
	for row := range t.rows() {
		for _, i := range t.places[kind] {
			if row.Line <= t.header.Line || i >= len(row.Cells) || plain(t.header.Cells[i]) != typeColumn {
				continue
			} else if found, _ := scopeOf(row.Cells[i]); found != "" {
				t.places[scope], t.places[kind] = []int{i}, slices.DeleteFunc(t.places[kind], func(other int) bool { return other == i })
				t.notes = append(t.notes, "The column Type was taken for the scope.")
				return
			}
		}
		if len(t.places[kind]) == 0 {
			return
		}
	}
}

// cells returns those of a row that belong to one of columns, and are not empty.
func (t *Table) cells(row seedfile.Row, column int) (cells []string) {
	for _, i := range t.places[column] {
		if i < len(row.Cells) && row.Cells[i] != "" {
			cells = append(cells, sheet.FromText(row.Cells[i]))
		}
	}
	return cells
}

// digest is equal for two rows that say the same of a URL.
func (t *Table) digest(row seedfile.Row) string {
	digest := sha256.New()
	for c := 1; c < len(columns); c++ {
		io.WriteString(digest, strings.Join(t.cells(row, c), "\x00")+"\x01")
	}
	return string(digest.Sum(nil))
}

func (t *Table) apply(row seedfile.Row, s *Site) error {
	s.Metadata = maps.Clone(s.Metadata)
	wasOnePagePlus := s.Scope.Kind == crawl.ScopeAny && s.Scope.MaxDepth != nil && *s.Scope.MaxDepth == 1
	for c, column := range columns {
		if len(t.places[c]) == 0 {
			continue
		} else if err := column.read(s, t.header.Cells[t.places[c][0]], t.cells(row, c)); err != nil {
			return fmt.Errorf("%.40s: %w", t.header.Cells[t.places[c][0]], err)
		}
	}
	_, word := scopeOf(strings.Join(t.cells(row, placeOf(scopeColumn)), ""))
	if depth := placeOf(depthColumn); word == onePagePlus && len(t.cells(row, depth)) == 0 {
		s.Scope.MaxDepth = new(1)
	} else if wasOnePagePlus && s.Scope.Kind != crawl.ScopeAny && len(t.places[depth]) == 0 {
		s.Scope.MaxDepth = nil
	}
	if word == standardPlus {
		t.remark(row.Line, "Standard Plus was taken for the scope prefix, which fetches linked documents but no pages of other sites")
	}
	if !s.Listed && len(t.places[placeOf("listed")]) > 0 {
		t.remark(row.Line, "the site will not be listed on the public pages, but only a block or a private collection hides its captures")
	}
	return s.Tidy()
}

func (t *Table) remark(line int, text string) {
	if lines := t.remarks[text]; len(lines) <= mostNamed {
		t.remarks[text] = append(lines, line)
	}
}

// mostNamed bounds the lines or columns that one note names.
const mostNamed = 10

func firstOf[T any](all []T) string {
	var names []string
	for _, one := range all[:min(len(all), mostNamed)] {
		names = append(names, fmt.Sprint(one))
	}
	if len(all) > mostNamed {
		names = append(names, "and more")
	}
	return strings.Join(names, ", ")
}

// Notes says what Sites has passed over, and what it has taken for something else.
func (t *Table) Notes() []string {
	notes := append([]string{}, t.notes...)
	for _, text := range slices.Sorted(maps.Keys(t.remarks)) {
		lines := "Line "
		if len(t.remarks[text]) > 1 {
			lines = "Lines "
		}
		notes = append(notes, lines+firstOf(t.remarks[text])+": "+text+".")
	}
	return notes
}

// WriteTable writes sites as CSV that a spreadsheet takes for UTF-8, and that changes nothing when it is imported. It goes through them twice.
func WriteTable(w io.Writer, sites iter.Seq[Site]) error {
	widths := slices.Repeat([]int{1}, len(columns))
	for s := range sites {
		for c, column := range columns {
			widths[c] = max(widths[c], len(column.get(&s)))
		}
	}
	var cells []string
	for c, column := range columns {
		cells = append(cells, slices.Repeat([]string{column.name}, widths[c])...)
	}
	if _, err := io.WriteString(w, "\uFEFF"); err != nil {
		return err
	}
	file := csv.NewWriter(w)
	_ = file.Write(cells) // Error has it.
	for s := range sites {
		cells = cells[:0]
		for c, column := range columns {
			texts := column.get(&s)
			for _, text := range texts {
				cells = append(cells, sheet.AsText(text))
			}
			cells = append(cells, make([]string, widths[c]-len(texts))...)
		}
		if err := file.Write(cells); err != nil {
			return err
		}
	}
	file.Flush()
	return file.Error()
}
