package server

import (
	"context"
	"encoding/json"
	"fmt"
	"regexp/syntax"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/crawl"
)

// This file checks what the tags on package api's types cannot express.

func checkRequest(r api.CrawlRequest) error {
	if err := checkSeeds(r.Seeds, r.SeedList); err != nil {
		return err
	}
	if err := r.Metadata.Check(); err != nil {
		return invalid("body.metadata", "%v", err)
	}
	if err := r.Headers.Check(); err != nil {
		return invalid("body.headers", "%v", err)
	}
	if len(r.Headers) > 0 && (r.SeedList != "" || len(r.Seeds) > crawl.MaxInlineSeeds) {
		return invalid("body.headers", "cannot be used with a seed list, or with more than %d seeds", crawl.MaxInlineSeeds)
	}
	if len(r.Session) > len("null") && (r.SeedList != "" || len(r.Seeds) > crawl.MaxInlineSeeds) {
		return invalid("body.session", "cannot be used with a seed list, or with more than %d seeds", crawl.MaxInlineSeeds)
	}
	if err := checkPatterns("body.scope.include", r.Scope.Include); err != nil {
		return err
	}
	return checkPatterns("body.scope.exclude", r.Scope.Exclude)
}

func checkPatch(p api.CrawlPatch) error {
	if err := p.Metadata.Check(); err != nil {
		return invalid("body.metadata", "%v", err)
	}
	return checkPatterns("body.scope.exclude", p.Scope.Exclude)
}

func checkSeeds(seeds []string, list string) error {
	if (len(seeds) == 0) == (list == "") {
		return invalid("body.seeds", "give either seeds or seed_list")
	}
	for i, seed := range seeds {
		if _, err := crawl.ParseSeed(seed); err != nil {
			return invalid(fmt.Sprintf("body.seeds[%d]", i), "%v", err)
		}
	}
	return nil
}

func checkPatterns(location string, patterns []string) error {
	if i, err := crawl.CheckPatterns(patterns); err != nil {
		return invalid(fmt.Sprintf("%s[%d]", location, i), "%v", err)
	}
	for i, pattern := range patterns {
		if parsed, _ := syntax.Parse(pattern, syntax.Perl); asksForNothing(parsed) {
			return invalid(fmt.Sprintf("%s[%d]", location, i), "it matches every URL, since it or one of its alternatives can be empty; if you mean that, write .*")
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

// runCheck runs a check whose cost depends on the request. A tenant's checks
// run one at a time, and it pays for their time, whether they pass or not.
func (s *Server) runCheck(ctx context.Context, caller Caller, check func() error) error {
	// The rest of the call needs time too. Otherwise a tenant with a long line would get 503s, and perhaps their crawls as well.
	ctx, cancel := context.WithTimeout(ctx, callTimeout/2)
	defer cancel()
	return s.runCharged(ctx, caller, checks, check)
}

// runCharged does some work once its tenant has paid for the earlier work of that kind, and charges for its time.
func (s *Server) runCharged(ctx context.Context, caller Caller, kind callKind, work func() error) error {
	if caller.Operator {
		return work()
	}
	limiter := s.limiters.of(caller.Tenant, kind)
	if err := limiter.enter(ctx); err != nil {
		return err
	}
	defer limiter.leave()
	began := time.Now()
	err := work()
	limiter.charge(int(time.Since(began) / timePerCall))
	return err
}

// unmarshalAsValidated decodes a body so that a handler gets exactly what was
// validated. Huma validates a generic decoding, and then decodes the bytes again
// into a struct, where encoding/json merges repeated keys and ignores their case.
// {"weight": 1, "Weight": -1} would pass as 1, and arrive as -1.
func unmarshalAsValidated(data []byte, v any) error {
	if err := checkShape(data); err != nil {
		return err
	}
	if generic, ok := v.(*any); ok {
		if err := json.Unmarshal(data, generic); err != nil {
			return err
		}
		return checkKeys(*generic)
	}
	var generic any
	if err := json.Unmarshal(data, &generic); err != nil {
		return err
	}
	plain, err := json.Marshal(generic)
	if err != nil {
		return err
	}
	return json.Unmarshal(plain, v)
}

// checkKeys refuses keys that could be mistaken for ours, which are all in lower-case ASCII.
func checkKeys(value any) error {
	object, _ := value.(map[string]any)
	for key, member := range object {
		if strings.ContainsFunc(key, func(r rune) bool { return r > '~' || 'A' <= r && r <= 'Z' }) {
			return fmt.Errorf("unexpected property %.100q", key)
		}
		if key == "headers" || key == "session" {
			continue // Its keys are not ours, and no schema has vouched for it.
		}
		if err := checkKeys(member); err != nil {
			return err
		}
	}
	return nil
}
