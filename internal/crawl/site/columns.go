package site

// This file says what each column of a table means. One column's texts are all that is compared of a site, read and written.

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/seedfile"
	"github.com/harborlight/fairshare/internal/sys/calendar"
)

// A column is one part of a site.
type column struct {
	name    string
	others  string // further names, as plain spells them
	repeats bool   // a table may have it more than once, for a list of texts
	hasUnit bool   // in its own name, and not in the others

	get func(*Site) []string
	// set takes the cells that are not empty. Without any, it sets the default.
	set func(*Site, []string) error
}

func (c column) isNamed(heading string) bool {
	name := plain(heading)
	return name != "" && (name == plain(c.name) || slices.Contains(strings.Fields(c.others), name))
}

func (c column) withUnit() column {
	c.hasUnit = true
	return c
}

// read is set for cells under a heading. A Data Limit of 5 could be gigabytes.
func (c column) read(s *Site, heading string, cells []string) error {
	if cell := strings.Join(cells, ""); c.hasUnit && plain(heading) != plain(c.name) && wholeNumber.MatchString(cell) {
		return fmt.Errorf("%.100q has no unit; add one, as in 2 GB or 3 days, or name the column %s", cell, c.name)
	}
	return c.set(s, cells)
}

// single is a column with one text, which may be empty.
func single(name, others string, get func(*Site) string, set func(*Site, string) error) column {
	return column{
		name: name, others: others,
		get: func(s *Site) []string { return []string{get(s)} },
		set: func(s *Site, cells []string) error { return set(s, strings.Join(cells, "")) },
	}
}

const urlColumn, scopeColumn, typeColumn, depthColumn = "url", "scope", "type", "max_depth"

// columns are in the order in which they are set and written. They never change.
var columns = slices.Concat(
	[]column{
		single(urlColumn, "seedurl siteurl seed", func(s *Site) string { return s.URL }, func(*Site, string) error { return nil }),
		elementColumn("title"),
		single(scopeColumn, "seedtype scopekind", func(s *Site) string { return s.Scope.Kind }, setScope),
		single("every", "frequency crawlfrequency", func(s *Site) string { return s.Every }, func(s *Site, cell string) (err error) {
			s.Every, err = ParseEvery(cell)
			return err
		}),
		switchColumn("listed", "access public", "public", "private", func(s *Site) bool { return s.Listed }, func(s *Site, on bool) { s.Listed = on }),
		switchColumn("active", "status", "active", "inactive", func(s *Site) bool { return !s.Paused }, func(s *Site, on bool) { s.Paused = !on }),
		numberColumn("max_pages", "documentlimit", 1, 1e15, parseCount, func(s *Site) **int64 { return &s.Limits.MaxPages }),
		numberColumn("max_bytes", "datalimit", 1, 1e18, parseSize, func(s *Site) **int64 { return &s.Limits.MaxBytes }).withUnit(),
		numberColumn("max_seconds", "maxtime timelimit", 1, 1e9, parseSeconds, func(s *Site) **int64 { return &s.Limits.MaxSeconds }).withUnit(),
		numberColumn(depthColumn, "depth", 0, 1e9, parseCount, func(s *Site) **int { return &s.Scope.MaxDepth }),
		patternColumn("include", func(s *Site) *[]string { return &s.Scope.Include }),
		patternColumn("exclude", func(s *Site) *[]string { return &s.Scope.Exclude }),
	},
	otherElementColumns(),
)

func otherElementColumns() (all []column) {
	for _, element := range crawl.DublinCore() {
		if element != "title" {
			all = append(all, elementColumn(element))
		}
	}
	return all
}

func elementColumn(element string) column {
	return column{
		name: element, others: "dc" + element + " " + element + "s", repeats: true,
		get: func(s *Site) []string {
			texts, _ := s.Metadata.Texts(element)
			return texts
		},
		set: func(s *Site, cells []string) error {
			s.Metadata[element] = cells
			return nil
		},
	}
}

// Archive-It's seed types that follow each page's links one step out of the site.
const onePagePlus, standardPlus = "onepage+", "standard+"

// scopeOf returns the kind that a word stands for, and the word in one spelling. The kind is empty for any other text.
func scopeOf(cell string) (kind, word string) {
	switch word = strings.NewReplacer("plusexternallinks", "+", "+externallinks", "+", "plus", "+").Replace(plain(cell)); word {
	case crawl.ScopePage, crawl.ScopePrefix, crawl.ScopeHost, crawl.ScopeDomain, crawl.ScopeAny:
		return word, word
	case "onepage":
		return crawl.ScopePage, word
	case "standard", standardPlus:
		return crawl.ScopePrefix, word
	case onePagePlus:
		return crawl.ScopeAny, word
	}
	return "", word
}

