package robots

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// Parse reads a robots.txt. Lines that it does not understand are ignored.
func Parse(body []byte) *Rules {
	var p parser
	text := strings.TrimPrefix(string(body), "\uFEFF")
	for line := range strings.FieldsFuncSeq(text, func(c rune) bool { return c == '\n' || c == '\r' }) {
		line, _, _ = strings.Cut(line, "#")
		if key, value, ok := strings.Cut(line, ":"); ok {
			p.record(strings.ToLower(strings.Trim(key, " \t")), strings.Trim(value, " \t"))
		}
	}
	if p.ours.named {
		return p.ours.rules()
	}
	return p.everyones.rules()
}

type parser struct {
	ours, everyones audience
	inRules         bool // the next user-agent line begins a new group
	afterDelay      bool // it does so as far as Crawl-delay goes
}

// An audience merges all the groups that name one user agent.
type audience struct {
	named   bool // by any group
	current bool // by the group being read
	delayed bool // since that group's last Crawl-delay, so that the next one is meant for it
	lines   []string
	delay   time.Duration
}

func (p *parser) record(key, value string) {
	switch key {
	case "user-agent":
		p.userAgent(value)
	case "allow":
		p.rule(allowMark, value)
	case "disallow":
		p.rule(disallowMark, value)
	case "crawl-delay":
		p.crawlDelay(value)
	}
}

func (p *parser) audiences() [2]*audience { return [...]*audience{&p.ours, &p.everyones} }

func (p *parser) userAgent(agent string) {
	for _, a := range p.audiences() {
		a.current = a.current && !p.inRules
		a.delayed = a.delayed && !p.inRules && !p.afterDelay
	}
	p.inRules, p.afterDelay = false, false
	if strings.EqualFold(productToken(agent), Token) {
		p.ours.named, p.ours.current, p.ours.delayed = true, true, true
	} else if agent == "*" || strings.HasPrefix(agent, "* ") {
		p.everyones.current, p.everyones.delayed = true, true
	}
}

func (p *parser) rule(mark rune, pattern string) {
	p.inRules = true
	for _, a := range p.audiences() {
		if a.current && pattern != "" {
			a.lines = append(a.lines, string(mark)+canonicalPattern(pattern)+"\n")
		}
	}
}

// crawlDelay does not end the group's list of user agents: section 2.2.4 forbids
// other records to change how the standard ones are read. But a delay is only
// for the agents that are named directly above it.
func (p *parser) crawlDelay(value string) {
	p.afterDelay = true
	seconds, err := strconv.ParseFloat(value, 64)
	for _, a := range p.audiences() {
		if a.delayed && err == nil && seconds > 0 {
			milliseconds := math.Round(min(seconds, maxCrawlDelay.Seconds()) * 1000)
			a.delay = max(a.delay, time.Duration(milliseconds)*time.Millisecond)
		}
	}
}

// productToken drops a version or a comment, as in "fairshare/1.0".
func productToken(agent string) string {
	rest := strings.TrimLeftFunc(agent, func(c rune) bool {
		return 'a' <= c|0x20 && c|0x20 <= 'z' || c == '-' || c == '_'
	})
	return agent[:len(agent)-len(rest)]
}

func canonicalPattern(pattern string) string {
	pattern, anchored := strings.CutSuffix(pattern, "$")
	pieces := strings.Split(pattern, "*")
	for i, piece := range pieces {
		pieces[i] = canonical(piece)
	}
	if pattern = strings.Join(pieces, "*"); anchored {
		pattern += "$"
	}
	return pattern
}

// rules puts the longest pattern first, and allow before disallow among equals.
func (a *audience) rules() *Rules {
	slices.SortFunc(a.lines, func(x, y string) int {
		return cmp.Or(cmp.Compare(len(y), len(x)), strings.Compare(x, y)) // allowMark < disallowMark
	})
	return &Rules{lines: strings.Join(slices.Compact(a.lines), ""), delay: a.delay}
}
