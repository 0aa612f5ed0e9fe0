package partition

import (
	"maps"
	"slices"

	"github.com/harborlight/fairshare/internal/archive/backlogs"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// A round takes up firstPerHost links at each host, and each further one twice as many, up to mostPerHost.
	// So a short run looks up few that it cannot fetch, and a long one reads the list only a few times.
	firstPerHost, mostPerHost = 128, 4096
	// maxFullHosts bounds those that rounds pass over. At further ones they take up links in vain.
	maxFullHosts = 10_000
)

// backlogRounds is how far a holder has read its crawl's backlog. The first round comes once a seed is saved, and takes up only
// embeds, since saved pages lack those. The others come when the crawl has nothing else to do. None of this is
// committed: a new holder begins again, and its frontier drops the URLs that it knows.
type backlogRounds struct {
	due, running bool
	scope        *crawl.Scope          // of the last round; nil before the first
	perHost      int                   // zero until the second
	taken        map[backlogs.Key]bool // a running round reads it
	full         map[string]bool       // as in backlogs.Round
	left         int64                 // as in the last backlogs.Pick
	hosts        []string              // likewise
	seeds        backlogs.SeedNumbers  // those of the spec, and those that this holder has saved
}

func (r *backlogRounds) size() int {
	return digestBytes*(len(r.taken)+len(r.seeds)) + 64*(len(r.full)+len(r.hosts))
}

// noteSeed is how rounds learn of listed seeds, and of the targets of seeds' redirects.
func (r *backlogRounds) noteSeed(seed crawl.Entry) {
	if r.seeds == nil {
		r.seeds = backlogs.SeedNumbers{}
	}
	r.seeds.Add(seed.URL, seed.Seed)
}

// close has later rounds pass over the links at a host or an origin.
func (r *backlogRounds) close(place string) {
	if r.full != nil && len(r.full) < maxFullHosts {
		r.full[place] = true
	}
}

// takesUpBacklog waits for a seed, so that a run in which the site is down uses up no tries.
func (p *carryover) takesUpBacklog() bool { return takesUpBacklog(&p.spec, p.counts) }

func takesUpBacklog(spec *crawl.Spec, at *wire.Position) bool {
	return spec.OnlyNew != nil && spec.Collection != "" && !spec.IsRetry() && !at.NoSeedSaved
}

// needsRound reports whether another round may bring links that the crawl can admit.
func (p *carryover) needsRound() bool {
	a := &p.backlog
	hasRunOut := func(host string) bool { return len(a.pages[host]) == 0 && !a.rounds.full[host] }
	hasWidened := a.rounds.scope != p.terms.Scope || p.terms.Scope.Listed() && a.rounds.perHost == 0 // More of its seeds have been saved.
	return p.takesUpBacklog() && a.bytes < maxHeldBytes/2 && (hasWidened || slices.ContainsFunc(a.rounds.hosts, hasRunOut))
}

// A BacklogRound is a job that reads the collection's backlog. It must end in End, unless the partition is closed.
type BacklogRound struct {
	backlogs.Round
	Terms *Terms

	p *carryover
}

// beginRound returns nil unless one is due.
func (p *carryover) beginRound() *BacklogRound {
	r := &p.backlog.rounds
	isFirst := r.scope == nil
	if r.running || !r.due && !isFirst || !p.takesUpBacklog() || !p.stopBy.IsZero() {
		return nil
	}
	if isFirst {
		r.taken, r.full = map[backlogs.Key]bool{}, map[string]bool{}
		for _, seed := range crawl.SeedEntries(p.spec.Seeds, 0) {
			r.noteSeed(seed)
		}
	} else {
		r.perHost = min(max(2*r.perHost, firstPerHost), mostPerHost)
	}
	r.due, r.running = false, true
	watch := backlogs.WatchOf(&p.spec, p.terms.Scope)
	watch.Numbers = maps.Clone(r.seeds)
	return &BacklogRound{p: p, Terms: p.terms, Round: backlogs.Round{
		Watch: watch, OnlyEmbeds: isFirst, PerHost: r.perHost, Taken: r.taken, Full: maps.Clone(r.full),
	}}
}

// HasSeedAt reports whether the crawl has saved a seed at an origin. For a crawl with seed lists, that stands for the scope.
func (round *BacklogRound) HasSeedAt(origin string) bool {
	round.p.mu.Lock()
	defer round.p.mu.Unlock()
	return round.p.history.hasAnswered(seedKey(origin))
}

// End takes what the round has picked, those of the entries that the collection lacks as leftovers, and the keys of the others.
func (round *BacklogRound) End(pick backlogs.Pick, result *wire.Result, settled []backlogs.Key) {
	p := round.p
	p.mu.Lock()
	defer p.mu.Unlock()
	if *p.closed {
		return
	}
	r := &p.backlog.rounds
	r.running, r.scope, r.left, r.hosts = false, round.Scope, pick.Left, pick.Hosts
	for _, e := range pick.Entries {
		r.taken[backlogs.KeyOf(e)] = true
	}
	if len(pick.Entries) > 0 {
		p.backlog.notes.settle(settled)
		p.results.takeFromCollection(result)
		p.changes.results++
	}
	p.cfg.Wake()
}
