package seedfile

// This file decides which column of a table has the seeds.

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// How surely a heading names the seeds' column.
const (
	unnamed = iota
	mayName
	namesURLs
	namesSeeds
)

var columnNames = map[int]*regexp.Regexp{
	namesSeeds: regexp.MustCompile(`(?i)^#?seeds?([ _-]?ur[li]s?)?$`),
	namesURLs:  regexp.MustCompile(`(?i)^#?ur[li]s?$`),
	mayName:    regexp.MustCompile(`(?i)seed|ur[li]|web|site|link|domain|host|address|home`),
}

func namingOf(heading string) int {
	naming := namesSeeds
	for naming > unnamed && !columnNames[naming].MatchString(trim(heading)) {
		naming--
	}
	return naming
}

var markedHeading = regexp.MustCompile(`^#\pL*\.?$`)

// isMarkedHeader reports whether a row that begins with # names columns, as that of a numbered table does.
func isMarkedHeader(cells []string) bool {
	return len(cells) > 1 && markedHeading.MatchString(trim(cells[0])) && !slices.ContainsFunc(cells, isSeed) &&
		slices.ContainsFunc(cells, func(cell string) bool { return namingOf(cell) > unnamed }) && !isProse(cells)
}

// isProse reports whether a row that begins with # reads like a comment.
func isProse(cells []string) bool {
	isNumbered := trim(cells[0]) == "#"
	return isSpaced(cells) && !isNumbered ||
		(isSpaced(cells) || !isNumbered) && slices.ContainsFunc(cells, func(cell string) bool { return len(strings.Fields(cell)) > 2 })
}

// isSpaced reports whether a separator has a space after it, as in a sentence.
func isSpaced(cells []string) bool {
	return len(cells) > 1 && strings.HasPrefix(cells[1], " ")
}

var (
	homeHeading  = regexp.MustCompile(`(?i)^(web ?site|home ?page)s?$`)
	fileHeading  = regexp.MustCompile(`(?i)\bfile|title`)
	asideHeading = regexp.MustCompile(`(?i)logo|icon|image|thumbnail|photo|picture|screenshot|facebook|twitter|instagram|linkedin|wayback`)
)

type column struct {
	number, naming, seeds, urls int
	heading                     string
}

// score counts a URL for more than a bare name, which could be a file's or a publisher's.
func (c column) score() int { return c.seeds + c.urls }

// outdoes reports whether a column that ranks above another is plainly the one that is meant.
func (c column) outdoes(other column) bool {
	isSecondary := asideHeading.MatchString(c.heading) && !fileHeading.MatchString(other.heading) ||
		c.naming < namesURLs && homeHeading.MatchString(other.heading)
	switch {
	case isSecondary && c.seeds < 2*other.seeds: // That its URLs are written in full says nothing.
		return false
	case c.naming == other.naming:
		return c.score() > other.score() && c.urls >= 2*other.urls && 10*c.seeds >= 9*other.seeds
	case c.naming == namesSeeds:
		return true
	case c.naming == namesURLs:
		return 2*c.seeds >= other.seeds || c.score() >= other.score()
	}
	return c.seeds >= other.seeds || c.score() >= other.score()
}

// seedColumn takes the column with seeds that the header names best, and of those the one with the most.
func (s sample) seedColumn(width int) (int, error) {
	columns := make([]column, width)
	for _, cells := range s.rows {
		for i, cell := range cells {
			if hasScheme(trim(cell)) {
				columns[i].urls++
			}
			if isSeed(cell) {
				columns[i].number, columns[i].seeds = i, columns[i].seeds+1
			}
		}
	}
	columns = slices.DeleteFunc(columns, func(c column) bool { return c.seeds == 0 })
	for i, c := range columns {
		columns[i].heading = cellAt(s.header, c.number)
		columns[i].naming = namingOf(columns[i].heading)
	}
	best := slices.MaxFunc(columns, func(a, b column) int { return cmp.Or(a.naming-b.naming, a.score()-b.score()) })
	for _, other := range columns {
		if other != best && !best.outdoes(other) {
			return 0, fmt.Errorf("columns %d and %d both have URLs; call one of them Seed in a first line, or give each seed a line of its own",
				min(best.number, other.number)+1, max(best.number, other.number)+1)
		}
	}
	return best.number, nil
}
