package export

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
)

const logTime = "2006-01-02T15:04:05.000Z"

// An Entry is one line of a crawl's log: a response, or a URL that was given up.
type Entry struct {
	index.Entry
	SeedName string `json:"seed"`
}

func (j job) entry(row index.Row) Entry {
	e := Entry{Entry: index.Decode(row.Value)}
	if !e.IsRobots() { // It is fetched for a host, whichever seeds lead there.
		e.SeedName = j.crawl.seedName(e.Seed)
	}
	return e
}

// seedName is a seed as its user wrote it, unless that would not fit in a field.
// The ledger does not hold the seeds of a list, so those go by their numbers.
func (c Crawl) seedName(number int64) string {
	if number >= int64(len(c.Seeds)) {
		return "seed:" + strconv.FormatInt(number, 10)
	}
	seed := c.Seeds[number]
	if name := index.Printable(seed, ""); name == seed && len(name) <= crawl.MaxURLBytes {
		return name
	}
	normal, _ := crawl.ParseSeed(seed)
	return index.Printable(normal[:min(len(normal), crawl.MaxURLBytes)], "")
}

func renderLog(j job, c *chunk, rows []index.Row) {
	for _, row := range rows {
		e := j.entry(row)
		c.data = e.appendLine(c.data)
	}
}

// appendLine appends e in Heritrix's twelve fields. The lease's token stands in for the thread.
func (e *Entry) appendLine(line []byte) []byte {
	size, mime, fetch := "-", index.NoMIME, "-"
	if e.Failure == "" {
		size, mime = strconv.FormatInt(e.Bytes, 10), cmp.Or(e.MIME, index.NoMIME)
		fetch = fmt.Sprintf("%s%03d+%d", e.Time.Format(index.TimeLayout), e.Time.Nanosecond()/1e6, e.DurationMS)
	}
	line = e.Time.Add(time.Duration(e.DurationMS)*time.Millisecond).AppendFormat(line, logTime)
	line = fmt.Appendf(line, " %5d %10s %s %s %s %s #%03d %s %s %s ", e.Status, size,
		dash(e.URL), dash(e.Hops), dash(e.Via), mime, e.Token, fetch, dash(e.Digest), dash(e.SeedName))
	for _, note := range [...][2]string{{"truncated:", e.Truncated}, {"failure:", e.Failure}, {"detail:", e.Detail}} {
		if note[1] != "" {
			line = append(line, note[0]+url.QueryEscape(note[1])+","...)
		}
	}
	if e.IsRevisit() {
		line = append(line, "duplicate:digest,"...) // as Heritrix says it
	}
	return fmt.Appendf(line, "warc:%d+%d\n", e.Offset, e.Length)
}

func dash(field string) string { return cmp.Or(field, "-") }

func warcName(c Crawl) string { return c.ID + ".warc.gz" }

// renderCDXJ sorts the lines that have the same key, as a tool that sorts whole lines would.
func renderCDXJ(j job, c *chunk, rows []index.Row) {
	filename, withOriginals := warcName(j.crawl), j.crawl.Originals != nil
	add := func(key string, e *index.Entry) {
		if !j.crawl.Retried || !e.NeedsRetry() {
			c.data = appendCDXJ(c.data, key, e, filename)
		}
	}
	for len(rows) > 0 {
		start, n := len(c.data), 0
		for ; n < len(rows) && (withOriginals || rows[n].Key == rows[0].Key); n++ {
			e := index.Decode(rows[n].Value)
			add(rows[n].Key, &e)
			if withOriginals && e.IsRevisit() {
				original := originalOf(e)
				original.Offset, c.originalBytes = j.view.Version+c.originalBytes, c.originalBytes+original.Length
				add(original.URLKey(), &original)
			}
		}
		if n > 1 || withOriginals {
			copy(c.data[start:], bytes.Join(slices.SortedFunc(bytes.Lines(c.data[start:]), bytes.Compare), nil))
		}
		rows = rows[n:]
	}
}

// appendCDXJ indexes a response exactly as cdxj-indexer does, down to the spaces, so that diff can compare the two.
func appendCDXJ(line []byte, key string, e *index.Entry, filename string) []byte {
	if e.Failure != "" {
		return line
	}
	line = appendQuoted(append(append(line, key[len(index.ByURL):]...), ` {"url": `...), e.URL)
	if e.IsRevisit() {
		line = append(line, `, "mime": "warc/revisit"`...)
	} else if e.OddMIME != "" {
		line = append(append(line, `, "mime": `...), e.OddMIME...)
	} else if e.MIME != "" {
		line = appendQuoted(append(line, `, "mime": `...), e.MIME)
	}
	line = strconv.AppendInt(append(line, `, "status": "`...), e.Status, 10)
	line = append(append(line, `", "digest": "`...), e.Digest...)
	line = strconv.AppendInt(append(line, `", "length": "`...), e.Length, 10)
	line = strconv.AppendInt(append(line, `", "offset": "`...), e.Offset, 10)
	return append(append(append(line, `", "filename": "`...), filename...), "\"}\n"...)
}

