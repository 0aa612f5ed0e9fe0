package crawl

// Patterns are the one place where a user's text becomes a program. Parsing and compiling
// cannot be interrupted, so CheckPatterns bounds them before they begin. Matching can be, and is paced.
// A compiled list can take megabytes, so crawls keep only the text, and share a PatternCache.

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"regexp"
	"regexp/syntax"
	"strings"
	"unicode/utf8"

	"github.com/harborlight/fairshare/internal/sys/lru"
)

const (
	// A few bytes like x{1000} compile to a large program, so a list is bounded in both.
	maxPatternBytes     = 4096
	maxListBytes        = 64 << 10
	maxListInstructions = 50_000

	// Work is counted in steps of about 10 ns. Matching takes at worst one for each instruction and byte.
	// pacedSteps are done between calls of yield, and compiling takes compileSteps for each byte of text.
	pacedSteps   = 100_000
	compileSteps = 100

	// What a compiled pattern takes in memory.
	patternBytes, instructionBytes = 512, 64
)

// emptyGroup goes before each pattern, and changes no match. It keeps package regexp from making a
// second program for a pattern that begins with ^, which can be twenty times as large as the first.
const emptyGroup = "()"

// ErrTooComplex refuses patterns whose programs are too large.
var ErrTooComplex = errors.New("the patterns are too complex; use fewer, or smaller repeat counts")

// CheckPatterns returns the index of the first pattern that a list may not have, and why.
func CheckPatterns(texts []string) (int, error) {
	textBytes, instructions := 0, 0
	for i, text := range texts {
		textBytes += len(text) + escapedBytes(text)
		if textBytes > maxListBytes {
			return i, fmt.Errorf("the patterns together are longer than %d bytes, where <, >, & and control characters count as six", maxListBytes)
		}
	}
	for i, text := range texts {
		n, err := CheckPattern(text, maxListInstructions-instructions)
		if err != nil {
			return i, err
		}
		instructions += n
	}
	return 0, nil
}

// CheckPattern returns the size of a pattern's program, which must fit in the room that is left.
func CheckPattern(text string, room int) (int, error) {
	if len(text) > maxPatternBytes {
		return 0, fmt.Errorf("longer than %d bytes", maxPatternBytes)
	}
	if namesUnicode(text) {
		return 0, errors.New(`URLs are matched percent-encoded, in ASCII: write é as %C3%A9, and use neither \p nor \x{...}`)
	}
	parsed, err := syntax.Parse(text, syntax.Perl)
	if bad, ok := errors.AsType[*syntax.Error](err); ok && bad.Code == syntax.ErrMissingRepeatArgument {
		return 0, fmt.Errorf(`%.100q is not a regular expression, since *, + and ? repeat what stands before them. `+
			`Write .* for any text, and a backslash before a plain ? or dot: \.pdf$ matches the URLs that end in .pdf`, text)
	} else if err != nil {
		return 0, err
	}
	_, err = syntax.Parse(emptyGroup+withoutCaptures(text), syntax.Perl) // it nests one level deeper as it is compiled
	if err == nil && leastInstructions(parsed) <= room {
		if n := countInstructions(parsed); n <= room {
			return n, nil
		}
	}
	return 0, ErrTooComplex
}

// namesUnicode finds the only costly parts of a pattern's text. The three bytes of \pL become a
// table of 5 KB, and (?i) takes milliseconds to fold one wide range. Neither is of use on a URL.
func namesUnicode(text string) bool {
	escapes := strings.ReplaceAll(text, `\\`, "")
	return strings.Contains(escapes, `\p`) || strings.Contains(escapes, `\P`) || strings.Contains(escapes, `\x{`) ||
		strings.ContainsFunc(text, func(r rune) bool { return r >= utf8.RuneSelf })
}

// leastInstructions spares compiling what is far too large: 4 KB of repeats can take hundreds of megabytes.
func leastInstructions(re *syntax.Regexp) int {
	n := 0
	for _, sub := range re.Sub {
		n += leastInstructions(sub)
	}
	switch re.Op {
	case syntax.OpLiteral:
		return len(re.Rune)
	case syntax.OpCapture:
		return n + 2
	case syntax.OpRepeat:
		return n * max(re.Min, re.Max, 1)
	}
	return max(n, 1)
}

func countInstructions(re *syntax.Regexp) int {
	program, _ := syntax.Compile(re.Simplify()) // it never fails
	return len(program.Inst)
}

const classMember = `(?:\\x..|\\[0-7]{1,3}|\\.|[^\]\\])`

// openingOrQuoted matches how a group opens, and all else in which a parenthesis may stand: a quotation, an escape and a class.
var openingOrQuoted = regexp.MustCompile(`(?s)\(\?P?<\w+>|\(\??|\\Q.*?(?:\\E|$)|\\.|` +
	`\[\^?(?:\](?:-` + classMember + `)?)?(?:\[:\^?[a-z]+:\]|\\[dswDSW]|` + classMember + `(?:-` + classMember + `)?)*\]`)

// withoutCaptures returns a pattern that matches what a valid one does. Package regexp gives each thread of a
// match room for every capturing group, wanted or not, so its memory would be instructions times groups.
// It goes by the text, since printing a parsed pattern takes milliseconds for each class like [^/].
func withoutCaptures(text string) string {
	return openingOrQuoted.ReplaceAllStringFunc(text, func(token string) string {
		if token[0] != '(' || token == "(?" {
			return token
		}
		return "(?:"
	})
}

