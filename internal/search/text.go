package search

// This file decides which text of two captures counts.

import (
	"cmp"
	"context"
	"io"
	"math"
	"slices"
	"strings"

	"golang.org/x/text/unicode/norm"

	"github.com/harborlight/fairshare/internal/archive/built"
	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/search/segment"
	"github.com/harborlight/fairshare/internal/search/worddiff"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/web/pagetext"
)

// A text is what counts of a capture's source, of the part of it that the watch names, and of the lines that its scripts have built.
type text struct {
	source, part, built string
	hasPart, hasBuilt   bool // also if all of that is ignored, or if the scripts have run and built nothing
	isCut               bool
}

func (c *comparer) textOf(ctx context.Context, s *Side) (t text, err error) {
	if s == nil || s.IsGone {
		return text{hasPart: true}, nil
	} else if s.counts != nil {
		return *s.counts, nil
	}
	whole, err := s.in.Text(ctx, int(s.version))
	if err != nil {
		return t, err
	}
	split := len(whole) - int(s.stored.GetBuiltBytes())
	t.source, t.built = strings.TrimSuffix(whole[:split], "\n"), whole[split:]
	r, err := c.ruleOf(ctx, s)
	if err != nil {
		return t, err
	}
	cost := textCost
	var body segment.Body
	var hasBody bool
	if segment.Kind(s.stored.Kind) == segment.HTML && !s.stored.Unread && (r.within != nil || s.stored.BuiltBytes == nil) { // An unread page has ended a process.
		var release func()
		body, hasBody, release, err = c.bodyOf(ctx, s) // Without one, the index's whole text must do.
		defer release()
		if err != nil {
			return t, err
		}
		cost += recordCost
	}
	if stop := c.compute(ctx, func() {
		if hasBody && s.stored.BuiltBytes == nil {
			t.source = body.Text(pagetext.Of)
			t.built = built.Beyond(t.source, whole, built.MaxBytes)
		}
		if hasBody && r.within != nil {
			t.part = body.Text(func(response io.Reader) string {
				page, _ := pagetext.Saved(ctx, response, pagetext.Options{Part: r.within}) // Only PDFs can fail.
				t.hasPart = page.IsPart
				return page.Text
			})
		}
		t.hasBuilt, t.isCut = t.built != "" || s.builtNothing(), s.isCut()
		t.source, t.part, t.built = r.counted(ctx, t.source), r.counted(ctx, t.part), r.counted(ctx, t.built)
	}); stop != nil {
		return t, stop
	}
	s.counts = &t
	return t, c.pay(ctx, cost)
}

// bodyOf finds none if the record is damaged or cold. The caller releases it in any case.
func (c *comparer) bodyOf(ctx context.Context, s *Side) (body segment.Body, exists bool, release func(), err error) {
	size := min(max(s.Length, s.Payload("").Length), segment.RecordLimit(segment.HTML))
	if err := c.inHand.Acquire(ctx, size); err != nil {
		return body, false, func() {}, err
	}
	if body, exists, err = c.bodies.Of(ctx, &s.Capture); pack.IsDamage(err) || store.ColdObject(err) != "" {
		exists, err = false, nil
	}
	return body, exists && err == nil, func() { c.inHand.Release(size) }, err
}

// ruleOf returns the rule for a capture. If a seed has redirected to it, the rule of that one page comes first, since the seed has no text of its own.
func (c *comparer) ruleOf(ctx context.Context, s *Side) (*rule, error) {
	if way := s.Way(); !c.watch.hasPages || !way.IsSeed() || !way.IsTarget() {
		return c.watch.ruleFor(s.URL), nil
	}
	target, found, err := c.Captures.Nearest(ctx, s.URL, s.Time, func(other *collection.Capture) (bool, error) {
		return other.Crawl == s.Crawl && other.URL == s.URL, nil
	})
	if r := c.watch.ruleOfPage(target.Via); found && r != nil && c.watch.ruleOfPage(s.URL) == nil {
		return r, err
	}
	return c.watch.ruleFor(s.URL), cmp.Or(err, c.pay(ctx, rowsCost))
}

// parts returns the whole sources unless both have the part.
func parts(then, now text) (before, after string) {
	if then.hasPart && now.hasPart {
		return then.part, now.part
	}
	return then.source, now.source
}

// hasRest reports whether an earlier text, which is whole, has what follows so many words of a later. Edits among those may have shifted the rest.
func hasRest(then, now text, words int) bool {
	before, after := parts(then, now)
	later := wordsOf(firstWords(after, sureWords(after, now.isCut)))
	all, rest := strings.Join(wordsOf(before), " "), strings.Join(later[min(words, len(later)):], " ")
	return strings.HasSuffix(all, rest) || now.isCut && strings.Contains(all, rest)
}

// sources returns what can be compared of two sources: neither beyond where the other was cut.
func sources(then, now text) (before, after string) {
	before, after = parts(then, now)
	if !then.isCut && !now.isCut {
		return before, after
	}
	n := min(sureWords(before, then.isCut), sureWords(after, now.isCut))
	return firstWords(before, n), firstWords(after, n)
}

// sureWords counts those of a cut text but for its last line, which a pattern might ignore if it were whole.
func sureWords(text string, isCut bool) int {
	if !isCut {
		return math.MaxInt
	}
	last := strings.LastIndexByte(text, '\n') + 1
	if len(text)-last > lineStart { // The patterns have seen all that they would, so only its last word is in doubt.
		return max(len(wordsOf(text))-1, 0)
	}
	return len(wordsOf(text[:last]))
}

func firstWords(text string, n int) string {
	for offset := range worddiff.Words(text) {
		if n--; n < 0 {
			return strings.TrimSpace(text[:offset])
		}
	}
	return text
}

func wordsOf(text string) (all []string) {
	for _, word := range worddiff.Words(text) {
		all = append(all, word)
	}
	return all
}

// haveSameWords is true however the words are spread over lines, and their accents are encoded.
func haveSameWords(a, b string) bool {
	return a == b || slices.Equal(wordsOf(norm.NFC.String(a)), wordsOf(norm.NFC.String(b)))
}

// texts returns what counts of two captures, or else all that the watch leaves of them.
// What scripts have built does not count if only one of two pages was run.
func (c *comparer) texts(ctx context.Context, before, after *Side, isAll bool) (_, _ string, err error) {
	then, now, err := c.pairedTexts(ctx, before, after)
	if err != nil {
		return "", "", err
	}
	if before == nil || before.IsGone || after.IsGone || isAll {
		then.isCut, now.isCut = false, false
	} else if then.hasBuilt != now.hasBuilt {
		then.built, now.built = "", ""
	}
	a, b := sources(then, now)
	return built.Join(a, then.built), built.Join(b, now.built), err
}
