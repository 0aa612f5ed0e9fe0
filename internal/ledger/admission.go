package ledger

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// crawlsPerSlot sets the default max_running. A polite crawl rests most of the
	// time, so the bound is memory: 1,024 small crawls on a worker of 64 slots.
	crawlsPerSlot = 16
	// maxQueued bounds any one tenant's queue, since the ledger is held in memory.
	maxQueued = 100_000
	// admissionBatch is the most crawls that one write of an admissions key stands for.
	admissionBatch = 32
	// admissionTimeout frees the line from a batch that cannot be written.
	admissionTimeout = 3 * time.Second
)

func (l *Ledger) maxRunning(s *state) int {
	if l.config.MaxRunning > 0 {
		return l.config.MaxRunning
	}
	return s.slots * crawlsPerSlot
}

// Submit admits a new crawl or queues it, or fails with ErrRefused or a
// *BoundError. A tenant without a record has no limits. A key that the tenant
// has used before yields the crawl that it made then (or ErrRetired), whatever
// the spec is now.
func (l *Ledger) Submit(ctx context.Context, tenant string, spec crawl.Spec, idempotencyKey string) (Crawl, error) {
	s := &submission{id: newCrawlID(time.Now()), tenant: tenant, spec: spec}
	if idempotencyKey != "" {
		key := sha256.Sum256([]byte(tenant + "\x00" + idempotencyKey))
		s.request = hex.EncodeToString(key[:16])
	}
	err := l.apply(ctx, &applicant{subject: s.request, bytes: seedBytes(spec.Seeds), decide: s.decide})
	if err != nil {
		return Crawl{}, err
	}
	return l.peek(s.answer)
}

// newCrawlID returns 21 characters that sort by time, 60 bits of them random.
func newCrawlID(now time.Time) string {
	return crawlIDPrefix(now) + strings.ToLower(rand.Text()[:12])
}

func crawlIDPrefix(t time.Time) string {
	return fmt.Sprintf("%09s", strconv.FormatInt(t.UnixMilli(), 32))
}

type submission struct {
	id, tenant string
	spec       crawl.Spec
	request    string // the digest of the idempotency key
	answer     string // the crawl to report
}

func (s *submission) decide(a *admission) error {
	s.answer = s.id
	if a.crawl(s.id) != nil {
		return nil // an earlier try has landed
	}
	if s.request != "" {
		a.depend(keyRequest + s.request)
		if earlier := a.requests[s.request]; earlier != nil {
			s.answer = earlier.Crawl
			return nil
		}
	}
	if err := checkBounds(s.spec, a.account(s.tenant).limits); err != nil {
		return err
	}
	if err := a.checkRoom(s.tenant); err != nil {
		a.refused++
		return err
	}
	record := &wire.CrawlRecord{Tenant: s.tenant, Spec: a.encodeSpec(s.spec), Created: a.now.UnixNano(), Request: s.request}
	if err := a.enter(s.id, record, &wire.Head{Partition: s.id, Position: &wire.Position{}}); err != nil {
		return err
	}
	a.put(keySeeds+s.id, &wire.Seeds{Urls: s.spec.Seeds})
	if s.request != "" {
		a.put(keyRequest+s.request, &wire.RequestRecord{Crawl: s.id})
	}
	return nil
}

// Resume puts a suspended or paused crawl through admission again.
func (l *Ledger) Resume(ctx context.Context, id string) (Crawl, error) {
	err := l.apply(ctx, &applicant{subject: id, decide: func(a *admission) error {
		c, err := a.unended(id)
		if err != nil {
			return err
		}
		stopped := c.state() != crawl.Running && c.state() != crawl.Queued
		switch record := c.order(ctx, stopped); {
		case record == nil:
		case stopped:
			return a.enter(id, record, copyHead(c.head))
		default:
			a.putCrawl(id, record, c.head)
		}
		return nil
	}})
	if err != nil {
		return Crawl{}, err
	}
	return l.peek(id)
}

// An applicant waits in this coordinator's line for admission.
type applicant struct {
	subject string // if set, no two applicants of one batch have the same
	bytes   int
	decide  func(*admission) error // writes nothing if it fails
	ctx     context.Context
	verdict chan error
}

func (l *Ledger) apply(ctx context.Context, a *applicant) error {
	// Crawls end without writing an admissions key. So no condition would notice
	// that a refusal rested on a stale count.
	if err := l.Sync(ctx); err != nil {
		return err
	}
	a.ctx, a.verdict = ctx, make(chan error, 1)
	select {
	case l.applicants <- a:
		select {
		case err := <-a.verdict:
			return err
		case <-ctx.Done():
		}
	case <-ctx.Done():
	}
	return fmt.Errorf("%w: %w", ErrUnavailable, ctx.Err())
}

// runAdmission decides one batch of applicants at a time, so that those of one
// coordinator never conflict with each other.
func (l *Ledger) runAdmission(ctx context.Context) {
	var next *applicant
	for {
		if next == nil {
			select {
			case next = <-l.applicants:
			case <-ctx.Done():
				return
			}
		}
		batch, size := []*applicant{next}, next.bytes
		for next = nil; next == nil && len(l.applicants) > 0; {
			a := <-l.applicants
			twin := a.subject != "" && slices.ContainsFunc(batch, func(b *applicant) bool { return b.subject == a.subject })
			if size += a.bytes; twin || size > batchBytes || len(batch) == admissionBatch {
				next = a
			} else {
				batch = append(batch, a)
			}
		}
		l.admit(ctx, batch)
	}
}