// appendQuoted takes printable ASCII, which Go and JSON quote alike.
func appendQuoted(line []byte, text string) []byte {
	if strings.ContainsAny(text, `"\`) {
		return strconv.AppendQuote(line, text)
	}
	return append(append(append(line, '"'), text...), '"')
}

// A Query asks for lines of the CDXJ, in the terms of pywb's CDX server.
type Query struct {
	URL     string    // normalised
	Match   string    // "exact", "prefix", "host" or "domain"
	Closest time.Time // if set, an exact match's lines are ordered by their distance from it
	Limit   int
}

// maxLookupBytes ends an answer early, since it stays in memory until its client has read it. A site chooses how long its URLs are.
const maxLookupBytes = 4 << 20

// Lookup returns the lines of a crawl's latest CDXJ that a query asks for. After an exact
// match that is a revisit comes the line of its original, from the CDXJ of the crawl that has that.
func (e *Exporter) Lookup(ctx context.Context, c Crawl, q Query) (lines []byte, err error) {
	left := q.Limit
	add := func(entry index.Entry) (more bool) {
		if entry.Failure == "" {
			lines, left = appendCDXJ(lines, entry.URLKey(), &entry, warcName(c)), left-1
		}
		if entry.IsRevisit() && q.Match == "exact" { // A replay tool asks in this way for the original.
			original := originalOf(entry)
			lines = appendCDXJ(lines, original.URLKey(), &original, warcName(Crawl{ID: entry.Payload(c.ID).Crawl}))
		}
		return left > 0 && len(lines) < maxLookupBytes
	}
	if q.Match != "exact" {
		err = e.scan(ctx, c, q, add)
		return lines, err
	}
	view, err := e.views.open(ctx, c.Tenant, func() (*archive.View, error) { return e.index.Latest(ctx, c.Source) })
	if err != nil {
		return nil, err
	}
	entries, err := view.Lookup(ctx, q.URL)
	if errors.Is(err, archive.ErrCrowded) {
		entries, err = e.firstOfCrowd(ctx, c.Tenant, view, q)
	}
	slices.SortFunc(entries, q.compare)
	for _, entry := range entries {
		if !add(entry) {
			break
		}
	}
	return lines, err
}

// compare gives the order of an exact match's lines.
func (q Query) compare(a, b index.Entry) int {
	order := 0
	if !q.Closest.IsZero() {
		order = cmp.Compare(a.Time.Sub(q.Closest).Abs(), b.Time.Sub(q.Closest).Abs())
	}
	return cmp.Or(order, a.Time.Compare(b.Time), cmp.Compare(a.Offset, b.Offset))
}

// firstOfCrowd goes through all entries of an exact match in the tenant's turns, and keeps those that may be in the answer.
func (e *Exporter) firstOfCrowd(ctx context.Context, tenant string, view *archive.View, q Query) (kept []index.Entry, _ error) {
	prefix, bytes, more := index.URLPrefix(q.URL), 0, true
	trim := func() {
		slices.SortFunc(kept, q.compare)
		n := 0
		for bytes = 0; n < min(len(kept), q.Limit) && bytes < maxLookupBytes; n++ {
			bytes += len(kept[n].URL)
		}
		kept = slices.Delete(kept, n, len(kept))
	}
	take := func(rows []index.Row) {
		for _, row := range rows {
			if more = strings.HasPrefix(row.Key, prefix); !more {
				return
			}
			if entry := index.Decode(strings.Clone(row.Value)); entry.Failure == "" {
				kept, bytes = append(kept, entry), bytes+len(entry.URL)
			}
			if len(kept) > 2*q.Limit || bytes > 2*maxLookupBytes {
				trim()
			}
		}
	}
	for rows, err := range view.Rows(ctx, prefix) {
		if err == nil {
			err = e.pacer.compute(ctx, tenant, func() { take(rows) })
		}
		if err != nil {
			return nil, err
		} else if !more {
			break
		}
	}
	return kept, nil
}

// scan passes the entries that a query covers to add, until that reports false.
func (e *Exporter) scan(ctx context.Context, c Crawl, q Query, add func(index.Entry) bool) error {
	j, err := e.newJob(ctx, c, c.Version, nil)
	if err != nil {
		return err
	}
	from, until := q.keys()
	for row, err := range index.Each(j.view.Rows(ctx, from)) {
		if err != nil || row.Key >= until || !add(index.Decode(row.Value)) {
			return err
		}
	}
	return nil
}

// keys returns the range that a query covers. A key is like "org,example,news)/path".
func (q Query) keys() (from, until string) {
	key := strings.TrimSuffix(index.URLPrefix(q.URL), " ")
	host, _, _ := strings.Cut(key, ")")
	switch {
	case q.Match == "host":
		return host + ")", host + "*"
	case q.Match == "domain":
		return host + ")", host + "-" // takes in those that go on with a comma
	case strings.HasSuffix(q.URL, "/") && !strings.HasSuffix(key, "/"):
		key += "/"
	}
	return key, key + "\x7f"
}

// EachToRetry calls see with the entry of each URL that a retry asks for.
func (e *Exporter) EachToRetry(ctx context.Context, c Crawl, see func(*index.Entry) error) error {
	j, err := e.newJob(ctx, c, c.Version, nil)
	if err != nil {
		return err
	}
	var found []index.Entry
	find := func(_ job, _ *chunk, rows []index.Row) {
		found = found[:0]
		for _, row := range rows {
			if e := index.Decode(row.Value); e.NeedsRetry() {
				found = append(found, e)
			}
		}
	}
	for _, err := range (listing{from: index.ByOffset, render: find}).chunks(j, "") {
		for i := 0; err == nil && i < len(found); i++ {
			err = see(&found[i])
		}
		if err != nil {
			return err
		}
	}
	return nil
}
