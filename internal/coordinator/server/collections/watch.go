package collections

import (
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/crawl/site"
	"github.com/harborlight/fairshare/internal/search"
	"github.com/harborlight/fairshare/internal/wire"
)

// checkWatch compiles patterns, so it must not be called within a transaction. The watch may be nil.
func (s *Service) checkWatch(ctx context.Context, caller httpapi.Caller, w *api.Watch) error {
	if w == nil {
		return nil
	}
	err := s.cfg.Limiters.RunCheck(ctx, caller, func() error { return search.CheckWatch(rulesOf(*w)) })
	if wrong, ok := errors.AsType[*search.ParamError](err); ok {
		return httpapi.Invalid("body."+wrong.Name, "%s", wrong.Message)
	}
	return err
}

func rulesOf(w api.Watch) []*wire.WatchRule {
	rules := []*wire.WatchRule{{Within: w.Within, Ignore: w.Ignore}}
	for _, s := range w.Sites {
		rules = append(rules, site.Pages{Site: s.Site, Exact: s.Match == api.MatchExact}.Rule(s.Within, s.Ignore))
	}
	return rules
}

func watchOf(rules []*wire.WatchRule) (w api.Watch) {
	for i, r := range rules {
		if i == 0 {
			w.Within, w.Ignore = r.Within, r.Ignore
			continue
		}
		s := api.SiteWatch{Site: r.Site, Within: r.Within, Ignore: r.Ignore}
		if r.Match == wire.WatchRule_EXACT {
			s.Match = api.MatchExact
		}
		w.Sites = append(w.Sites, s)
	}
	return w
}

func isWatch(rules []*wire.WatchRule, w api.Watch) bool {
	return slices.EqualFunc(rulesOf(watchOf(rules)), rulesOf(w), func(a, b *wire.WatchRule) bool { return proto.Equal(a, b) })
}
