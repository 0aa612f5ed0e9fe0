package collection

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// knownLife is how far a crawl's idea of its collection may be out of date. Deletion waits far longer: see rules.readersGrace.
	knownLife = 15 * time.Second
	// maxLookedAt bounds the captures of one URL that a crawl looks at, and maxOriginals those that it may choose an original from.
	maxLookedAt, maxOriginals = 1000, 64
	// maxNotices is how often a URL may bring a notice before that counts as its page.
	maxNotices = 8
	// lastRun is the last run after a crawl that tries again what has failed in it.
	lastRun = 128
)

// Known is what one running crawl knows of its collection. It is safe for concurrent use.
type Known struct {
	reader *Reader
	spec   *crawl.Spec
	reach  *wire.Reach
	made   time.Time
	id     uint64 // in the cache
	after  string // Has trusts only the crawls that were made after this one
}

// NewKnown has read nothing yet. A collection that has been deleted is empty to it.
func NewKnown(x *archive.Index, source Source, archives func(crawl string) archive.Source, id string, spec *crawl.Spec) *Known {
	orEmpty := func(ctx context.Context, damaged string) (m *wire.CollectionManifest, err error) {
		if spec.Collection != "" {
			m, err = source(ctx, damaged)
		}
		if m == nil && err == nil || status.Code(err) == codes.NotFound {
			return new(wire.CollectionManifest), nil
		}
		return m, err
	}
	// Ages count from the time in the crawl's id, so that its workers and renderers agree on them.
	made, _ := strconv.ParseInt(id[:min(len(id), 9)], 32, 64)
	return &Known{NewReader(x, orEmpty, archives, knownLife), spec, archive.ReachOf(spec), time.UnixMilli(made), rand.Uint64(), ""}
}

// Serves is false once the crawl has been moved to another collection.
func (k *Known) Serves(spec *crawl.Spec) bool {
	return k != nil && k.spec.Collection == spec.Collection
}

// At returns a Known for which ages count from an earlier time, as they do for what an earlier crawl has left undone.
func (k Known) At(made time.Time) *Known {
	k.made = made
	return &k
}

// After returns a Known whose Has passes over one crawl and all earlier ones. With "" it passes over none.
func (k Known) After(crawl string) *Known {
	k.after = crawl
	return &k
}

// back calls see with the captures of a request, newest first, until it reports false.
// No crawl relies on an import, whose digests are only claims, and which is deleted whole.
func (k *Known) back(ctx context.Context, name string, since time.Time, see func(*Capture) bool) error {
	return k.backWhere(ctx, name, since, func(c *Capture, exact string) bool { return c.Name() == exact }, see)
}

// showsPage reports whether a capture answers a request, or is the page behind the notice that did.
func showsPage(c *Capture, name string) bool {
	return c.Name() == name || c.IsBehindNotice() && c.URL == name
}

func (k *Known) backWhere(ctx context.Context, name string, since time.Time, answers func(c *Capture, name string) bool, see func(*Capture) bool) error {
	wanted := index.Named(name)
	s, exact, seen := spanOf(wanted.ReplayURL()), wanted.Name(), 0
	for c, err := range k.reader.Scan(ctx, s.from+since.UTC().Format(index.TimeLayout), s.until, true) {
		if seen++; err != nil || seen > maxLookedAt || answers(&c, exact) && !c.IsImported() && !c.Time.Before(since) && !see(&c) {
			return err
		}
	}
	return nil
}

type knownKey struct {
	known uint64
	since int64
	name  string
	after string
	embed bool
}

// An answer of Has lasts for knownLife, so that a crawl does not go on relying on one that has left.
type answer struct {
	Capture
	at time.Time
}

// Has returns the capture because of which a crawl with OnlyNew need not make a request that a page leads to. Its Crawl is empty if there is none.
// An embed of a deleted crawl may be on its way out, so it counts only if that crawl is needed already.
// Of a URL that has ever been a feed or a sitemap it returns such a capture, whatever the site has answered since.
func (k *Known) Has(ctx context.Context, from crawl.Entry, name string, embed bool, needs archive.Needs) (_ Capture, err error) {
	since := k.spec.OnlyNew.Since(k.made, embed)
	cache, cached := k.reader.index.Cache(), knownKey{k.id, since.UnixMilli(), name, k.after, embed}
	found, _ := cache.Get(cached).(answer)
	if now := time.Now(); now.Sub(found.at) > knownLife {
		if found.Capture, err = k.find(ctx, name, since, embed, needs); err != nil {
			return Capture{}, err
		}
		cache.Put(cached, answer{found.Capture, now}, int64(512+3*len(name)))
	}
	if embed && from.IsSeed() && (isContent(found.MIME) || mayBeData(&found.Capture)) {
		return Capture{}, nil
	}
	return found.Capture, nil
}

