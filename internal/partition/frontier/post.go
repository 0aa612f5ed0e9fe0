package frontier

// The frontier of a part has only some of the buckets (see key.go). What belongs to another bucket turns off on its way
// into the backlog, and leaves with the next commit as parcels. The part that has the bucket puts those into its own backlog.
//
// Such a frontier is always spilled, and always keeps its scope and the links that lie outside it. So a link is judged by the part
// that has its domain, wherever it was found, and no part needs to know where the seeds of another have moved.

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/partition/frontier/suffixes"
	"github.com/harborlight/fairshare/internal/wire"
)

// EveryBucket is that of a parcel for all parts, such as a key of the scope which covers hosts of several registered domains.
const EveryBucket = -1

// A Part says which buckets a frontier has. All parts of a crawl have the same secret.
type Part struct {
	Secret     [16]byte
	First, End int
	Half       Half // for Open: see narrow.go
}

// has is true of every bucket if there is no part.
func (p *Part) has(bucket int) bool {
	return p == nil || bucket == EveryBucket || p.First <= bucket && bucket < p.End
}

// mostHosts bounds the window. The leader's gate keeps every host of every window, so all parts together get only as much
// as four crawls. That is enough for 40,000 pages a second. A narrow part has a floor, since it may be the only busy one.
func (p *Part) mostHosts() int64 {
	if p == nil {
		return maxWindowHosts
	}
	return min(max(4*maxWindowHosts*int64(p.End-p.First)>>bucketBits, maxWindowHosts/8), maxWindowHosts)
}

// LinePlaces is the part's share of a line. All parts together get as many places as eight crawls.
func (p *Part) LinePlaces() int {
	return min(max(8*LinePlaces*(p.End-p.First)>>bucketBits, 2), LinePlaces)
}

func (h *hasher) bucketOf(url []byte) int {
	h.locate(url)
	return int(h.originBits >> (64 - bucketBits))
}

// bucketOfKey takes a crawl.Scope.SeedKey.
func (h *hasher) bucketOfKey(seedKey string) int {
	if !strings.HasPrefix(seedKey, "http://") && !strings.HasPrefix(seedKey, "https://") {
		seedKey = "http://" + seedKey + "/"
	}
	if suffixes.HasDomainsUnder(weburl.HostBytes([]byte(seedKey))) {
		return EveryBucket
	}
	return h.bucketOf([]byte(seedKey))
}

// isOwn reports whether a URL is of this frontier. It costs nothing in a crawl that is not divided.
func (h *hasher) isOwn(part *Part, url string) bool {
	return part == nil || part.has(h.bucketOf([]byte(url)))
}

// isOfNoConcern reports whether neither a seed nor its key in any scope can be of this frontier. Each part reads
// all seeds, and nearly all of them are other parts', so this takes far less time than to make the key.
func (h *hasher) isOfNoConcern(part *Part, seed []byte) bool {
	if part == nil || !h.bucketed || part.has(h.bucketOf(seed)) {
		return false
	}
	// A key has the seed's host, or that without its www.
	if bare, ok := bytes.CutPrefix(h.originHost, []byte("www.")); ok {
		if suffixes.HasDomainsUnder(bare) || part.has(int(h.inBucket(0, bare)>>(64-bucketBits))) {
			return false
		}
	}
	return !suffixes.HasDomainsUnder(h.originHost)
}

// An outbox holds the parcels of the next commit. A parcel's data is a series of entries, as a block's is.
type outbox struct {
	parcels map[int]*openParcel
	links   int64 // ever put into it
	embeds  int64 // that it holds
	bytes   int64

	// The links of the present page that follow each other in one bucket.
	run       crawl.LinksBuilder
	runBucket int
	runLinks  int
	runEmbeds int
}

type openParcel struct {
	*wire.Parcel
	previous crawl.Entry
}

// addLink must be followed by endRun, before the next page.
func (o *outbox) addLink(bucket int, kind linkKind, from *crawl.Entry, l crawl.Link) {
	if bucket != o.runBucket || o.runLinks == blockLinks {
		o.endRun(kind, from)
	}
	o.run.AddLink(l)
	o.runBucket, o.runLinks = bucket, o.runLinks+1
	if (link{Link: l, kind: kind, from: from}).isEmbed() {
		o.runEmbeds++
	}
}

