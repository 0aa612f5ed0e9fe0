package export

// A download of one site, or of some dates, must also have what its pages embed from other hosts and other dates.
// An index says only which page first led to an embed. So each chosen page is read, and its embeds are looked up.
// What only a script asks for is in no page, and is found in the crawl's own index instead. If that names
// another site's page as the first, that page is read too: what its text does not name, a script has loaded, and may load for any site.

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/sys/contain"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// neededBytes is what a needed capture counts towards maxBorrowedBytes, which so has room for a million.
	neededBytes = 24
	// maxAsked bounds the lookups that are remembered. Forgetting them costs only time.
	maxAsked = 200_000
	// maxGuests are judged by one reading of their page.
	maxGuests = 100
	// maxResponseBytes of a page are searched for its embeds, as when it was saved.
	maxResponseBytes = 16 << 20
)

// ErrTooManyEmbeds refuses a collection's download.
var ErrTooManyEmbeds = errors.New("the chosen pages rely on too many captures of other sites or dates; choose fewer dates, or download the whole collection")

// A plan says what a selection's download has besides the chosen captures and the originals that those name.
type plan struct {
	needed     []uint64             // sorted: the numberOf each further capture
	beginnings []string             // of the keys of the chosen and the needed
	unlisted   []collection.Capture // sorted: originals in imports that have left the collection

	digest   []byte // of all its rows
	bytes    int64  // of all its records
	modified time.Time
	signedIn bool // some of its captures are from a crawl that was
}

// A planner works in a fixed order, so that every coordinator makes the same plan.
type planner struct {
	*selected
	job
	records   *archive.Records
	originals *collection.Originals
	held      *holding

	needed   map[uint64]bool
	unlisted map[uint64]collection.Capture
	hosts    map[string]bool // of the needed, as beginnings of keys
	memory   int64           // of those three, and of followed
	signedIn bool            // as in plan
	plain    map[string]bool // the crawls whose records have been found not to be signed in
	followed map[redirect]bool

	unread      []unreadPage
	asked       map[[16]byte]bool
	leadsOn     map[[16]byte]bool // the URLs of the needed that have been read
	scriptHosts map[string]bool   // of the download's scripts, and of its pages that have any
	guests      []index.Entry     // that one page outside the download has led to: see mayBeShared
}

// A redirect is a capture's numberOf, and whether only a link leads to it.
type redirect struct {
	number   uint64
	isLinked bool
}

// An unreadPage is a response that may embed something.
type unreadPage struct {
	crawl, url string
	time       time.Time
	places     []index.Place // as from placesOf
	guests     []index.Entry // unless nil, the page is not in the download, and is read only to judge these
	isLinked   bool          // it is a redirect whose target is needed only if that is a file
}

func (s selected) makePlan(j job) ([]piece, error) {
	p := &planner{
		selected: &s, job: j, records: j.index.Records(j.ctx, s.Archives).NeedingAll(), originals: s.Captures.Originals(s.shown(j.ctx)), held: j.newHolding(),
		needed: map[uint64]bool{}, unlisted: map[uint64]collection.Capture{}, hosts: map[string]bool{},
		asked: map[[16]byte]bool{}, leadsOn: map[[16]byte]bool{}, scriptHosts: map[string]bool{},
		plain: map[string]bool{}, followed: map[redirect]bool{},
	}
	defer p.held.release()
	if err := p.findNeeded(); err != nil {
		return nil, err
	}
	s.plan = &plan{
		needed: slices.Sorted(maps.Keys(p.needed)), beginnings: slices.AppendSeq(s.Site.Beginnings(), maps.Keys(p.hosts)),
		unlisted: slices.SortedFunc(maps.Values(p.unlisted), func(a, b collection.Capture) int { return cmp.Compare(a.Key, b.Key) }),
		modified: j.crawl.Created.UTC(), signedIn: p.signedIn,
	}
	digest := sha256.New()
	fmt.Fprint(digest, s.Record.Id, p.signedIn)
	for row, err := range index.Each(s.rows(j, index.ByURL)) {
		if err != nil {
			return nil, err
		}
		e := index.Decode(row.Value)
		if s.plan.bytes += bytesOfOriginal(&e); e.Time.After(s.plan.modified) {
			s.plan.modified = e.Time
		}
		fmt.Fprint(digest, row.Value, s.Site.Has(e.URL) && s.HasTime(e.Time)) // Only a chosen page is in the list of pages.
	}
	s.plan.digest = digest.Sum(nil)[:16]
	return []piece{{memory: p.memory, plan: s.plan}}, nil
}

