// Package warc writes WARC 1.1 records, each as a gzip member of its own, so
// that records can be concatenated in any order and read from any offset.
//
// Compression is the largest part of what a page costs. The package therefore
// formats headers by appending, and reuses its compressors; it knows nothing
// of files, and leaves reading to others.
package warc

import (
	"bytes"
	"crypto/rand"
	"crypto/sha1"
	"encoding/base32"
	"encoding/binary"
	"encoding/hex"
	"hash/crc32"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// The types of record that fairshare writes.
const (
	TypeInfo     = "warcinfo"
	TypeRequest  = "request"
	TypeResponse = "response"
	TypeResource = "resource" // only in imports
	TypeRevisit  = "revisit"
	TypeMetadata = "metadata"
)

// ProfileIdentical is that of a revisit whose payload has the same digest as its original's.
const ProfileIdentical = "http://netpreserve.org/warc/1.1/revisit/identical-payload-digest"

// Fields of our own on response, revisit and metadata records. With them, an index, a
// crawl log and a report can be made from the archive alone.
const (
	FieldLease      = "Fairshare-Lease"       // PARTITION/TOKEN
	FieldHops       = "Fairshare-Hops"        // the latest hops from the seed; absent for a seed
	FieldVia        = "Fairshare-Via"         // where the URL was found; absent for a seed
	FieldCharset    = "Fairshare-Charset"     // of the document where it was found, if the URL needs a retry
	FieldCookie     = "Fairshare-Cookie"      // that the site had set for its request, likewise, and on an embed that may hold a token
	FieldRoutes     = "Fairshare-Routes"      // that seeds name in it, likewise
	FieldScripted   = "Fairshare-Scripted"    // "true" if only a script can make the request, likewise
	FieldPost       = "Fairshare-Post"        // on a metadata record: the method, the digest and the query of a POST, which has no request record. On any: "script" for crawl.Apart
	FieldAnswers    = "Fairshare-Answers"     // on a Label: the method of the request that the next record answers
	FieldSeed       = "Fairshare-Seed"        // index into the crawl's seeds
	FieldDuration   = "Fairshare-Fetch-Ms"    // on a response: milliseconds from WARC-Date to its end
	FieldTitle      = "Fairshare-Title"       // on a response: the title of its page
	FieldRobots     = "Fairshare-Robots"      // "true" on a response that was fetched as a robots.txt, not as a page
	FieldLive       = "Fairshare-Live"        // "true" on a response that is a sample of a stream without an end
	FieldSignedIn   = "Fairshare-Signed-In"   // "true" on every record of a crawl that is signed in, also on its requests
	FieldSignedOut  = "Fairshare-Signed-Out"  // "true" on a response for a script, which was asked for without the session's cookies
	FieldKind       = "Fairshare-Kind"        // on a response or revisit: an index.Entry's Kind
	FieldBuiltOn    = "Fairshare-Built-On"    // on a metadata record with the text that scripts have built: the offset of the page's record, and any route
	FieldFailure    = "Fairshare-Failure"     // on a metadata record: why the URL was given up
	FieldOriginal   = "Fairshare-Original"    // on a revisit: where its original lies, as index.Place writes it
	FieldStatusLine = "Fairshare-Status-Line" // on a response or revisit: the line that MendStatusLine replaced, quoted
	FieldBytes      = "Fairshare-Bytes"       // on a revisit: the length of the body that it leaves out
)

// An ID names a record. It is a UUID.
type ID [16]byte

// NewID returns a random ID.
func NewID() ID {
	var id ID
	rand.Read(id[:])
	return id.withVersion(4)
}

func (id ID) withVersion(version byte) ID {
	id[6] = id[6]&0x0f | version<<4
	id[8] = id[8]&0x3f | 0x80
	return id
}

// A Digest is a SHA-1 sum: what indexes and replay tools expect.
type Digest [sha1.Size]byte

func (d Digest) appendTo(text []byte) []byte {
	return base32.StdEncoding.AppendEncode(append(text, "sha1:"...), d[:])
}

// String returns the digest as a record has it.
func (d Digest) String() string { return string(d.appendTo(make([]byte, 0, 2*len(d)))) }

// A Header is the named fields of one record. The zero value is ready for Begin.
type Header struct{ text []byte }

// Begin empties h and adds the fields that every record has.
func (h *Header) Begin(recordType string, id ID, date time.Time) {
	h.text = append(h.text[:0], "WARC/1.1\r\n"...)
	h.Add("WARC-Type", recordType)
	h.AddID("WARC-Record-ID", id)
	h.AddDate("WARC-Date", date)
}

// AddDate adds a field whose value is a time.
func (h *Header) AddDate(name string, date time.Time) {
	h.end(date.UTC().AppendFormat(h.name(name), "2006-01-02T15:04:05.000Z"))
}

// Add adds a field, unless value is empty. Control characters become spaces,
// so that no value can forge a field.
func (h *Header) Add(name, value string) {
	if value == "" {
		return
	}
	text := append(h.name(name), value...)
	for i := len(text) - len(value); i < len(text); i++ {
		if text[i] < ' ' || text[i] == 0x7f {
			text[i] = ' '
		}
	}
	h.end(text)
}

// AddInt adds a field whose value is a number.
func (h *Header) AddInt(name string, value int64) {
	h.end(strconv.AppendInt(h.name(name), value, 10))
}

// AddDigest adds a field whose value is a digest.
func (h *Header) AddDigest(name string, digest Digest) {
	h.end(digest.appendTo(h.name(name)))
}

// AddID adds a field that names a record.
func (h *Header) AddID(name string, id ID) {
	text := hex.AppendEncode(append(h.name(name), "<urn:uuid:"...), id[:4])
	for _, group := range [...][]byte{id[4:6], id[6:8], id[8:10], id[10:]} {
		text = hex.AppendEncode(append(text, '-'), group)
	}
	h.end(append(text, '>'))
}

// Bytes returns the fields as text. Without Begin, that is a block of type application/warc-fields.
func (h *Header) Bytes() []byte { return h.text }

func (h *Header) name(name string) []byte { return append(append(h.text, name...), ": "...) }
func (h *Header) end(text []byte)         { h.text = append(text, "\r\n"...) }

// Info returns the warcinfo record that opens a crawl's file; filename and the further
// fields may be empty. It depends on nothing but its arguments, not even on a compressor's
// version, so every node agrees on the offsets of the records after it.
func Info(crawlID, filename string, created time.Time, further []byte) []byte {
	return info(crawlID, filename, created, further, false)
}

// SelectionInfo is Info for a file of records from several crawls. It says if any of those was signed in, which only their requests may show.
func SelectionInfo(name, filename string, created time.Time, signedIn bool) []byte {
	return info(name, filename, created, nil, signedIn)
}

func info(crawlID, filename string, created time.Time, further []byte, signedIn bool) []byte {
	var fields Header
	fields.Add("software", "fairshare")
	fields.Add("format", "WARC File Format 1.1")
	fields.Add("conformsTo", "https://iipc.github.io/warc-specifications/specifications/warc-format/warc-1.1/")
	fields.Add("isPartOf", crawlID)
	fields.text = append(fields.text, further...)

	name := sha1.Sum([]byte(crawlID + "\x00" + filename + "\x00" + strconv.FormatInt(created.UnixMilli(), 10)))
	var h Header
	h.Begin(TypeInfo, ID(name[:]).withVersion(5), created)
	h.Add("WARC-Filename", filename)
	if signedIn {
		h.Add(FieldSignedIn, "true")
	}
	return h.withFields(fields)
}

// Label returns the record that stands before a response whose request is not in the file. Its seed makes its id. Like Info, it is the same on every node.
func Label(seed, url, method string, date time.Time, fields Header) []byte {
	name := sha1.Sum([]byte(seed))
	var h Header
	h.Begin(TypeMetadata, ID(name[:]).withVersion(5), date)
	h.Add("WARC-Target-URI", url)
	h.Add(FieldAnswers, method)
	return h.withFields(fields)
}

// withFields returns the whole record, with a block of fields.
func (h *Header) withFields(fields Header) []byte {
	h.Add("Content-Type", "application/warc-fields")
	h.finish(int64(len(fields.text)), sha1.Sum(fields.text))
	return storedMember(bytes.Join([][]byte{h.text, fields.text, []byte(recordEnd)}, nil))
}

// maxInfoValueBytes bounds what a crawl's record in the ledger spends on each field of its warcinfo.
const maxInfoValueBytes = 1 << 10

// InfoFields returns further fields for Info, from names and values in turn. A long value is cut short.
func InfoFields(pairs ...string) []byte {
	var fields Header
	for pair := range slices.Chunk(pairs, 2) {
		value := pair[1]
		if len(value) > maxInfoValueBytes {
			value = strings.ToValidUTF8(value[:maxInfoValueBytes], "") + "…"
		}
		fields.Add(pair[0], value)
	}
	return fields.text
}

// storedMember wraps a text as a gzip member that is not compressed. No library
// does this for us, because the result's length fixes every later offset of an archive, and
// so must not change with a library's version.
func storedMember(text []byte) []byte {
	member, left := []byte(ownHeader), len(text)
	for block := range slices.Chunk(text, math.MaxUint16) {
		left -= len(block)
		member = append(appendBlockHeader(member, len(block), left == 0), block...)
	}
	member = binary.LittleEndian.AppendUint32(member, crc32.ChecksumIEEE(text))
	return binary.LittleEndian.AppendUint32(member, uint32(len(text)))
}

// finish adds the fields that describe the block, and the empty line before it.
func (h *Header) finish(blockBytes int64, blockDigest Digest) {
	h.AddDigest("WARC-Block-Digest", blockDigest)
	h.AddInt("Content-Length", blockBytes)
	h.end(h.text)
}
