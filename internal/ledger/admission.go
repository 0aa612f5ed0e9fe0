package ledger

// This file is the line in which crawls wait to be admitted by this coordinator. They are
// decided in batches, one batch at a time, so that they never conflict with each other.

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger/kv"
	"github.com/harborlight/fairshare/internal/ledger/rules"
)

// admissionTimeout frees the line from a batch that cannot be written.
const admissionTimeout = 3 * time.Second

// Submit admits a new crawl or queues it, or fails with ErrRefused or a *BoundError. A key that
// the tenant has used before yields the crawl that it made then (or ErrRetired), whatever the spec is now.
func (l *Ledger) Submit(ctx context.Context, tenant string, spec crawl.Spec, idempotencyKey string) (Crawl, error) {
	return l.SubmitListed(ctx, tenant, spec, spec.SeedList, idempotencyKey)
}

// SubmitListed is Submit for a spec whose seeds are in a list, whether it names that or not.
func (l *Ledger) SubmitListed(ctx context.Context, tenant string, spec crawl.Spec, list, idempotencyKey string) (Crawl, error) {
	s := rules.Submission{ID: newID(), Tenant: tenant, Spec: spec, SeedList: list, Request: requestDigest(tenant, idempotencyKey)}
	var id string
	err := l.apply(ctx, &applicant{subject: s.Request, bytes: rules.SeedBytes(spec.Seeds) + rules.SeedBytes(spec.Retry.Seeds), decide: func(a *rules.Admission) (err error) {
		id, err = a.Submit(s)
		return err
	}})
	if err != nil {
		return Crawl{}, err
	}
	return l.show(ctx, id)
}

// requestDigest is empty if there is no key. The scope of a crawl's key is its tenant, whose name has no slash.
func requestDigest(scope, idempotencyKey string) string {
	if idempotencyKey == "" {
		return ""
	}
	digest := sha256.Sum256([]byte(scope + "\x00" + idempotencyKey))
	return hex.EncodeToString(digest[:16])
}

// newID returns 21 characters that sort by time, 60 bits of them random.
func newID() string { return rules.CrawlIDPrefix(time.Now()) + strings.ToLower(rand.Text()[:12]) }

// Resume puts a suspended or paused crawl through admission again.
func (l *Ledger) Resume(ctx context.Context, id, key string) (Crawl, error) {
	err := l.apply(ctx, &applicant{subject: id, decide: func(a *rules.Admission) error { return a.Resume(id, key) }})
	return l.showChanged(ctx, id, err)
}

// An applicant is a call that waits in the line.
type applicant struct {
	subject string // if set, no two applicants of one batch have the same
	bytes   int
	decide  func(*rules.Admission) error
	ctx     context.Context
	verdict chan error
}

func (l *Ledger) apply(ctx context.Context, a *applicant) error {
	// Crawls end without writing a key that admission depends on. So no condition
	// would notice that a refusal rested on a stale count.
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
		var batch []*applicant
		batch, next = l.gather(next)
		l.admit(ctx, batch)
	}
}

// gather makes a batch of first and of those who wait behind it. It also returns the first that did not fit, if any.
func (l *Ledger) gather(first *applicant) (batch []*applicant, next *applicant) {
	batch, size := []*applicant{first}, first.bytes
	for len(l.applicants) > 0 {
		a := <-l.applicants
		size += a.bytes
		repeated := a.subject != "" && slices.ContainsFunc(batch, func(b *applicant) bool { return b.subject == a.subject })
		if repeated || size > kv.BatchBytes || len(batch) == rules.AdmissionBatch {
			return batch, a
		}
		batch = append(batch, a)
	}
	return batch, nil
}

func (l *Ledger) admit(ctx context.Context, batch []*applicant) {
	ctx, cancel := context.WithTimeout(ctx, admissionTimeout)
	defer cancel()
	verdicts := make([]error, len(batch))
	err := l.update(ctx, l.control, func(t *rules.Tx) error {
		t.Admit(func(admission *rules.Admission) {
			for i, a := range batch {
				verdicts[i] = a.ctx.Err()
				if verdicts[i] == nil {
					verdicts[i] = a.decide(admission)
				}
			}
		})
		return nil
	})
	for i, a := range batch {
		verdict := cmp.Or(err, verdicts[i])
		if errors.Is(verdict, ErrRefused) {
			l.refused.Add(1)
		}
		a.verdict <- verdict
	}
}
