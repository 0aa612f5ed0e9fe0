// Package segment is the format of a collection's search index, and the work that makes it.
//
// For example, a front page is saved every hour for a day, and its text changes once. That is two *versions*, with
// 24 captures between them. A version is one URL with one title and one text. Its text and its words are stored once.
//
// A *segment* is one table of package index. It has the versions that some *portions* have saved, and a portion is a run
// of one crawl's archive. A worker makes a segment of each portion (make.go), and merges segments (merge.go), which also
// joins the copies of a version. Package search joins the copies that are still apart.
//
// A segment needs no other, and says nothing that the archives do not. Nor does it say which crawls are in the collection:
// a portion counts only while the collection has its crawl as the portion knew it (plan.go). So a deletion or a move
// applies at once, a merge erases what no longer counts, and a segment that is lost is simply made again.
//
// Versions are numbered in the order of their URLs' keys. So a site's versions lie together, and so do a URL's.
// The history of a URL is the captures of its versions, sorted by time. A page that was missing is a version too, of the kind Gone.
package segment

import (
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/lru"
	"github.com/harborlight/fairshare/internal/wire"
)

// The kinds of row, in order. Those of package words follow.
const (
	portionRows = "A" // + its number. The value is a wire.Portion
	keyRows     = "B" // + a URL's key, a space, and the hash of a version. The value is the version's number
	versionRows = "C" // + its number. The value is a wire.PageVersion
	captureRows = "D" // + the version's number, the time, the offset and the crawl. The value is the portion's number, and the entry
	cardRows    = "E" // + the number of the first version that it has: see cards.go
	textRows    = "F" // + the version's number
	placeRows   = "G" // + a capture's crawl, offset and time. The value is the numbers of its portion and its version
	sourceRows  = "H" // + the version's number, if scripts have added to its text. The value is its built.Sources
	pageRows    = "I" // + the number of the first Page that it has: see pages.go
)

// numberedBytes is the length of an index.NumberKey.
const numberedBytes = 9

// A Kind says what a version is.
type Kind uint8

// The kinds. They are stored.
const (
	Other Kind = iota
	HTML
	PDF
	PlainText
	Gone // the site answered 404 or 410. It has no text
)

// KindOf returns the kind of version that a capture is of, and whether segments have it at all.
func KindOf(e *index.Entry) (_ Kind, isIndexed bool) {
	path, _, _ := strings.Cut(strings.ToLower(e.URL), "?")
	isFile := e.Status/100 == 2 && e.Method == "" && !e.IsApart()
	switch mime := strings.ToLower(e.MIME); {
	case e.Failure != "" || e.IsRobots():
		return Other, false
	case e.Status == 404 || e.Status == 410:
		return Gone, e.Method == "" && !e.IsEmbed()
	case e.IsHTML():
		return HTML, e.IsPage()
	case mime == "text/plain":
		return PlainText, e.IsPage() || isFile && !e.IsEmbed()
	case strings.HasSuffix(mime, "pdf") || strings.HasSuffix(path, ".pdf"):
		return PDF, e.IsPage() || isFile
	default:
		return Other, e.IsPage() && (mime == "" || strings.HasPrefix(mime, "text/"))
	}
}

// Damaged is the error of a segment that must be dropped, unless it has been merged meanwhile.
type Damaged struct {
	Name  string
	Cause error
}

// Error is all that shows of the cause, which must not pass for damage to an archive.
func (d *Damaged) Error() string { return "the search index: " + d.Cause.Error() }

// A Reader reads one segment. It is cheap to make, and safe for concurrent use.
type Reader struct {
	*wire.Segment
	Tables index.Reader
	Cache  *lru.Cache
}

// blame takes an object in cold storage for lost, since it is quicker to make than to fetch.
func (r Reader) blame(err error) error {
	if pack.IsDamage(err) || store.ColdObject(err) != "" {
		return &Damaged{r.Name, err}
	}
	return err
}

func (r Reader) rows(ctx context.Context, from string) index.Rows {
	return func(yield func([]index.Row, error) bool) {
		for some, err := range r.Tables.Rows(ctx, r.Root, from) {
			if !yield(some, r.blame(err)) {
				return
			}
		}
	}
}

// value returns that of the row with a key, and whether there is one.
func (r Reader) value(ctx context.Context, key string) (string, bool, error) {
	for row, err := range index.Each(r.rows(ctx, key)) {
		if row.Key != key {
			return "", false, err
		}
		return row.Value, true, nil
	}
	return "", false, nil
}

