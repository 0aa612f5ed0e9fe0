package export

// This file lists a crawl's pages, as a WACZ has them. Their text is the one output that must read the records.

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/built"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/archive/warc"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/contain"
)

// maxPageRecord is how much of a page's record is read for its text.
const maxPageRecord = 4 << 20

const (
	// The records that are read at once have about so many times the bytes of a chunk.
	recordsPerChunk = 4
	// A text is quoted and sent in pieces, since JSON can take six bytes for each of its own.
	textPieceBytes = 32 << 10
)

// A Text says how the text of pages is found.
type Text struct {
	Of        func(response io.Reader) string
	Title     func(url string, response io.Reader) string // for an imported revisit
	Originals func(crawl string) archive.Source           // of revisits
	// PDF, unless it is nil, takes the place of Of for the entries of which PDFBytes says how much to read. It waits for another process.
	PDF      func(ctx context.Context, response io.Reader) (string, error)
	PDFBytes func(*index.Entry) int64
	// Known, unless it is nil, returns what Of would find for one of a crawl's entries, if that has been stored.
	Known func(ctx context.Context, crawl string, e *index.Entry) (text string, known bool)
}

// measurePages keeps the list that a replay tool loads at once to a size that it can load.
func measurePages(j job) ([]member, error) {
	room, hasText := j.sizes.mainPages, ""
	if j.crawl.Text != nil {
		room, hasText = max(1, room/10), `, "hasText": true`
	}
	list := func(name, id, title, from, until string) (member, error) {
		header := fmt.Appendf(nil, `{"format": "json-pages-1.0", "id": %q, "title": %q%s}`+"\n", id, title, hasText)
		return measureMember(j, name, nil, literal(header), pages(from, until))
	}
	firstExtra, err := j.pageAfter(room)
	if err != nil {
		return nil, err
	}
	main, err := list("pages/pages.jsonl", "pages", "Pages", index.ByOffset, firstExtra)
	if err != nil || firstExtra == "" {
		return []member{main}, err
	}
	extra, err := list("pages/extraPages.jsonl", "extra-pages", "More pages", firstExtra, "")
	return []member{main, extra}, err
}

// pageAfter returns the key of the page that follows so many others, if there is one.
func (j job) pageAfter(others int) (string, error) {
	for row, err := range index.Each(j.rows(index.ByOffset)) {
		if err != nil {
			return "", err
		}
		if e := index.Decode(row.Value); e.IsPage() {
			others--
		}
		if others < 0 {
			return strings.Clone(row.Key), nil
		}
	}
	return "", nil
}

// pages has a line of JSON for each page between two keys.
func pages(from, until string) text {
	return func(j job, key string) iter.Seq2[chunk, error] {
		if j.crawl.Text == nil {
			return listing{from: from, until: until, render: renderPages}.chunks(j, key)
		}
		return func(yield func(chunk, error) bool) {
			ctx, cancel := context.WithCancel(j.ctx)
			defer cancel()
			p := &pageReader{records: archive.NewRecords(ctx, j.store, j.sourceOf).NeedingAll()}
			listing{from: from, until: until, weigh: j.weighPage, stream: p.stream}.chunks(j, key)(yield)
		}
	}
}

func (j job) sourceOf(id string) archive.Source {
	if i := slices.IndexFunc(j.parts, func(p crawlPart) bool { return p.ID == id }); i >= 0 {
		return j.parts[i].Source
	}
	return j.crawl.Text.Originals(id)
}

// weighPage gives a chunk as many pages as are read at once, or fewer if they are large.
func (j job) weighPage(row index.Row) int {
	if e := index.Decode(row.Value); e.IsPage() && e.Kind == index.KindRevisit { // Its original may have any size.
		return maxPageRecord / recordsPerChunk
	} else if e.IsPage() {
		return max(j.sizes.chunkBytes/originalsAtOnce, int(min(max(e.Length, e.Payload("").Length), maxPageRecord))/recordsPerChunk)
	}
	return 0
}

func renderPages(_ job, c *chunk, rows []index.Row) {
	for _, row := range rows {
		if e := index.Decode(row.Value); e.IsPage() {
			c.data = closePage(openPage(c.data, &e, e.Title != ""), &e)
		}
	}
}

// A pageReader lists pages with their texts, of which it holds one at a time.
type pageReader struct{ records *archive.Records }

