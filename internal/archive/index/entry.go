// Package index is the format of an archive's index.
//
// The worker that writes a record also describes it in an [Entry], which is stored
// right behind the record. The entries of a run of the archive make a [Batch], and a batch
// makes sorted rows of several kinds: by offset, by URL, and totals (rows.go). Rows are
// stored as a table (table.go), and the tables of neighbouring runs can be merged.
//
// Package archive knows which tables and batches make up an archive.
package index

import (
	"encoding/binary"
	"fmt"
	"net/url"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// An Entry describes one response, or one URL that was given up. Its strings are
// printable ASCII without spaces, apart from Detail and Title.
type Entry struct {
	Time       time.Time `json:"time" doc:"When the fetch began."`
	DurationMS int64     `json:"duration_ms"`
	URL        string    `json:"url"`
	Method     string    `json:"method,omitempty" doc:"Absent for a GET."`
	Status     int64     `json:"status" doc:"HTTP's, or negative for a URL that was given up."`
	Bytes      int64     `json:"bytes" doc:"Of the body, as it came over the wire."`
	MIME       string    `json:"mime,omitempty"`
	Digest     string    `json:"digest,omitempty"`
	Title      string    `json:"title,omitempty"`
	Hops       string    `json:"hops,omitempty" doc:"From the seed: L link, F link to a file outside the scope, E embed, R redirect, P robots.txt. I if it is imported."`
	Via        string    `json:"via,omitempty"`
	Truncated  string    `json:"truncated,omitempty"`
	Failure    string    `json:"failure,omitempty"`
	Detail     string    `json:"detail,omitempty"`
	Original   string    `json:"original,omitempty" doc:"Of a revisit: the record that has its payload, as CRAWL/OFFSET/LENGTH/UNIX_MS."`
	// In a span, Offset counts from the end of the previous entry's record. So entries
	// stay true wherever their span is put, and joining two spans joins their entries.
	Offset int64 `json:"offset" doc:"Of its record in the WARC."`
	Length int64 `json:"length"`

	// Trailing is the length of the records, such as its request, that follow an imported file's last capture.
	Trailing int64 `json:"-"`

	Seed  int64 `json:"-"` // the number of the seed that led here
	Token int64 `json:"-"` // of the lease that it was committed under
	// OddMIME is the CDXJ's mime, quoted, if that is not simply MIME.
	OddMIME string `json:"-"`
	// Charset is that of the document that led here. Only entries that need a retry have it.
	Charset string `json:"-"`
	// Routes are its crawl.Routes, escaped like a segment of a path, and likewise.
	Routes string `json:"-"`
	// Cookie is what the site had set for the request, escaped like Routes. Beside those entries, small embeds that may hold a token have it.
	Cookie string `json:"-"`
	// Scripted is "true" if only a script can make the request. Only entries that need a retry have it.
	Scripted string `json:"-"`

	// BodyDigest and Query stand for the body of a POST. OddQuery is "&" and its RequestBody, if that is not simply Query.
	BodyDigest string `json:"-"`
	Query      string `json:"-"`
	OddQuery   string `json:"-"`

	// Kind is what neither the status nor the type tells, if anything. Entries from before format 8 have none.
	Kind string `json:"-"`
	// RefersTo is what an imported revisit says of its original, as TIMESTAMP/URL. Either may be missing.
	RefersTo string `json:"-"`
}

// Every entry stores so many numbers and texts. Few entries have the later ones, and the others need not grow.
const usualNumbers, usualTexts = 7, 10

// fields lists what is stored after the time. New fields go at the ends, and are zero in older entries.
func (e *Entry) fields() ([8]*int64, [21]*string) {
	return [...]*int64{&e.Offset, &e.Length, &e.DurationMS, &e.Status, &e.Bytes, &e.Seed, &e.Token, &e.Trailing},
		[...]*string{&e.URL, &e.MIME, &e.Digest, &e.Title, &e.Hops, &e.Via, &e.Truncated, &e.Failure, &e.Detail, &e.Original, &e.OddMIME, &e.Charset, &e.Routes,
			&e.Scripted, &e.Method, &e.BodyDigest, &e.Query, &e.OddQuery, &e.Kind, &e.RefersTo, &e.Cookie}
}

// HopRobots ends the path to a robots.txt. Heritrix calls those prerequisites.
const HopRobots = "P"

// DetailLive marks the sample of a live stream, which no retry could complete.
const DetailLive = "live"

// The kinds of response.
const (
	KindList      = "list"      // a feed or a sitemap, by its text
	KindAlias     = "alias"     // a redirect of our own, from another name of a saved page
	KindFrame     = "frame"     // a page of one of the crawl's sites, first met in a frame of another
	KindEmbed     = "embed"     // a retry's seed that was an embed in the crawl before it
	KindChallenge = "challenge" // a bot filter's test
	KindConsent   = "consent"   // a seed or a redirect's target that seems to be only a notice that asks for consent
	KindNotice    = "notice"    // a success whose title says that the page is missing, closed or only for members
)

// IsRobots reports whether the URL was fetched as a robots.txt, and so is in no count.
func (e *Entry) IsRobots() bool { return strings.HasSuffix(e.Hops, HopRobots) }

// IsError is false for a missing robots.txt, which is the usual case.
func (e *Entry) IsError() bool { return e.Failure != "" || e.Status >= 400 && !e.IsRobots() }

// IsHTML goes by the type that the response named.
func (e *Entry) IsHTML() bool {
	return strings.EqualFold(e.MIME, "text/html") || strings.EqualFold(e.MIME, "application/xhtml+xml")
}

// Way returns the way by which the URL was fetched, as far as the entry tells. It shares no memory with that.
func (e *Entry) Way() crawl.Entry {
	routes, _ := url.PathUnescape(e.Routes)
	details := crawl.Details("").With(crawl.Routes, routes)
	if e.Method != "" {
		details = details.With(crawl.Method, e.Method).With(crawl.SavedBody, e.BodyDigest+" "+e.Query)
	} else if e.IsApart() {
		details = details.With(crawl.Apart, e.BodyDigest)
	}
	return crawl.Entry{
		URL: strings.Clone(e.URL), Details: details,
		Path: strings.Clone(e.Hops), Depth: crawl.DepthOf(e.Hops), Seed: uint32(e.Seed),
	}
}

// IsPage reports whether a reader would open it: it was served, and is a seed, or HTML that is linked or is a frame of its own site or of the crawl's.
// A record keeps the first way to its URL, so it does not say whether such a frame was linked later.
func (e *Entry) IsPage() bool {
	if e.Kind == KindEmbed && (!e.IsHTML() || crawl.IsNamedLikeAFile(e.URL)) {
		return false
	}
	way := crawl.Entry{Path: e.Hops}
	return e.Status/100 == 2 && !e.IsRobots() && (!e.IsApart() || e.IsBehindNotice()) && (e.Method == "" || !e.IsImported()) && (way.IsSeed() || e.IsHTML() && !way.IsLinkedFile() && (!way.IsEmbed() || e.isOwnFrame()))
}

// isOwnFrame is false of the page that a site serves in place of a missing picture or script.
func (e *Entry) isOwnFrame() bool {
	return !crawl.IsNamedLikeAFile(e.URL) && (e.Kind == KindFrame || crawl.RegisteredDomain(weburl.Host(e.URL)) == crawl.RegisteredDomain(weburl.Host(e.Via)))
}

// isUnwanted reports whether the entry is of a seed that the crawl had no need to ask for.
func (e *Entry) isUnwanted() bool {
	return e.Failure == string(crawl.FailScheme) || e.Failure == string(crawl.FailExcluded)
}

// NeedsRetry reports whether a retry asks for the URL again: it was given up, cut short, or refused in a way that may pass.
func (e *Entry) NeedsRetry() bool {
	if e.Detail == DetailLive || e.isUnwanted() {
		return false
	}
	return !e.IsRobots() && (e.Failure != "" || e.Truncated != "" || e.Worth() == Refused || crawl.MayHaveExpired(e.URL, int(e.Status)))
}

// End is where the entry's record ends, with any that trail it.
func (e *Entry) End() int64 { return e.Offset + e.Length + e.Trailing }

// FailureStatus returns the nearest of Heritrix's codes.
func FailureStatus(why crawl.Skip) int64 {
	switch why {
	case crawl.FailRobots:
		return -9998
	case crawl.FailRefused:
		return -5002
	case crawl.FailExcluded:
		return -5001
	}
	return -2
}

// Append appends the entry's encoding, which says itself where it ends.
func (e *Entry) Append(data []byte) []byte {
	numbers, texts := e.fields()
	stored := texts[:]
	for len(stored) > usualTexts && *stored[len(stored)-1] == "" {
		stored = stored[:len(stored)-1]
	}
	counts := numbers[:]
	if e.Trailing == 0 {
		counts = counts[:usualNumbers]
	}
	return appendFields(binary.AppendVarint(data, e.Time.UnixMilli()), counts, stored)
}

// Decode is the inverse of Append. The entry's strings share the memory of data.
func Decode(data string) Entry {
	d := decoder(data)
	return d.entry()
}

func (d *decoder) entry() Entry {
	e := Entry{Time: time.UnixMilli(d.number()).UTC()}
	numbers, texts := e.fields()
	d.fields(numbers[:], texts[:])
	return e
}

func appendFields(data []byte, numbers []*int64, texts []*string) []byte {
	data = binary.AppendVarint(data, int64(len(numbers)))
	for _, n := range numbers {
		data = binary.AppendVarint(data, *n)
	}
	data = binary.AppendVarint(data, int64(len(texts)))
	for _, text := range texts {
		data = appendText(data, *text)
	}
	return data
}

func appendText(data []byte, text string) []byte {
	return append(binary.AppendVarint(data, int64(len(text))), text...)
}

// A decoder is the data that is left. That has passed a checksum, so if it makes
// no sense all the same, the decoder does no more than stay within its bounds.
type decoder string

// number is binary.Varint, which would need the string copied.
func (d *decoder) number() int64 {
	var n uint64
	for i := range len(*d) {
		b := (*d)[i]
		n |= uint64(b&0x7f) << (7 * i)
		if b < 0x80 {
			*d = (*d)[i+1:]
			return int64(n>>1) ^ -int64(n&1)
		}
	}
	*d = ""
	return 0
}

// count reads a number of things that take at least a byte each.
func (d *decoder) count() int {
	n := d.number()
	return int(max(0, min(n, int64(len(*d)))))
}

func (d *decoder) text() string {
	size := d.count()
	text := (*d)[:size]
	*d = (*d)[size:]
	return string(text)
}

func (d *decoder) fields(numbers []*int64, texts []*string) {
	for i := range d.count() {
		if n := d.number(); i < len(numbers) {
			*numbers[i] = n
		}
	}
	for i := range d.count() {
		if text := d.text(); i < len(texts) {
			*texts[i] = text
		}
	}
}

// Printable percent-encodes what could end a field or a line, or drive a
// terminal, and the bytes in also.
func Printable(text, also string) string {
	unsafe := func(c byte) bool { return c <= ' ' || c >= 0x7f || also != "" && strings.IndexByte(also, c) >= 0 }
	clean := 0
	for clean < len(text) && !unsafe(text[clean]) {
		clean++
	}
	if clean == len(text) {
		return text
	}
	escaped := []byte(text[:clean])
	for _, c := range []byte(text[clean:]) {
		if unsafe(c) {
			escaped = fmt.Appendf(escaped, "%%%02X", c)
		} else {
			escaped = append(escaped, c)
		}
	}
	return string(escaped)
}