func (k *Known) find(ctx context.Context, name string, since time.Time, embed bool, needs archive.Needs) (found Capture, _ error) {
	doubts := 0
	serves := func(c *Capture) (bool, error) { // Someone who is signed in is shown other pages, and the public may not see theirs.
		if c.Worth() == index.Doubtful {
			doubts++
		}
		if !c.isGood(doubts) || c.Crawl <= k.after || c.IsImported() || c.Time.Before(since) || c.IsEmbed() != embed || c.Secret != k.spec.IsSignedIn() || embed && c.Deleted && !needs.Names(c.Crawl) {
			return false, nil
		}
		return k.isSound(ctx, c)
	}
	var failure error
	err := k.backWhere(ctx, name, since, showsPage, func(c *Capture) bool {
		var ok, isWall bool
		if found.Crawl == "" {
			if isWall, failure = k.isWall(ctx, c); isWall || failure != nil {
				return false
			}
		}
		if !embed && c.Kind == index.KindList {
			found = *c
			return false
		} else if found.Crawl == "" {
			if ok, failure = serves(c); ok {
				found = *c
			}
		}
		return failure == nil && !(ok && embed)
	})
	if err = cmp.Or(err, failure); err == nil && found.Crawl == "" && !embed && k.spec.Scope.SkipTraps {
		found, err = k.reader.idleNamesake(ctx, name, k.made, serves)
	}
	return found, err
}

// isWall reports whether a capture is a notice to which pages are redirected. Each crawl must fetch that again, to get a consent of its own.
// The capture reads like a notice, or its crawl has asked again, with consent, for the page that was sent there.
func (k *Known) isWall(ctx context.Context, c *Capture) (is bool, _ error) {
	if c.Kind == index.KindConsent {
		return true, nil
	} else if !c.IsHTML() || c.IsBehindNotice() || !c.Way().IsTarget() || c.Via == "" {
		return false, nil
	}
	err := k.backWhere(ctx, c.Via, c.Time.Truncate(time.Second), showsPage, func(sent *Capture) bool {
		is = sent.Crawl == c.Crawl && sent.IsBehindNotice()
		return !is
	})
	return is, err
}

// Reach returns that of the running crawl. Nobody may change it.
func (k *Known) Reach() *wire.Reach { return k.reach }

type coverageKey string

// Covers reports whether a crawl that saved a page has followed as much from it as this one would at a depth.
// Earlier captures count too, or two watches would each save the page again after the other.
func (k *Known) Covers(ctx context.Context, c *Capture, depth uint32) (bool, error) {
	if !c.IsHTML() || c.Status/100 != 2 {
		return true, nil
	}
	covers, failure := k.covers(ctx, c, depth)
	if covers || failure != nil {
		return covers, failure
	}
	err := k.back(ctx, c.Name(), k.spec.OnlyNew.Since(k.made, false), func(earlier *Capture) bool {
		if earlier.Finished && earlier.Worth() == index.Whole && !earlier.IsEmbed() && earlier.Secret == c.Secret {
			covers, failure = k.covers(ctx, earlier, depth)
		}
		return !covers && failure == nil
	})
	return covers, cmp.Or(err, failure)
}

func (k *Known) covers(ctx context.Context, c *Capture, depth uint32) (bool, error) {
	coverage, err := k.coverageOf(ctx, c)
	return coverage != nil && coverage.Covers(crawl.DepthOf(c.Hops), k.reach, depth), err
}

// IsOwn reports whether a capture is by an earlier run of the running crawl's watch.
func (k *Known) IsOwn(ctx context.Context, c *Capture) (bool, error) {
	coverage, err := k.coverageOf(ctx, c)
	return coverage != nil && coverage.IsRunOf(k.reach), err
}

