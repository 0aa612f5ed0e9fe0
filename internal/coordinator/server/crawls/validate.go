package crawls

import (
	"fmt"
	"regexp/syntax"
	"slices"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/crawl"
)

// This file checks what the tags on package api's types cannot express.

func checkRequest(r api.CrawlRequest) error {
	if err := checkSeeds(r.Seeds, r.SeedList); err != nil {
		return err
	}
	if err := r.Metadata.Check(); err != nil {
		return httpapi.Invalid("body.metadata", "%v", err)
	}
	if err := r.Headers.Check(); err != nil {
		return httpapi.Invalid("body.headers", "%v", err)
	}
	if len(r.Headers) > 0 && (r.SeedList != "" || len(r.Seeds) > crawl.MaxInlineSeeds) {
		return httpapi.Invalid("body.headers", "cannot be used with a seed list, or with more than %d seeds", crawl.MaxInlineSeeds)
	}
	if len(r.Session) > len("null") && (r.SeedList != "" || len(r.Seeds) > crawl.MaxInlineSeeds) {
		return httpapi.Invalid("body.session", "cannot be used with a seed list, or with more than %d seeds", crawl.MaxInlineSeeds)
	}
	return checkScope(r.Scope.Include, r.Scope.Exclude)
}

// CheckScope compiles a scope's patterns, so its caller must pay for the time.
func (*Service) CheckScope(include, exclude []string) error { return checkScope(include, exclude) }

func checkScope(include, exclude []string) error {
	if err := checkPatterns("body.scope.include", include); err != nil {
		return err
	}
	return checkPatterns("body.scope.exclude", exclude)
}

func checkPatch(p api.CrawlPatch) error {
	if err := p.Metadata.Check(); err != nil {
		return httpapi.Invalid("body.metadata", "%v", err)
	}
	return checkPatterns("body.scope.exclude", p.Scope.Exclude)
}

func checkSeeds(seeds []string, list string) error {
	if (len(seeds) == 0) == (list == "") {
		return httpapi.Invalid("body.seeds", "give either seeds or seed_list")
	}
	for i, seed := range seeds {
		if _, err := crawl.ParseSeed(seed); err != nil {
			return httpapi.Invalid(fmt.Sprintf("body.seeds[%d]", i), "%v", err)
		}
	}
	return nil
}

func checkPatterns(location string, patterns []string) error {
	if i, err := crawl.CheckPatterns(patterns); err != nil {
		return httpapi.Invalid(fmt.Sprintf("%s[%d]", location, i), "%v", err)
	}
	for i, pattern := range patterns {
		if parsed, _ := syntax.Parse(pattern, syntax.Perl); asksForNothing(parsed) {
			return httpapi.Invalid(fmt.Sprintf("%s[%d]", location, i), "it matches every URL, since it or one of its alternatives can be empty; if you mean that, write .*")
		}
	}
	return nil
}

// asksForNothing reports whether a pattern matches every text, and does not say so with ".*".
// That is a slip, such as an unset variable or a stray |, and would fail a crawl's whole queue for good.
func asksForNothing(re *syntax.Regexp) bool {
	switch re.Op {
	case syntax.OpEmptyMatch, syntax.OpQuest:
		return true
	case syntax.OpStar:
		return re.Sub[0].Op != syntax.OpAnyCharNotNL && re.Sub[0].Op != syntax.OpAnyChar
	case syntax.OpRepeat:
		return re.Min == 0 || asksForNothing(re.Sub[0])
	case syntax.OpCapture, syntax.OpPlus, syntax.OpAlternate:
		return slices.ContainsFunc(re.Sub, asksForNothing)
	case syntax.OpConcat:
		return asksForNothingInTurn(re.Sub)
	}
	return false
}

// asksForNothingInTurn also sees through ".*" and anchors, as in `(jpg|png|)$` or `^(a|).*$`.
func asksForNothingInTurn(parts []*syntax.Regexp) bool {
	var slip, begins, ends, anything bool
	for _, part := range parts {
		switch {
		case asksForNothing(part):
			slip = true
		case part.Op == syntax.OpBeginText && !ends:
			begins = true
		case part.Op == syntax.OpEndText:
			ends = true
		case part.Op == syntax.OpStar:
			anything = anything || begins && !ends
		default:
			return false
		}
	}
	return slip && (!begins || !ends || anything)
}
