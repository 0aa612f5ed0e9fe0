package index

// This file describes the records that other programs have written.

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/base32"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/archive/warc"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/post"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

const (
	// HopImported is the whole path of an imported capture.
	HopImported = "I"
	// KindRevisit is an imported revisit. Its original may come with any other import, so it is looked for only when it is needed.
	KindRevisit = "revisit"

	// TruncatedPart marks an imported response whose record does not say that it lacks a part of its file.
	TruncatedPart = "part"

	maxHeaderBytes     = 256 << 10
	startBytes         = 256 << 10 // of a block are looked at
	maxForeignURLBytes = 7 << 10
	maxWordBytes       = 200
)

// What can be wrong with a record.
var (
	ErrNoRecord = errors.New("no WARC record begins there")
	ErrCutShort = errors.New("a record is cut short")
	ErrLength   = errors.New("a record does not have the length that it states")

	errInvalid  = unusable{errors.New("a capture lacks a valid URL, date or HTTP status")}
	errSegments = unusable{warc.ErrSegment}
	errMisfit   = unusable{ErrLength}
)

type unusable struct{ error }

// IsUnusable reports whether an error is only about one record, so that the next can be read.
func IsUnusable(err error) bool {
	_, is := err.(unusable)
	return is
}

// IsImported reports whether another program made the capture.
func (e *Entry) IsImported() bool { return e.Hops == HopImported }

// HasNoPayload goes by the digest.
func (e *Entry) HasNoPayload() bool {
	digest := UsualDigest(e.Digest)
	return digest == warc.Digest(sha1.Sum(nil)).String() || digest == UsualDigest(fmt.Sprintf("sha256:%x", sha256.Sum256(nil)))
}

// UsualDigest spells a digest in base 32, since some programs write it in hexadecimal.
func UsualDigest(digest string) string {
	algorithm, value, _ := strings.Cut(strings.ToLower(digest), ":")
	if sum, err := hex.DecodeString(value); err == nil && (len(sum) == sha1.Size || len(sum) == sha256.Size) {
		value = base32.StdEncoding.EncodeToString(sum)
	}
	return strings.ReplaceAll(algorithm, "-", "") + ":" + strings.ToUpper(strings.TrimRight(value, "="))
}

// Referent returns the URL and the time at which to look for the original of an entry of KindRevisit, and whether its record has named that time.
func (e *Entry) Referent() (url string, at time.Time, dated bool) {
	stamp, url, _ := strings.Cut(e.RefersTo, "/")
	at, err := time.Parse(TimeLayout, stamp)
	if err != nil {
		at = e.Time
	}
	return cmp.Or(url, e.URL), at, err == nil
}

// A TitleFinder finds that of a page in the start of its response.
type TitleFinder func(url string, response []byte) string

// A Foreign reads one record after another. Of our own fields it believes only those that say no more than a request could, and the marks of a script's GET and of a crawl that was signed in. The zero value is ready to use.
type Foreign struct {
	Title TitleFinder // may be nil

	// SawSignedIn is set once a record has shown that its crawl was signed in.
	SawSignedIn bool

	header, start []byte
	unpaired      []exchangePart
	label         *Entry // unless nil, the last record was that
	read          int    // records
}