// Patterns are a list that CheckPatterns has accepted.
type Patterns struct {
	texts     []string
	textBytes int
	digest    [sha256.Size]byte
}

// NewPatterns compiles nothing yet.
func NewPatterns(texts []string) Patterns {
	encoded := fmt.Appendf(nil, "%q", texts)
	return Patterns{texts, len(encoded), sha256.Sum256(encoded)}
}

// ID is the same for equal lists, and never zero.
func (p Patterns) ID() uint64 { return binary.LittleEndian.Uint64(p.digest[:]) | 1 }

// A Matcher says how patterns are run. The zero value compiles them every time, and never yields.
type Matcher struct {
	Cache *PatternCache
	Yield func() // is called about every millisecond
}

func (m Matcher) yield() {
	if m.Yield != nil {
		m.Yield()
	}
}

// Match reports whether any of the patterns is found in url. That can take a second.
func (m Matcher) Match(p Patterns, url []byte) bool {
	if len(p.texts) == 0 {
		return false
	}
	compiled := m.compile(p)
	if m.run(compiled.programs, url) {
		return true
	}
	for spelling, programs := range compiled.bySpelling {
		if other := spelling.of(url); other != nil && m.run(programs, other) {
			return true
		}
	}
	return false
}

func (m Matcher) run(programs []program, url []byte) bool {
	steps := 0
	for _, program := range programs {
		cost := program.instructions * len(url)
		steps += cost
		if steps > pacedSteps {
			steps = 0
			m.yield()
		}
		if cost <= pacedSteps && program.Match(url) ||
			cost > pacedSteps && program.MatchReader(&pacedReader{bytes.NewReader(url), max(1, pacedSteps/program.instructions), m}) {
			return true
		}
	}
	return false
}

// MatchWithin is Match for a caller that can spare only so many steps, and takes those that it needs
// from them. If they are not enough, it reports that the answer is not known.
func (m Matcher) MatchWithin(steps *int, p Patterns, url []byte) (matches, known bool) {
	if len(p.texts) == 0 {
		return false, true
	}
	spend := func(n int) bool {
		enough := n <= *steps
		if enough {
			*steps -= n
		}
		return enough
	}
	if m.cached(p) == nil && !spend(p.textBytes*compileSteps) || !spend(m.compile(p).steps(url)) {
		return false, false
	}
	return m.Match(p, url), true
}

// A pacedReader is the only way to interrupt a regexp.
type pacedReader struct {
	*bytes.Reader
	every   int // bytes
	matcher Matcher
}

func (r *pacedReader) ReadRune() (rune, int, error) {
	if r.Len()%r.every == 0 {
		r.matcher.yield()
	}
	return r.Reader.ReadRune()
}

type program struct {
	*regexp.Regexp
	instructions int
}

type compiledPatterns struct {
	programs     []program
	bySpelling   map[spelling][]program // those of them that depend on how escapes are written
	instructions int
}

// steps returns the most that matching a URL can take.
func (c *compiledPatterns) steps(url []byte) int {
	spellings := 1
	for spelling := range c.bySpelling {
		if spelling.of(url) != nil {
			spellings++
		}
	}
	return spellings * c.instructions * len(url)
}

func (c *compiledPatterns) bytes() int64 {
	return int64(len(c.programs)*patternBytes + c.instructions*instructionBytes)
}

func (m Matcher) cached(p Patterns) (compiled *compiledPatterns) {
	if m.Cache != nil {
		compiled, _ = m.Cache.Get(p.digest).(*compiledPatterns)
	}
	return compiled
}

func (m Matcher) compile(p Patterns) *compiledPatterns {
	if cached := m.cached(p); cached != nil {
		return cached
	}
	compiled := &compiledPatterns{bySpelling: map[spelling][]program{}}
	for _, text := range p.texts {
		m.yield()
		re := regexp.MustCompile(emptyGroup + withoutCaptures(text))
		parsed, _ := syntax.Parse(text, syntax.Perl)
		n := countInstructions(parsed)
		compiled.programs, compiled.instructions = append(compiled.programs, program{re, n}), compiled.instructions+n
		for _, spelling := range spellingsOf(text) {
			compiled.bySpelling[spelling] = append(compiled.bySpelling[spelling], program{re, n})
		}
	}
	if m.Cache != nil {
		m.Cache.Put(p.digest, compiled, compiled.bytes())
	}
	return compiled
}

// A PatternCache bounds the memory for one worker's compiled patterns. The lists that were used longest ago
// go first, and their crawls compile them again in their own time.
type PatternCache = lru.Cache

// NewPatternCache returns a cache of limitBytes, or of one list if that is larger.
func NewPatternCache(limitBytes int64) *PatternCache { return lru.New(limitBytes) }

// escapedBytes is what JSON adds to a pattern in the ledger by writing characters as \u003c and the like.
func escapedBytes(text string) (n int) {
	for _, c := range text {
		if c < ' ' || c == '<' || c == '>' || c == '&' {
			n += len("u003c")
		}
	}
	return n
}
