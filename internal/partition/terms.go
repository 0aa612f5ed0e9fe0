package partition

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/signin"
	"github.com/harborlight/fairshare/internal/wire"
)

// Terms are what a worker needs to know to run a crawl's visits. They never
// change: the partition makes new ones, with a higher version.
type Terms struct {
	Version  int64
	Lease    string     // PARTITION/TOKEN, for the records
	Spec     crawl.Spec // the targets of redirected seeds are among its seeds
	Scope    *crawl.Scope
	Trust    *crawl.Trust
	Needs    archive.Needs   // nil until they are full
	Session  *signin.Session // nil in a crawl without secrets
	SignedIn bool            // as Spec.IsSignedIn, which looks at every seed

	given int // so many of the Spec's GivenSeeds, the first, are a user's
}

func newTerms(version int64, lease string, spec crawl.Spec, given int, listed bool) (*Terms, error) {
	// Sites supply the targets of redirects, and another release may have judged a name differently.
	// If a seed is no URL now, no link will lead to its host, so the scope can do without it.
	var seeds, own []string
	for i, seed := range spec.GivenSeeds() {
		if url, err := crawl.ParseSeed(seed); err == nil {
			seeds = append(seeds, url)
		}
		if i < given {
			own = seeds
		}
	}
	for _, seed := range spec.Retry.Scope {
		if url, err := crawl.ParseSeed(seed); err == nil {
			seeds = append(seeds, url)
		}
	}
	scope, err := crawl.NewScope(spec.Scope, seeds)
	if err != nil {
		return nil, fmt.Errorf("scope: %w", err)
	}
	if spec.Politeness.ReadsRobots() && spec.Politeness.Nofollow != crawl.RobotsIgnore {
		scope = scope.ObeyingNofollow()
	}
	if spec.HasSecrets() {
		scope = scope.SignedIn()
	}
	if spec.IsRetry() {
		scope, listed = scope.ForRetry(&spec.Retry), spec.Retry.Listed > 0
	}
	if listed {
		scope = scope.WithLists()
	}
	trust := crawl.NewTrust(spec.Scope, own)
	signedIn := trust
	if len(spec.SessionAlsoAt) > 0 {
		own = slices.Clone(own)
		for _, origin := range spec.SessionAlsoAt {
			own = append(own, origin+"/")
		}
		signedIn = crawl.NewTrust(spec.Scope, own)
	}
	session := signin.New(&spec, signedIn)
	if spec.HasSecrets() {
		scope = scope.ForOneUser()
	} else if spec.SharesCookies() {
		scope = scope.ForOneVisitor()
	}
	return &Terms{Version: version, Lease: lease, Spec: spec, Scope: scope, Trust: trust, Session: session, SignedIn: spec.IsSignedIn(), given: given}, nil
}

// DecodeTerms reads the terms that a holder sent.
func DecodeTerms(t *wire.Terms) (*Terms, error) {
	var spec crawl.Spec
	if err := json.Unmarshal(t.Spec, &spec); err != nil {
		return nil, fmt.Errorf("terms: %w", err)
	}
	terms, err := newTerms(t.Version, t.Lease, spec, int(t.Given), t.Listed)
	if err == nil {
		terms.Needs = t.Needs
	}
	return terms, err
}

func (t *Terms) encode() *wire.Terms {
	spec, _ := json.Marshal(t.Spec) // it holds only strings and integers
	return &wire.Terms{Version: t.Version, Lease: t.Lease, Spec: spec, Given: int32(t.given), Listed: t.Scope.Listed(), Needs: t.Needs}
}

func (t *Terms) version() int64 {
	if t == nil {
		return 0
	}
	return t.Version
}

// widen returns terms in which url is a seed too, or t if that changes nothing.
// Only the latest terms are widened, so all can share one array of seeds.
func (t *Terms) widen(url string) *Terms {
	wider := *t
	wider.Scope = t.Scope.Widen(url)
	if wider.Scope == t.Scope {
		return t
	}
	wider.Version++
	if t.Spec.IsRetry() {
		wider.Spec.Retry.Scope = append(t.Spec.Retry.Scope, url)
	} else {
		wider.Spec.Seeds = append(t.Spec.Seeds, url)
	}
	return &wider
}

// withLists returns terms under which the frontier has the last word on the scope.
func (t *Terms) withLists() *Terms {
	listed := *t
	listed.Version++
	listed.Scope = t.Scope.WithLists()
	return &listed
}