func (p *planner) findNeeded() error {
	crawls := map[string]bool{}
	err := p.each(p.ctx, p.selected.scan(p.ctx, p.Site.Beginnings(), index.ByURL), p.isChosen, func(c *collection.Capture) (bool, error) {
		if !c.IsRobots() && !crawls[c.Crawl] && !p.IsAll() {
			crawls[strings.Clone(c.Crawl)] = true
		}
		return true, p.readWhenDue(p.note(c))
	})
	if err == nil {
		err = p.readAll()
	}
	for _, id := range slices.Sorted(maps.Keys(crawls)) {
		if err == nil {
			err = p.addLoaded(id)
		}
	}
	return cmp.Or(err, p.readAll())
}

// textTypes are those of the responses that can name embeds.
var textTypes = regexp.MustCompile(`(?i)^$|^text/|[/+](xml|json)$|script|mpegurl`)

// note is told once of each capture in the download. It adds an imported revisit's original, and queues the response to be read.
func (p *planner) note(c *collection.Capture) error {
	if err := p.noteSignedIn(c); err != nil || c.Kind != index.KindRevisit && p.IsAll() {
		return err
	}
	places, mime := placesIn(c), c.MIME
	if c.Kind == index.KindRevisit {
		original, found, err := p.originals.Of(p.ctx, c)
		if found {
			places, mime = []index.Place{original.Payload(original.Crawl)}, original.MIME
			if _, err = p.add(&original); err == nil {
				err = p.noteSignedIn(&original)
			}
		}
		if err != nil || p.IsAll() {
			return err
		}
	}
	switch way := (crawl.Entry{Path: c.Hops}); {
	case c.Status/100 == 2 && textTypes.MatchString(mime) && !c.IsRobots():
		p.unread = append(p.unread, unreadPage{crawl: c.Crawl, url: c.URL, time: c.Time, places: places})
	case c.Status/100 == 3 && (way.IsEmbed() || way.IsSeed() || way.IsLinkedFile()):
		p.unread = append(p.unread, redirectOf(c, false))
	case c.Status/100 == 3 && c.IsImported(): // Nothing says what led to it.
		p.unread = append(p.unread, redirectOf(c, true))
	}
	return nil
}

// placesIn returns the record of a capture, and that of its payload if that is another.
func placesIn(c *collection.Capture) []index.Place {
	return slices.Compact([]index.Place{c.Place(c.Crawl), c.Payload(c.Crawl)})
}

// redirectOf reads an imported revisit itself, since its original may only share its empty body.
func redirectOf(c *collection.Capture, isLinked bool) unreadPage {
	return unreadPage{crawl: c.Crawl, url: c.URL, time: c.Time, places: placesIn(c), isLinked: isLinked}
}

// noteSignedIn also reads the record of a crawl that is older than its collection, which an index may have taken for a plain one.
func (p *planner) noteSignedIn(c *collection.Capture) error {
	if p.signedIn = p.signedIn || c.Secret; p.signedIn || c.Crawl >= p.Record.Id || p.plain[c.Crawl] {
		return nil
	}
	id := strings.Clone(c.Crawl)
	m, err := p.Archives(id)(p.ctx)
	p.signedIn, p.plain[id] = m.SignedIn, true
	return err
}

// add puts a capture into the download, and reports whether that is news.
func (p *planner) add(c *collection.Capture) (bool, error) {
	number := p.numberOf(c)
	if _, known := p.unlisted[number]; known {
		return false, nil
	} else if p.members[c.Crawl].Originals {
		c.Key = index.ByURL + c.Key[len(index.ByURL):]
		p.unlisted[number], p.memory = *c, p.memory+int64(captureBytes(c))
	} else if p.needed[number] || p.isChosen(c) {
		return false, nil
	} else {
		p.needed[number], p.memory = true, p.memory+neededBytes
		if host := hostOf(c.Key); !p.hosts[host] {
			p.hosts[strings.Clone(host)], p.memory = true, p.memory+int64(len(host))+neededBytes
		}
	}
	if p.memory > maxBorrowedBytes {
		return false, ErrTooManyEmbeds
	}
	return true, nil
}

// hostOf returns what the keys of all URLs of a key's host begin with.
func hostOf(key string) string { return cmp.Or(key[:strings.IndexByte(key, ')')+1], urlOf(key)) }

func digestOf(parts ...any) [16]byte {
	sum := sha256.Sum256(fmt.Appendln(nil, parts...))
	return [16]byte(sum[:])
}