func (p *pageReader) stream(j job, c *chunk, rows []index.Row, send func() bool) error {
	records := make([][2][]byte, len(rows)) // a page's own, and its original
	var reads contain.Group
	held, heldBytes := j.newHolding(), 0
	defer held.release()
	known := j.knownTexts(rows)
	builtOn, err := j.builtOn(rows, known)
	if err != nil {
		return err
	}
	for i, row := range rows {
		id, e := j.unshift(index.Decode(row.Value))
		if known[i] != nil {
			heldBytes += len(*known[i])
		}
		limit, _ := j.crawl.Text.limitOf(&e)
		if limit == 0 || known[i] != nil {
			continue
		}
		places, err := j.placesOf(id, e)
		if err != nil {
			return errors.Join(err, reads.Wait())
		}
		for n, place := range places {
			heldBytes += int(min(place.Length, limit))
			if err := held.set(heldBytes); err != nil {
				return errors.Join(err, reads.Wait())
			}
			records[i][n] = make([]byte, min(place.Length, limit))
			reads.Go(func() error { return p.records.Read(records[i][n], place, 0) })
		}
	}
	if err := errors.Join(reads.Wait(), held.set(heldBytes)); err != nil {
		return err
	}
	for i, row := range rows {
		e := index.Decode(row.Value)
		if !e.IsPage() {
			continue
		}
		if original := records[i][0]; original != nil && e.Kind == index.KindRevisit {
			if err := j.compute(func() { e.Title = j.titleOf(e.URL, original) }); err != nil {
				return err
			}
		}
		if _, isPDF := j.crawl.Text.limitOf(&e); isPDF && records[i][0] != nil {
			text, err := j.crawl.Text.PDF(j.ctx, responseIn(records[i][0], records[i][1]))
			if err != nil {
				return err
			}
			known[i], records[i] = &text, [2][]byte{}
		}
		added, err := p.records.Built(builtOn[i])
		if err != nil {
			return err
		}
		c.data = append(openPage(c.data, &e, true), `, "text": "`...)
		for text := *cmp.Or(known[i], new(string)); text != "" || records[i][0] != nil; {
			err := j.compute(func() {
				if own, original := records[i][0], records[i][1]; own != nil {
					text, records[i] = built.Join(j.crawl.Text.Of(responseIn(own, original)), added.Lines), [2][]byte{}
				}
				c.data, text = appendPiece(c.data, text)
			})
			if err != nil || len(c.data) >= j.sizes.chunkBytes && !send() {
				return err
			}
		}
		c.data = closePage(append(c.data, '"'), &e)
	}
	return nil
}

// builtOn returns the records of what scripts have built on each of some rows' pages, unless its whole text is known.
func (j job) builtOn(rows []index.Row, known []*string) ([][]index.Place, error) {
	places := make([][]index.Place, len(rows))
	var part *crawlPart
	var byPage map[int64][]index.Place
	for i, row := range rows {
		e := index.Decode(row.Value)
		if known[i] != nil || !e.IsPage() || e.IsImported() {
			continue
		}
		if p := j.partOf(&e); p != part {
			var err error
			if byPage, err = p.view.Built(j.ctx, e.Offset-p.start, index.Number(rows[len(rows)-1].Key)-p.start); err != nil {
				return nil, err
			}
			part = p
		}
		places[i] = byPage[e.Offset-part.start]
	}
	return places, nil
}

// limitOf returns how much of an entry's records is read for its text, which is nothing if it has none.
func (t *Text) limitOf(e *index.Entry) (bytes int64, isPDF bool) {
	switch {
	case !e.IsPage():
	case t.PDF != nil && t.PDFBytes(e) > 0:
		return t.PDFBytes(e), true
	case e.MIME == "" || e.IsHTML() || strings.HasPrefix(strings.ToLower(e.MIME), "text/"):
		return maxPageRecord, false
	}
	return 0, false
}

// knownTexts returns the stored texts of some rows' pages, and nil for the others. An imported revisit's depends on the other imports.
func (j job) knownTexts(rows []index.Row) []*string {
	texts := make([]*string, len(rows))
	if j.view.Version < j.crawl.Version { // Scripts may have added to a page's text since.
		return texts
	}
	var lookups contain.Tasks
	for i, row := range rows {
		id, e := j.unshift(index.Decode(row.Value))
		if limit, _ := j.crawl.Text.limitOf(&e); j.crawl.Text.Known != nil && limit > 0 && e.Kind != index.KindRevisit {
			lookups.Go(func() {
				if text, known := j.crawl.Text.Known(j.ctx, id, &e); known {
					texts[i] = &text
				}
			})
		}
	}
	lookups.Wait()
	return texts
}

// placesOf returns the record that has a page's head, and that with its body if that is another.
func (j job) placesOf(crawl string, e index.Entry) ([]index.Place, error) {
	if e.Kind != index.KindRevisit {
		return slices.Compact([]index.Place{e.Place(crawl), e.Payload(crawl)}), nil
	}
	original, found, err := j.originalOfImported(e)
	if !found {
		return nil, err
	}
	return []index.Place{original.Payload(original.Crawl)}, nil
}

func (j job) titleOf(url string, record []byte) string {
	response, err := warc.Block(bytes.NewReader(record))
	if err != nil { // as in responseIn
		return ""
	}
	return j.crawl.Text.Title(url, response)
}

// responseIn returns an empty one if a record's header alone is larger than what was read. Its bytes have passed their checksums.
func responseIn(record, original []byte) io.Reader {
	response, err := warc.Block(bytes.NewReader(record))
	if original != nil {
		response, err = warc.Revisited(bytes.NewReader(record), bytes.NewReader(original))
	}
	if err != nil {
		return strings.NewReader("")
	}
	return response
}

// appendPiece appends the beginning of a text as JSON has it between quotes, and returns the rest.
func appendPiece(line []byte, text string) (_ []byte, rest string) {
	end := min(len(text), textPieceBytes)
	for end < len(text) && !utf8.RuneStart(text[end]) {
		end++
	}
	quoted, _ := json.Marshal(text[:end]) // A string is always JSON.
	return append(line, quoted[1:len(quoted)-1]...), text[end:]
}

// openPage appends what comes before a page's text.
func openPage(line []byte, e *index.Entry, withTitle bool) []byte {
	line = appendQuoted(fmt.Appendf(line, `{"id": "%d", "url": `, e.Offset), e.URL)
	line = append(e.Time.AppendFormat(append(line, `, "ts": "`...), logTime), '"')
	if withTitle {
		title, _ := json.Marshal(e.Title) // A string is always JSON.
		line = append(append(line, `, "title": `...), title...)
	}
	return line
}

func closePage(line []byte, e *index.Entry) []byte {
	return fmt.Appendf(line, `, "seed": %t}`+"\n", crawl.Entry{Path: e.Hops}.IsSeed())
}
