package collection

import (
	"context"
	"encoding/base64"
	"errors"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/harborlight/fairshare/internal/archive/index"
)

// A search ends its part of the answer after so many rows, so long, or so many bytes, whatever it has found.
const maxPagesSearched, maxSearchTime, maxPagesBytes = 2_000_000, 2 * time.Second, 2 << 20

// ErrCursor is for a cursor that no search has returned.
var ErrCursor = errors.New("not the next of an earlier search")

// A PageQuery asks for the pages that have each of some words in their title or their URL, in either case.
type PageQuery struct {
	Words  string
	Cursor string
	Limit  int
}

// Pages returns a part of the pages that match and that a filter keeps, and the cursor of the next part, if there may be one. The
// newest come first. Within a part each URL comes once, with its newest capture there.
func (r *Reader) Pages(ctx context.Context, q PageQuery, filter Filter) (found []Capture, next string, _ error) {
	cursor, err := base64.RawURLEncoding.DecodeString(q.Cursor)
	if err != nil {
		return nil, "", ErrCursor
	}
	words, s := strings.Fields(caseless(q.Words)), allOf(pages)
	for i, word := range words {
		words[i] = beforeSite.ReplaceAllString(word, "$1")
	}
	s.from += string(cursor)
	err = r.readAll(ctx, func(parts []indexPart) error {
		found, next = nil, ""
		places, began, rows, size := map[string]int{}, time.Now(), 0, 0
		return r.scan(ctx, parts, s, usualPace(), func(row index.Row) (bool, error) {
			c := decode(row)
			keep, err := filter.keeps(&c)
			keep = keep && hasWords(&c, words)
			i, seen := places[c.URL]
			rows++
			switch {
			case keep && !seen && len(found) >= q.Limit, size > maxPagesBytes, rows > maxPagesSearched, rows%rowsPerTurn == 0 && time.Since(began) > maxSearchTime:
				next = base64.RawURLEncoding.EncodeToString([]byte(row.Key[len(pages):]))
			case keep && !seen:
				c = detached(row)
				places[c.URL], found, size = len(found), append(found, c), size+len(row.Value)
			case keep && c.Time.After(found[i].Time):
				found[i] = detached(row)
			}
			return next == "", err
		})
	})
	slices.SortStableFunc(found, func(a, b Capture) int { return b.Time.Compare(a.Time) })
	return found, next, err
}

// beforeSite matches what people put before a site's name, whether or not the site did.
var beforeSite = regexp.MustCompile(`^(?:https?://)?(?:www\.)?(.+)`)

func hasWords(c *Capture, words []string) bool {
	if len(words) == 0 {
		return true
	}
	title, address := caseless(c.Title), caseless(c.URL)
	if plain, err := url.PathUnescape(address); err == nil && plain != address {
		address += " " + caseless(plain)
	}
	return !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(title, word) && !strings.Contains(address, word) })
}

// caseless goes by way of capitals, since two small letters may share one, as ς and σ do, or ı and i.
func caseless(text string) string {
	return strings.Map(func(r rune) rune { return unicode.ToLower(unicode.ToUpper(r)) }, text)
}
