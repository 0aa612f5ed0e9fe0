package archive

// Thinning leaves objects of many runs of records, without a warcinfo record. Each is offered to backups as a WARC file of its own.

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"regexp"
	"strings"

	"github.com/harborlight/fairshare/internal/archive/warc"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

const keptMark, warcSuffix = "_kept-", ".warc.gz"

// CutFrom returns the name of the file that has all the records of one, if that is named like a copy.
func CutFrom(name string) (_ string, isCopy bool) {
	stem, _, isCopy := strings.Cut(name, keptMark)
	return stem + warcSuffix, isCopy && sealedStem.MatchString(stem)
}

var sealedStem = regexp.MustCompile(`^[0-9a-z]{21}-[0-9]{15}-\w+$`)

// An Offer is a WARC file as it is listed and downloaded.
type Offer struct {
	*wire.CatalogFile
	runs []*wire.SealedFile
	info []byte // unless its object has one
}

// Offers returns the WARC files that some of an archive's sealed files make. Those that format 8 has thinned get the time undated.
//
// A copy has the time of the file that it replaces, and a later name. So a client that has fetched that file and asks only for
// new ones does not get the copy, and one that has yet to come to the file in a list does.
func (m Manifest) Offers(sealed []*wire.SealedFile, undated int64) (offers []Offer) {
	for i, f := range sealed {
		if i > 0 && f.Object == sealed[i-1].Object {
			last := &offers[len(offers)-1]
			last.Size, last.runs = last.Size+f.Length, append(last.runs, f)
			continue
		}
		o := Offer{runs: []*wire.SealedFile{f}, CatalogFile: &wire.CatalogFile{
			Name: path.Base(f.Object), Size: f.HeaderBytes + f.Length, SealedUnix: cmp.Or(f.SealedUnix, undated), Md5: f.Md5, Sha1: f.Sha1,
		}}
		if isCopy(m.Crawl, f.Object) {
			o.Name = fmt.Sprintf("%s%s%015d%s", cmp.Or(f.CutFrom, m.Crawl), keptMark, f.Start, o.Name[strings.LastIndexByte(o.Name, '-'):])
			o.info = warc.Info(m.Crawl, o.Name, m.Created, m.Info)
			o.Size += int64(len(o.info))
		}
		offers = append(offers, o)
	}
	return offers
}

// OpenOffer starts reading the file with a name. It returns no Reader if the archive has none such.
// If thinning replaces the file meanwhile, reads fail with ErrThinned, and not as for damage.
func OpenOffer(ctx context.Context, s store.Store, m Manifest, latest Source, name string) (Offer, *Reader, error) {
	o, found, err := findOffer(ctx, s, m, name)
	if !found {
		return o, nil, m.Damaged.Check(ctx, err)
	}
	r, err := o.open(ctx, s, m)
	if err != nil {
		return o, nil, err
	}
	alone := r.source
	r.source = func(ctx context.Context) (Manifest, error) {
		if now, err := latest(ctx); err == nil {
			if _, found, err := findOffer(ctx, s, now, name); !found && err == nil {
				return now, ErrThinned
			}
		}
		return alone(ctx)
	}
	return o, r, nil
}

func findOffer(ctx context.Context, s store.Store, m Manifest, name string) (_ Offer, found bool, _ error) {
	start, isSealed := StartOf(m.Crawl, Folder(m.Crawl)+name)
	sealed, err := Files(ctx, s, m.Files, func(f *wire.SealedFile) bool {
		return isSealed && f.Start <= start && start < fileEnd(f) || isCopy(m.Crawl, f.Object)
	})
	for _, o := range m.Offers(sealed, 0) {
		if o.Name == name {
			return o, true, nil
		}
	}
	return Offer{}, false, err
}

func (o Offer) open(ctx context.Context, s store.Store, of Manifest) (*Reader, error) {
	if o.info == nil {
		return OpenFile(ctx, s, o.runs[0], of.Damaged)
	}
	var spans []*wire.Span
	for _, run := range o.runs {
		for _, span := range pack.Split(run.Object, run.HeaderBytes, run.Length, run.Crcs) {
			spans = append(spans, &wire.Span{Start: span.Ref.Offset, Ref: span.Ref})
		}
	}
	size := o.Size - int64(len(o.info))
	of.Head, of.Files = &wire.Head{SealedBytes: size, Position: &wire.Position{ArchiveBytes: size}}, nil
	for _, span := range pack.Join(spans) { // or each record would take a request
		of.Files = append(of.Files, &wire.SealedFile{Object: span.Ref.Object, Start: span.Start, HeaderBytes: span.Start, Length: span.Ref.Length, Crcs: []uint32{span.Ref.Crc}})
	}
	r, err := Open(ctx, s, of.source)
	if err == nil {
		r.info, r.size = o.info, o.Size
	}
	return r, err
}
