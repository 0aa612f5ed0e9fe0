package seedfile

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/harborlight/fairshare/internal/crawl"
)

// closers are the marks that people put round a URL, by their openers.
var closers = map[rune]string{'"': `"`, '\'': "'", '<': ">", '(': ")", '“': "”", '‘': "’", '„': "“", '«': "»", '`': "`"}

var (
	// strayColumns matches a seed and further cells, in a list whose other lines have none.
	strayColumns = regexp.MustCompile(`^((?i:https?://)?[^/?#,;|@\s]+)[,;|]|^([^?#,;|\s]+/)[,;|]+(?:\p{Lu}|$)`)
	// joinedURLs matches a further URL behind a separator, unless that is in a parameter which lists URLs.
	joinedURLs = regexp.MustCompile(`(^[^?#]*|[?#&]([^:&]|:[^/&])*)[,;|](?i:https?)://`)
	// markedNote is how a note begins that cannot be more of the URL.
	markedNote = regexp.MustCompile(`^[\s\pZ]([\s\pZ]|#|//)`)
	// likelyNote is how one begins unless it ends as a file's name does.
	likelyNote = regexp.MustCompile(`^[\s\pZ][-–—(\[|;,:"]`)
	fileEnding = regexp.MustCompile(`(\.[a-zA-Z][a-zA-Z0-9]{1,4}|/)$`)
	bullet     = regexp.MustCompile(`^([-*•–]|\d+[.)]?)[\s\pZ]+`)
	markdown   = regexp.MustCompile(`^\[[^\]]*\]\((\S+)\)`)
	surt       = regexp.MustCompile(`^([+-]\S*[.,:]|https?://\()`)
)

// trim also takes off the invisible marks that come with copied text, and with joined files.
func trim(text string) string {
	if text != "" && !unusualBytes[text[0]] && !unusualBytes[text[len(text)-1]] {
		return text
	}
	return strings.TrimFunc(text, func(r rune) bool { return unicode.IsSpace(r) || r > unicode.MaxASCII && unicode.Is(unicode.Cf, r) })
}

func unquote(word string) string {
	opener, size := utf8.DecodeRuneInString(word)
	if unicode.IsLetter(opener) {
		return word
	}
	if closer := closers[opener]; closer != "" {
		if inner, closed := strings.CutSuffix(word[size:], closer); closed && !strings.Contains(inner, `"`) {
			return trim(inner)
		}
	}
	return word
}

func hasScheme(word string) bool {
	scheme, _, found := strings.Cut(unquote(word), "://")
	return found && (strings.EqualFold(scheme, "http") || strings.EqualFold(scheme, "https"))
}

func isSeed(cell string) bool {
	cell = unquote(trim(cell))
	return hasScheme(cell) || crawl.IsBareName(cell)
}

// mayBeHeading is false for what was meant as a seed, so that a slip in the first line is refused like any other.
func mayBeHeading(cell string) bool {
	return !strings.Contains(cell, ":/") && !strings.Contains(cell, "//") && !dottedWord.MatchString(cell)
}

var dottedWord = regexp.MustCompile(`[^\s\d.][.:]\pL\pL|^\S*\d\.\pL\pL`)

// readCell returns the seed in a line or a cell, and whether there was more beside it.
// In a table, in quotes or in a text that its user has called a list, separators are the seed's own.
func readCell(cell string, kind Format) (seed string, noted bool, err error) {
	delimited := kind == Table || unquote(cell) != cell
	cell = unquote(cell)
	seed = cell
	if isUnusual(cell) || strings.HasPrefix(cell, "-") {
		if seed, err = withoutNote(cell, delimited, kind); err != nil {
			return "", false, err
		}
	}
	if kind != Table && strings.Count(seed, `"`)%2 == 1 { // In a table, rowsOf has checked the quotes.
		return "", false, fmt.Errorf("%.100q has a stray double quote; take that out, or write %%22 if it is part of the URL", seed)
	}
	noted = seed != cell
	if seed, err = crawl.SpellSeed(seed); err == nil && (seed[0] == '-' || strings.Contains(seed, "(")) {
		err = refuseRule(seed)
	}
	return seed, noted, err
}

// isUnusual spares the millions of lines of a plain list all that withoutNote looks for.
func isUnusual(cell string) bool {
	for i := range len(cell) {
		if unusualBytes[cell[i]] {
			return true
		}
	}
	return false
}

var unusualBytes = func() (is [256]bool) {
	for c := range is {
		is[c] = c <= ' ' || c > unicode.MaxASCII || strings.ContainsRune(",;|(+", rune(c))
	}
	return is
}()

func withoutNote(cell string, delimited bool, kind Format) (string, error) {
	if err := refuseRule(cell); err != nil {
		return "", err
	}
	cell = markdown.ReplaceAllString(bullet.ReplaceAllString(cell, ""), "<$1> ")
	words := strings.Fields(cell)
	if first := slices.IndexFunc(words, hasScheme); first > 0 && !isSeed(words[0]) { // A title comes first.
		cell = cell[strings.Index(cell, words[first]):]
	}
	seed, err := beforeNote(cell)
	if columns := strayColumns.FindStringSubmatch(seed); columns != nil && !delimited && kind != List {
		seed = columns[1] + columns[2]
	}
	_, rest, _ := strings.Cut(cell, seed)
	rest, _, _ = strings.Cut(rest, "#")
	switch {
	case err != nil:
		return "", err
	case !delimited && joinedURLs.MatchString(seed),
		slices.ContainsFunc(strings.FieldsFunc(rest, partsWords), func(word string) bool { return hasScheme(word) || !hasScheme(seed) && isSeed(word) }):
		return "", errors.New("it has more than one URL; give each seed a line of its own, put # before a note, and double quotes round a URL that contains another")
	case strings.ContainsRune(seed, utf8.RuneError):
		return "", fmt.Errorf("%.100q is not in UTF-8; save the file with that encoding, which Excel calls CSV UTF-8", seed)
	}
	return seed, nil
}

func partsWords(r rune) bool { return unicode.IsSpace(r) || strings.ContainsRune(separators, r) }

// beforeNote decides whether what follows the first space is a note, or more of the URL.
func beforeNote(cell string) (string, error) {
	end := strings.IndexFunc(cell, unicode.IsSpace)
	if end < 0 {
		return unquote(cell), nil
	}
	word, rest := cell[:end], cell[end:]
	seed := unquote(strings.TrimRight(word, separators+":"))
	switch {
	case !isSeed(seed):
		return cell, nil // It is refused whole.
	case seed != word, rest[0] == '\t', markedNote.MatchString(rest), isWhole(seed), strayColumns.MatchString(seed):
		return seed, nil
	case fileEnding.MatchString(rest) && !strings.Contains(rest, "://") && !strings.ContainsAny(rest, "\t\n"):
		return cell, nil
	case likelyNote.MatchString(rest), strings.Contains(rest, "://"):
		return seed, nil
	}
	return "", fmt.Errorf("%.100q has a space; put # before a note, or write %%20 if the space is part of the URL", cell)
}

// isWhole reports whether a seed ends where URLs do: with its host, a slash, or a file's extension.
func isWhole(seed string) bool {
	if _, rest, found := strings.Cut(seed, "://"); found {
		seed = rest
	}
	return !strings.Contains(seed, "/") || fileEnding.MatchString(seed)
}

func refuseRule(cell string) error {
	if surt.MatchString(cell) {
		return fmt.Errorf("%.100q is a rule of scope, such as Heritrix's SURT prefixes; take it out, and use scope.include or scope.exclude", cell)
	}
	return nil
}
