package segment

import (
	"context"
	"io"
	"strings"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/archive/index"
)

// Bodies reads the responses of a collection's captures.
type Bodies struct {
	Records   *archive.Records
	Originals *collection.Originals
}

// A Body is the records of one response.
type Body struct {
	record   []byte // nil for an imported revisit whose original is missing
	original []byte // of a revisit of our own
	source   string // the crawl that has the original of an imported revisit
}

// Of reads as much of a capture of HTML as a segment has the text of.
func (b Bodies) Of(ctx context.Context, c *collection.Capture) (_ Body, exists bool, _ error) {
	body, err := b.read(ctx, c.Crawl, &c.Entry, HTML, nil)
	return body, body.record != nil, err
}

// Text returns what a function finds in the response, or nothing if it panics.
func (b Body) Text(find func(response io.Reader) string) string {
	return extract(b.record, b.original, find)
}

// read takes the entry's own record, if that has been read.
func (b Bodies) read(ctx context.Context, crawl string, e *index.Entry, kind Kind, record []byte) (body Body, err error) {
	read := func(place index.Place) ([]byte, error) {
		data := make([]byte, min(place.Length, RecordLimit(kind)))
		return data, b.Records.Read(data, place, 0)
	}
	if e.Kind == index.KindRevisit {
		found, exists, err := b.Originals.Of(ctx, &collection.Capture{Entry: *e, Key: e.URLKey(), Crawl: crawl})
		if exists {
			body.source = strings.Clone(found.Crawl)
			body.record, err = read(found.Payload(found.Crawl))
		}
		return body, err
	}
	if body.record = record; record == nil {
		body.record, err = read(e.Place(crawl))
	}
	if err == nil && e.IsRevisit() {
		body.original, err = read(e.Payload(crawl))
	}
	return body, err
}
