package seedfile

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize/english"
)

// mostNamed is how many lines or columns one note names.
const mostNamed = 30

// lineNumbers counts lines, and keeps the numbers of the first ones.
type lineNumbers struct {
	count int
	first []string
}

func (l *lineNumbers) add(line int) {
	if l.count++; l.count <= mostNamed {
		l.first = append(l.first, fmt.Sprint(line))
	}
}

func someOf(names []string, count int) string {
	text := strings.Join(names[:min(len(names), mostNamed)], ", ")
	if count > mostNamed {
		text += fmt.Sprintf(" and %d more", count-mostNamed)
	}
	return text
}

// Notes tells the user which column was taken, and what has been passed over so far.
func (r *Reader) Notes() (notes []string) {
	if others := r.layout.others; len(others) > 0 {
		notes = append(notes, fmt.Sprintf("took the seeds from column %d, and passed over the other columns: %s", r.layout.column+1, someOf(others, len(others))))
	}
	if r.layout.kept != 0 {
		notes = append(notes, fmt.Sprintf("took each %q for part of its URL; name the format table if it parts columns", r.layout.kept))
	}
	for _, heading := range r.headings {
		notes = append(notes, fmt.Sprintf("passed over the heading %.60q", heading))
	}
	passed := func(l lineNumbers, one, many string) {
		if l.count > 0 {
			notes = append(notes, fmt.Sprintf("passed over %s (%s %s)", english.Plural(l.count, one, many), english.PluralWord(l.count, "line", ""), someOf(l.first, l.count)))
		}
	}
	passed(r.comments, "line that begins with #", "lines that begin with #")
	if r.notes > 0 {
		notes = append(notes, "passed over "+english.Plural(r.notes, "note beside a seed", "notes beside seeds"))
	}
	passed(r.unfilled, "row with nothing in that column", "rows with nothing in that column")
	passed(r.unused, "line that has a URL in another column", "lines that have a URL in another column")
	return notes
}
