package archive

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// earlierPatience is how long a lookup may take, and for how long none is tried after one has failed.
	earlierPatience = 5 * time.Second
	// While lookups fail, those of Await get ever more time, up to slowPatience more. It would wait for ever on a store that is only slow.
	slowPatience = time.Minute
	// earlierLife is how long a manifest is used while it works. A later one may have more records, or fewer tables.
	earlierLife = 3 * earlierPatience
)

// errUnsealed says that a lookup has found nothing, but has left out the unsealed records.
var errUnsealed = errors.New("too much of the archive is not sealed yet")

// An Earlier looks up URLs in another crawl, for a crawl that can do without the answers and must not
// wait for a store that stalls. While lookups fail, it finds nothing, and tries one now and then.
// It is safe for concurrent use.
type Earlier struct {
	index                  *Index
	source                 Source
	reads                  *rate.Limiter // its tenant's, for the bytes of unsealed entries
	sound                  sync.Map      // by crawl: whether it had no DamageMark when that was first asked
	confirmed              sync.Once     // has the first damaged original read again
	signedIn, warnsDamaged atomic.Bool   // as in its manifest

	mu       sync.Mutex
	retryAt  time.Time // zero while lookups work
	failure  error     // the latest, while they fail
	failedAt time.Time // the first, likewise

	locating  *semaphore.Weighted // guards these four
	manifest  Manifest
	tail      []*wire.Span // its unsealed records
	tailBytes int          // of its unsealed records' entries, as stored
	located   time.Time
}

// Earlier returns an Earlier for one tenant, which has read nothing yet.
func (x *Index) Earlier(tenant string, source Source) *Earlier {
	return &Earlier{index: x, source: source, reads: x.tailReads.Of(tenant), locating: semaphore.NewWeighted(1)}
}

// Find is like Index.Find. It fails only if it has tried.
func (e *Earlier) Find(ctx context.Context, url string) (_ index.Entry, found bool, _ error) {
	return e.find(ctx, url, acceptAny)
}

// Await is Find for a crawl that had rather wait out an outage, or for sealing, than do without the answer. It does not wait for what is
// damaged or missing, nor after an error of the source that gone accepts. It says for how long it has waited.
func (e *Earlier) Await(ctx context.Context, url string, gone func(error) bool) (_ index.Entry, found bool, waited time.Duration, _ error) {
	for began := time.Now(); ; waited = time.Since(began) {
		entry, sure, err := e.Try(ctx, url, gone)
		if sure || !wait.Sleep(ctx, earlierPatience/5) {
			return entry, entry.URL != "", waited, err
		}
	}
}

// Try is one try of Await, and returns an empty entry if it finds none. It is not sure if a later try may find what this one has not.
func (e *Earlier) Try(ctx context.Context, url string, gone func(error) bool) (entry index.Entry, sure bool, err error) {
	if e.mayTry() {
		if entry, _, err = e.lookUp(ctx, url, e.patience(), acceptAny); err == nil {
			return entry, true, nil
		}
	}
	e.mu.Lock()
	failure := e.failure
	e.mu.Unlock()
	return index.Entry{}, failure != nil && (isDamage(failure) || gone(failure)), err
}

func (e *Earlier) patience() time.Duration {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.failure == nil {
		return earlierPatience
	}
	return earlierPatience + min(time.Since(e.failedAt)/2, slowPatience)
}

func acceptAny(context.Context, index.Entry) (bool, error) { return true, nil }

// FindSound is like Find, for a base with this id. It passes over an entry whose payload lies in a crawl that is known to be damaged.
// It finds nothing in a base that warns of damage, nor unless the base was signed in just if the crawl that asks is.
func (e *Earlier) FindSound(ctx context.Context, base, url string, signedIn bool) (_ index.Entry, found bool, _ error) {
	return e.find(ctx, url, func(ctx context.Context, entry index.Entry) (bool, error) {
		if e.signedIn.Load() != signedIn || e.warnsDamaged.Load() {
			return false, nil
		}
		crawl := entry.Payload(base).Crawl
		if sound, ok := e.sound.Load(crawl); ok {
			return sound.(bool), nil
		}
		damaged, err := e.index.IsMarkedDamaged(ctx, crawl)
		if err != nil {
			return false, err
		}
		e.sound.Store(strings.Clone(crawl), !damaged)
		return !damaged, nil
	})
}

