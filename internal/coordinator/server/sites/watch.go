package sites

// A site has no watch of its own. It shows and changes the rule that its collection's watch has for the site's pages,
// so that only one place says what counts as a change.

import (
	"errors"
	"net/url"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/site"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/search"
	"github.com/harborlight/fairshare/internal/wire"
)

// maxWatched is the bound of api.Watch.Sites.
const maxWatched = 200

// watchedPart returns the api.SiteWatch.Site for a site's pages: its URL, its folder or its domain.
func watchedPart(s site.Site) string {
	seed, _ := crawl.ParseSeed(s.URL)
	parsed, err := url.Parse(seed)
	if err != nil {
		return seed
	}
	path := parsed.EscapedPath()
	switch folder := path[:strings.LastIndexByte(path, '/')+1]; {
	case s.Scope.Kind == crawl.ScopePage && parsed.RequestURI() != "/":
		return seed
	case s.Scope.Kind == crawl.ScopePrefix && folder != "/":
		return parsed.Scheme + "://" + parsed.Host + folder
	}
	return strings.TrimPrefix(parsed.Host, "www.")
}

func ruleFor(in *wire.CollectionRecord, s site.Site) int {
	if len(in.Watch) < 2 {
		return -1
	}
	part := watchedPart(s)
	return slices.IndexFunc(in.Watch, func(r *wire.WatchRule) bool { return r.Site == part && part != "" })
}

func watchOf(in *wire.CollectionRecord, s site.Site) api.WatchRule {
	if i := ruleFor(in, s); i >= 0 {
		return api.WatchRule{Within: in.Watch[i].Within, Ignore: in.Watch[i].Ignore}
	}
	return api.WatchRule{}
}

// withWatch returns the collection's rules with that for a site, or nil if they stay. A rule that was not sent has
// come along from the site's earlier URL or scope, and replaces none. It compiles patterns.
func withWatch(in *wire.CollectionRecord, s site.Site, w api.WatchRule, sent bool) ([]*wire.WatchRule, error) {
	i, all, empty := ruleFor(in, s), slices.Clone(in.Watch), w.Within == "" && len(w.Ignore) == 0
	if i >= 0 && !sent || i < 0 && empty {
		return nil, nil
	} else if i >= 0 {
		all = slices.Delete(all, i, i+1)
	} else if len(all) == 0 {
		all = []*wire.WatchRule{{}} // the collection's own
	}
	if !empty {
		all = append(all, &wire.WatchRule{Site: watchedPart(s), Within: w.Within, Ignore: w.Ignore})
	}
	if len(all) > 1+maxWatched {
		return nil, httpapi.Invalid("body.watch", "a collection's watch may have rules for %d sites", maxWatched)
	} else if wrong, ok := errors.AsType[*search.ParamError](search.CheckWatch(all)); ok {
		return nil, httpapi.Invalid("body.watch", "%s", wrong.Message)
	}
	return all, nil
}

// putWatch replaces the rules that a collection had when it was read.
func putWatch(state *rules.State, t *rules.Tx, read *wire.CollectionRecord, watch []*wire.WatchRule) error {
	return state.Collections.Edit(t, read.Tenant, read.Name, "", func(record *wire.CollectionRecord) error {
		now := &wire.CollectionRecord{Watch: record.Watch}
		if record.Watch = watch; !proto.Equal(now, &wire.CollectionRecord{Watch: read.Watch}) && !proto.Equal(now, &wire.CollectionRecord{Watch: watch}) {
			return rules.ErrSitesChanged
		}
		return nil
	})
}