// want adds the capture that a crawl's page would be shown with at some time. It asks once for all the crawl's pages of one hour.
// What the page only links to is added if it is a file.
func (p *planner) want(wanted *index.Entry, by string, at time.Time, isLinked bool) error {
	name := wanted.Name()
	question := digestOf(by, at.Unix()/3600, name, isLinked)
	if p.asked[question] {
		return nil
	} else if len(p.asked) == maxAsked {
		clear(p.asked)
	}
	p.asked[question] = true
	shown := p.shown(p.ctx)
	isBest := func(c *collection.Capture) (bool, error) {
		if c.Name() != name || c.NeedsRetry() || c.IsError() {
			return false, nil
		}
		keep, err := shown(c)
		if keep && err == nil {
			return p.originals.CanReplay(p.ctx, c)
		}
		return false, err
	}
	c, found, err := p.Captures.Nearest(p.ctx, wanted.ReplayURL(), at, isBest)
	if err == nil && !found {
		c, found, err = p.Captures.Nearest(p.ctx, wanted.ReplayURL(), at, shown)
	}
	if err != nil || !found || isLinked && !mayBeFile(&c) {
		return err
	} else if host := hostOf(c.Key); strings.Contains(c.MIME, "script") {
		p.scriptHosts[host] = true
	}
	isNews, err := p.add(&c)
	if c.Status/100 == 3 && err == nil {
		p.follow(&c, isLinked && c.IsImported())
		c.Hops = string(crawl.HopLink) // so that note does not queue it too
	}
	if !isNews {
		return err
	}
	if c.Status/100 == 3 || textTypes.MatchString(c.MIME) {
		p.leadsOn[digestOf(c.URL)] = true
	}
	return p.note(&c)
}

// mayBeFile takes a capture that a page links to. Only its target shows whether an imported redirect leads to a file.
func mayBeFile(c *collection.Capture) bool {
	return crawl.Entry{Path: c.Hops}.IsLinkedFile() || c.Status/100 == 2 && !c.IsHTML() || c.Status/100 == 3 && c.IsImported()
}

// follow queues a redirect that a page needs, however its crawl first met it, and even if it is chosen. Once is enough, which ends any loop.
func (p *planner) follow(c *collection.Capture, isLinked bool) {
	if key := (redirect{p.numberOf(c), isLinked}); !p.followed[key] {
		p.followed[key], p.memory = true, p.memory+neededBytes
		p.unread = append(p.unread, redirectOf(c, isLinked))
	}
}

// readWhenDue passes on an error, or else keeps the queue short.
func (p *planner) readWhenDue(err error) error {
	for err == nil && len(p.unread) >= originalsAtOnce {
		err = p.readSome()
	}
	return err
}

func (p *planner) readAll() (err error) {
	for err == nil && len(p.unread) > 0 {
		err = p.readSome()
	}
	return err
}

// readSome reads the latest of the queue at once, and adds their embeds in order.
func (p *planner) readSome() error {
	rest := max(0, len(p.unread)-originalsAtOnce)
	some := slices.Clone(p.unread[rest:])
	p.unread = p.unread[:rest]
	records, heldBytes := make([][2][]byte, len(some)), 2*int(p.memory)+len(p.unread)<<10
	var reads contain.Group
	for i, page := range some {
		for n, place := range page.places {
			heldBytes += int(min(place.Length, maxPageRecord))
			if err := p.held.set(heldBytes); err != nil {
				_ = reads.Wait() // The first error is enough.
				return err
			}
			records[i][n] = make([]byte, min(place.Length, maxPageRecord))
			reads.Go(func() error { return p.records.Read(records[i][n], place, 0) })
		}
	}
	err := reads.Wait()
	for i := 0; err == nil && i < len(some); i++ {
		var urls, files []string
		var hasScripts bool
		err = p.compute(func() {
			response, _ := io.ReadAll(io.LimitReader(responseIn(records[i][0], records[i][1]), maxResponseBytes)) // A record that is cut has a beginning.
			urls, files, hasScripts = p.Search(some[i].url, response, maxResponseBytes)
		})
		if err == nil && some[i].guests != nil {
			err = p.wantGuests(some[i], urls)
		} else if err == nil {
			err = p.wantParts(some[i], urls, files, hasScripts)
		}
	}
	return err
}

// wantParts takes what was found in one of the download's responses.
func (p *planner) wantParts(page unreadPage, urls, files []string, hasScripts bool) (err error) {
	if hasScripts {
		p.scriptHosts[hostOf(index.URLPrefix(page.url))] = true
	}
	for n := 0; err == nil && n < len(urls); n++ {
		err = p.want(index.Named(urls[n]), page.crawl, page.time, page.isLinked)
	}
	for n := 0; err == nil && p.Site.Has(page.url) && n < len(files); n++ {
		// A file on another host belongs to the page whatever its date, also if no site was chosen.
		if !p.Site.Has(files[n]) || hostOf(index.URLPrefix(files[n])) != hostOf(index.URLPrefix(page.url)) {
			err = p.want(index.Named(files[n]), page.crawl, page.time, true)
		}
	}
	return err
}

