package partition

import (
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/gate"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// An assignment is the crawl's settings, as the ledger last gave them and its seeds' redirects have widened them.
type assignment struct {
	version        int64 // of the assignment
	run            bool
	spec           crawl.Spec
	allowance      Allowance
	specBytes      int
	owner          *wire.Owner
	quotaShare     int64 // as in wire.CommitResult; each commit renews it
	seedRoutes     crawl.SeedRoutes
	lists          []*wire.SeedListRef
	addedSeeds     []string
	addedSeedBytes int
	terms          *Terms
	updatedTerms   int64 // the version of the terms at the last Update
	expected       int64 // the highest version of the assignment that is known to exist
}

// Update applies a later version of the assignment.
func (p *Partition) Update(now time.Time, a *wire.Assignment) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.departure.closed {
		return nil
	}
	wasListed := p.terms.Scope.Listed()
	if err := p.applyAssignment(a); err != nil {
		return err
	}
	p.intake.reviewScope(wasListed)
	p.updatedTerms = p.terms.Version
	p.table.SetOwner(p.owner)
	p.table.SetPolicy(now, p.policy())
	p.table.SetEmbedDelay(now, p.spec.Politeness.EmbedDelay())
	p.table.SetIgnoresRobots(!p.permits.obeysRobots())
	if !p.permits.obeysRobots() {
		p.permits.ignoreRobots(now)
	}
	p.triage.rescheduleProbes(now)
	p.budget.applyLimits(now) // It recalls the visits, which were also made under the old delay and exclusions.
	p.departure.checkEnding(now)
	p.cfg.Wake()
	return nil
}

func (p *Partition) applyAssignment(a *wire.Assignment) error {
	var spec crawl.Spec
	if err := json.Unmarshal(a.Spec, &spec); err != nil {
		return fmt.Errorf("spec: %w: %w", pack.ErrDamaged, err)
	}
	if spec.Encrypted != "" {
		return ErrEncrypted
	}
	widened := spec
	if spec.IsRetry() {
		widened.Retry.Scope = slices.Concat(spec.Retry.Scope, p.addedSeeds)
	} else {
		widened.Seeds = slices.Concat(spec.Seeds, p.addedSeeds)
	}
	terms, err := newTerms(p.terms.version()+1, p.lease, widened, len(spec.GivenSeeds()), len(a.Lists) > 0 || p.isDivided() || p.addedSeedBytes > maxAddedSeedBytes)
	if err != nil {
		return fmt.Errorf("%w: %w", pack.ErrDamaged, err)
	}
	p.specBytes = len(a.Spec)
	p.cfg.Memory.SetWeight(spec.Weight, int(a.Owner.GetTotalWeight()))
	p.version, p.run, p.spec, p.lists, p.terms = a.Version, a.Run, spec, a.Lists, terms
	p.owner, p.permits.exclusions.steps = a.Owner, stepsPerVisit
	p.seedRoutes, p.quotaShare = spec.SeedRoutes(), a.QuotaShare
	p.allowance.follow(limitsOf(&spec), p.isDivided())
	return nil
}

func (p *Partition) policy() gate.Policy {
	return gate.Policy{Weight: p.spec.Weight, Connections: p.spec.Politeness.Connections, Delay: p.spec.Politeness.Delay()}
}

// Terms returns the terms under which visits run now.
func (p *Partition) Terms() *Terms {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.terms
}
