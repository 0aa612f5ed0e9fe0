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
}

// An audience merges all the groups that name one user agent.
type audience struct {
	named   bool // by any group
	current bool // by the group being read
	lines   []string
	delay   time.Duration
}

func (p *parser) record(key, value string) {
	switch key {
	case "user-agent":
		if p.inRules {
			p.ours.current, p.everyones.current, p.inRules = false, false, false
		}
		if strings.EqualFold(productToken(value), Token) {
			p.ours.named, p.ours.current = true, true
		} else if value == "*" || strings.HasPrefix(value, "* ") {
			p.everyones.current = true
		}
	case "allow":
		p.rule(allowMark, value)
	case "disallow":
		p.rule(disallowMark, value)
	case "crawl-delay":
		// This does not end the list of user agents: section 2.2.4 forbids
		// other records to change how the standard ones are read.
		if seconds, err := strconv.ParseFloat(value, 64); err == nil && seconds > 0 {
			delay := time.Duration(math.Round(min(seconds, maxCrawlDelay.Seconds())*1000)) * time.Millisecond
			if a := p.reader(); a != nil {
				a.delay = max(a.delay, delay)
			}
		}
	}
}

func (p *parser) rule(mark rune, pattern string) {
	p.inRules = true
	if a := p.reader(); a != nil && pattern != "" {
		a.lines = append(a.lines, string(mark)+canonicalPattern(pattern)+"\n")
	}
}

// reader returns whom the current group addresses, or nil if only others. Once
// we are named, what everyone is told no longer matters.
func (p *parser) reader() *audience {
	switch {
	case p.ours.current:
		return &p.ours
	case p.everyones.current:
		return &p.everyones
	}
	return nil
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