func (e *Earlier) find(ctx context.Context, url string, accept func(context.Context, index.Entry) (bool, error)) (_ index.Entry, found bool, _ error) {
	if !e.mayTry() {
		return index.Entry{}, false, nil
	}
	entry, found, err := e.lookUp(ctx, url, earlierPatience, accept)
	if errors.Is(err, errUnsealed) {
		err = nil
	}
	return entry, found, err
}

func (e *Earlier) lookUp(ctx context.Context, url string, patience time.Duration, accept func(context.Context, index.Entry) (bool, error)) (index.Entry, bool, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	age, whole := earlierLife, false
	entry, found, err := e.index.Find(ctx, func(ctx context.Context) (m Manifest, err error) {
		defer func() { age = retryPause }() // A reader that asks twice has found a pack collected.
		m, whole, err = e.locate(ctx, age)
		return m, err
	}, url)
	if found {
		if found, err = accept(ctx, entry); !found {
			entry = index.Entry{}
		}
	}
	if e.noteOutcome(err); err == nil && !found && !whole {
		err = errUnsealed
	}
	return entry, found, err
}

func (e *Earlier) noteOutcome(err error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.failure == nil {
		e.failedAt = time.Now()
	}
	e.retryAt, e.failure = time.Time{}, err
	if err != nil {
		e.retryAt = time.Now().Add(earlierPatience)
	}
}

func (e *Earlier) mayTry() bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	if time.Now().Before(e.retryAt) {
		return false
	}
	if !e.retryAt.IsZero() {
		e.retryAt = time.Now().Add(earlierPatience) // the others do not wait for this one
	}
	return true
}

// locate returns a manifest of at most some age, so that lookups share their calls to the source.
func (e *Earlier) locate(ctx context.Context, age time.Duration) (m Manifest, whole bool, err error) {
	if err := e.locating.Acquire(ctx, 1); err != nil {
		return Manifest{}, false, err
	}
	defer e.locating.Release(1)
	if time.Since(e.located) > age {
		var cause error // which says more than that the time has run out
		err = retry(ctx, func(int) error {
			err := e.refresh(ctx)
			if ctx.Err() == nil {
				cause = err
			}
			return err
		})
		if err != nil {
			err = cmp.Or(cause, err)
		}
	}
	m, whole = e.affordable()
	return m, whole, err
}

// layout is locate for where the records lie. An archive that is all sealed has no log, and changes only if it is thinned.
func (e *Earlier) layout(ctx context.Context, age time.Duration) (_ Manifest, tail []*wire.Span, err error) {
	if err := e.locating.Acquire(ctx, 1); err != nil {
		return Manifest{}, nil, err
	}
	defer e.locating.Release(1)
	final := e.manifest.Head.GetSealedBytes() > 0 && len(e.manifest.Head.GetPosition().GetLog()) == 0
	if (!final || age < earlierLife) && time.Since(e.located) > age {
		err = retry(ctx, func(int) error { return e.refresh(ctx) })
	}
	return e.manifest, e.tail, err
}

func (e *Earlier) refresh(ctx context.Context) error {
	m, err := e.source(ctx)
	if err != nil {
		return err
	}
	e.signedIn.Store(m.SignedIn)
	e.warnsDamaged.Store(m.WarnsDamaged)
	var tail []*wire.Span
	tailBytes := 0
	if m.Head.GetPosition().GetArchiveBytes() > m.Head.GetSealedBytes() {
		log, err := pack.ReadLog(ctx, e.index.store, m.Head.Position)
		if err != nil {
			return err
		}
		tail = log.Unsealed(m.Head)
		for _, span := range tail {
			tailBytes += int(span.Entries.GetLength())
		}
	}
	e.manifest, e.tail, e.tailBytes, e.located = m, tail, tailBytes, time.Now()
	return nil
}

// affordable leaves out an archive's unsealed records if their entries would crowd the cache, or if the tenant has
// read too many lately. Archives that push each other out of the cache would otherwise be read again for every URL.
func (e *Earlier) affordable() (m Manifest, whole bool) {
	m = e.manifest
	sealed := m.Head.GetSealedBytes()
	cached := e.index.cache.Get(tailKey{m.Crawl, sealed}) != nil
	if e.tailBytes > e.reads.Burst() || e.tailBytes > 0 && !cached && !e.reads.AllowN(time.Now(), e.tailBytes) {
		m.Head = &wire.Head{SealedBytes: sealed, Position: &wire.Position{ArchiveBytes: sealed}}
		return m, false
	}
	return m, true
}
