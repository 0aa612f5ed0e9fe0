// Package built is the format of the text that a page's scripts have built.
//
// For example, a page's source says only "Loading", and its script adds an article. The crawl then stores the article's
// lines in a record of their own. The page's text is that of its source, followed by the lines of such records.
// The record also says what else the scripts have added, as far as a later crawl needs to know.
//
// The record is of the type metadata, and its block is application/warc-fields. Replay tools and indexers pass over such records.
package built

import (
	"bytes"
	"cmp"
	"io"
	"strings"

	"github.com/harborlight/fairshare/internal/archive/warc"
)

// MaxBytes is the most text that scripts add to one page.
const MaxBytes = 1 << 20

// A Text has a line for each paragraph.
type Text struct {
	Title, Lines string
	Sources      Sources
	Links        string // that a seed's scripts have written, one to a line
	// NoLines says that the scripts have run to their end, and have added no line. Without it, no lines may as well mean that they were not run.
	NoLines bool
	// Lacked has the names, as in an index, of the requests that the scripts have gone without, if they have run to their end all the same.
	Lacked Sources
}

const titleField, lineField, sourceField, linkField, noLinesField, lackedField = "title", "text", "source", "link", "no-text", "lacked"

// Block returns the block of the text's record.
func (t Text) Block() []byte {
	var fields warc.Header
	fields.Add(titleField, t.Title)
	for line := range strings.SplitSeq(t.Lines, "\n") {
		fields.Add(lineField, line)
	}
	for url := range t.Sources.Lines() {
		fields.Add(sourceField, url)
	}
	for url := range strings.FieldsSeq(t.Links) {
		fields.Add(linkField, url)
	}
	for url := range t.Lacked.Lines() {
		fields.Add(lackedField, url)
	}
	if t.NoLines {
		fields.Add(noLinesField, "true")
	}
	return fields.Bytes()
}

// Parse returns the text in a record.
func Parse(record []byte) (t Text, _ error) {
	block, err := warc.Block(bytes.NewReader(record))
	if err != nil {
		return t, err
	}
	fields, err := io.ReadAll(block)
	var lines, sources, links, lacked []string
	for field := range strings.SplitSeq(string(fields), "\r\n") {
		switch name, value, _ := strings.Cut(field, ": "); name {
		case titleField:
			t.Title = value
		case lineField:
			lines = append(lines, value)
		case sourceField:
			sources = append(sources, value)
		case linkField:
			links = append(links, value)
		case lackedField:
			lacked = append(lacked, value)
		case noLinesField:
			t.NoLines = true
		}
	}
	t.Lines, t.Sources, t.Links = strings.Join(lines, "\n"), SourcesOf(sources), strings.Join(links, "\n")
	t.Lacked = SourcesOf(lacked)
	return t, err
}

// Beyond returns the lines of a text that another lacks. It stops at the first that does not fit into so many bytes.
func Beyond(known, text string, room int) string {
	isKnown := map[string]bool{"": true}
	for line := range strings.SplitSeq(known, "\n") {
		isKnown[line] = true
	}
	var lines []string
	for line := range strings.SplitSeq(text, "\n") {
		if isKnown[line] {
			continue
		} else if len(line) >= room {
			lines = append(lines, strings.ToValidUTF8(line[:max(room-1, 0)], ""))
			break
		}
		lines, room = append(lines, line), room-len(line)-1
	}
	return strings.TrimSuffix(strings.Join(lines, "\n"), "\n")
}

// Add appends the lines of a text that t lacks, up to MaxBytes. The first title stays.
func (t *Text) Add(more Text) {
	t.Title = cmp.Or(t.Title, more.Title)
	t.Sources, t.Links = t.Sources.With(more.Sources), Join(t.Links, more.Links)
	t.Lines = Join(t.Lines, Beyond(t.Lines, more.Lines, MaxBytes-len(t.Lines)))
	t.Lacked = t.Lacked.With(more.Lacked)
	t.NoLines = (t.NoLines || more.NoLines) && t.Lines == ""
}

// Join returns the lines of two texts.
func Join(first, second string) string {
	if first == "" || second == "" {
		return first + second
	}
	return first + "\n" + second
}
