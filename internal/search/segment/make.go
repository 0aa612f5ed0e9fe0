package segment

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/built"
	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/archive/warc"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/sys/contain"
	"github.com/harborlight/fairshare/internal/web/pagetext"
	"github.com/harborlight/fairshare/internal/web/pdftext"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// A portion ends early once it has taken so long, so that other tenants get their turn, and little is lost with a worker.
	portionTime = 3 * time.Second
	// So many pages are in hand at once, with so many bytes of records, or else one larger record.
	pagesInHand, bytesInHand = 16, 8 << 20
	// A record is read together with its neighbours if the last page ended within nearBytes before it.
	nearBytes = 256 << 10

	// A text takes textWeight times its size until it is stored, with its words. A capture takes about captureBytes.
	textWeight, captureBytes = 6, 600

	hashBytes = 16
)

// RecordLimit is how much of a record is read for the text of some kind of page.
func RecordLimit(kind Kind) int64 {
	if kind == PDF { // Its table of contents lies at its end.
		return pdftext.MaxBytes
	}
	return 4 << 20
}

// A draft is a version that is yet to be stored.
type draft struct {
	*wire.PageVersion
	text     string
	sources  built.Sources
	captures []Capture
}

// A making is the work on one portion.
type making struct {
	Maker
	job       *wire.SearchJob
	records   *archive.Records
	originals *collection.Originals
	inHand    *semaphore.Weighted
	built     map[int64][]index.Place // by the offsets of pages

	first int64 // the offset of the first page

	lacksOriginals atomic.Bool
	unread         atomic.Int64

	mu       sync.Mutex
	drafts   map[string]*draft // by the keys of their rows
	portions []*wire.Portion   // the job's own comes first
	held     int64
}

func (m Maker) make(ctx context.Context, job *wire.SearchJob) (*wire.Segment, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	manifest := func(context.Context, string) (*wire.CollectionManifest, error) { return job.Manifest, nil }
	k := &making{
		Maker: m, job: job, records: m.Index.Records(ctx, m.Archives).NeedingAll(), inHand: semaphore.NewWeighted(bytesInHand),
		originals: collection.NewReader(m.Index, manifest, m.Archives, time.Hour).Originals(nil),
		drafts:    map[string]*draft{}, portions: []*wire.Portion{proto.CloneOf(job.Portion)},
	}
	until, err := k.readPages(ctx)
	if err == nil && job.Careful {
		err = m.Announce(-1)
	}
	if err != nil {
		return nil, err
	}
	if k.portions[0].Until, k.portions[0].Unread = until, k.unread.Load(); !k.lacksOriginals.Load() {
		k.portions[0].EarlierUrls = 0
	}
	return m.write(ctx, job, k.contents())
}

var errUnconfirmed = errors.New("the crawl's last pages have yet to be confirmed")

// readPages returns the offset up to which it has read.
func (k *making) readPages(ctx context.Context) (until int64, err error) {
	p, began := k.job.Portion, time.Now()
	view, err := k.Index.Latest(ctx, func(ctx context.Context) (archive.Manifest, error) {
		manifest, err := k.Archives(p.Crawl)(ctx)
		if err == nil && manifest.Head.GetPosition().GetArchiveBytes() < p.Bytes {
			err = errUnconfirmed
		}
		return manifest, err
	})
	if err != nil {
		return 0, err
	}
	holds, err := collection.Holds(ctx, view)
	if err != nil {
		return 0, err
	}
	pages, ctx := contain.WithContext(ctx)
	pages.SetLimit(pagesInHand)
	own := &neighbours{open: func() (*archive.Reader, error) { return archive.Open(ctx, k.Store, k.Archives(p.Crawl)) }, lastEnd: -nearBytes}
	defer own.close()
	until = p.From
	for row, err := range index.Each(view.Rows(ctx, index.NumberKey(index.ByOffset, p.From+1))) {
		if err != nil {
			return 0, cmp.Or(pages.Wait(), err)
		}
		end := index.Number(row.Key)
		if end > p.Until {
			break
		}
		e := index.Decode(row.Value)
		if kind, isIndexed := KindOf(&e); isIndexed && holds(&e) {
			if until > p.From && (time.Since(began) > portionTime || !k.Hold(k.heldBytes())) {
				return until, pages.Wait()
			}
			if k.built == nil { // The first page may begin before the portion does.
				k.first = e.Offset
				if k.built, err = view.Built(ctx, e.Offset, p.Until); err != nil {
					return 0, err
				}
			}
			if err := k.begin(ctx, pages, own, index.Decode(strings.Clone(row.Value)), kind); err != nil {
				return 0, cmp.Or(pages.Wait(), k.blame(&e, err))
			}
			until = end
		}
	}
	return p.Until, pages.Wait()
}

