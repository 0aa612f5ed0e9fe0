package partition

import (
	"bytes"
	"net/http"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/web/capture"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// unrecordedBackoff is how long a URL waits after a worker could not send its request,
	// or keep its response.
	unrecordedBackoff = 5 * time.Second

	// maxAddedSeedBytes bounds the redirects that widen the scope: they are written into every
	// checkpoint, and go to every borrower. Further targets go into the frontier, as those of a list do.
	maxAddedSeedBytes = 2 << 20

	// urgentBytes of records are worth a commit of their own.
	urgentBytes = maxUncommittedBytes / 4
)

// changes are what the next commit holds, apart from the frontier's own.
type changes struct {
	records []pack.Run   // to be stored
	spans   []*wire.Span // records that are stored already
	moved   []*wire.Span // copies of committed spans
	seeds   []string
	robots  []*wire.RobotsRules

	bytes        int64 // of records
	failureBytes int64 // the part of that for failures
	results      int
}

func (c *changes) addRecords(records pack.Run) {
	if records.Size() > 0 {
		c.records = append(c.records, records)
		c.bytes += records.Size()
	}
}

// Deliver takes the result of a task that ran on this worker. Its records are
// either given, or stored already in spans.
func (p *Partition) Deliver(now time.Time, result *wire.Result, records pack.Run, spans []*wire.Span) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed || p.local.tasks[result.Task] == nil {
		return
	}
	p.changes.addRecords(records)
	p.changes.spans = append(p.changes.spans, spans...)
	p.applyResult(now, p.takeBack(p.local, result.Task), result)
	p.checkEnding(now)
	p.cfg.Wake()
}

// applyResult applies a result whose records have just been added to the changes.
func (p *Partition) applyResult(now time.Time, t *task, result *wire.Result) {
	p.changes.results++
	p.limits.bytes += result.RecordBytes
	p.cookies.Add(now, t.host.name, result.Cookies)
	switch result.Outcome {
	case wire.Outcome_CAPTURED:
		if t.lookup != nil {
			p.lookupAnswered(now, t, result)
		} else {
			if result.Status < http.StatusBadRequest {
				p.noteEmbed(now, t.host, t.item.Entry, true)
			}
			p.notePassed(now, t, result)
			p.save(t, result)
		}
	case wire.Outcome_COOKIE_TEST:
		t.repeated = true
		p.queue.putBack(t)
	case wire.Outcome_UNRECORDED:
		p.retryUnrecorded(now, t)
		p.unrecorded = slices.MaxFunc([]time.Time{now.Add(unrecordedBackoff), t.due}, time.Time.Compare).Add(unrecordedBackoff)
	case wire.Outcome_UNSENT:
		p.retryLater(now, t)
	case wire.Outcome_REFUSED:
		p.fail(now, t, crawl.FailRefused, result.Error)
	default:
		p.fail(now, t, crawl.FailFetch, result.Error)
	}
	p.hostChanged(now, t.host)
	if p.changes.bytes > urgentBytes {
		p.cfg.RequestCommit()
	}
}

// retryUnrecorded makes a page wait, ever longer, for a worker that has room for it. A page
// may be larger than any disk, so it fails once those waits add up to the host's patience.
func (p *Partition) retryUnrecorded(now time.Time, t *task) {
	if t.lookup != nil {
		p.retryLater(now, t)
		return
	}
	var waited time.Duration
	for i := range t.unrecorded {
		waited += wait.Backoff(i, unrecordedBackoff, maxRest)
	}
	if t.unrecorded >= minTries && waited >= p.spec.Limits.HostPatience() {
		p.fail(now, t, crawl.FailFetch, "no worker has had the disk for it")
		return
	}
	t.due, t.failedID = now.Add(wait.Backoff(t.unrecorded, unrecordedBackoff, maxRest)), -1
	t.unrecorded++
	p.rememberTries(t)
	p.queue.putBack(t)
}

