package rules

import (
	"cmp"

	"github.com/harborlight/fairshare/internal/wire"
)

// Catalog decides when a crawl leaves the ledger, and when its files may go.
//
//	retired: it has ended, and its record has moved to the catalog in the store.
//	kept:    it has been deleted and is hidden, but its files stay while other crawls may need them.
//	deleted: nothing needs it. Its mark stays until the store holds nothing of it.
//
// Its invariant is that a crawl counts as deleted only if no other crawl needs its records.
type Catalog struct {
	root       *wire.Catalog
	kept       map[string]*wire.KeptCrawl
	keptOf     sortedSets[string]         // by tenant, apart from those that are settled
	keptIn     sortedSets[string]         // by the collection that has some of their captures
	prunedIn   sortedSets[string]         // by the collection that they were in
	needers    sortedSets[string]         // by crawl: those in the ledger that need it
	readers    sortedSets[string]         // by tenant: the crawls that read their collections, and have not ended
	doubted    map[string]*wire.KeptCrawl // those that are not known to be needed
	unapplied  map[string]bool            // deleted crawls that the catalog may list wrongly
	overlisted map[string]bool            // see HasOverlisted
	settled    map[string]bool            // the pruned runs whose marks may come to retire

	retired    *wire.Retirement
	deleted    map[string]*wire.Deletion
	dependents sortedSets[string] // by base: the crawls in the ledger that are deduplicated against it
	retries    retryState

	// What it needs.
	config      Config
	footprints  *footprints
	keys        *keyIndex
	checks      *Checks
	collections *Collections
	crawls      *Crawls
	schedules   *Schedules
	storage     *Storage
	usage       *Usage
	workers     *Workers
	accounts    interface{ IsReleased(crawl string) bool }
}

func (s *Catalog) init(all *State) {
	*s = Catalog{
		kept:       map[string]*wire.KeptCrawl{},
		keptOf:     sortedSets[string]{},
		keptIn:     sortedSets[string]{},
		prunedIn:   sortedSets[string]{},
		needers:    sortedSets[string]{},
		readers:    sortedSets[string]{},
		doubted:    map[string]*wire.KeptCrawl{},
		unapplied:  map[string]bool{},
		overlisted: map[string]bool{},
		settled:    map[string]bool{},
		deleted:    map[string]*wire.Deletion{},
		dependents: sortedSets[string]{},
		retries:    newRetryState(),

		config: all.config, footprints: all.footprints, keys: all.keys, accounts: all.Accounts, checks: all.Checks,
		collections: all.Collections, crawls: all.Crawls, schedules: all.Schedules, storage: all.Storage, usage: all.Usage, workers: all.Workers,
	}
}

// The keys that Catalog owns, or what they begin with, and their values.
const (
	keyCatalog    = "catalog/"  // wire.Catalog
	keyRetired    = "retired/"  // wire.Retirement
	keyDeleted    = "deleted/"  // + crawl: wire.Deletion
	keyKept       = "kept/"     // + crawl: wire.KeptCrawl
	keyRetry      = "retry/"    // + crawl: wire.RetiredRetry
	keyRetiring   = "retiring/" // + crawl: only formats before 8 wrote it
	keyDependents = "resting/"  // + tenant: by each batch in which one of its new crawls has a base or is a retry, and by each schedule that gets a crawl
)

var catalogKinds = []kind{
	{
		prefix: keyCatalog, value: message[wire.Catalog],
		apply: func(s *State, c *change) { s.Catalog.root = as[wire.Catalog](c) },
	},
	{
		prefix: keyRetired, value: message[wire.Retirement],
		apply: func(s *State, c *change) { s.Catalog.retired = as[wire.Retirement](c) },
	},
	{
		prefix: keyDeleted, awaited: true, value: message[wire.Deletion],
		apply: func(s *State, c *change) {
			s.Catalog.setDeletion(c.name, as[wire.Deletion](c))
			s.config.Retirements.Deleted(c.name)
		},
		alters: func(s *State, w write) Shown { return alteredByRemoval(s, w, written(w, new(wire.Deletion)).Tenant) },
	},
	{
		prefix: keyKept, awaited: true, value: message[wire.KeptCrawl],
		apply:  func(s *State, c *change) { s.Catalog.setKept(c.name, as[wire.KeptCrawl](c)) },
		alters: func(s *State, w write) Shown { return alteredByRemoval(s, w, written(w, new(wire.KeptCrawl)).Tenant) },
	},
	{
		prefix: keyRetry, value: message[wire.RetiredRetry],
		apply: func(s *State, c *change) { s.Catalog.setRetiredRetry(c.name, as[wire.RetiredRetry](c)) },
	},
	{prefix: keyRetiring},
	{prefix: keyDependents, local: true},
}

// indexCrawl adds a crawl to the sets that say which crawls it depends on, or removes it.
func (s *Catalog) indexCrawl(c *crawlState, edit func(*sortedSet, string)) {
	if base := c.spec.Base(); base != "" {
		s.dependents.edit(base, c.id, edit)
	}
	if c.spec.ReadsCollection() && !c.state().Ended() {
		s.readers.edit(c.record.Tenant, c.id, edit)
	}
	for _, retried := range c.spec.Retry.Of {
		s.retries.inLedger.edit(retried, c.id, edit)
	}
}

// alteredByRemoval says which reads show a write that deletes a crawl or keeps it for others.
func alteredByRemoval(s *State, w write, tenant string) Shown {
	if w.Delete {
		return Shown{}
	}
	altered := shownOf(cmp.Or(tenant, w.owner), Subject{TopicCrawls, w.name}, Subject{TopicArchives, w.name}, Subject{TopicCollections, ""}, Subject{TopicPublic, ""})
	retried := s.Catalog.Retried(w.name)
	if c := s.Crawls.byID[w.name]; c != nil {
		retried = c.spec.Retry.Of
	}
	altered.add(listingRetry(retried)...)
	return altered
}

// listingRetry returns the subjects of the crawls that a retry retries, since their status lists it.
func listingRetry(retried []string) (subjects []Subject) {
	for _, id := range retried {
		subjects = append(subjects, Subject{TopicCrawls, id})
	}
	return subjects
}
