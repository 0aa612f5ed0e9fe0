package crawl

import "time"

// Spec is a crawl request with every default filled in.
type Spec struct {
	Name       string     `json:"name"`
	Seeds      []string   `json:"seeds"`
	Weight     int        `json:"weight"`
	Scope      ScopeRules `json:"scope"`
	Limits     Limits     `json:"limits"`
	Politeness Politeness `json:"politeness"`
}

// ScopeRules say which URLs belong to a crawl. Exclude wins over the rest.
type ScopeRules struct {
	Kind     string   `json:"kind"`
	Include  []string `json:"include"`
	Exclude  []string `json:"exclude"`
	MaxDepth int      `json:"max_depth"`
	Embeds   bool     `json:"embeds"`
}

// The values of ScopeRules.Kind.
const (
	ScopePage   = "page"
	ScopePrefix = "prefix"
	ScopeHost   = "host"
	ScopeDomain = "domain"
	ScopeAny    = "any"
)

// Limits bound a crawl. Nil means no limit.
type Limits struct {
	MaxPages       *int64 `json:"max_pages"`
	MaxFrontier    *int64 `json:"max_frontier"`
	MaxSlots       *int   `json:"max_slots"`
	FetchTimeoutMS int64  `json:"fetch_timeout_ms"`
	MaxBodyBytes   int64  `json:"max_body_bytes"`
}

// FetchTimeout is how long one fetch may last, body included.
func (l Limits) FetchTimeout() time.Duration {
	return time.Duration(l.FetchTimeoutMS) * time.Millisecond
}

// Politeness is the most that a crawl asks of any one host name.
type Politeness struct {
	DelayMS     int64  `json:"delay_ms"`
	Connections int    `json:"connections"`
	Robots      string `json:"robots"`
}

// The values of Politeness.Robots.
const (
	RobotsObey   = "obey"
	RobotsIgnore = "ignore"
)

// Delay is the rest between the end of a response and a connection's next request.
func (p Politeness) Delay() time.Duration { return time.Duration(p.DelayMS) * time.Millisecond }

// DefaultSpec returns what a request gets for the fields that it leaves out.
func DefaultSpec() Spec {
	return Spec{
		Weight:     1,
		Scope:      ScopeRules{Kind: ScopeHost, Include: []string{}, Exclude: []string{}, MaxDepth: 20, Embeds: true},
		Limits:     Limits{FetchTimeoutMS: 60_000, MaxBodyBytes: 1 << 30},
		Politeness: Politeness{DelayMS: 1000, Connections: 1, Robots: RobotsObey},
	}
}