func (l *Ledger) admit(ctx context.Context, batch []*applicant) {
	ctx, cancel := context.WithTimeout(ctx, admissionTimeout)
	defer cancel()
	verdicts := make([]error, len(batch))
	var a *admission
	err := l.update(ctx, l.control, func(t *tx) error {
		a = newAdmission(t)
		for i, applicant := range batch {
			if verdicts[i] = applicant.ctx.Err(); verdicts[i] == nil {
				verdicts[i] = applicant.decide(a)
			}
		}
		a.guard()
		return nil
	})
	if err == nil {
		l.refused.Add(a.refused)
	}
	for i, applicant := range batch {
		if err != nil {
			verdicts[i] = err
		}
		applicant.verdict <- verdicts[i]
	}
}

// admission is a decision that keeps count of the places that it gives out.
type admission struct {
	*tx
	room     int // for more running crawls in the cluster
	owed     int // of that room, to queued crawls that the leader is about to start
	started  bool
	refused  int64
	accounts map[string]*account
}

// account is a tenant's part in an admission.
type account struct {
	limits           *wire.TenantLimits
	room             int // for more running crawls
	queued           int
	round            int64 // of its last queued crawl
	started, entered bool  // this decision started, or queued, one of its crawls
}

func newAdmission(t *tx) *admission {
	a := &admission{tx: t, room: t.ledger.maxRunning(t.state) - t.count("", crawl.Running), accounts: map[string]*account{}}
	for tenant, queue := range t.queues {
		if tenant != "" {
			a.owed += min(len(queue), max(0, t.tenantRoom(tenant)))
		}
	}
	return a
}

func (s *state) tenantRoom(tenant string) int {
	limits := s.tenants[tenant].GetLimits()
	if limits == nil || limits.MaxRunning == nil {
		return math.MaxInt32
	}
	return int(*limits.MaxRunning) - s.count(tenant, crawl.Running)
}

func (a *admission) account(tenant string) *account {
	if a.accounts[tenant] == nil {
		queue := a.queues[tenant]
		acc := &account{limits: a.tenant(tenant).GetLimits(), room: a.tenantRoom(tenant), queued: len(queue), round: a.round}
		if len(queue) > 0 {
			acc.round = max(acc.round, a.crawlInQueue(queue[len(queue)-1]).record.Round)
		}
		a.accounts[tenant] = acc
	}
	return a.accounts[tenant]
}

// enter starts a crawl if there is room beyond what the queue is owed. If not,
// the crawl joins the first round of the queue that has none of its tenant's.
func (a *admission) enter(id string, record *wire.CrawlRecord, head *wire.Head) error {
	acc := a.account(record.Tenant)
	record.Reason, record.Round = "", 0
	if a.room > a.owed && acc.room > acc.queued {
		a.start(id, record, head)
		return nil
	}
	limit := int64(maxQueued)
	if acc.limits != nil && acc.limits.MaxQueued != nil {
		limit = min(limit, *acc.limits.MaxQueued)
	}
	if int64(acc.queued) >= limit {
		a.refused++
		return fmt.Errorf("%w: no more crawls can run, and the tenant's queue of %d is full", ErrRefused, limit)
	}
	acc.queued++
	acc.round++
	acc.entered = true
	record.State, record.Round, record.Queued = string(crawl.Queued), acc.round, a.now.UnixNano()+int64(len(a.txn.Then))
	a.putCrawl(id, record, head)
	return nil
}

// start names the holder in the transaction that admits the crawl. A crawl that
// is resumed before its holder has released it stays where it is.
func (a *admission) start(id string, record *wire.CrawlRecord, head *wire.Head) {
	acc := a.account(record.Tenant)
	a.room--
	acc.room--
	a.started, acc.started = true, true
	record.State = string(crawl.Running)
	if record.Started == 0 {
		record.Started = a.now.UnixNano()
	}
	if head.Holder == "" {
		handOver(head, a.placeAnywhere(head))
	}
	a.putCrawl(id, record, head)
}

// guard makes the limits exact among coordinators. Each batch writes the
// admissions keys of the counts that it raises, and depends on them, but only as
// tightly as it must: with room left for n more full batches, n others may slip
// in unseen. So batches conflict only close to a limit.
func (a *admission) guard() {
	if a.started {
		a.tolerate(keyAdmissions, a.room/admissionBatch)
		a.touch(keyAdmissions)
	}
	for tenant, acc := range a.accounts {
		switch {
		case acc.entered:
			a.tolerate(keyAdmissions+tenant, 0)
		case acc.started:
			a.tolerate(keyAdmissions+tenant, acc.room/admissionBatch)
		default:
			continue
		}
		a.touch(keyAdmissions + tenant)
	}
}

// promote starts the first queued crawls for which there is room.
func (a *admission) promote() {
	n := min(a.room, admissionBatch)
	if n <= 0 {
		return
	}
	var keys []string
	for tenant, queue := range a.queues {
		if tenant != "" {
			keys = append(keys, queue[:max(0, min(len(queue), n, a.tenantRoom(tenant)))]...)
		}
	}
	slices.Sort(keys)
	for _, key := range keys[:min(n, len(keys))] {
		c := a.crawl(a.crawlInQueue(key).id)
		a.start(c.id, proto.CloneOf(c.record), copyHead(c.head))
	}
	a.guard()
}
