// Package public serves the collections that are not private to readers who have no token: as plain pages, as links
// that replay a page (viewer.go), by the Memento protocol of RFC 7089 (memento.go), and as an index for pywb.
// A replay link opens any collection in the same ways, for a while (replaylink.go).
//
// It has a port of its own, since archived pages must not share an origin with the dashboard (origin.go). A request first
// gets its part of what all readers may cost (bounds.go). It then passes a barrier of the ledger, so it knows every
// block that has been confirmed (blocks.go), and a coordinator that is cut off answers nothing but 503. No
// answer may be cached without asking again, and one that takes long is cut once it could not be given any more.
package public

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/search"
	"github.com/harborlight/fairshare/internal/sys/contain"
	"github.com/harborlight/fairshare/internal/sys/lru"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// Readers have caches of their own, so that they push nothing of the tenants' out.
	indexBytes, recordBytes, blockListBytes, signedInBytes = 128 << 20, 64 << 20, 64 << 20, 16 << 20

	// Together these are the 2 s for which an answer can outlast a block.
	recheckEvery, recheckTimeout = 400 * time.Millisecond, 1500 * time.Millisecond
	// lingering is how long an answer may keep its places while others wait for them.
	lingering = 2 * time.Second
)

// Config is what a Server works with.
type Config struct {
	Origin    Origin
	Links     ReplayLinks
	ViewerURL string // of a copy of ReplayWeb.page, or empty
	Ledger    *ledger.Ledger
	Catalog   catalog.Catalog
	Log       *slog.Logger
}

// A Server is the http.Handler of the public origin.
type Server struct {
	cfg    Config
	bounds *bounds
	index  *archive.Index
	engine search.Engine
	Blocks
	signedIn   *lru.Cache // by crawl
	complaints rate.Sometimes
}

// New returns a Server.
func New(cfg Config) *Server {
	cfg.Catalog.Store = paidStore{cfg.Catalog.Store}
	return &Server{
		cfg: cfg, bounds: newBounds(runtime.GOMAXPROCS(0)), Blocks: NewBlocks(cfg.Ledger), signedIn: lru.New(signedInBytes), complaints: rate.Sometimes{Interval: time.Second},
		index: archive.NewIndex(archive.Share(cfg.Catalog.Store, recordBytes), indexBytes), engine: search.NewEngine(cfg.Catalog.Store),
	}
}

// A request is one reader's, with what has been found out about it so far.
type request struct {
	*Server
	*http.Request
	reply   *reply
	ctx     context.Context
	cut     context.CancelCauseFunc
	account *account

	consistency  ledger.Consistency
	origin       Origin // of the links in the answer
	tenant, name string
	secret       string   // of the replay link by which it comes, if any
	hasToken     bool     // it comes by a replay link, and from a user who is signed in
	cited        string   // the timestamp of its link, unless it is for an embed
	wantsData    bool     // it comes from a program, which cannot read a page about a problem
	forViewer    bool     // it comes from the viewer's service worker
	booth        booth    // of the frame that relays it, if its user is signed in
	boothCrawls  sync.Map // by id: what crawlInBooth has returned
	collection   *wire.CollectionRecord
	captures     *collection.Reader
	originals    *collection.Originals
	blocks       *blockList
	released     sync.Map // by withheld crawl: what releasedEmbeds has returned
	sending      atomic.Pointer[collection.Capture]
}

func (s *Server) ServeHTTP(w http.ResponseWriter, in *http.Request) {
	r := &request{Server: s, Request: in, consistency: ledger.Polling(), origin: s.cfg.Origin, account: s.bounds.accountFor(in)}
	r.ctx, r.cut = context.WithCancelCause(context.WithValue(in.Context(), accountKey{}, r.account))
	defer r.cut(nil)
	r.reply = newReply(w, in)
	defer r.account.leave()
	err := r.route()
	if err != nil && r.ctx.Err() != nil {
		err = context.Cause(r.ctx)
	}
	if err != nil && r.reply.hasBegun() {
		panic(http.ErrAbortHandler) // or the part would pass for the whole
	} else if err != nil {
		r.showProblem(r.problemFor(err))
	}
}