func (k *making) heldBytes() int64 {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.held
}

// begin sets the work on one page going. A careful job does it at once.
// So does any job for a PDF, which may take longer than a whole portion should.
func (k *making) begin(ctx context.Context, pages *contain.Group, own *neighbours, e index.Entry, kind Kind) (err error) {
	if kind == Gone || slices.Contains(k.job.Skip, e.Offset) {
		k.add(e, kind, "", "", built.Text{}, kind != Gone)
		return nil
	}
	weight := min(max(e.Length, e.Payload("").Length), bytesInHand)
	if e.Kind == index.KindRevisit { // Its original may have any size.
		weight = bytesInHand / 8
	}
	if err := k.inHand.Acquire(ctx, weight); err != nil {
		return err
	}
	var record []byte
	if e.Kind != index.KindRevisit {
		if record, err = own.read(&e, min(e.Length, RecordLimit(kind))); err != nil {
			return err
		}
	}
	work := func() error {
		defer k.inHand.Release(weight)
		return k.readPage(ctx, e, kind, record)
	}
	if k.job.Careful {
		if err := k.Announce(e.Offset); err != nil {
			return err
		}
	} else if kind != PDF {
		pages.Go(func() error { return k.blame(&e, work()) })
		return nil
	}
	return work()
}

// readPage takes the page's own record, if that has been read.
func (k *making) readPage(ctx context.Context, e index.Entry, kind Kind, record []byte) (err error) {
	saved, err := Bodies{k.records, k.originals}.read(ctx, k.job.Portion.Crawl, &e, kind, record)
	if err != nil {
		return err
	} else if saved.record == nil {
		k.lacksOriginals.Store(true)
		return nil
	}
	record, original, source := saved.record, saved.original, saved.source
	added, err := k.records.Built(k.built[e.Offset])
	if err != nil {
		return err
	}
	if kind == PDF || k.job.Careful && k.Apart != nil {
		return k.readApart(ctx, e, kind, record, original, source, added)
	}
	k.Compute(func(pause func()) {
		if e.Title = cmp.Or(added.Title, e.Title); source != "" {
			e.Title = extract(record, nil, func(response io.Reader) string { return k.Title(e.URL, response) })
		}
		text := extract(record, original, func(response io.Reader) string { return k.Text(pausing{response, pause}) })
		k.add(e, kind, text, source, added, false)
	})
	return nil
}

// readApart has another process find a page's text.
func (k *making) readApart(ctx context.Context, e index.Entry, kind Kind, record, original []byte, source string, added built.Text) (err error) {
	var page pagetext.Page
	find := k.Apart
	if kind == PDF {
		find = k.PDF
	}
	text := extract(record, original, func(response io.Reader) string {
		page, err = find(ctx, response)
		return page.Text
	})
	if err != nil {
		return &PageError{e.Offset, err}
	}
	if kind == PDF || source != "" {
		e.Title = cmp.Or(page.Title, e.Title)
	}
	e.Title = cmp.Or(added.Title, e.Title)
	isUnread := page.IsCut || kind == PDF && int64(max(len(record), len(original))) == RecordLimit(PDF)
	k.Compute(func(func()) { k.add(e, kind, text, source, added, isUnread) })
	return nil
}

// A PageError is that of a job which may succeed if it skips the page at an offset.
type PageError struct {
	Offset int64
	Cause  error
}

func (p *PageError) Error() string { return fmt.Sprintf("the page at %d: %v", p.Offset, p.Cause) }

// extract finds nothing in a page that makes the search for it panic, so that the page costs only its own words.
func extract(record, original []byte, find func(response io.Reader) string) (found string) {
	defer func() { _ = recover() }()
	response, err := warc.Block(bytes.NewReader(record))
	if original != nil {
		response, err = warc.Revisited(bytes.NewReader(record), bytes.NewReader(original))
	}
	if err != nil { // Its bytes have passed their checksums, so its header alone is larger than what was read.
		return ""
	}
	return find(response)
}

// A pausing reader lets the work on a large page take turns.
type pausing struct {
	io.Reader
	pause func()
}

func (p pausing) Read(data []byte) (int, error) {
	p.pause()
	return p.Reader.Read(data)
}