// Read reads a record, and writes the same to echo. It returns nil if that is no capture of an http or https
// URL, and io.EOF if there is none. An entry has no place yet, and later calls may add a method to it.
func (f *Foreign) Read(text *bufio.Reader, echo io.Writer) (*Entry, error) {
	header, err := f.readHeader(text)
	if err != nil {
		return nil, err
	}
	length, err := strconv.ParseInt(header.get("Content-Length"), 10, 64)
	if err != nil || length < 0 {
		return nil, ErrLength
	}
	if _, err := echo.Write(f.header); err != nil {
		return nil, err
	}
	block := &blockReader{text: text, left: length}
	rest, looked := io.TeeReader(block, echo), int64(startBytes)
	if strings.EqualFold(header.get("WARC-Type"), warc.TypeRequest) {
		looked += post.MaxKeyedBytes
	}
	start := bytes.NewBuffer(f.start[:0])
	if strings.EqualFold(header.get("WARC-Type"), warc.TypeResource) {
		start.WriteString(warc.ResourceHead(header.get("Content-Type")))
	}
	_, err = start.ReadFrom(io.LimitReader(rest, looked))
	if f.start = start.Bytes(); err != nil {
		return nil, err
	}
	f.start = slices.Delete(f.start, 0, warc.InterimBytes(f.start))
	head, body := cutHead(f.start)
	record, flaw := f.describe(header, head, body)
	e, digest := record.capture, sha1.New()
	var payload io.Writer = io.Discard
	if e != nil && e.Kind != KindRevisit {
		if e.Bytes = int64(len(body)) + block.left; e.Digest == "" {
			payload = digest
			digest.Write(body)
		}
		if e.Truncated == "" && isPart(e, fieldsOf(head)) {
			e.Truncated = TruncatedPart
		}
	}
	if _, err := io.Copy(payload, rest); err != nil || block.left > 0 {
		return nil, cmp.Or(err, ErrCutShort)
	} else if payload != io.Discard {
		e.Digest = warc.Digest(digest.Sum(nil)).String()
	}
	skipped, err := skipNewlines(text)
	breaksLater := err == io.ErrUnexpectedEOF && skipped >= len("\r\n\r\n") // The next call meets that error again.
	if err != io.EOF && !breaksLater && (err != nil || skipped == 0 && !BeginsRecord(text)) {
		return nil, cmp.Or(err, ErrLength)
	}
	if _, err := io.WriteString(echo, "\r\n\r\n"); err != nil {
		return nil, err
	}
	f.pair(record)
	return e, flaw
}

// isPart reports whether a response has only a part of its file: less than its head says, or a range.
func isPart(e *Entry, head fieldList) bool {
	if e.Status == http.StatusPartialContent {
		return !strings.EqualFold(head.get("Content-Range"), fmt.Sprintf("bytes 0-%d/%d", e.Bytes-1, e.Bytes))
	}
	// A browser's archive may keep the length of a compressed body that it has unpacked. That body is no shorter, unless it is tiny.
	stated, err := strconv.ParseInt(head.get("Content-Length"), 10, 64)
	isCoded := head.get("Transfer-Encoding") != "" || head.get("Content-Encoding") != "" && stated < 1<<10
	return err == nil && e.Status/100 == 2 && e.Status != http.StatusNoContent && e.Bytes < stated && !isCoded
}

func skipNewlines(text *bufio.Reader) (n int, _ error) {
	for ; ; n++ {
		if c, err := text.ReadByte(); err != nil {
			return n, err
		} else if c != '\r' && c != '\n' {
			return n, text.UnreadByte()
		}
	}
}

// BeginsRecord reports whether a record comes next.
func BeginsRecord(text *bufio.Reader) bool {
	start, _ := text.Peek(len("WARC/"))
	return string(start) == "WARC/"
}

func (f *Foreign) readHeader(text *bufio.Reader) (fieldList, error) {
	if _, err := skipNewlines(text); err != nil {
		return nil, err
	} else if !BeginsRecord(text) {
		return nil, ErrNoRecord
	}
	for f.header = f.header[:0]; !bytes.HasSuffix(f.header, []byte("\n\r\n")) && !bytes.HasSuffix(f.header, []byte("\n\n")); {
		line, err := text.ReadSlice('\n')
		switch f.header = append(f.header, line...); {
		case err == io.EOF:
			return nil, ErrCutShort
		case err != nil && err != bufio.ErrBufferFull:
			return nil, err
		case len(f.header) > maxHeaderBytes:
			return nil, ErrNoRecord
		}
	}
	return fieldsOf(string(f.header)), nil
}

func fieldsOf(head string) fieldList {
	fields := make(fieldList, 0, 16)
	for line := range strings.Lines(warc.Unfold(head)) {
		fields.add(strings.TrimSuffix(line, "\n"))
	}
	return fields
}

// cutHead divides an HTTP message after its first empty line.
func cutHead(message []byte) (head string, body []byte) {
	end := 0
	for line := range bytes.Lines(message) {
		if end += len(line); len(bytes.TrimRight(line, "\r\n")) == 0 {
			break
		}
	}
	return string(message[:end]), message[end:]
}

// targetOf is empty, without an error, for schemes such as dns:. Wget puts brackets around a URI, as the grammar of WARC 1.0 asks.
func targetOf(field string) (string, error) {
	url := strings.TrimSuffix(strings.TrimPrefix(field, "<"), ">")
	if !strings.HasPrefix(field, "<") {
		url = field
	}
	if scheme, _, ok := strings.Cut(url, ":"); !ok {
		return "", errInvalid
	} else if !strings.EqualFold(scheme, "http") && !strings.EqualFold(scheme, "https") {
		return "", nil
	}
	url, err := weburl.Normalize(url)
	if err != nil || len(url) > maxForeignURLBytes {
		return "", errInvalid
	}
	return strings.Clone(url), nil
}