// retryLater makes a task wait after trouble of the worker's own, which costs it no try.
func (p *Partition) retryLater(now time.Time, t *task) {
	if t.lookup == nil {
		t.due, t.failedID = now.Add(unrecordedBackoff), -1
		p.queue.putBack(t)
		return
	}
	h := p.endLookup(t)
	h.waitUntil(now.Add(unrecordedBackoff))
	p.hostChanged(now, h)
}

func (p *Partition) save(t *task, result *wire.Result) {
	links, redirects := crawl.Links(result.Links), false
	if t.item.IsSeed() {
		for url, hop := range links.All() {
			if hop == crawl.HopRedirect {
				p.addSeed(string(url))
				if len(p.lists) == 0 && !p.spec.IsRetry() { // Lists have too many, and their seeds are fetched before any link.
					p.history.noteAnswer(targetKey(string(url)))
				}
				redirects = true
			}
		}
	}
	if t.item.IsSeed() && !redirects {
		p.history.noteAnswer(seedKey(weburl.Origin(t.item.URL)))
	}
	p.warnOfResponse(t.item.Entry, result, redirects)
	p.offerPage(t.item.Entry, result)
	if p.obeysRobots() {
		links = withoutRobotsFiles(links)
	}
	links = p.holdBack(t.item.Entry, links)
	p.chargeLimits(t, result, p.frontier.Add(t.item.InCharset(result.Charset), links))
	p.frontier.Done(t.item)
	p.drop(t)
	p.counts.Saved++
	p.countSkips(result.Skips)
	p.counts.Outside = countOutside(p.counts.Outside, result.Outside)
	if p.resumed {
		p.resumed = false
		p.cfg.RequestCommit() // recovery ends with this page's commit
	}
}

func (p *Partition) addSeed(url string) {
	if p.spec.IsRetry() {
		return // Its seeds do not decide its scope.
	}
	if p.terms.Scope.Listed() {
		p.frontier.Widen(url)
		return
	}
	if wider := p.terms.widen(url); wider != p.terms {
		p.addedSeeds, p.addedSeedBytes = append(p.addedSeeds, url), p.addedSeedBytes+len(url)
		p.changes.seeds = append(p.changes.seeds, url)
		p.terms = wider
	}
	if p.addedSeedBytes > maxAddedSeedBytes {
		p.terms = p.terms.withLists()
		p.frontier.KeepScope()
	}
}

// targetKey is the name under which history remembers that a seed has redirected to a URL.
func targetKey(url string) string { return url + " target" }

// promote makes t a seed if it is a seed's target, although the crawl had found it in another way before.
func (p *Partition) promote(t *task) {
	if t.lookup == nil && !t.item.IsSeed() && p.history.hasAnswered(targetKey(t.item.URL)) {
		t.item.Path, t.item.Depth = string(crawl.HopRedirect), 0
	}
}

// fail gives a task up. The archive says why, except for exclusions, of which
// there may be millions that nobody wants to read about.
func (p *Partition) fail(now time.Time, t *task, why crawl.Skip, detail string) {
	if t.lookup != nil {
		p.abandonLookup(now, t, why, detail)
		return
	}
	if why != crawl.FailExcluded {
		var record bytes.Buffer
		from := capture.Provenance{Entry: t.item.Entry, Lease: p.lease}
		from.Entry.Via, from.Charset = t.item.Parent()
		// A bytes.Buffer does not fail.
		entry, _ := capture.Failure(&record, from, why, detail, now)
		run := pack.Run{Records: bytes.Clone(record.Bytes()), Entries: entry.Append(nil)}
		p.changes.addRecords(run)
		p.limits.bytes += int64(len(run.Records))
		p.changes.failureBytes += run.Size()
		p.failureBytes += run.Size()
		if p.cfg.ChargeRecords != nil {
			p.cfg.ChargeRecords(run.Size())
		}
	}
	p.frontier.Done(t.item)
	p.drop(t)
	p.counts.Failed++
	p.counts.Skips[string(why)]++
	p.warnOfFailure(t.item.Entry, why, detail)
}

func (p *Partition) countSkips(skips map[string]int64) {
	for why, n := range skips {
		p.counts.Skips[why] += n
	}
}
