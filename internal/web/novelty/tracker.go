package novelty

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
	"golang.org/x/net/publicsuffix"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// The sizes of a generation in each table. A Tracker takes at most about 3 MiB.
const (
	mostMarks         = 64 << 10
	mostScoreBytes    = 384 << 10
	mostOriginalBytes = 512 << 10

	// A Tracker whose tenant is short of memory has this part of them.
	partOverBudget = 8
)

// A Tracker is one crawl's memory of what its sites have shown. It is not safe for concurrent use.
type Tracker struct {
	marks     markSet // all that has been seen
	scores    scores  // of families, and kinds of link
	originals notes   // see aliases.go; and the trails of pages that have lost links

	host string // the latest
	site uint64 // of that host

	page   page // scratch
	link   address
	shaper shaper
}

// Each use of a table has keys of its own.
const (
	textKey = iota
	numberKey
	dateKey
	undatedKey
	pictureKey
	fileKey
	linkKey
	itemKey
	lastContentKey = itemKey
)

const (
	shapeKey = lastContentKey + 1 + iota
	answersKey
	embedKindKey
	linkKindKey
	leastRunKey
	leastDepthKey
	untriedKey
	laneKey
	spentKey
	stepsKey
	newShapesKey
	sessionsKey
	firstSightKey
	editionKey
	hostKey
	bareHostsKey
	cutKey
	counterKey
	tableKey
	linkedShapeKey
	foldersKey
	scoutsKey
	deadScoutsKey
	previewKey
	wordlessKey
	wordlessDepthKey
	wordlessFilesKey
	trackingKey
)

// New returns a Tracker that goes on from what earlier ones have given to Take, oldest first.
func New(stored [][]byte) *Tracker {
	t := new(Tracker)
	t.SetOverBudget(false)
	for _, data := range stored {
		for _, restore := range []func([]byte){t.marks.restore, t.scores.restore, t.originals.restore} {
			size, n := binary.Uvarint(data)
			if n <= 0 || size > uint64(len(data)-n) {
				break
			}
			restore(data[n : n+int(size)])
			data = data[n+int(size):]
		}
	}
	t.marks.log = nil
	return t
}

// Take returns what a commit has to hold: the changes since the last call, or everything for a checkpoint.
func (t *Tracker) Take(checkpoint bool) (data []byte) {
	end := 0
	for _, part := range [][]byte{t.marks.take(checkpoint), t.scores.take(checkpoint), t.originals.take(checkpoint)} {
		if data = append(binary.AppendUvarint(data, uint64(len(part))), part...); len(part) > 0 {
			end = len(data)
		}
	}
	return data[:end]
}

// Bytes is the memory that the Tracker takes.
func (t *Tracker) Bytes() int64 {
	return int64(t.marks.bytes() + t.scores.bytes() + t.originals.bytes())
}

// SetOverBudget says whether memory is short. The tables shrink as their generations turn.
func (t *Tracker) SetOverBudget(overBudget bool) {
	part := 1
	if overBudget {
		part = partOverBudget
	}
	t.marks.most, t.scores.most, t.originals.most = mostMarks/part, mostScoreBytes/part, mostOriginalBytes/part
}

// A Page is a response that is being saved.
type Page struct {
	Entry     crawl.Entry
	Status    int
	Truncated bool
	Sketch    Sketch
	Rendered  bool // the sketch is of what a browser shows, and the page has been judged by its source before
	Links     crawl.Links

	WithholdsCookies bool // it has set some, and its links will not get them
	MeetsSessions    bool // its site gives out ids, and it has not had those of any other page
}

func (p *Page) isServed() bool { return p.Status/100 == 2 }

// A Verdict says what follows from a page.
type Verdict struct {
	Trail   string      // the detail crawl.Trail for its links
	Links   crawl.Links // those to follow
	Dropped int64       // the others
	Barren  bool

	MayBeTrap bool // no link is lost, but the page is one of many in a row that are new only in their pictures

	SameAnswers int64 // further URLs that are known to have got the same short answer as many others
}