// add notes a capture. The source is the crawl that has its original, if it is an imported revisit.
func (k *making) add(e index.Entry, kind Kind, text, source string, added built.Text, isUnread bool) {
	text, builtFrom := built.Join(text, added.Lines), added.Sources
	referent, _, _ := e.Referent()
	isOdd := weburl.Userinfo(e.URL) != "" || source != "" && referent != e.URL
	if kind == Gone {
		e.Title = ""
	}
	textHash := sha256.Sum256([]byte(text))
	v := &wire.PageVersion{Url: e.URL, Title: strings.ToValidUTF8(e.Title, "\uFFFD"), Kind: uint32(kind), TextHash: textHash[:hashBytes], BuiltBytes: new(int64(len(added.Lines))), Unread: isUnread}
	facts := fmt.Appendf(nil, "%q %q %d %x", e.ReplayURL(), v.Title, kind, v.TextHash)
	if isUnread {
		k.unread.Add(1)
		facts = append(facts, " unread"...)
	}
	hash := sha256.Sum256(facts)
	v.Id = binary.BigEndian.Uint64(hash[:])
	key := keyPrefix(&e) + string(hash[:hashBytes])

	k.mu.Lock()
	defer k.mu.Unlock()
	if k.drafts[key] == nil {
		k.drafts[key] = &draft{PageVersion: v, text: text}
		k.held += textWeight * int64(len(text))
	}
	k.drafts[key].sources = k.drafts[key].sources.With(builtFrom)
	k.held += int64(len(builtFrom)) + captureBytes + 4*int64(len(e.URL))
	// An entry keeps only what decides whether it is shown, and how it is linked.
	e.URL, e.Title, e.Via, e.Detail, e.Cookie, e.Routes, e.DurationMS, e.Seed, e.Token = "", "", "", "", "", "", 0, 0, 0
	k.drafts[key].captures = append(k.drafts[key].captures, Capture{e, k.numberLocked(source, isOdd, added.NoLines)})
}

func keyPrefix(e *index.Entry) string {
	return keyRows + index.URLPrefix(e.ReplayURL())[len(index.ByURL):]
}

// numberLocked returns the number of the portion for some captures, which it adds if it must.
func (k *making) numberLocked(source string, isOdd, noLines bool) int {
	if i := slices.IndexFunc(k.portions, func(p *wire.Portion) bool { return p.Source == source && p.Odd == isOdd && p.NoLines == noLines }); i >= 0 {
		return i
	}
	own := k.job.Portion
	k.portions = append(k.portions, &wire.Portion{Crawl: own.Crawl, Urls: own.Urls, Bytes: own.Bytes, Ended: own.Ended, Source: source, Odd: isOdd, NoLines: noLines})
	return len(k.portions) - 1
}

func (k *making) contents() contents {
	var keys, versions, captures, texts, places, sources []index.Row
	words := k.words() // It may leave some drafts out.
	k.briefly(func() {
		for number, key := range slices.Sorted(maps.Keys(k.drafts)) {
			d := k.drafts[key]
			keys = append(keys, index.Row{Key: key, Value: numbered(number, "")})
			versions = append(versions, index.Row{Key: index.NumberKey(versionRows, int64(number)), Value: encode(d.PageVersion)})
			texts = append(texts, index.Row{Key: index.NumberKey(textRows, int64(number)), Value: d.text})
			if d.sources != "" {
				sources = append(sources, index.Row{Key: index.NumberKey(sourceRows, int64(number)), Value: string(d.sources)})
			}
			for _, c := range d.captures {
				captures = append(captures, index.Row{Key: captureKey(number, k.job.Portion.Crawl, &c.Entry), Value: numbered(c.Portion, string(c.Append(nil)))})
				places = append(places, index.Row{Key: placeKey(k.job.Portion.Crawl, &c.Entry), Value: numbered(c.Portion, numbered(number, ""))})
			}
		}
		for _, rows := range [][]index.Row{captures, places} {
			slices.SortFunc(rows, func(a, b index.Row) int { return strings.Compare(a.Key, b.Key) })
		}
	})
	return contents{
		portions: k.portions, keys: index.From(keys, keyRows), versions: index.From(versions, versionRows),
		captures: index.From(captures, captureRows), texts: index.From(texts, textRows), places: index.From(places, placeRows),
		sources: index.From(sources, sourceRows), words: words,
	}
}

// neighbours reads an archive's records in order, with few requests, where they lie close together.
type neighbours struct {
	open    func() (*archive.Reader, error)
	reader  *archive.Reader // nil until it is needed
	lastEnd int64
}

// read returns the start of an entry's record, or nil if that is better read by itself.
func (n *neighbours) read(e *index.Entry, size int64) (record []byte, err error) {
	isNear := e.Offset-n.lastEnd < nearBytes
	if n.lastEnd = e.Offset + size; !isNear {
		return nil, nil
	}
	if n.reader == nil {
		if n.reader, err = n.open(); err != nil {
			return nil, err
		}
	}
	record = make([]byte, size)
	if _, err = n.reader.Seek(e.Offset, io.SeekStart); err == nil {
		_, err = io.ReadFull(n.reader, record)
	}
	return record, err
}

func (n *neighbours) close() {
	if n.reader != nil {
		n.reader.Close()
	}
}
