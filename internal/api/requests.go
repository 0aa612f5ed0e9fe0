package api

import (
	"encoding/json"
	"fmt"
	"reflect"
	"regexp/syntax"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/weburl"
)

// Every field of a request is a pointer, a slice or a Nullable, so that a zero
// that was sent (no delay, no depth, no embeds) differs from a field left out.
// Creating and changing are then one operation: laying the fields that were sent
// over the defaults, or over what is there.

// CrawlRequest asks for a new crawl.
type CrawlRequest struct {
	Name       *string           `json:"name,omitzero" maxLength:"1000"`
	Seeds      []string          `json:"seeds" minItems:"1" nullable:"false" doc:"Absolute http or https URLs." example:"[\"http://news.test/\"]"`
	Weight     *int              `json:"weight,omitzero" minimum:"1" maximum:"1000" doc:"Its claim on busy slots, against other crawls. Default 1."`
	Scope      ScopeRequest      `json:"scope,omitzero"`
	Limits     LimitsRequest     `json:"limits,omitzero"`
	Politeness PolitenessRequest `json:"politeness,omitzero"`
}

// CrawlPatch changes a crawl, also while it runs. What it leaves out stays.
type CrawlPatch struct {
	Name       *string           `json:"name,omitzero" maxLength:"1000"`
	Weight     *int              `json:"weight,omitzero" minimum:"1" maximum:"1000"`
	Scope      ScopePatch        `json:"scope,omitzero"`
	Limits     LimitsRequest     `json:"limits,omitzero"`
	Politeness PolitenessRequest `json:"politeness,omitzero"`
}

// ScopeRequest sets crawl.ScopeRules.
type ScopeRequest struct {
	Kind     *string  `json:"kind,omitzero" enum:"page,prefix,host,domain,any" nullable:"false" doc:"Default host."`
	Include  []string `json:"include,omitzero" maxItems:"1000" doc:"RE2 patterns, searched in the whole URL, that widen the scope."`
	Exclude  []string `json:"exclude,omitzero" maxItems:"1000" doc:"RE2 patterns that narrow the scope. They win over the rest."`
	MaxDepth *int     `json:"max_depth,omitzero" minimum:"0" maximum:"1000000000" doc:"Links away from a seed. Default 20."`
	Embeds   *bool    `json:"embeds,omitzero" doc:"Fetch images, styles and scripts from any host. Default true."`
}

// ScopePatch is the part of a scope that can change.
type ScopePatch struct {
	Exclude []string `json:"exclude,omitzero" maxItems:"1000" doc:"Replaces the list. Queued URLs that it excludes count as failed."`
}

// LimitsRequest sets crawl.Limits.
type LimitsRequest struct {
	MaxPages       Nullable[int64] `json:"max_pages,omitzero" minimum:"1" maximum:"1e15" doc:"Finish with exactly this many saved. Null: no limit."`
	MaxFrontier    Nullable[int64] `json:"max_frontier,omitzero" minimum:"1" maximum:"1e15" doc:"Pause when more URLs are pending. Null: no limit."`
	MaxSlots       Nullable[int]   `json:"max_slots,omitzero" minimum:"1" maximum:"1000000000" doc:"Requests open at once. Null: no limit."`
	FetchTimeoutMS *int64          `json:"fetch_timeout_ms,omitzero" minimum:"1" maximum:"86400000" doc:"Default 60,000."`
	MaxBodyBytes   *int64          `json:"max_body_bytes,omitzero" minimum:"1" maximum:"1099511627776" doc:"Default 1 GiB."`
}

// PolitenessRequest sets crawl.Politeness.
type PolitenessRequest struct {
	DelayMS     *int64  `json:"delay_ms,omitzero" minimum:"0" maximum:"86400000" doc:"The rest after each response. Default 1,000."`
	Connections *int    `json:"connections,omitzero" minimum:"1" maximum:"64" doc:"Requests open to one host. Default 1."`
	Robots      *string `json:"robots,omitzero" enum:"obey,ignore" nullable:"false" doc:"Default obey."`
}

