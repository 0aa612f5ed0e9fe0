package search

// This file has a collection's settings for which text counts as a change.

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"regexp"
	"regexp/syntax"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/web/pagetext"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// All of a collection's settings, and all of its patterns, may have so many bytes.
	mostWatchBytes, mostPatternBytes = 64 << 10, 16 << 10
	// The programs of one list of patterns, and of all lists, may have so many instructions. A line costs a step for each, and each of its bytes.
	mostInstructions, mostInAll = 4000, 40_000
	// lineStart is how much of a line the patterns are shown.
	lineStart = 2000
)

// A watch is such settings, ready for use. It never changes.
type watch struct {
	id    watchKey
	own   rule
	sites []index.Site
	rules []*rule // one for each site

	hasPages bool // Some site is one page.
}

type watchKey [sha256.Size]byte

// A rule says which text of one page counts. The zero value takes all.
type rule struct {
	within *pagetext.Part // or nil
	ignore []*regexp.Regexp
}

// CheckWatch fails with a *ParamError, whose name is the path of a field of api.Watch.
func CheckWatch(rules []*wire.WatchRule) error {
	_, err := parseWatch(rules)
	return err
}

func (e Engine) watchOf(rules []*wire.WatchRule) (*watch, error) {
	var text []byte
	for _, r := range rules {
		text = fmt.Appendf(text, "%q %d %q %q", r.Site, r.Match, r.Within, r.Ignore)
	}
	id := watchKey(sha256.Sum256(text))
	if w, known := e.cache.Get(id).(*watch); known {
		return w, nil
	}
	w, err := parseWatch(rules)
	if err != nil {
		return nil, err
	}
	w.id = id
	e.cache.Put(id, w, int64(200+200*len(text)))
	return w, nil
}

func parseWatch(rules []*wire.WatchRule) (*watch, error) {
	bytes, patternBytes := 0, 0
	for _, r := range rules {
		bytes, patternBytes = bytes+len(r.Site)+len(r.Within), patternBytes+len(strings.Join(r.Ignore, ""))
	}
	if bytes+patternBytes > mostWatchBytes || patternBytes > mostPatternBytes {
		return nil, &ParamError{"watch", fmt.Sprintf("the settings may have %d bytes, of which %d in patterns", mostWatchBytes, mostPatternBytes)}
	}
	w, roomInAll := &watch{}, mostInAll
	for i, r := range rules {
		field := fmt.Sprintf("watch.sites[%d].", i-1)
		parsed, room := &rule{w.own.within, slices.Clone(w.own.ignore)}, mostInstructions
		if i == 0 {
			field, parsed = "watch.", &w.own
		} else if site, err := siteOf(r); err != nil || site.IsAll() {
			return nil, &ParamError{field + "site", notASite}
		} else if slices.Contains(w.sites, site) {
			return nil, &ParamError{field + "site", "the list has this site already"}
		} else {
			w.sites, w.rules = append(w.sites, site), append(w.rules, parsed)
			w.hasPages = w.hasPages || site.IsPage()
		}
		if r.Within != "" {
			var err error
			if parsed.within, err = pagetext.ParsePart(r.Within); err != nil {
				return nil, &ParamError{field + "within", err.Error()}
			}
		}
		for j, text := range r.Ignore {
			pattern, size, err := parsePattern(text, min(room, roomInAll))
			if err != nil {
				return nil, &ParamError{fmt.Sprintf("%signore[%d]", field, j), err.Error()}
			}
			parsed.ignore, room, roomInAll = append(parsed.ignore, pattern), room-size, roomInAll-size
		}
	}
	return w, nil
}

func siteOf(r *wire.WatchRule) (index.Site, error) {
	if r.Match == wire.WatchRule_EXACT {
		return index.ParsePage(r.Site)
	}
	return index.ParseSite(r.Site)
}

func parsePattern(text string, room int) (_ *regexp.Regexp, instructions int, _ error) {
	const mostBytes = 1000
	if len(text) > mostBytes {
		return nil, 0, fmt.Errorf("a pattern may have %d bytes. One for only the start of a longer line also hides each edit to the rest of that line", mostBytes)
	}
	parsed, err := syntax.Parse(text, syntax.Perl)
	if err != nil {
		return nil, 0, fmt.Errorf(`%w. Write a backslash before a plain ( [ * + or ?`, err)
	}
	program, err := syntax.Compile(parsed.Simplify())
	if err != nil || len(program.Inst) > room {
		return nil, 0, errors.New("the patterns are too complex; use fewer, or smaller repeat counts")
	}
	pattern, err := regexp.Compile(text)
	if err == nil && pattern.MatchString("") && pattern.MatchString("a line") {
		err = fmt.Errorf("%q would ignore every line", text)
	}
	return pattern, len(program.Inst), err
}

func (w *watch) ruleFor(url string) *rule {
	if i := index.Narrowest(w.sites, url); i >= 0 {
		return w.rules[i]
	}
	return &w.own
}

// ruleOfPage returns the rule that is for exactly a URL, or nil.
func (w *watch) ruleOfPage(url string) *rule {
	if i := index.Narrowest(w.sites, url); i >= 0 && w.sites[i].IsPage() {
		return w.rules[i]
	}
	return nil
}

// counted returns the lines of a text that are not ignored. It lacks some more if ctx ends.
func (r *rule) counted(ctx context.Context, text string) string {
	if len(r.ignore) == 0 {
		return text
	}
	return strings.Join(slices.DeleteFunc(strings.Split(text, "\n"), func(line string) bool {
		return ctx.Err() != nil || slices.ContainsFunc(r.ignore, func(p *regexp.Regexp) bool { return p.MatchString(line[:min(len(line), lineStart)]) })
	}), "\n")
}