func (o *outbox) endRun(kind linkKind, from *crawl.Entry) {
	if o.runLinks > 0 {
		o.add(o.runBucket, kind, from, o.run.Links(), o.runLinks, o.runEmbeds)
		o.run.Reset()
		o.runLinks, o.runEmbeds = 0, 0
	}
}

func (o *outbox) add(bucket int, kind linkKind, e *crawl.Entry, links crawl.Links, count, embeds int) {
	p := o.parcels[bucket]
	if p == nil {
		if o.parcels == nil {
			o.parcels = map[int]*openParcel{}
		}
		p = &openParcel{Parcel: &wire.Parcel{Bucket: int32(bucket)}}
		o.parcels[bucket] = p
	}
	before := len(p.Data)
	p.Data, p.previous = appendBytes(appendEntry(p.Data, e, &p.previous, kind), links), *e
	p.Links, p.Embeds = p.Links+int64(count), p.Embeds+int64(embeds)
	o.links, o.embeds, o.bytes = o.links+int64(count), o.embeds+int64(embeds), o.bytes+int64(len(p.Data)-before)
}

// take empties the outbox, and returns its parcels in the order of their buckets.
func (o *outbox) take() (parcels []*wire.Parcel) {
	for _, bucket := range slices.Sorted(maps.Keys(o.parcels)) {
		parcels = append(parcels, o.parcels[bucket].Parcel)
	}
	o.parcels, o.embeds, o.bytes = nil, 0, 0
	return parcels
}

// A Post is how a part's frontier deals with those of the other parts. The goroutine that calls the frontier's methods calls these.
type Post struct{ f *Frontier }

// PostOf returns a frontier's post. That of a crawl which is not divided has every URL.
func PostOf(f *Frontier) Post { return Post{f} }

// Has reports whether a URL belongs to this frontier.
func (p Post) Has(url string) bool {
	if p.f.cfg.Part == nil {
		return true
	}
	p.f.mu.Lock()
	defer p.f.mu.Unlock()
	return p.f.hasher.isOwn(p.f.cfg.Part, url)
}

// BucketOf returns that of a URL.
func (p Post) BucketOf(url string) int32 {
	p.f.mu.Lock()
	defer p.f.mu.Unlock()
	return int32(p.f.hasher.bucketOf([]byte(url)))
}

// Unsent returns the size of the parcels that wait for the next commit, and how many embeds they have.
func (p Post) Unsent() (bytes, embeds int64) {
	p.f.mu.Lock()
	defer p.f.mu.Unlock()
	return p.f.outbox.bytes, p.f.outbox.embeds
}

// Receive puts another part's parcels into the backlog, and leaves out those of buckets that this frontier lacks.
// If any is malformed, it takes none.
func (p Post) Receive(parcels []*wire.Parcel) error {
	type letter struct {
		kind  linkKind
		from  crawl.Entry
		links crawl.Links
	}
	f := p.f
	var letters []letter
	for _, parcel := range parcels {
		if parcel.IsLetter || !f.cfg.Part.has(int(parcel.Bucket)) {
			continue
		}
		var previous crawl.Entry
		for d := (decoder{rest: parcel.Data}); len(d.rest) > 0; {
			from, tag := d.entry(&previous)
			l := letter{linkKind(tag), from, d.bytes()}
			if d.bad || l.kind > foundAgain && l.kind != refusal || (l.kind == scopeKey || l.kind == refusal) != (len(l.links) == 0) {
				return fmt.Errorf("a parcel of bucket %d is malformed", parcel.Bucket)
			}
			letters, previous = append(letters, l), from
		}
	}
	f.locked(func() {
		for i := range letters {
			switch l := &letters[i]; l.kind {
			case scopeKey:
				f.tellSieve(scopeKey, l.from)
			case refusal:
				noteRefusal(f, l.from)
			default:
				f.addToBacklog(l.kind, &l.from, l.links)
			}
		}
	})
	return nil
}
