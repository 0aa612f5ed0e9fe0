package crawl

import (
	"bytes"
	"fmt"
	"regexp"
	"regexp/syntax"
)

// pacedSteps is about how much matching is done between calls of yield. Matching
// takes at worst a step for each instruction and byte, and 10 ns for each step.
const pacedSteps = 100_000

type pattern struct {
	*regexp.Regexp
	instructions int
}

func compilePatterns(field string, texts []string) ([]pattern, error) {
	patterns := make([]pattern, len(texts))
	for i, text := range texts {
		compiled, err := regexp.Compile(text)
		if err != nil {
			return nil, fmt.Errorf("%s[%d]: %w", field, i, err)
		}
		// Neither can fail, since Compile has just done both.
		parsed, _ := syntax.Parse(text, syntax.Perl)
		program, _ := syntax.Compile(parsed.Simplify())
		patterns[i] = pattern{compiled, len(program.Inst)}
	}
	return patterns, nil
}

// HasPatterns reports whether Check runs a user's patterns, which can take a
// second over one URL.
func (s *Scope) HasPatterns() bool { return len(s.include)+len(s.exclude) > 0 }

// Paced returns the same scope, but its Check calls yield every millisecond or so.
func (s *Scope) Paced(yield func()) *Scope {
	paced := *s
	paced.yield = yield
	return &paced
}

func (s *Scope) matchesAny(patterns []pattern, url []byte) bool {
	steps := 0
	for _, p := range patterns {
		cost := p.instructions * len(url)
		if steps += cost; s.yield != nil && steps > pacedSteps {
			steps = 0
			s.yield()
		}
		if s.yield == nil || cost <= pacedSteps {
			if p.Match(url) {
				return true
			}
		} else if p.MatchReader(&pacedReader{bytes.NewReader(url), max(1, pacedSteps/p.instructions), s.yield}) {
			return true
		}
	}
	return false
}

// A pacedReader is the only way to interrupt a regexp.
type pacedReader struct {
	*bytes.Reader
	every int // bytes
	yield func()
}

func (r *pacedReader) ReadRune() (rune, int, error) {
	if r.Len()%r.every == 0 {
		r.yield()
	}
	return r.Reader.ReadRune()
}
