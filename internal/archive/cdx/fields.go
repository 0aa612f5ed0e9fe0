package cdx

// This file filters and formats lines by their fields.

import (
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
)

func fieldNames() []string {
	return []string{"urlkey", "timestamp", "url", "mime", "status", "digest", "length", "offset", "filename", "requestBody", "method", "exact_timestamp"}
}

// fieldNamed also knows the names that the Wayback Machine uses.
func fieldNamed(name string) (string, error) {
	if own, ok := map[string]string{"original": "url", "mimetype": "mime", "statuscode": "status"}[name]; ok {
		return own, nil
	}
	if !slices.Contains(fieldNames(), name) {
		return "", fmt.Errorf("%.40q is none of the fields %s", name, strings.Join(fieldNames(), ", "))
	}
	return name, nil
}

// fieldsOf takes a line of our own making, and so cannot fail.
func fieldsOf(line string) map[string]string {
	parts := strings.SplitN(line, " ", 3)
	fields := map[string]string{"urlkey": parts[0], "timestamp": parts[1]}
	_ = json.Unmarshal([]byte(parts[2]), &fields)
	return fields
}

// fieldOf returns one of fieldsOf, or for no name the whole line. It decodes only a line that needs it.
func fieldOf(line, name string) string {
	if name == "" {
		return strings.TrimSuffix(line, "\n")
	}
	_, rest, found := strings.Cut(line, `"`+name+`": "`) // Within a value, the quotes would be escaped.
	if value, _, _ := strings.Cut(rest, `"`); found && !strings.Contains(value, `\`) {
		return value
	}
	return fieldsOf(line)[name]
}

type filter struct {
	field     string // empty for the whole line
	matches   func(string) bool
	invert    bool
	isPattern bool
}

func parseFilter(text string) (f filter, err error) {
	text, f.invert = strings.CutPrefix(text, "!")
	var operator string
	if strings.HasPrefix(text, "=") || strings.HasPrefix(text, "~") {
		operator, text = text[:1], text[1:]
	}
	if name, rest, ok := strings.Cut(text, ":"); ok {
		if f.field, err = fieldNamed(name); err != nil {
			return f, err
		}
		text = rest
	}
	switch operator {
	case "=":
		f.matches = func(value string) bool { return value == text }
	case "~":
		f.isPattern = true
		f.matches, err = matcherOf(text)
	default:
		f.matches = func(value string) bool { return strings.Contains(value, text) }
	}
	return f, err
}

// maxPatternSize bounds a pattern's text, and its steps once its repeats are written out. A line takes each step for each of its bytes.
const maxPatternSize = 200

// matcherOf returns a test of whether a value begins with a match of the pattern.
func matcherOf(pattern string) (func(string) bool, error) {
	tooLarge := fmt.Errorf("a pattern may have about %d characters, with its repeats written out", maxPatternSize)
	if len(pattern) > maxPatternSize {
		return nil, tooLarge
	}
	if _, err := crawl.CheckPattern(pattern, maxPatternSize); errors.Is(err, crawl.ErrTooComplex) {
		return nil, tooLarge
	} else if err != nil {
		return nil, err
	}
	compiled, err := regexp.Compile("^(?:" + pattern + ")")
	if err != nil {
		return nil, err
	}
	return compiled.MatchString, nil
}

// admits reports whether a line is within the query's times, and passes its filters.
func (q Query) admits(line string) bool {
	_, rest, _ := strings.Cut(line, " ")
	timestamp, _, _ := strings.Cut(rest, " ")
	if timestamp < q.from[:min(len(q.from), len(timestamp))] || timestamp[:min(len(timestamp), len(q.to))] > q.to {
		return false
	}
	return !slices.ContainsFunc(q.filters, func(f filter) bool { return f.matches(fieldOf(line, f.field)) == f.invert })
}

// format returns a line as the query wants it.
func (q Query) format(line string) string {
	if !q.asJSON && q.fields == nil {
		return line
	}
	fields, names := fieldsOf(line), q.fields
	if names == nil {
		names = fieldNames()
	}
	var start string
	if !q.asJSON { // It stays a line of CDXJ, as in pywb.
		start = fields["urlkey"] + " " + fields["timestamp"] + " "
		delete(fields, "urlkey")
		delete(fields, "timestamp")
	}
	var members []string
	for _, name := range names {
		if value, ok := fields[name]; ok {
			quoted, _ := json.Marshal(value) // A string is always JSON.
			members = append(members, fmt.Sprintf("%q: %s", name, quoted))
			delete(fields, name)
		}
	}
	return start + "{" + strings.Join(members, ", ") + "}\n"
}
