package export

import (
	"cmp"
	"encoding/hex"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/harborlight/fairshare/internal/archive/index"
)

// A WACZ's index is sorted by pywb's keys, but ReplayWeb.page computes other ones, and loads only the
// block in which its own key would lie. So a line whose two keys differ gets an alias: a copy under the viewer's key.
//
// Aliases must be sorted in bounded memory. One pass notes the range of each chunk's aliases. A window of
// them is then made from the chunks whose ranges reach into it, and those are few, since the two orders mostly agree.

// maxWindowChunks bounds a window of aliases, in the size of chunks.
const maxWindowChunks = 32

// cdxjChunks is the text of a crawl's CDXJ.
var cdxjChunks = listing{from: index.ByURL, render: renderCDXJ}.chunks

// An aliasRange describes the aliases of those chunks of the CDXJ that have one key.
type aliasRange struct {
	chunk, first, last string
	chunks             int
}

// surveyAliases returns the ranges by their first aliases, and the size of the CDXJ.
func surveyAliases(j job) (ranges []aliasRange, size int, _ error) {
	var current aliasRange
	for c, err := range cdxjChunks(j, "") {
		var aliases []string
		if err == nil {
			err = j.compute(func() { aliases = aliasesOf(c.data) })
		}
		if err != nil {
			return nil, 0, err
		}
		if c.key != current.chunk {
			current = aliasRange{chunk: c.key}
		}
		current.chunks++
		if size += len(c.data); len(aliases) == 0 {
			continue
		}
		if current.first != "" {
			ranges, aliases = ranges[:len(ranges)-1], append(aliases, current.first, current.last)
		}
		current.first, current.last = slices.Min(aliases), slices.Max(aliases)
		ranges = append(ranges, current)
	}
	slices.SortStableFunc(ranges, func(a, b aliasRange) int { return cmp.Compare(a.first, b.first) })
	return ranges, size, nil
}

func aliasesOf(lines []byte) (aliases []string) {
	for line := range strings.Lines(string(lines)) {
		key, rest, _ := strings.Cut(line, " ")
		url := fieldOf(rest, ` {"url": `)
		if method := fieldOf(rest, `, "method": `); method != "" {
			url = index.WithMethod(url, method) + "&" + asSought(fieldOf(rest, `, "requestBody": `))
		}
		if other := index.ViewerKey(url); other != key {
			aliases = append(aliases, other+" "+rest)
		}
	}
	return aliases
}

// fieldOf reads back what appendCDXJ has quoted after a label, or returns "".
func fieldOf(line, label string) string {
	_, rest, found := strings.Cut(line, label)
	if !found {
		return ""
	}
	quoted, _ := strconv.QuotedPrefix(rest)
	text, _ := strconv.Unquote(quoted)
	return text
}

// needlessEscapes are those that JavaScript's decodeURI undoes, and that a URL's query does not get back.
var needlessEscapes = regexp.MustCompile(`(?i)%(2[1589ADE]|3\d|[46][1-9A-F]|5[0-9A-F]|60|7[0-9A-E])`)

// asSought returns a requestBody as it is in the URL that the viewer looks for.
func asSought(query string) string {
	return needlessEscapes.ReplaceAllStringFunc(query, func(escape string) string {
		plain, _ := hex.DecodeString(escape[1:]) // The pattern has only digits.
		return string(plain)
	})
}

// An aliasReader gives out aliases in order.
type aliasReader struct {
	ranges []aliasRange // without those at the front that are used up
	last   string       // that it gave out
	window []string     // the next ones
	chunks int          // the size of that window, which grows so that a short read stays cheap
	held   *holding
}

// nextBefore returns the next alias if that sorts before the line, or the line is empty. Otherwise it returns "".
func (r *aliasReader) nextBefore(j job, line []byte) (string, error) {
	if len(r.window) == 0 {
		for len(r.ranges) > 0 && r.ranges[0].last <= r.last {
			r.ranges = r.ranges[1:]
		}
		if len(r.ranges) == 0 || len(line) > 0 && r.ranges[0].first >= string(line) {
			return "", nil
		}
		if err := r.fill(j); err != nil {
			return "", err
		}
	}
	if len(line) > 0 && r.window[0] >= string(line) {
		return "", nil
	}
	r.last, r.window = r.window[0], r.window[1:]
	return r.last, nil
}

func (r *aliasReader) fill(j job) error {
	r.chunks = min(max(1, 2*r.chunks), maxWindowChunks)
	beyond := "\xff" // the first alias that has found no room
	add := func(c chunk) {
		r.window = append(r.window, slices.DeleteFunc(aliasesOf(c.data), func(alias string) bool { return alias <= r.last || alias >= beyond })...)
		if size := bytesOf(r.window); size > 2*r.chunks*j.sizes.chunkBytes && len(r.window) > 1 {
			slices.Sort(r.window)
			beyond = r.window[len(r.window)*3/4]
			r.window = slices.Delete(r.window, len(r.window)*3/4, len(r.window))
		}
	}
	for _, source := range r.ranges {
		if source.first >= beyond {
			break
		} else if source.last <= r.last {
			continue
		}
		for c, err := range cdxjChunks(j, source.chunk) {
			if err == nil {
				err = j.compute(func() { add(c) })
			}
			if err != nil {
				return err
			}
			if source.chunks--; source.chunks == 0 {
				break
			}
		}
	}
	if err := r.held.set(bytesOf(r.window)); err != nil {
		return err
	}
	return j.compute(func() { slices.Sort(r.window) })
}

func bytesOf(lines []string) (n int) {
	for _, line := range lines {
		n += len(line)
	}
	return n
}
