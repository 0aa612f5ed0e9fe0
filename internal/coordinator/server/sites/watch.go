package sites

// A site has no watch of its own. It shows and changes the rule that its collection's watch has for the site's pages,
// so that only one place says what counts as a change. Several sites can have the same pages, and so the same rule.
// Therefore a rule is replaced only through a site that already shows it.

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/crawl/site"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/search"
	"github.com/harborlight/fairshare/internal/wire"
)

// These are the bounds of api.Watch.Sites and of api.WatchRule.Ignore.
const maxWatched, maxPatterns = 200, 50

// A watchEdit is a collection's watch while sites change it.
type watchEdit struct {
	read *wire.CollectionRecord
	all  []*wire.WatchRule
}

func editWatch(in *wire.CollectionRecord) *watchEdit { return &watchEdit{in, in.Watch} }

func (e *watchEdit) find(pages site.Pages) int {
	return slices.IndexFunc(e.all, func(r *wire.WatchRule) bool { return site.PagesOf(r) == pages && r.Site != "" })
}

func (e *watchEdit) ruleOf(pages site.Pages) api.WatchRule {
	if i := e.find(pages); i >= 0 {
		return api.WatchRule{Within: e.all[i].Within, Ignore: e.all[i].Ignore}
	}
	return api.WatchRule{}
}

func isSame(a, b api.WatchRule) bool { return a.Within == b.Within && slices.Equal(a.Ignore, b.Ignore) }

// replace takes the rule out if the new one is empty.
func (e *watchEdit) replace(pages site.Pages, w api.WatchRule) {
	if isSame(e.ruleOf(pages), w) {
		return
	}
	i := e.find(pages)
	if e.all = slices.Clone(e.all); i >= 0 {
		e.all = slices.Delete(e.all, i, i+1)
	} else if len(e.all) == 0 {
		e.all = []*wire.WatchRule{{}} // the collection's own
	}
	if !isSame(w, api.WatchRule{}) {
		e.all = append(e.all, pages.Rule(w.Within, w.Ignore))
	}
}

// add keeps all that the pages' rule has.
func (e *watchEdit) add(pages site.Pages, w api.WatchRule) error {
	sum := e.ruleOf(pages)
	if sum.Within = cmp.Or(sum.Within, w.Within); w.Within != "" && w.Within != sum.Within {
		return fmt.Errorf("%w: the collection's rule for %.200s already counts only the text within %q, and other sites may rely on that; "+
			"leave the selector out for now, and then set it on the site", ledger.ErrConflict, pages.Site, sum.Within)
	}
	for _, pattern := range w.Ignore {
		if !slices.Contains(sum.Ignore, pattern) {
			sum.Ignore = append(slices.Clip(sum.Ignore), pattern)
		}
	}
	if len(sum.Ignore) > maxPatterns {
		return fmt.Errorf("%w: the collection's rule for %.200s would have over %d patterns", ledger.ErrConflict, pages.Site, maxPatterns)
	}
	e.replace(pages, sum)
	return nil
}

// change follows a site from some pages to others, which may be the same. A new site comes from the zero Pages.
// If no rule is sent, the site takes its own along, unless the pages have one.
func (e *watchEdit) change(from, to site.Pages, sent *api.WatchRule) error {
	switch {
	case from == to && sent != nil:
		e.replace(to, *sent)
		return nil
	case from == to, sent == nil && e.find(to) >= 0:
		return nil
	}
	w := *cmp.Or(sent, new(e.ruleOf(from)))
	if from.Exact { // It was that site's alone, and would hide the new rule from the page.
		e.replace(from, api.WatchRule{})
	}
	return e.add(to, w)
}

func (e *watchEdit) isChanged() bool { return !slices.Equal(e.all, e.read.Watch) }

// check compiles patterns, so it must not be called within a transaction.
func (e *watchEdit) check(field string) error {
	if !e.isChanged() {
		return nil
	} else if len(e.all) > 1+maxWatched {
		return httpapi.Invalid(field, "a collection's watch may have rules for %d sites", maxWatched)
	} else if wrong, ok := errors.AsType[*search.ParamError](search.CheckWatch(e.all)); ok {
		return httpapi.Invalid(field, "%s", wrong.Message)
	}
	return nil
}

// put fails with rules.ErrSitesChanged if someone else has changed the watch since it was read.
func (e *watchEdit) put(state *rules.State, t *rules.Tx) error {
	if !e.isChanged() {
		return nil
	}
	return state.Collections.ReplaceWatch(t, e.read, e.all)
}
