package collection

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"hash/maphash"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/archive/warc"
	"github.com/harborlight/fairshare/internal/sys/lru"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// maxCompared bounds the earlier records, and the later, that are read to find the version that was "not modified".
	maxCompared = 4
	// comparedPieceBytes of each are read at once.
	comparedPieceBytes = 512 << 10
)

// Originals finds those of imported revisits. It is safe for concurrent use. Whoever asks for many revisits of
// one URL must ask the same Originals, or each search reads all their rows.
type Originals struct {
	reader      *Reader
	filter      Filter
	directories *lru.Cache // see directory.go
	seed        maphash.Seed
}

// Originals searches among the captures that a filter keeps.
func (r *Reader) Originals(filter Filter) *Originals {
	return &Originals{r, filter, lru.New(directoryBytes), maphash.MakeSeed()}
}

// Of returns the capture that has a revisit's payload. It may be one of a crawl that has left, which no other lookup finds.
// Such a one wins if it is nearer to the date that the revisit names, since a listed copy may lie within a block's dates.
func (o *Originals) Of(ctx context.Context, revisit *Capture) (_ Capture, found bool, _ error) {
	_, at, _ := revisit.Referent()
	distance := func(c Capture) time.Duration { return c.Time.Truncate(time.Second).Sub(at.Truncate(time.Second)).Abs() }
	listed, isListed, err := o.among(ctx, index.ByURL, revisit)
	if err != nil || isListed && distance(listed) == 0 {
		return listed, isListed, err
	}
	held, isHeld, err := o.among(ctx, originals, revisit)
	if isListed && (!isHeld || distance(listed) <= distance(held)) {
		return listed, true, err
	}
	return held, isHeld, err
}

// CanReplay is false for an imported revisit that lacks its original. A redirect works without its body.
func (o *Originals) CanReplay(ctx context.Context, c *Capture) (bool, error) {
	if c.Kind != index.KindRevisit || c.Status/100 == 3 || c.HasNoPayload() {
		return true, nil
	}
	_, found, err := o.Of(ctx, c)
	return found, err
}

// among searches the rows of one kind.
func (o *Originals) among(ctx context.Context, kind string, revisit *Capture) (_ Capture, found bool, _ error) {
	url, at, dated := revisit.Referent()
	wanted := index.UsualDigest(revisit.Digest)
	isOriginal := o.filter.and(func(c *Capture) bool {
		switch {
		case index.UsualDigest(c.Digest) == wanted:
			return true
		case len(c.Digest) == len(revisit.Digest): // Otherwise one lacks it, or has it by another algorithm or in another base.
			return false
		}
		return dated && c.Time.Unix() == at.Unix() && c.Status == revisit.Status
	})
	traits, requests := []trait{{digest: wanted}}, []string{url}
	if dated {
		traits = append(traits, trait{stamp: at.Format(index.TimeLayout)})
	}
	if revisit.Method != "" && url == revisit.URL { // The same request is the likeliest.
		requests = []string{revisit.ReplayURL(), url}
	}
	for _, request := range requests {
		keys := spanOf(request).in(kind)
		if c, found, err := o.reader.nearest(ctx, o.seeker(keys, traits...), keys, request, at, isOriginal); found || err != nil {
			return c, found, err
		}
	}
	if revisit.Digest == "" {
		return o.unmodified(ctx, kind, revisit)
	}
	return o.amongPosts(ctx, kind, url, traits, isOriginal)
}

// and keeps only such captures as have a payload, and fit.
func (f Filter) and(fits func(*Capture) bool) Filter {
	return func(c *Capture) (bool, error) {
		keep, err := f.keeps(c)
		return keep && c.Kind != index.KindRevisit && fits(c), err
	}
}