// word makes a field fit for an entry, and shares no memory with it.
func word(field string) string {
	return strings.Clone(Printable(field[:min(len(field), maxWordBytes)], `"\`))
}

// dateOf takes every precision that WARC 1.1 allows.
func dateOf(field string) (_ time.Time, ok bool) {
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04Z07:00", time.DateOnly, "2006-01", "2006", TimeLayout} {
		if t, err := time.Parse(layout, field); err == nil {
			t = t.UTC().Truncate(time.Millisecond)
			return t, t.Unix() >= 0 && t.Year() <= 9999
		}
	}
	return time.Time{}, false
}

func (f *Foreign) describe(header fieldList, head string, body []byte) (exchangePart, error) {
	record := exchangePart{id: word(header.get("WARC-Record-ID")), concurrent: concurrentTo(string(f.header))}
	kind := strings.ToLower(header.get("WARC-Type"))
	if kind == warc.TypeRequest {
		record.request = requestOf(head, body)
	} else if kind == warc.TypeMetadata {
		record.label = labelOf(header, f.start)
	}
	f.SawSignedIn = f.SawSignedIn || isSignedIn(header) || kind == warc.TypeRequest && hasCredentials(head)
	if !slices.Contains([]string{warc.TypeResponse, warc.TypeResource, warc.TypeRevisit}, kind) {
		return record, nil
	}
	url, err := targetOf(header.get("WARC-Target-URI"))
	if url == "" {
		return record, err
	}
	e := &Entry{URL: url, Hops: HopImported, Digest: word(header.get("WARC-Payload-Digest")), Truncated: word(header.get("WARC-Truncated"))}
	e.Via = viaOf(header.get(warc.FieldVia))
	if header.get("WARC-Segment-Number") != "" {
		return record, errSegments
	}
	if kind := word(header.get(warc.FieldPost)); strings.HasPrefix(kind, crawl.ByScript) {
		e.BodyDigest = kind
	}
	if header.get(warc.FieldSeed) != "" && len(record.concurrent) > 0 { // Only our answers to POSTs name their requests. Downloads of format 14 lack those, and labels.
		e.Method = http.MethodPost
	}
	_, status := warc.StatusLine(head)
	if contentType, ok := fieldsOf(head).find("content-type"); ok {
		e.SetType(strings.Clone(contentType[:min(len(contentType), maxWordBytes)]))
	}
	if e.Status = int64(status); kind == warc.TypeRevisit || status == http.StatusNotModified { // A browser has had the page from its cache.
		e.setRevisit(header)
	}
	var dated bool
	if e.Time, dated = dateOf(header.get("WARC-Date")); !dated || e.Status == 0 {
		return record, errInvalid
	}
	if f.Title != nil && e.IsPage() && len(body) > 0 {
		e.Title = f.Title(url, f.start)
	}
	record.capture = e
	return record, nil
}

// isSignedIn takes a record's fields. Before format 12 they had no mark, but a page's record had the outline of its session's localStorage.
func isSignedIn(header fieldList) bool {
	return header.get(warc.FieldSignedIn) != "" || strings.Contains(header.get("WARC-JSON-Metadata"), crawl.Redacted)
}

// hasCredentials takes the head of a request. Before format 12 its redacted headers showed that one of our crawls was signed in.
func hasCredentials(head string) bool {
	_, fields, _ := strings.Cut(head, "\n")
	return strings.Contains(fields, crawl.Redacted) || fieldsOf(head).get("Authorization") != ""
}

func (e *Entry) setRevisit(header fieldList) {
	e.Kind, e.Truncated = KindRevisit, ""
	notModified := e.Status == http.StatusNotModified || strings.Contains(header.get("WARC-Profile"), "server-not-modified")
	if notModified && e.HasNoPayload() { // The digest is its own, and not its original's.
		e.Digest = ""
	}
	if e.Status == 0 || e.Status == http.StatusNotModified {
		e.Status = http.StatusOK
	}
	if at, dated := dateOf(header.get("WARC-Refers-To-Date")); dated {
		e.RefersTo = at.Format(TimeLayout)
	}
	if url, _ := targetOf(header.get("WARC-Refers-To-Target-URI")); url != "" && url != e.URL {
		e.RefersTo += "/" + url
	}
}