func (r *request) route() error {
	target := r.RequestURI
	if !strings.HasPrefix(target, "/") {
		target = r.URL.RequestURI()
	}
	tenant, name, rest := splitPath(target)
	l, malformed := parseLink(rest)
	r.wantsData = l.view == lines || l.view.isData()
	if err := r.account.enter(r.ctx, placesFor(l, r.URL)); err != nil {
		wait.Sleep(r.ctx, time.Second) // A refusal is not paid for.
		return err
	}
	switch {
	case r.Method != http.MethodGet && r.Method != http.MethodHead && r.Method != http.MethodPost:
		return errMethod
	case tenant == viewTenant:
		return r.serveCrawlViewer(name, rest)
	case r.cfg.Origin.isReplayingAt(r.Host) && label(r.Host) != labelOf(tenant, name):
		return r.serveViewer(target)
	case r.cfg.Origin.isReplayingAt(r.Host) && (l.view != replayed || !r.cfg.Origin.isLocal()):
		r.redirect(http.StatusFound, r.cfg.Origin.String()+target)
		return nil
	case r.URL.Path == "/":
		return r.showCollections()
	case tenant == linkTenant:
		return r.serveReplayLink(name, rest)
	case malformed != nil, name == "":
		return errNoSuchPage
	}
	r.tenant, r.name = tenant, name
	return r.serveLink(l)
}

func (r *request) serveLink(l link) (err error) {
	if r.Method == http.MethodPost && l.view != asServed {
		return errMethod
	}
	shown := rules.Shown{Tenant: r.tenant, Subjects: []rules.Subject{{Topic: rules.TopicPublic}, {Topic: rules.TopicPublished}}}
	if l.view == front {
		shown.Subjects = append(shown.Subjects, rules.Subject{Topic: rules.TopicSites})
	}
	if r.secret != "" { // A replay link ends with its token.
		shown.Subjects = append(shown.Subjects, rules.Subject{Topic: rules.TopicTokens})
	}
	read := ledger.BeginRead(r.cfg.Ledger, shown)
	r.collection, err = r.published(r.ctx)
	if err = cmp.Or(read.Confirm(r.ctx, func() {}), err); err != nil {
		return err
	}
	if r.secret != "" {
		if r.hasToken, err = r.cfg.Links.isSignedIn(r.ctx, r.consistency, r.Request, r.secret); err != nil {
			return err
		} else if r.hasToken && r.forViewer {
			r.booth = parseBooth(r.Header.Get(boothField))
		}
	}
	if r.collection.Access != api.AccessPublic || r.secret != "" {
		r.reply.Header().Set("X-Robots-Tag", "noindex")
	}
	r.blocks, r.captures = r.blocksOf(r.tenant), r.openCaptures()
	r.originals = r.captures.Originals(r.isOriginal)
	defer r.watch()()
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	if err = r.serveView(ctx, l); err == errNotArchived && l.url != "" && r.Method != http.MethodPost && !r.reply.hasBegun() {
		return r.offerSimilar(ctx, l)
	}
	return err
}

func (r *request) serveView(ctx context.Context, l link) error {
	switch l.view {
	case front:
		return r.showFront(ctx)
	case lines:
		return r.serveLines()
	case hits:
		return r.serveHits(ctx)
	case hitsPage:
		return r.showHits(ctx)
	case changeList:
		return r.serveChanges(ctx)
	case diffData:
		return r.serveDiff(ctx)
	case changesPage:
		return r.showChanges(ctx)
	case diffPage:
		return r.showDiff(ctx)
	case dates:
		return r.showDates(ctx, l)
	case timeMap:
		return r.serveTimeMap(l)
	case timeGate:
		return r.serveTimeGate(ctx, l)
	}
	return r.serveMemento(ctx, l)
}

// home is the collection's public_url, or the replay link that stands for that.
func (r *request) home() string { return r.origin.String() + r.path() }

// path is that of home. Archived scripts can read what the viewer is told, so that never has a link's secret.
func (r *request) path() string {
	if r.secret != "" && !r.forViewer {
		return pathOf(linkTenant, r.secret)
	}
	return pathOf(r.replayedAs(r.booth))
}

