package index

// A download that borrows a response from another crawl does not have its request. Without that, the answer to a POST
// would pass for the page. So a label before the response has what its entry says of the request.

import (
	"strings"

	"github.com/harborlight/fairshare/internal/archive/warc"
)

// Label returns the record that must come just before the entry's, which was read from a place. It is nil for a GET.
func (e *Entry) Label(from Place) []byte {
	if e.Method == "" {
		return nil
	}
	var fields warc.Header
	fields.Add("body-digest", e.BodyDigest)
	fields.Add("query", e.Query)
	fields.Add("viewer-query", e.OddQuery)
	return warc.Label(from.String(), e.URL, e.Method, from.Time, fields)
}

// labelOf returns the request that a record describes, or nil if the record is no label.
func labelOf(header fieldList, block []byte) *Entry {
	method := header.get(warc.FieldAnswers)
	url, _ := targetOf(header.get("WARC-Target-URI"))
	if url == "" || !isKeyedMethod(method) {
		return nil
	}
	fields := fieldsOf(string(block))
	text := func(name string, most int) string {
		value := Printable(fields.get(name), "")
		return strings.Clone(value[:min(len(value), most)])
	}
	e := &Entry{
		URL: url, Method: strings.Clone(method),
		BodyDigest: word(fields.get("body-digest")), Query: text("query", maxQueryBytes), OddQuery: text("viewer-query", startBytes),
	}
	if e.IsApart() || e.OddQuery != "" && e.OddQuery[0] != '&' { // No request gives such an entry.
		e.BodyDigest, e.OddQuery = "", ""
	}
	return e
}

// maxQueryBytes is the longest Query that a request gives: 4,096 characters of four bytes, each escaped.
const maxQueryBytes = 4096 * 4 * 3
