package partition

// A link that may switch what a site keeps under the seed's ids goes with a second visitor, if that is shown the same page as the
// seed's (pipeline/views.go). Otherwise it needs something that only the seed's visitor has, and is asked for last, by that one (lastlinks.go).
// The second visitor then only previews it, so that the pages behind it need not come after a switch.

import (
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/cookies"
	"github.com/harborlight/fairshare/internal/wire"
)

func verdictOf(t *task) cookies.Verdict { return cookies.Verdict(t.item.Details.Get(crawl.Compared)) }

// needsSeedsIDs reports whether a link that may switch is to be saved as its seed's visitor gets it.
func (p *Partition) needsSeedsIDs(t *task) bool {
	switch {
	case t.item.Details.Get(crawl.NeedsIDs) != "", wasTurnedAway(t), verdictOf(t) == cookies.OtherPage:
		return true
	case verdictOf(t).IsOpen(): // A small difference is not worth getting a currency's page in another language.
		return !p.inheritsChoice(t)
	}
	return false
}

// inheritsChoice reports whether links have made a choice for a task's seed's visitor that its own URL does not replace.
func (p *Partition) inheritsChoice(t *task) bool {
	made := p.cookies.For(cookies.ChoicesOf(t.item.Seed), t.host.name)
	if len(made) == 0 {
		return false
	}
	own := cookies.Choices(t.item.URL)
	return len(own.Merged(made)) > len(own)
}

// choosesAnew reports whether a link may switch to anything that its seed's visitor has not chosen already.
func (p *Partition) choosesAnew(t *task) bool {
	if !p.maySwitch(t) {
		return false
	}
	var made cookies.List
	for _, url := range p.wayToIDs(t) {
		made = made.Merged(cookies.Choices(url))
	}
	made = made.Merged(p.cookies.For(cookies.ChoicesOf(t.item.Seed), t.host.name))
	return slices.ContainsFunc(cookies.Choices(t.item.URL), func(c *wire.Cookie) bool { return !made.Has(c) })
}

// goesApart reports whether a request must neither change what the site has noted under the seed's ids, nor suffer from it.
func (p *Partition) goesApart(t *task) bool {
	switch details := t.item.Details; {
	case len(p.cookies.For(cookies.FromSeed(t.item.Seed), t.host.name)) == 0, p.terms.Session.SignsIn(), t.checkKey != 0:
		return false
	case details.Get(crawl.NeedsIDs) != "", wasTurnedAway(t):
		return false
	case details.Get(crawl.Counted) != "":
		return true
	}
	return p.choosesAnew(t) && (!p.needsSeedsIDs(t) || wantsPreview(t))
}

func wantsPreview(t *task) bool {
	details := t.item.Details
	return verdictOf(t) != "" && verdictOf(t) != cookies.Alike && !wasTurnedAway(t) &&
		details.Get(crawl.Previewed)+details.Get(crawl.NeedsIDs)+details.Get(crawl.Counted) == ""
}

// Once maxPreviews links wait, only those of plain pages get one. A trap of previews would never end, since they count for no limit.
const maxPreviews = 32

func (p *Partition) boundPreviews(t *task) {
	if p.lastLinks.waiting >= maxPreviews && wantsPreview(t) && cookies.MaySwitch(t.item.Via) {
		t.item.Details = t.item.Details.With(crawl.Previewed, "no")
	}
}

// isPreview takes a task that is lent.
func isPreview(t *task) bool { return t.item.Details.Get(crawl.Withheld) != "" && wantsPreview(t) }

func (p *Partition) previewed(now time.Time, t *task, result *wire.Result) {
	p.addLinks(t.item.InCharset(result.Charset), result.Links)
	p.keepInnerCookies(now, t, result.Cookies)
	t.item.Details = t.item.Details.With(crawl.Previewed, "1")
	p.queue.putBack(t)
}

// A likeness is a witness that a second visitor has been shown as a seed's is.
type likeness struct {
	seed    uint32
	witness uint64
}

func likenessOf(t *task) likeness {
	return likeness{t.item.Seed, digest(cookies.Witness(t.item.URL, ""))}
}

// chooseWitness takes a task that is being lent, and reports whether its visitors are yet to be compared.
func (p *Partition) chooseWitness(t *task) bool {
	details := &t.item.Details
	witness := details.Get(crawl.Witness)
	switch {
	case verdictOf(t) != "", p.terms.Session.SignsIn() && witness == "":
		return false
	case p.terms.Session.SignsIn(): // A worker has chosen it.
	case details.Get(crawl.Counted) != "" || !slices.ContainsFunc(strings.Fields(details.Get(crawl.Withheld)), cookies.MayHoldState):
		*details = details.With(crawl.Witness, "")
		return false
	case t.host.alike == likenessOf(t): // A page's links to its many languages come together.
		*details = details.WithVerdict(string(cookies.Alike))
		return false
	default:
		witness = cookies.Witness(t.item.URL, t.item.Via)
	}
	if witness == "" {
		return false
	} else if !p.isStillAllowed(witness) {
		*details = details.WithVerdict(string(cookies.Unseen))
		return false
	}
	*details = details.With(crawl.Witness, witness)
	return true
}

// noteChoices takes a task of a plain crawl that is being lent.
func (p *Partition) noteChoices(now time.Time, t *task) {
	if t.item.Details.Get(crawl.Withheld) == "" && p.choosesAnew(t) && p.hasSeedsIDs(now, t) {
		before := p.cookies.Size()
		p.cookies.Add(now, cookies.ChoicesOf(t.item.Seed), t.host.name, cookies.Choices(t.item.URL))
		p.trimCookies(before)
	}
}

// judgeVisitor takes a page's answer. It warns of one that may have been shown otherwise than to a visitor who came straight from the seed.
func (p *Partition) judgeVisitor(t *task, result *wire.Result) {
	if p.terms.Session.SignsIn() || p.spec.SharesCookies() || t.item.IsEmbed() {
		return
	}
	if verdictOf(t) == cookies.Alike && cookies.Witness(t.item.URL, "") != "" {
		t.host.alike = likenessOf(t)
	}
	inDoubt := verdictOf(t).IsOpen()
	if t.item.Details.Get(crawl.Withheld) == "" {
		inDoubt = p.inheritsChoice(t)
	}
	if inDoubt && result.Status/100 == 2 && !slices.Contains(result.Warnings, string(crawl.WarnCookiesForgotten)) {
		result.Warnings = append(result.Warnings, string(crawl.WarnCookiesForgotten))
	}
}

// hasSeedsIDs is false if there are none, or if a task's redirects have brought others in their place.
func (p *Partition) hasSeedsIDs(now time.Time, t *task) bool {
	apart := p.cookiesOf(now, t, true)
	return slices.ContainsFunc(p.cookiesOf(now, t, false).For(now, t.item.URL), func(c *wire.Cookie) bool { return cookies.MayHoldState(c.Name) && !apart.Has(c) })
}