// replayedAs returns the names by which the origin that replays the pages knows the collection.
func (r *request) replayedAs(in booth) (tenant, name string) {
	if r.secret != "" {
		return linkTenant, in.idIn(r.secret)
	}
	return r.tenant, r.name
}

// published does not tell a private collection from none.
func (r *request) published(ctx context.Context) (*wire.CollectionRecord, error) {
	if err := r.cfg.Ledger.CheckContact(); err != nil {
		return nil, err
	} else if r.secret != "" {
		return r.cfg.Links.open(ctx, r.consistency, r.secret)
	}
	c, err := ledger.Read(ctx, r.cfg.Ledger, r.consistency, func(s *rules.State) (ledger.Collection, error) { return s.Collections.Get(r.tenant, r.name) })
	if access := c.Record.GetAccess(); errors.Is(err, ledger.ErrNotFound) || err == nil && access != api.AccessPublic && access != api.AccessUnlisted {
		return nil, errNoSuchPage
	}
	return c.Record, err
}

// Blocks has each tenant's blocks ready for use, as this coordinator's ledger has them. It is safe for concurrent use.
type Blocks struct {
	ledger *ledger.Ledger
	lists  *lru.Cache // by tenant
}

// NewBlocks returns Blocks that have read nothing yet.
func NewBlocks(l *ledger.Ledger) Blocks { return Blocks{l, lru.New(blockListBytes)} }

func (b Blocks) blocksOf(tenant string) *blockList {
	blocks := ledger.Ask(b.ledger, (*rules.Accounts).Blocks, tenant)
	list, ok := b.lists.Get(tenant).(*blockList)
	if !ok || !list.isOf(blocks) {
		list = newBlockList(blocks)
		b.lists.Put(tenant, list, 300*int64(len(blocks)))
	}
	return list
}

func (r *request) openCaptures() *collection.Reader {
	consistency := r.consistency.SyncedAtFirst()
	captures := collection.NewReader(r.index, func(ctx context.Context, damaged string) (*wire.CollectionManifest, error) {
		return r.cfg.Ledger.LocateCollection(ctx, consistency(), r.collection, damaged)
	}, r.archive, patience)
	captures.Compute = func(ctx context.Context, work func()) error {
		began := time.Now()
		work()
		return r.account.pay(ctx, min(time.Since(began), 100*turn)) // Beyond that, the process was frozen.
	}
	return captures
}

// archive finds only the crawls of the collection's tenant.
func (r *request) archive(crawl string) archive.Source {
	consistency := r.consistency.SyncedAtFirst()
	return func(ctx context.Context) (archive.Manifest, error) {
		c, err := r.cfg.Catalog.At(consistency()).Needed(ctx, r.tenant, crawl)
		if err != nil {
			return archive.Manifest{}, err
		}
		m := catalog.Manifest(c)
		m.Damaged = r.cfg.Catalog.DamageReporter(crawl, r.cfg.Log)
		return m, nil
	}
}

// watch cuts the answer when it must not go on, until stop is called.
func (r *request) watch() (stop func()) {
	ctx, cancel := context.WithCancel(r.ctx)
	var watcher contain.Tasks
	watcher.Go(func() {
		for wait.Sleep(ctx, recheckEvery) {
			if err := contain.Do(func() error { return r.recheck(ctx) }); err != nil && ctx.Err() == nil {
				r.cut(err)
				r.reply.abort()
			}
		}
	})
	return func() { cancel(); watcher.Wait() }
}

func (r *request) recheck(ctx context.Context) error {
	if r.reply.clientTime() > lingering && r.account.isInTheWay() {
		return errBusy
	}
	ctx, cancel := context.WithTimeout(ctx, recheckTimeout)
	defer cancel()
	if _, err := r.published(ctx); err != nil {
		return err
	}
	blocks, c := r.blocksOf(r.tenant), r.sending.Load()
	if c == nil && !r.blocks.isOf(blocks.source) {
		return ledger.ErrUnavailable
	} else if c == nil {
		return nil
	}
	exists, _ := r.exists(c)
	if blocked, _ := r.isBlocked(blocks, c); !exists || blocked || r.hasLeft(ctx, c) {
		return errBlocked
	}
	return nil
}