// coverageOf returns nil if the capture's crawl is lost.
func (k *Known) coverageOf(ctx context.Context, c *Capture) (*archive.Coverage, error) {
	cache, key := k.reader.index.Cache(), coverageKey(strings.Clone(c.Crawl))
	coverage, asked := cache.Get(key).(archive.Coverage)
	if !asked {
		m, err := k.reader.archives(c.Crawl)(ctx)
		if code := status.Code(err); code == codes.NotFound || code == codes.DataLoss {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		coverage = m.Coverage()
		cache.Put(key, coverage, int64(256+proto.Size(m.Reach)))
	}
	return &coverage, nil
}

type damageKey struct {
	known uint64
	crawl string
}

// isSound is false if a capture or its original lies in a crawl that was known to be damaged when this one first asked.
func (k *Known) isSound(ctx context.Context, c *Capture) (bool, error) {
	for _, id := range []string{c.Crawl, c.Payload(c.Crawl).Crawl} {
		cache, key := k.reader.index.Cache(), damageKey{k.id, strings.Clone(id)}
		damaged, asked := cache.Get(key).(bool)
		if !asked {
			var err error
			if damaged, err = k.isDamaged(ctx, id); err != nil {
				return false, err
			}
			cache.Put(key, damaged, 128)
		}
		if damaged {
			return false, nil
		}
	}
	return true, nil
}

// isDamaged asks the ledger, which hears of every check, and the store, where a reader leaves its mark even if the ledger is away.
func (k *Known) isDamaged(ctx context.Context, id string) (bool, error) {
	m, err := k.reader.archives(id)(ctx)
	if code := status.Code(err); code == codes.NotFound || code == codes.DataLoss {
		return true, nil
	} else if err != nil || m.WarnsDamaged {
		return m.WarnsDamaged, err
	}
	return k.reader.index.IsMarkedDamaged(ctx, id)
}

// isContent reports whether an embed of this type may be a seed's own list of what is new: a frame, or data for a script.
func isContent(mime string) bool {
	kind, format, _ := strings.Cut(strings.ToLower(mime), "/")
	return kind != "image" && format != "manifest+json" &&
		(format == "html" || format == "plain" || strings.HasSuffix(format, "json") || strings.HasSuffix(format, "xml"))
}

var (
	vagueType = regexp.MustCompile(`(?i)^$|script$|/octet-stream$`)
	dataType  = regexp.MustCompile(`(?i)(csv|separated-values|excel|markdown|ya?ml|toml|jsonl|calendar)$`)
	namesData = regexp.MustCompile(`(?i)^[^?]*\.(\w*json[lp]?|xml|rss|atom|[ct]sv|txt|md|ya?ml|toml|ics)($|\?)|[?&](callback|jsonp)=`)
)

// mayBeData is isContent for the types that a page's code and fonts can have too. Those are named like files.
func mayBeData(c *Capture) bool {
	return c.Status/100 == 2 && (dataType.MatchString(c.MIME) || vagueType.MatchString(c.MIME) && (!crawl.IsNamedLikeAFile(c.URL) || namesData.MatchString(c.URL)))
}

// isGood reports whether a finished crawl has the whole response, and that is a success or a redirect that will not change.
// A notice counts once its URL has brought so many that it is most likely the page itself, as one for signing in may be.
func (c *Capture) isGood(notices int) bool {
	worth := c.Worth()
	return c.Finished && !c.IsRobots() && (worth == index.Whole || worth == index.Moved || worth == index.Doubtful && c.Truncated == "" && notices > maxNotices)
}

// Original returns the capture that a response is most likely a repeat of: the latest of its size, or else of its status.
func (k *Known) Original(ctx context.Context, name string, status int, size int64) (found Capture, err error) {
	seen := 0
	err = k.back(ctx, name, time.Time{}, func(c *Capture) bool {
		usable := !c.Deleted && c.Status == int64(status) && c.Truncated == "" && c.Secret == k.spec.IsSignedIn()
		if usable && (found.Crawl == "" || c.Bytes == size) {
			found = *c
		}
		seen++
		return seen < maxOriginals && (found.Crawl == "" || found.Bytes != size)
	})
	return found, err
}

// EarlierRuns returns a seed's last captures by crawls of the running one's kind, the latest first.
// Unless allPruned is set, a pruned one counts only if it is the latest, since the few that stay would keep their places for ever.
func (k *Known) EarlierRuns(ctx context.Context, seed string, most int, allPruned bool) (runs []Capture, err error) {
	err = k.back(ctx, seed, time.Time{}, func(c *Capture) bool {
		if (crawl.Entry{Path: c.Hops}).IsSeed() && c.Status < http.StatusBadRequest && (!c.Deleted || allPruned || len(runs) == 0) && c.Secret == k.spec.IsSignedIn() {
			runs = append(runs, *c)
		}
		return len(runs) < most
	})
	slices.SortStableFunc(runs, func(a, b Capture) int { return b.Time.Compare(a.Time) }) // Keys have only seconds.
	return runs, err
}

// LaterRuns returns the crawls that may have taken up what the one with a seed's capture has left undone.
func (r *Reader) LaterRuns(ctx context.Context, seed *index.Entry) (ids []string, _ error) {
	for c, err := range r.Scan(ctx, seed.URLKey(), spanOf(seed.ReplayURL()).until, false) {
		if err != nil || len(ids) > lastRun {
			return ids, err
		} else if c.Name() == seed.Name() && (crawl.Entry{Path: c.Hops}).IsSeed() && !slices.Contains(ids, c.Crawl) {
			ids = append(ids, c.Crawl)
		}
	}
	return ids, nil
}

// Mended returns the capture by which a later run has made up for an embed that was saved with an error. Its page should be replayed with that.
// A record keeps only the first way to its URL, which may be a link. So embedded says that a page is known to embed it.
func (r *Reader) Mended(ctx context.Context, bad *Capture, embedded bool, filter Filter) (_ Capture, found bool, _ error) {
	if !embedded && !bad.IsEmbed() || !bad.IsError() && bad.Truncated == "" && bad.Worth() != index.Doubtful {
		return Capture{}, false, nil
	}
	seen := 0
	for c, err := range r.Scan(ctx, bad.Key, spanOf(bad.ReplayURL()).until, false) {
		if err == nil && c.Name() == bad.Name() && !c.IsError() && c.Truncated == "" && (bad.Worth() != index.Doubtful || !c.IsHTML()) {
			found, err = filter.keeps(&c)
		}
		if seen++; err != nil || found || seen > lastRun {
			return c, found, err
		}
	}
	return Capture{}, false, nil
}
