package robots

import (
	"iter"
	"math"
	"strconv"
	"strings"
	"time"
)

// Parse reads a robots.txt. Lines that it does not understand are ignored.
func Parse(body []byte) *Rules {
	var p parser
	for key, value := range records(body) {
		p.record(key, value)
	}
	if p.ours.named {
		return p.ours.rules()
	}
	return p.everyones.rules()
}

// Sitemaps yields the sitemaps that a robots.txt names, as they are written. They belong to no group.
func Sitemaps(body []byte) iter.Seq[string] {
	return func(yield func(string) bool) {
		for key, value := range records(body) {
			if strings.EqualFold(key, "sitemap") && value != "" && !yield(value) {
				return
			}
		}
	}
}

// records yields the key and the value of each line that has both.
func records(body []byte) iter.Seq2[string, string] {
	return func(yield func(key, value string) bool) {
		text := strings.TrimPrefix(string(body), "\uFEFF")
		for line := range strings.SplitSeq(strings.ReplaceAll(text, "\r", "\n"), "\n") {
			line, _, _ = strings.Cut(line, "#")
			if key, value, ok := strings.Cut(line, ":"); ok && !yield(trimBlanks(key), trimBlanks(value)) {
				return
			}
		}
	}
}

func trimBlanks(text string) string {
	return strings.TrimFunc(text, func(c rune) bool { return c == ' ' || c == '\t' })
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
	lines   []byte
	delay   time.Duration
}

func (p *parser) record(key, value string) {
	is := func(name string) bool { return len(key) == len(name) && strings.EqualFold(key, name) }
	switch {
	case is("user-agent"):
		p.userAgent(value)
	case is("allow"):
		p.rule(allowMark, value)
	case is("disallow"):
		p.rule(disallowMark, value)
	case is("crawl-delay"):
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

func (p *parser) rule(mark byte, pattern string) {
	p.inRules = true
	for _, a := range p.audiences() {
		if a.current && pattern != "" {
			a.lines = append(appendPattern(append(a.lines, mark), pattern), '\n')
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

// appendPattern appends a pattern in its canonical form.
func appendPattern(out []byte, pattern string) []byte {
	pattern, anchored := strings.CutSuffix(pattern, "$")
	if out = append(out, withPlainQuery(string(appendCanonical(make([]byte, 0, 128), pattern, true)))...); anchored {
		out = append(out, '$')
	}
	return out
}

func (a *audience) rules() *Rules { return newRules(string(a.lines), a.delay) }
