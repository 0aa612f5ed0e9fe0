package partition

import (
	"bytes"
	"time"

	"github.com/harborlight/fairshare/internal/capture"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// unrecordedBackoff is how long a URL waits after a worker could not send its request,
	// or keep its response.
	unrecordedBackoff = 5 * time.Second

	// maxAddedSeedBytes bounds the redirects that widen the scope: they ride in every
	// checkpoint, and go to every borrower. Further targets are only fetched.
	maxAddedSeedBytes = 2 << 20

	// urgentBytes of records are worth a commit of their own.
	urgentBytes = maxUncommittedBytes / 4
)

// changes are what the next cut holds, apart from the frontier's own.
type changes struct {
	records [][]byte     // runs of whole records, to be stored
	spans   []*wire.Span // records that are stored already
	moved   []*wire.Span // copies of committed spans
	seeds   []string
	robots  []*wire.RobotsRules

	bytes   int64 // of records
	results int
}

func (c *changes) addRecords(records []byte) {
	if len(records) > 0 {
		c.records = append(c.records, records)
		c.bytes += int64(len(records))
	}
}

// Deliver takes the result of a task that ran on this worker. Its records are
// either given, at most pack.SpanBytes of them, or stored already in spans.
func (p *Partition) Deliver(now time.Time, result *wire.Result, records []byte, spans []*wire.Span) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.closed || p.local.tasks[result.Task] == nil {
		return
	}
	p.changes.addRecords(records)
	p.changes.spans = append(p.changes.spans, spans...)
	p.settle(now, p.takeBack(p.local, result.Task), result)
	p.review(now)
	p.cfg.Wake()
}

// settle applies a result whose records have just been added to the changes.
func (p *Partition) settle(now time.Time, t *task, result *wire.Result) {
	p.changes.results++
	switch result.Outcome {
	case wire.Outcome_CAPTURED:
		if t.lookup != nil {
			p.answer(now, t, result)
		} else {
			p.save(t, result)
		}
	case wire.Outcome_UNRECORDED:
		p.unrecorded = now
		fallthrough
	case wire.Outcome_UNSENT:
		p.queue.retry(t, now.Add(unrecordedBackoff))
	case wire.Outcome_REFUSED:
		p.fail(now, t, crawl.FailRefused, result.Error)
	case wire.Outcome_RETRY:
		if t.tries++; t.tries < maxTries {
			p.queue.tried.note(t)
			p.queue.retry(t, now.Add(retryBackoff<<(t.tries-1)))
			break
		}
		fallthrough
	default:
		p.fail(now, t, crawl.FailFetch, result.Error)
	}
	p.announce(now, t.host)
	if p.changes.bytes > urgentBytes {
		p.cfg.Urge()
	}
}

func (p *Partition) save(t *task, result *wire.Result) {
	links := crawl.Links(result.Links)
	if t.item.IsSeed() {
		for url, hop := range links.All() {
			if hop == crawl.HopRedirect {
				p.addSeed(string(url))
			}
		}
	}
	if p.spec.Politeness.Robots == crawl.RobotsObey {
		links = withoutRobotsFiles(links)
	}
	p.frontier.Add(t.item.Entry, links)
	p.frontier.Done(t.item)
	p.queue.drop(t)
	p.counts.Saved++
	p.countSkips(result.Skips)
	if p.resumed {
		p.resumed = false
		p.cfg.Urge() // recovery ends with this page's commit
	}
}

func (p *Partition) addSeed(url string) {
	if p.addedSeedBytes+len(url) > maxAddedSeedBytes {
		return
	}
	if wider := p.terms.widen(url); wider != p.terms {
		p.addedSeeds, p.addedSeedBytes = append(p.addedSeeds, url), p.addedSeedBytes+len(url)
		p.changes.seeds = append(p.changes.seeds, url)
		p.terms = wider
	}
}

// fail gives a task up. The archive says why, except for exclusions, of which
// there may be millions that nobody wants to read about.
func (p *Partition) fail(now time.Time, t *task, why crawl.Skip, detail string) {
	if t.lookup != nil {
		p.unanswered(now, t, why, detail)
		return
	}
	if why != crawl.FailExcluded {
		var record bytes.Buffer
		// A bytes.Buffer does not fail.
		_ = capture.Failure(&record, capture.Provenance{Entry: t.item.Entry, Lease: p.lease}, why, detail, now)
		p.changes.addRecords(record.Bytes())
	}
	p.frontier.Done(t.item)
	p.queue.drop(t)
	p.counts.Failed++
	p.counts.Skips[string(why)]++
}

func (p *Partition) countSkips(skips map[string]int64) {
	for why, n := range skips {
		p.counts.Skips[why] += n
	}
}
