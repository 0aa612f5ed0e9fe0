package public

// This file decides which capture a link means, unless its timestamp is exact. A URL never gets the body of another: what
// is found has the same URL, or another spelling of it (index.SamePage). standin.go has the two exceptions, both for embeds.

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// choose returns the nearest good capture. If the nearest of all is cut short, an error that may pass, or an embed's error that a later run
// has made up for, a better one takes its place. A page's 404 stays, since that is what its site had. So does a capture that is blocked.
func (r *request) choose(ctx context.Context, wanted *index.Entry, at time.Time, filter collection.Filter) (*collection.Capture, error) {
	c, err := r.nearest(ctx, wanted, at, filter)
	if err == nil && c.IsImported() && !r.blocks.coversEntry(&c.Entry) {
		c, err = r.improveImported(ctx, wanted, at, c, filter)
	}
	if err != nil || r.blocks.coversEntry(&c.Entry) {
		return c, err
	} else if mended, found, err := r.captures.Mended(ctx, c, r.wantsEmbed(), filter); err != nil || found {
		return &mended, err
	} else if !c.NeedsRetry() {
		return r.behindNotice(ctx, c, filter)
	}
	better, found, err := r.captures.Nearest(ctx, wanted.ReplayURL(), at, func(other *collection.Capture) (bool, error) {
		keep, err := filter(other)
		return keep && !other.NeedsRetry() && other.StandsFor(&c.Entry), err
	})
	if err != nil {
		return nil, err
	} else if found {
		c = &better
	}
	return r.behindNotice(ctx, c, filter)
}

// nearest prefers the very URL to its other spellings, such as that with www., since one of those may redirect to another.
func (r *request) nearest(ctx context.Context, wanted *index.Entry, at time.Time, filter collection.Filter) (*collection.Capture, error) {
	url, name := wanted.ReplayURL(), wanted.Name()
	filter = ofPage(wanted.URL, filter)
	// Each search that finds nothing has seen all the spellings, and so knows how good the best of them is.
	for worst := 0; worst <= unlike; {
		next := unlike + 1
		c, found, err := r.captures.Nearest(ctx, url, at, func(c *collection.Capture) (bool, error) {
			keep, err := filter(c)
			if d := difference(c, name); keep && d > worst {
				keep, next = false, min(next, d)
			}
			return keep, err
		})
		if worst = next; err != nil {
			return nil, err
		} else if found {
			return &c, r.checkRecords(ctx, ranOnlyAt(at, c.Time))
		}
	}
	return nil, cmp.Or[error](r.checkRecords(ctx, anyCrawl), errNotArchived)
}

// ofPage keeps other pages out of a filter that only share a URL's key. A link names a POST by the URL that pywb gives it.
func ofPage(url string, filter collection.Filter) collection.Filter {
	page := index.PageOf(url)
	return func(c *collection.Capture) (bool, error) {
		keep, err := filter(c)
		return keep && (c.URL == url || index.PageOf(c.URL) == page || c.Method != "" && index.PageOf(c.ReplayURL()) == page), err
	}
}

// unlike is the greatest difference.
const unlike = 4

// difference says how ill a capture fits a request's name. Another spelling's redirect may lead back to that, and its error may be its own.
func difference(c *collection.Capture, name string) (d int) {
	own := c.Name()
	if own == name {
		return 0
	}
	if pathAndQuery(own) != pathAndQuery(name) {
		d += 2
	}
	if c.Status/100 != 2 {
		d++
	}
	return 1 + d
}

func pathAndQuery(name string) string {
	path, query, _ := strings.Cut(weburl.RequestURI(name), "?")
	return strings.TrimSuffix(path, "/") + "?" + query
}

// inLanguage improves on what was chosen for a script. If the same visit has saved an answer in the request's language, it returns that.
func (r *request) inLanguage(ctx context.Context, wanted *index.Entry, at time.Time, chosen *collection.Capture) (*collection.Capture, error) {
	asked := languagesOf(r.Header)
	if len(asked) == 0 {
		return chosen, nil
	}
	// rank is that of the language among those asked for. After all of them come their relatives, as fr is of fr-CA.
	rank := func(c *collection.Capture) int {
		own := crawl.LanguageOf(c.BodyDigest)
		if i := slices.Index(asked, own); i >= 0 {
			return 2 * i
		} else if i := slices.IndexFunc(asked, func(other string) bool { return primary(other) == primary(own) }); i >= 0 {
			return 2*i + 1
		}
		return 2 * len(asked)
	}
	key, seen, isOwn := index.URLPrefix(wanted.URL), 0, ofPage(wanted.URL, r.exists)
	best := chosen
	for c, err := range r.captures.Scan(ctx, key+stampOf(chosen.Time.Add(-sameVisit)), key+stampOf(chosen.Time.Add(sameVisit)), false) {
		if seen++; err != nil || seen > maxSimilar {
			return best, err
		} else if exists, err := isOwn(&c); err != nil {
			return nil, err
		} else if !exists || rank(&c) == 2*len(asked) {
			continue
		}
		if cmp.Or(rank(&c)-rank(best), int(best.Worth()-c.Worth()), cmp.Compare(secondsApart(c.Time, at), secondsApart(best.Time, at))) < 0 {
			best = &c
		}
	}
	return best, nil
}

// languagesOf puts Accept-Language last, since a browser sends that whatever the script has asked for.
func languagesOf(header http.Header) (languages []string) {
	const usual = "Accept-Language"
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(header)), func(name string) bool { return name == usual })
	for _, name := range append(names, usual) {
		if language := crawl.LanguageAskedFor(name + ": " + header.Get(name)); language != "" {
			languages = append(languages, language)
		}
	}
	return languages
}

func primary(language string) string { return language[:strings.IndexAny(language+"-", "-_")] }

// offerSimilar returns the answer for a URL that has no capture. If a URL that looks alike has one, the answer links to that.
func (r *request) offerSimilar(ctx context.Context, l link) error {
	isOther := func(c *collection.Capture) (bool, error) {
		exists, err := r.exists(c)
		return exists && c.Method == "" && !index.SamePage(c.URL, l.url), err
	}
	c, found, err := r.captures.Nearest(ctx, l.url, l.time(), isOther)
	if err == nil && !found {
		c, found, err = r.captures.Namesake(ctx, l.url, l.time(), isOther)
	}
	if !found {
		return cmp.Or[error](err, errNotArchived)
	} else if blocked, err := r.isBlocked(r.blocks, &c); blocked {
		return cmp.Or[error](err, errBlocked)
	}
	return r.offer(&c, c.URL, "This collection has no capture of that very address. It has one of a similar address, which may be another page.")
}

func (r *request) offer(c *collection.Capture, url, detail string) *problem {
	if !r.forViewer { // That rewrites links itself.
		url = r.path() + "/" + stampOf(c.Time) + "/" + inLink(url)
	}
	return &problem{status: http.StatusNotFound, Title: errNotArchived.Title, Similar: url, Detail: detail}
}
