package export

import (
	"cmp"
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
)

// An Entry is one line of a crawl's log: a response, or a URL that was given up.
// Its strings are printable ASCII without spaces, apart from Detail.
type Entry struct {
	Time       time.Time  `json:"time" doc:"When the fetch began."`
	DurationMS int64      `json:"duration_ms"`
	URL        string     `json:"url"`
	Status     int        `json:"status" doc:"HTTP's, or negative for a URL that was given up."`
	Bytes      int64      `json:"bytes" doc:"Of the body, as it came over the wire."`
	MIME       string     `json:"mime,omitempty"`
	Digest     string     `json:"digest,omitempty"`
	Seed       string     `json:"seed"`
	Hops       string     `json:"hops,omitempty" doc:"From the seed: L link, E embed, R redirect, P robots.txt."`
	Via        string     `json:"via,omitempty"`
	Truncated  string     `json:"truncated,omitempty"`
	Failure    crawl.Skip `json:"failure,omitempty"`
	Detail     string     `json:"detail,omitempty"`
	Offset     int64      `json:"offset" doc:"Of its record in the WARC."`
	Length     int64      `json:"length"`

	token int64 // of the lease that it was committed under
}

// hopRobots ends the path to a robots.txt. Heritrix calls those prerequisites.
const hopRobots = "P"

func (e *Entry) isRobots() bool { return strings.HasSuffix(e.Hops, hopRobots) }

// isError is false for a missing robots.txt, which is the usual case.
func (e *Entry) isError() bool { return e.Failure != "" || e.Status >= 400 && !e.isRobots() }

// failureStatus returns the nearest of Heritrix's codes.
func failureStatus(why crawl.Skip) int {
	switch why {
	case crawl.FailRobots:
		return -9998
	case crawl.FailRefused:
		return -5002
	}
	return -2
}

const (
	logTime   = "2006-01-02T15:04:05.000Z"
	indexTime = "20060102150405"
	noMIME    = "unknown"
)

// appendLine appends e in Heritrix's twelve fields. The lease's token stands in
// for the thread, and the annotations hold whatever else parseLine needs.
func (e *Entry) appendLine(line []byte) []byte {
	size, mime, fetch := "-", noMIME, "-"
	if e.Failure == "" {
		size, mime = strconv.FormatInt(e.Bytes, 10), cmp.Or(e.MIME, noMIME)
		fetch = fmt.Sprintf("%s%03d+%d", e.Time.Format(indexTime), e.Time.Nanosecond()/1e6, e.DurationMS)
	}
	line = e.Time.Add(time.Duration(e.DurationMS)*time.Millisecond).AppendFormat(line, logTime)
	line = fmt.Appendf(line, " %5d %10s %s %s %s %s #%03d %s %s %s ", e.Status, size,
		dash(e.URL), dash(e.Hops), dash(e.Via), mime, e.token, fetch, dash(e.Digest), dash(e.Seed))
	for _, note := range [...][2]string{{"truncated:", e.Truncated}, {"failure:", string(e.Failure)}, {"detail:", e.Detail}} {
		if note[1] != "" {
			line = append(line, note[0]+url.QueryEscape(note[1])+","...)
		}
	}
	return fmt.Appendf(line, "warc:%d+%d\n", e.Offset, e.Length)
}

func dash(field string) string { return cmp.Or(field, "-") }

// parseLine is the inverse of appendLine. It trusts the line, which never left this node.
func parseLine(line string) (e Entry) {
	var f [12]string
	for i := range f {
		if f[i], line, _ = strings.Cut(strings.TrimLeft(line, " "), " "); f[i] == "-" {
			f[i] = ""
		}
	}
	_, duration, _ := strings.Cut(f[8], "+")
	e = Entry{
		Status: int(number(f[1])), Bytes: number(f[2]), URL: f[3], Hops: f[4], Via: f[5], token: number(f[7][1:]),
		DurationMS: number(duration), Digest: f[9], Seed: f[10],
	}
	ended, _ := time.Parse(time.RFC3339, f[0])
	e.Time = ended.Add(-time.Duration(e.DurationMS) * time.Millisecond)
	if f[6] != noMIME {
		e.MIME = dash(f[6])
	}
	for note := range strings.SplitSeq(f[11], ",") {
		switch name, value, _ := strings.Cut(note, ":"); name {
		case "truncated":
			e.Truncated = value
		case "failure":
			e.Failure = crawl.Skip(value)
		case "detail":
			e.Detail, _ = url.QueryUnescape(value)
		case "warc":
			offset, length, _ := strings.Cut(value, "+")
			e.Offset, e.Length = number(offset), number(length)
		}
	}
	return e
}

// number is zero for what is not one.
func number(text string) int64 {
	if text == "" {
		return 0
	}
	n, _ := strconv.ParseInt(text, 10, 64)
	return n
}

// printable percent-encodes what could end a field or a line, or drive a
// terminal, and the bytes in also.
func printable(text, also string) string {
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