// decode reads a value that has passed a checksum.
func decode[M any, P interface {
	*M
	proto.Message
}](value string) P {
	m := P(new(M))
	_ = proto.Unmarshal([]byte(value), m)
	return m
}

type portionsKey string

// Portions returns the segment's portions, by their numbers. Nobody may change them.
func (r Reader) Portions(ctx context.Context) ([]*wire.Portion, error) {
	const portionBytes = 200
	portions, known := r.Cache.Get(portionsKey(r.Name)).([]*wire.Portion)
	if known {
		return portions, nil
	}
	for row, err := range index.Each(r.rows(ctx, portionRows)) {
		if err != nil {
			return nil, err
		}
		portions = append(portions, decode[wire.Portion](row.Value))
	}
	r.Cache.Put(portionsKey(r.Name), portions, int64(len(portions)+1)*portionBytes)
	return portions, nil
}

// Seek returns the number of the first version whose URL's key does not lie before one of the kind index.ByURL.
func (r Reader) Seek(ctx context.Context, urlKey string) (int, error) {
	for row, err := range index.Each(r.rows(ctx, keyRows+urlKey[len(index.ByURL):])) {
		return numberIn(row.Value), err
	}
	return int(r.Segment.Versions), nil
}

// From yields the versions from a number on.
func (r Reader) From(ctx context.Context, version int) iter.Seq2[*wire.PageVersion, error] {
	return func(yield func(*wire.PageVersion, error) bool) {
		for row, err := range index.Each(r.rows(ctx, index.NumberKey(versionRows, int64(version)))) {
			if !yield(decode[wire.PageVersion](row.Value), err) {
				return
			}
		}
	}
}

// Version returns the version with a number.
func (r Reader) Version(ctx context.Context, version int) (*wire.PageVersion, error) {
	for v, err := range r.From(ctx, version) {
		return v, err
	}
	return nil, &Damaged{r.Name, fmt.Errorf("version %d is missing", version)}
}

// Text returns that of a version.
func (r Reader) Text(ctx context.Context, version int) (string, error) {
	text, _, err := r.value(ctx, index.NumberKey(textRows, int64(version)))
	return text, err
}

// A Capture is one response that had a version. Its entry lacks the URL and the title, which the version has.
type Capture struct {
	index.Entry
	Portion int
}

// Captures yields those of a version from a time on, in Unix milliseconds, the oldest first.
func (r Reader) Captures(ctx context.Context, version int, from int64) iter.Seq2[Capture, error] {
	return func(yield func(Capture, error) bool) {
		start := capturePrefix(version, from)
		for row, err := range index.Each(r.rows(ctx, start)) {
			if err != nil {
				yield(Capture{}, err)
				return
			}
			if row.Key[:numberedBytes] != start[:numberedBytes] || !yield(Capture{index.Decode(row.Value[numberBytes:]), numberIn(row.Value)}, nil) {
				return
			}
		}
	}
}

// capturePrefix flips the sign of the time, so that keys sort as times do.
func capturePrefix(version int, millis int64) string {
	return string(binary.BigEndian.AppendUint64([]byte(index.NumberKey(captureRows, int64(version))), uint64(millis)^1<<63))
}

func millisIn(captureKey string) int64 {
	return int64(binary.BigEndian.Uint64([]byte(captureKey[numberedBytes:][:8])) ^ 1<<63)
}

func captureKey(version int, crawl string, e *index.Entry) string {
	return index.NumberKey(capturePrefix(version, e.Time.UnixMilli()), e.Offset) + crawl
}

func placeKey(crawl string, e *index.Entry) string {
	return index.NumberKey(index.NumberKey(placeRows+crawl, e.Offset), e.Time.UnixMilli())
}

// VersionAt returns the number of the version that one of a crawl's entries has, and whether the segment knows that.
func (r Reader) VersionAt(ctx context.Context, crawl string, e *index.Entry) (int, bool, error) {
	value, found, err := r.value(ctx, placeKey(crawl, e))
	if !found {
		return 0, false, err
	}
	return numberIn(value[numberBytes:]), true, nil
}

// numberBytes is the length of a number at the start of a value.
const numberBytes = 4

func numbered(n int, rest string) string {
	return string(binary.BigEndian.AppendUint32(make([]byte, 0, numberBytes), uint32(n))) + rest
}

func numberIn(value string) int {
	if len(value) < numberBytes {
		return 0
	}
	return int(binary.BigEndian.Uint32([]byte(value[:numberBytes])))
}