// wantGuests adds those of a page's guests that its text does not name.
func (p *planner) wantGuests(page unreadPage, named []string) (err error) {
	slices.Sort(named)
	for n := 0; err == nil && n < len(page.guests); n++ {
		if _, isNamed := slices.BinarySearch(named, page.guests[n].URL); !isNamed {
			err = p.want(&page.guests[n], page.crawl, page.guests[n].Time, false)
		}
	}
	return err
}

// mayBeShared reports whether the download's scripts may ask for an embed that a page outside the download was the first to lead to.
// That is so unless the embed lies at that page's own host, from which the download has no script.
func (p *planner) mayBeShared(e *index.Entry) bool {
	if len(p.scriptHosts) == 0 || e.Failure != "" || e.Via == "" || !e.IsEmbed() || e.IsRobots() {
		return false
	}
	host := hostOf(e.URLKey())
	return p.scriptHosts[host] || host != hostOf(index.URLPrefix(e.Via))
}

// queueGuests has the page read that has led to the guests. If that is gone, they are all taken.
func (p *planner) queueGuests(id string) error {
	if len(p.guests) == 0 {
		return nil
	}
	page := unreadPage{crawl: id, url: p.guests[0].Via, guests: p.guests}
	p.guests = nil
	c, found, err := p.Captures.Nearest(p.ctx, page.url, page.guests[0].Time, func(c *collection.Capture) (bool, error) {
		return p.members[c.Crawl] != nil && c.URL == page.url && c.Kind != index.KindRevisit && !c.IsError(), nil
	})
	if err == nil && found {
		page.places = placesIn(&c)
		p.unread = append(p.unread, page)
	} else if err == nil {
		err = p.wantGuests(page, nil)
	}
	return p.readWhenDue(err)
}

// addLoaded adds what a crawl has saved for the site's pages, or has left to earlier runs. That includes what scripts have loaded, and linked files.
func (p *planner) addLoaded(id string) error {
	see := func(e *index.Entry) (err error) {
		switch {
		case p.HasTime(e.Time) && p.Site.Has(e.URL):
		case p.wasLoaded(e):
			return p.readWhenDue(p.want(e, id, e.Time, false))
		case p.mayBeShared(e):
			if len(p.guests) == maxGuests || len(p.guests) > 0 && p.guests[0].Via != e.Via {
				err = p.queueGuests(id)
			}
			p.guests = append(p.guests, *e)
		}
		return err
	}
	m, err := p.Archives(id)(p.ctx)
	if err != nil {
		return err
	}
	needs := slices.SortedFunc(slices.Values(m.Head.GetPosition().GetNeeds()), func(a, b *wire.Need) int { return cmp.Compare(a.Crawl, b.Crawl) })
	for _, need := range needs {
		if len(need.Embeds) > 0 && p.members[need.Crawl] != nil {
			if err := p.index.EachEmbed(p.ctx, p.Archives(need.Crawl), archive.EmbedsOf(need), see); err != nil {
				return err
			}
		}
	}
	view, err := p.index.View(p.ctx, p.Archives(id), m.Size(), nil, p.compute)
	if err != nil {
		return err
	}
	for row, err := range index.Each(view.Rows(p.ctx, index.ByOffset)) {
		if err == nil {
			err = see(new(index.Decode(row.Value)))
		}
		if err != nil {
			return err
		}
	}
	return p.queueGuests(id)
}

// wasLoaded reports whether one of the download's pages has led to a file, or may have. Another site's page may have
// been the first to run a script that they share, so all code and data on the host of such a script count.
func (p *planner) wasLoaded(e *index.Entry) bool {
	isFile := crawl.Entry{Path: e.Hops}.IsLinkedFile() && p.HasTime(e.Time)
	switch {
	case e.IsImported():
		return p.HasTime(e.Time) && p.mayHaveLoaded(e)
	case e.Failure != "", !e.IsEmbed() && !isFile:
		return false
	case p.Site.Has(e.Via), p.leadsOn[digestOf(e.Via)]:
		return true
	}
	return !isFile && !e.IsHTML() && textTypes.MatchString(e.MIME) && p.scriptHosts[hostOf(e.URLKey())]
}

// mayHaveLoaded is wasLoaded for an imported capture, whose Via is the Referer of its request if it has any.
// A browser tells other hosts only the origin of the page.
func (p *planner) mayHaveLoaded(e *index.Entry) bool {
	switch {
	case e.IsHTML() && e.Method == "", e.Status/100 == 3: // A link may have led there.
		return false
	case textTypes.MatchString(e.MIME) && p.scriptHosts[hostOf(e.URLKey())]:
		return true
	case e.Via == "":
		return false
	}
	isOrigin := e.Via == weburl.Origin(e.Via)+"/" && weburl.Origin(e.Via) != weburl.Origin(e.URL)
	return p.Site.Has(e.Via) || p.leadsOn[digestOf(e.Via)] || isOrigin && p.scriptHosts[hostOf(index.URLPrefix(e.Via))]
}