// amongPosts searches the answers to all requests for a URL that have a method in their keys, which no revisit can name.
// The parameters of a key are sorted, so none of those keys begins with one that comes after the method.
func (o *Originals) amongPosts(ctx context.Context, kind, url string, traits []trait, filter Filter) (found Capture, _ bool, err error) {
	path, _, _ := strings.Cut(index.URLPrefix(index.WithMethod(url, "POST")), "?")
	keys := span{from: path + "?", until: path + "?__wb_method=~"}.in(kind)
	for i := range traits {
		traits[i].url = url
	}
	first := o.seeker(keys, traits...)
	err = o.reader.read(ctx, func(parts []indexPart) (err error) {
		found, err = first(ctx, parts, keys, isEarlier, filter.and(func(c *Capture) bool { return c.URL == url && c.Method != "" }))
		return err
	})
	return found, err == nil && found.Crawl != "", err
}

// unmodified returns the version that a server has called "not modified": the latest before it, unless their
// validators differ. Any other must have the same validators.
func (o *Originals) unmodified(ctx context.Context, kind string, revisit *Capture) (Capture, bool, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	records := o.reader.index.Records(ctx, o.reader.archives)
	validatorsOf := func(c *Capture) (warc.Validators, error) {
		return warc.ValidatorsOf(records.Reader(c.Place(c.Crawl), comparedPieceBytes))
	}
	wanted, err := validatorsOf(revisit)
	if err != nil {
		return Capture{}, false, err
	}
	url, at, dated := revisit.Referent()
	request := url
	if url == revisit.URL {
		request = revisit.ReplayURL()
	}
	keys, isVersion := spanOf(request).in(kind), o.filter.and(func(c *Capture) bool { return c.URL == url && c.Status == revisit.Status })
	first := o.seeker(keys, trait{status: revisit.Status, url: url})
	middle := keys.from + at.Add(time.Second).UTC().Format(index.TimeLayout)
	for _, half := range []span{{from: keys.from, until: middle, backward: true}, {from: middle, until: keys.until}} {
		versions, err := o.reader.some(ctx, first, half, maxCompared, isVersion)
		for i := 0; err == nil && i < len(versions); i++ {
			var has warc.Validators
			has, err = validatorsOf(&versions[i])
			if same, known := has.Match(wanted); err == nil && (same || !known && !dated && half.backward && i == 0) {
				return versions[i], true, nil
			}
		}
		if err != nil {
			return Capture{}, false, err
		}
	}
	return Capture{}, false, nil
}

// some returns the captures that a filter keeps under the first keys of a span, at most so many.
func (r *Reader) some(ctx context.Context, first seeker, s span, most int, filter Filter) (found []Capture, _ error) {
	err := r.read(ctx, func(parts []indexPart) error {
		found = nil
		for rest := s; len(found) < most; {
			c, err := first(ctx, parts, rest, isEarlier, filter)
			if err != nil || c.Crawl == "" {
				return err
			}
			found, rest = append(found, c), rest.after(c.Key)
		}
		return nil
	})
	return found, err
}

func isEarlier(a, b *Capture) bool {
	return cmp.Or(a.Time.Compare(b.Time), cmp.Compare(a.Crawl, b.Crawl), cmp.Compare(a.Offset, b.Offset)) < 0
}

// Pin has the Reader keep to the collection as it is now, unless its parts fail. It returns a name for that state, and must come first.
func (r *Reader) Pin(ctx context.Context) (version string, _ error) {
	source := r.source
	manifest, err := source(ctx, "")
	if err != nil {
		return "", err
	}
	first := manifest
	r.maxAge, r.source = math.MaxInt64, func(ctx context.Context, damaged string) (m *wire.CollectionManifest, _ error) {
		if m, first = first, nil; m != nil { // Only whoever has r.opening asks.
			return m, nil
		}
		return source(ctx, damaged)
	}
	var parts []string
	for _, table := range manifest.Tables {
		parts = append(parts, fmt.Sprintf("%s %x", table.Name, table.Struck))
	}
	for _, m := range manifest.Memberships {
		parts = append(parts, fmt.Sprint(m.Now.GetCrawl(), " ", m.Indexed.GetCrawl(), " ", m.Serial))
	}
	slices.Sort(parts)
	return fmt.Sprintf("%x", sha256.Sum256(fmt.Append(nil, parts))), nil
}
