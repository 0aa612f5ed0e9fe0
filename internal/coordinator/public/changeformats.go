package public

// This file writes a list of changes as JSON, as an Atom feed or as CSV.
// People pass on entries and spreadsheets. So those have no links to captures, each of which may open a whole private collection.

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/csv"
	"encoding/json"
	"encoding/xml"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/search"
	"github.com/harborlight/fairshare/internal/sys/sheet"
	"github.com/harborlight/fairshare/internal/wire"
)

// mostInFile is how many changes a CSV file has at most.
const mostInFile = 20_000

// A ChangeCall asks for a list of changes in some format. Its errors are of the type *search.ParamError.
type ChangeCall struct {
	Query  api.ChangeQuery
	Format string  // json, atom, csv, or empty for json
	Asked  url.URL // absolute
	// IsSecret says that its addresses open a private collection. Feed readers share entries, copy a feed's own
	// address into them, and make relative links absolute. So such a feed has no link but that to its next part.
	IsSecret bool
}

// isWhole is true of a spreadsheet, which nobody must take for the whole list unless it is.
func (c ChangeCall) isWhole() bool {
	return c.Format == "csv" && !c.Asked.Query().Has("limit") && c.Query.Cursor == ""
}

// Request checks the call.
func (c ChangeCall) Request() (search.ChangeRequest, error) {
	params := search.ChangeParams(c.Query)
	if c.isWhole() {
		params.Limit = mostInFile
	}
	request, err := params.Request(time.Now())
	if !slices.Contains([]string{"", "json", "atom", "csv"}, c.Format) {
		err = &search.ParamError{Name: "format", Message: "not json, atom or csv"}
	}
	return request, err
}

// A ChangeAnswer is a list that is ready to be sent.
type ChangeAnswer struct {
	ContentType string `header:"Content-Type"`
	Link        string `header:"Link" doc:"The next part, if there is one."`
	Body        []byte
}

// Answer takes the address of the page that shows a diff, to which it adds a query.
func (c ChangeCall) Answer(in *wire.CollectionRecord, list api.ChangeList, diffPage string) (a ChangeAnswer, err error) {
	f := feed{in: in, self: c.Asked, diffPage: diffPage, changes: list.Changes, isSecret: c.IsSecret}
	if list.Next != nil && c.isWhole() {
		return a, &search.ParamError{Name: "since", Message: "the list is too long for one file; shorten it with since, site or kind, or give a limit and follow the header Link"}
	} else if list.Next != nil {
		next, query := c.Asked, c.Asked.Query()
		query.Set("cursor", *list.Next)
		next.RawQuery = query.Encode()
		f.next, a.Link = next.String(), "<"+next.String()+`>; rel="next"`
		if c.IsSecret {
			f.next = "changes?" + next.RawQuery
		}
	}
	switch c.Format {
	case "atom":
		a.ContentType = "application/atom+xml; charset=utf-8"
		a.Body, err = f.atom()
	case "csv":
		a.ContentType = "text/csv; charset=utf-8"
		a.Body, err = spreadsheet(list.Changes)
	default:
		a.ContentType = "application/json"
		a.Body, err = json.Marshal(list)
	}
	return a, err
}

func spreadsheet(changes []api.Change) ([]byte, error) {
	rows := [][]string{{"url", "kind", "before", "after", "words_added", "words_removed", "title", "crawl"}}
	for _, c := range changes {
		before := ""
		if c.Before != nil {
			before = c.Before.Format(time.RFC3339Nano)
		}
		rows = append(rows, []string{
			sheet.AsText(c.URL), c.Kind, before, c.After.Format(time.RFC3339Nano), strconv.Itoa(c.WordsAdded), strconv.Itoa(c.WordsRemoved),
			sheet.AsText(c.Title), c.Crawl,
		})
	}
	var file bytes.Buffer
	err := csv.NewWriter(&file).WriteAll(rows)
	return file.Bytes(), err
}

// A feed is a part of a list, as Atom needs it.
type feed struct {
	in             *wire.CollectionRecord
	self           url.URL
	next, diffPage string
	changes        []api.Change
	isSecret       bool
}

// The elements of RFC 4287. All texts are of the type text, which is the default.
type (
	atomFeed struct {
		XMLName xml.Name `xml:"http://www.w3.org/2005/Atom feed"`
		atomEntry
		Author  string      `xml:"author>name"`
		Entries []atomEntry `xml:"entry"`
	}
	atomEntry struct {
		ID      string     `xml:"id"`
		Title   string     `xml:"title"`
		Updated time.Time  `xml:"updated"`
		Links   []atomLink `xml:"link"`
		Content string     `xml:"content,omitempty"`
	}
	atomLink struct {
		Rel  string `xml:"rel,attr"`
		Href string `xml:"href,attr"`
	}
)

func (f feed) atom() ([]byte, error) {
	c, selection := f.in, f.self.Query()
	all := atomFeed{Author: c.Tenant, atomEntry: atomEntry{
		ID:    atomID(c.Id, selection.Get("site"), selection.Get("kind"), selection.Get("crawl")),
		Title: "Changes in " + cmp.Or(c.Title, c.Name), Updated: time.Unix(0, c.Created).UTC(),
	}}
	if !f.isSecret {
		all.Links = []atomLink{{"self", f.self.String()}}
	}
	if f.next != "" {
		all.Links = append(all.Links, atomLink{"next", f.next})
	}
	if len(f.changes) > 0 {
		all.Updated = f.changes[0].After
	}
	for _, change := range f.changes {
		query := url.Values{"url": {change.URL}, "to": {change.After.Format(time.RFC3339Nano)}}
		if change.Before != nil {
			query.Set("from", change.Before.Format(time.RFC3339Nano))
		}
		entry := atomEntry{
			ID: atomID(c.Id, change.URL, change.After.UnixMilli()), Title: change.Kind + ": " + cmp.Or(change.Title, change.URL), Updated: change.After,
			Content: fmt.Sprintf("%s\nWords added: %d. Words removed: %d.", change.URL, change.WordsAdded, change.WordsRemoved),
		}
		if !f.isSecret {
			entry.Links = []atomLink{{"alternate", f.diffPage + "?" + query.Encode()}}
		}
		all.Entries = append(all.Entries, entry)
	}
	text, err := xml.MarshalIndent(all, "", " ")
	return append([]byte(xml.Header), text...), err
}

// atomID returns a UUID of version 8 that is always the same for the same facts.
func atomID(facts ...any) string {
	h := sha256.Sum256(fmt.Appendln(nil, facts...))
	h[6], h[8] = h[6]&0x0f|0x80, h[8]&0x3f|0x80
	return fmt.Sprintf("urn:uuid:%x-%x-%x-%x-%x", h[:4], h[4:6], h[6:8], h[8:10], h[10:16])
}