func setScope(s *Site, cell string) error {
	if s.Scope.Kind, _ = scopeOf(cell); cell == "" {
		s.Scope.Kind = crawl.DefaultSpec().Scope.Kind
	} else if s.Scope.Kind == "" {
		return fmt.Errorf("%.100q is no scope; write page, prefix, host, domain or any, or Archive-It's One Page, One Page Plus, Standard or Standard Plus", cell)
	}
	return nil
}

// switchColumn is on unless its cell says otherwise.
func switchColumn(name, others, on, off string, get func(*Site) bool, set func(*Site, bool)) column {
	return single(name, others, func(s *Site) string { return map[bool]string{true: "yes", false: "no"}[get(s)] }, func(s *Site, cell string) error {
		switch strings.ToLower(cell) {
		case "", "yes", "y", "true", "1", on:
			set(s, true)
		case "no", "n", "false", "0", off:
			set(s, false)
		default:
			return fmt.Errorf("%.100q is neither yes nor no", cell)
		}
		return nil
	})
}

// numberColumn has a limit, which an empty cell removes.
func numberColumn[T int | int64](name, others string, least, most int64, parse func(string) (int64, error), field func(*Site) **T) column {
	return single(name, others, func(s *Site) string {
		if *field(s) == nil {
			return ""
		}
		return fmt.Sprint(**field(s))
	}, func(s *Site, cell string) error {
		if *field(s) = nil; cell == "" || strings.EqualFold(cell, "none") {
			return nil
		}
		n, err := parse(cell)
		if err != nil {
			return fmt.Errorf("%.100q is not %w; for no limit, leave the cell empty", cell, err)
		} else if n < least || n > most {
			return fmt.Errorf("%.100q is not between %d and %d; for no limit, leave the cell empty", cell, least, most)
		}
		*field(s) = new(T(n))
		return nil
	})
}

var (
	// wholeNumber may have groups of three digits, and decimals that are zero. A count has no three decimals, so 1.000 is a thousand.
	wholeNumber = regexp.MustCompile(`^(\d+|[1-9]\d{0,2}(?:[,.'’\s\pZ]\d{3})+)(?:[.,]00?)?$`)
	// withUnit leaves out 1,500 GB, which could be a thousand times as much as 1.500 GB or the same.
	withUnit = regexp.MustCompile(`^\d+(?:[.,]\d\d?)?[\s\pZ]?\pL+$`)
	notDigit = regexp.MustCompile(`\D`)
)

func parseCount(cell string) (int64, error) {
	if found := wholeNumber.FindStringSubmatch(cell); found != nil {
		if n, err := strconv.ParseInt(notDigit.ReplaceAllString(found[1], ""), 10, 64); err == nil {
			return n, nil
		}
	}
	return 0, errors.New("a whole number in digits, like 5000")
}

// tight gives a number with a unit the spelling of the command line.
func tight(cell string) string {
	return strings.ReplaceAll(strings.Join(strings.Fields(cell), ""), ",", ".")
}

func parseSize(cell string) (int64, error) {
	if n, err := parseCount(cell); err == nil {
		return n, nil
	} else if n, err := humanize.ParseBytes(tight(cell)); err == nil && withUnit.MatchString(cell) {
		return int64(n), nil
	}
	return 0, errors.New("a size like 500 MB or 2 GiB, or a number of bytes in digits")
}

var unitWords = strings.NewReplacer("days", "d", "day", "d", "hours", "h", "hour", "h", "minutes", "m", "minute", "m")

func parseSeconds(cell string) (int64, error) {
	if n, err := parseCount(cell); err == nil {
		return n, nil
	} else if d, err := calendar.ParseDuration(unitWords.Replace(strings.ToLower(tight(cell)))); err == nil {
		return int64(d / time.Second), nil
	}
	return 0, errors.New("a time like 90m, 12h or 3d, or a number of seconds in digits")
}

// patternColumn has one pattern on each line of its cell.
func patternColumn(name string, field func(*Site) *[]string) column {
	return column{
		name: name, repeats: true,
		get: func(s *Site) []string { return []string{strings.Join(*field(s), "\n")} },
		set: func(s *Site, cells []string) error {
			*field(s) = []string{}
			for line := range strings.Lines(strings.Join(cells, "\n")) {
				if line = seedfile.Trim(line); line != "" {
					*field(s) = append(*field(s), line)
				}
			}
			return nil
		},
	}
}

// Differences returns the names of the columns in which two sites differ.
func Differences(a, b Site) (names []string) {
	for _, c := range columns {
		if !slices.Equal(c.get(&a), c.get(&b)) {
			names = append(names, c.name)
		}
	}
	return names
}