// TenantRequest asks for a new tenant.
type TenantRequest struct {
	Name string `json:"name" maxLength:"128" pattern:"^[^./\\x00-\\x20\\x7f][^/\\x00-\\x1f\\x7f]*$" patternDescription:"a name without slashes that starts with neither a dot nor a space" example:"city-library"`
	TenantPatch
}

// TenantPatch sets TenantLimits. Null removes a bound.
type TenantPatch struct {
	MaxRunning      Nullable[int]   `json:"max_running,omitzero" minimum:"0" maximum:"1000000000" doc:"Further crawls are queued."`
	MaxQueued       Nullable[int]   `json:"max_queued,omitzero" minimum:"0" maximum:"1000000000" doc:"Further crawls are refused."`
	MaxWeight       Nullable[int]   `json:"max_weight,omitzero" minimum:"1" maximum:"1000"`
	MinDelayMS      Nullable[int64] `json:"min_delay_ms,omitzero" minimum:"0" maximum:"86400000"`
	MaxConnections  Nullable[int]   `json:"max_connections,omitzero" minimum:"1" maximum:"64"`
	MayIgnoreRobots *bool           `json:"may_ignore_robots,omitzero" doc:"Default true."`
}

// HostRequest sets a HostPolicy.
type HostRequest struct {
	DelayMS     int64 `json:"delay_ms" minimum:"0" maximum:"86400000"`
	Connections int   `json:"connections" minimum:"1" maximum:"64"`
}

// spec checks what a schema cannot, and fills in the defaults.
func (r CrawlRequest) spec() (crawl.Spec, error) {
	if err := checkSeeds(r.Seeds); err != nil {
		return crawl.Spec{}, err
	}
	if err := checkPatterns("body.scope.include", r.Scope.Include); err != nil {
		return crawl.Spec{}, err
	}
	patch := CrawlPatch{r.Name, r.Weight, ScopePatch{r.Scope.Exclude}, r.Limits, r.Politeness}
	if err := patch.check(); err != nil {
		return crawl.Spec{}, err
	}
	spec := crawl.DefaultSpec()
	spec.Seeds = r.Seeds
	if r.Scope.Include != nil {
		spec.Scope.Include = r.Scope.Include
	}
	overlay(&spec.Scope.Kind, r.Scope.Kind)
	overlay(&spec.Scope.MaxDepth, r.Scope.MaxDepth)
	overlay(&spec.Scope.Embeds, r.Scope.Embeds)
	patch.applyTo(&spec)
	return spec, nil
}

func (p CrawlPatch) check() error { return checkPatterns("body.scope.exclude", p.Scope.Exclude) }

func (p CrawlPatch) applyTo(spec *crawl.Spec) {
	overlay(&spec.Name, p.Name)
	overlay(&spec.Weight, p.Weight)
	if p.Scope.Exclude != nil {
		spec.Scope.Exclude = p.Scope.Exclude
	}
	p.Limits.MaxPages.applyTo(&spec.Limits.MaxPages)
	p.Limits.MaxFrontier.applyTo(&spec.Limits.MaxFrontier)
	p.Limits.MaxSlots.applyTo(&spec.Limits.MaxSlots)
	overlay(&spec.Limits.FetchTimeoutMS, p.Limits.FetchTimeoutMS)
	overlay(&spec.Limits.MaxBodyBytes, p.Limits.MaxBodyBytes)
	overlay(&spec.Politeness.DelayMS, p.Politeness.DelayMS)
	overlay(&spec.Politeness.Connections, p.Politeness.Connections)
	overlay(&spec.Politeness.Robots, p.Politeness.Robots)
}