// A page is a Page that is being judged.
type page struct {
	Page
	sketch
	site        uint64
	at, via     address
	parent, own trail
	newMarks    int
	isNarrow    bool // it has few links that its family has not had
	hasNewWords bool
	hasNewLink  bool
	hasNewShape bool
}

// key makes a hash the site's own, so that one site's pages are never stale because of another's.
func (p *page) key(use, hash uint64) uint64 {
	if p.Rendered && use <= lastContentKey { // Nor is a page stale in a browser because of its own source.
		use = ^use
	}
	return mix(p.site+use, hash)
}

// Judge takes a page into account, and decides which of its links to follow.
func (t *Tracker) Judge(saved Page) Verdict {
	p, inherited := &t.page, saved.Entry.Details.Get(crawl.Trail)
	*p = page{Page: saved, site: t.siteOf(saved.Entry), at: p.at, via: p.via, parent: decodeTrail(inherited)}
	defer func() { p.Page, p.sketch = Page{}, sketch{} }()
	switch {
	case !p.decode(saved.Sketch): // A redirect only passes on what it was given.
		return Verdict{Trail: inherited, Links: saved.Links, SameAnswers: t.countSameTarget(p)}
	case p.flags&isFile != 0:
		t.noteAliases(p)
		t.judgeFile(p)
		return Verdict{Links: saved.Links, SameAnswers: t.countSameAnswer(p)}
	}
	p.at.parse([]byte(saved.Entry.URL))
	p.via.parse([]byte(saved.Entry.Via))
	var verdict Verdict
	if !p.Rendered {
		t.noteAliases(p)
	}
	if !p.Rendered || p.MeetsSessions {
		verdict.SameAnswers = t.countSameAnswer(p)
	}
	t.grade(p)
	if p.flags&isUnread == 0 && (p.flags&isShell == 0 || p.own.grade != numbered) { // Those grades are only guesses.
		t.settle(p)
	}
	t.markPreviews(p)
	verdict.MayBeTrap = t.countWordless(p)
	verdict.Links, verdict.Dropped = t.sift(p)
	if !p.Rendered {
		links, dropped := t.scoutTree(p, verdict.Links)
		verdict.Links, verdict.Dropped = links, verdict.Dropped+dropped
	}
	if !p.Rendered && p.flags&isUnread == 0 {
		t.countForLane(p)
	}
	if p.WithholdsCookies {
		p.own.withheld = 1
	}
	verdict.Trail, verdict.Barren = p.own.encode(), p.own.grade == barren
	if verdict.Dropped > 0 && !p.Rendered {
		t.originals.put(p.key(cutKey, xxh3.HashString(saved.Entry.URL)), verdict.Trail)
	}
	return verdict
}

// JudgeAgain is for a page that is read again from the archive. One that has lost links goes by its family's account as before, or its trap would begin anew.
func (t *Tracker) JudgeAgain(saved Page) Verdict {
	p := &t.page
	*p = page{Page: saved, site: t.siteOf(saved.Entry), at: p.at, via: p.via}
	defer func() { p.Page = Page{} }()
	trail, wasCut := t.originals.get(p.key(cutKey, xxh3.HashString(saved.Entry.URL)))
	if !wasCut {
		return Verdict{Trail: saved.Entry.Details.Get(crawl.Trail), Links: saved.Links}
	}
	p.own = decodeTrail(trail)
	p.source = p.own.source
	p.at.parse([]byte(saved.Entry.URL))
	links, _ := t.sift(p)
	links, _ = t.pruneTree(p, links)
	return Verdict{Trail: trail, Links: links}
}

// siteOf goes by the registered domain, since a trap may make up names of hosts. An embed belongs to its page's site.
func (t *Tracker) siteOf(e crawl.Entry) uint64 {
	host := weburl.Host(e.URL)
	if e.IsEmbed() {
		host = weburl.Host(e.Via)
	}
	if host != t.host {
		domain, err := publicsuffix.EffectiveTLDPlusOne(host)
		if err != nil {
			domain = host
		}
		t.host, t.site = host, xxh3.HashString(domain)
	}
	return t.site
}