func (p TenantPatch) applyTo(limits *TenantLimits) {
	p.MaxRunning.applyTo(&limits.MaxRunning)
	p.MaxQueued.applyTo(&limits.MaxQueued)
	p.MaxWeight.applyTo(&limits.MaxWeight)
	p.MinDelayMS.applyTo(&limits.MinDelayMS)
	p.MaxConnections.applyTo(&limits.MaxConnections)
	overlay(&limits.MayIgnoreRobots, p.MayIgnoreRobots)
}

func overlay[T any](field, sent *T) {
	if sent != nil {
		*field = *sent
	}
}

func checkSeeds(seeds []string) error {
	for i, seed := range seeds {
		url, err := weburl.Normalize(seed)
		if err != nil {
			return Invalid(fmt.Sprintf("body.seeds[%d]", i),
				"%.100q is not an absolute http or https URL, like https://example.org/", seed)
		}
		if len(url) > crawl.MaxURLBytes {
			return Invalid(fmt.Sprintf("body.seeds[%d]", i), "longer than %d bytes", crawl.MaxURLBytes)
		}
	}
	return nil
}

// A list of patterns is run against every link on a worker that other crawls
// share, and a few bytes like x{1000} compile to a large program. So the bound
// is on the programs, and the one on text only keeps this check itself cheap.
const (
	maxPatternBytes        = 4096
	maxPatternInstructions = 50_000
)

func checkPatterns(location string, patterns []string) (err error) {
	room := maxPatternInstructions
	for i, pattern := range patterns {
		if room, err = checkPattern(fmt.Sprintf("%s[%d]", location, i), pattern, room); err != nil {
			return err
		}
	}
	return nil
}

// checkPattern returns what a pattern leaves of the room for instructions.
func checkPattern(location, pattern string, room int) (int, error) {
	if len(pattern) > maxPatternBytes {
		return 0, Invalid(location, "longer than %d bytes", maxPatternBytes)
	}
	parsed, err := syntax.Parse(pattern, syntax.Perl)
	if err != nil {
		return 0, Invalid(location, "%v", err)
	}
	if leastInstructions(parsed) <= room {
		program, err := syntax.Compile(parsed.Simplify())
		if err != nil {
			return 0, Invalid(location, "%v", err)
		}
		if len(program.Inst) <= room {
			return room - len(program.Inst), nil
		}
	}
	return 0, Invalid(location, "the patterns are too complex; use fewer, or smaller repeat counts")
}

// leastInstructions spares compiling what is far too large: 4 KB of repeats can
// take hundreds of megabytes.
func leastInstructions(re *syntax.Regexp) int {
	n := 0
	for _, sub := range re.Sub {
		n += leastInstructions(sub)
	}
	switch re.Op {
	case syntax.OpLiteral:
		return len(re.Rune)
	case syntax.OpRepeat:
		return n * max(re.Min, re.Max)
	}
	return max(n, 1)
}

// Nullable is a number for which null ("no limit") differs from being left out.
type Nullable[T int | int64] struct {
	Sent  bool
	Value *T
}

// Schema implements huma.SchemaProvider.
func (Nullable[T]) Schema(r huma.Registry) *huma.Schema {
	return r.Schema(reflect.TypeFor[*T](), false, "")
}

// MarshalJSON implements json.Marshaler.
func (n Nullable[T]) MarshalJSON() ([]byte, error) { return json.Marshal(n.Value) }

// UnmarshalJSON implements json.Unmarshaler.
func (n *Nullable[T]) UnmarshalJSON(data []byte) error {
	n.Sent = true
	return json.Unmarshal(data, &n.Value)
}

func (n Nullable[T]) applyTo(field **T) {
	if n.Sent {
		*field = n.Value
	}
}

// unmarshalAsValidated decodes a body so that a handler gets exactly what was
// validated. Huma validates a generic decoding, and then decodes the bytes again
// into a struct, where encoding/json merges repeated keys and ignores their case.
// {"weight": 1, "Weight": -1} would pass as 1, and arrive as -1.
func unmarshalAsValidated(data []byte, v any) error {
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
		if err := checkKeys(member); err != nil {
			return err
		}
	}
	return nil
}
