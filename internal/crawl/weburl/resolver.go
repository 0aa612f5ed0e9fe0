package weburl

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// A Resolver turns the references on one page into normalised URLs. The zero
// value has no base, and so accepts only absolute URLs.
type Resolver struct {
	base []byte
	// Offsets into base: its path, the end of that path's last slash, and the end of the path.
	path, dir, query int

	url      []byte // the last result
	stripped []byte // a reference without its tabs and newlines
	odd      oddAuthority
}

// SetBase sets the normalised URL that references are relative to. Empty means none.
func (r *Resolver) SetBase(url string) {
	r.base = append(r.base[:0], url...)
	_, _, r.path = hostBounds(url)
	r.query = len(url)
	if i := bytes.IndexByte(r.base, '?'); i >= 0 {
		r.query = i
	}
	r.dir = bytes.LastIndexByte(r.base[:r.query], '/') + 1
}

// Resolve returns the URL that ref means, valid until the next call, or false
// if that is not an http or https URL. Bytes beyond ASCII in the path and the
// query are percent-encoded as they are: their encoding is the caller's business.
func (r *Resolver) Resolve(ref []byte) ([]byte, bool) {
	ref = r.clean(ref)
	if r.path < len(r.base) && bytes.HasPrefix(ref, r.base[:r.path+1]) { // The page's own origin needs no checks.
		r.url = appendPath(append(r.url[:0], ref[:r.path+1]...), r.path, ref[r.path+1:])
		return r.url, true
	}
	scheme, rest, ok := cutScheme(ref)
	if !ok || scheme == "" && len(r.base) == 0 {
		return nil, false
	}
	baseScheme := r.base[:authorityStart(r.base)]
	url := r.url[:0]
	switch {
	case scheme != "" && scheme != string(baseScheme):
		url, ok = r.appendAbsolute(append(url, scheme...), rest)
	case len(rest) >= 2 && isSlash(rest[0]) && isSlash(rest[1]):
		url, ok = r.appendAbsolute(append(url, baseScheme...), rest)
	case len(rest) == 0 || rest[0] == '#':
		url = append(url, r.base...)
	case rest[0] == '?':
		url = appendQuery(append(url, r.base[:r.query]...), rest)
	case isSlash(rest[0]):
		url = appendPath(append(url, r.base[:r.path+1]...), r.path, rest[1:])
	default:
		url = appendPath(append(url, r.base[:r.dir]...), r.path, rest)
	}
	r.url = url
	return url, ok
}

// clean drops the blanks around ref, and the tabs and newlines within it.
func (r *Resolver) clean(ref []byte) []byte {
	for len(ref) > 0 && ref[0] <= ' ' {
		ref = ref[1:]
	}
	for len(ref) > 0 && ref[len(ref)-1] <= ' ' {
		ref = ref[:len(ref)-1]
	}
	rest := ref
	for len(rest) >= 8 && below(binary.LittleEndian.Uint64(rest), '\r'+1) == 0 {
		rest = rest[8:]
	}
	for _, c := range rest {
		if c <= '\r' {
			r.stripped = slices.DeleteFunc(append(r.stripped[:0], ref...), func(c byte) bool {
				return c == '\t' || c == '\n' || c == '\r'
			})
			return r.stripped
		}
	}
	return ref
}

// cutScheme returns "http://", "https://" or, for a relative reference, "".
// It reports false for any other scheme.
func cutScheme(ref []byte) (scheme string, rest []byte, ok bool) {
	for i, c := range ref {
		switch {
		case isLetter(c), i > 0 && (isDigit(c) || c == '+' || c == '-' || c == '.'):
			continue
		case i == 0 || c != ':':
			return "", ref, true
		case bytes.EqualFold(ref[:i], []byte("http")):
			return "http://", ref[i+1:], true
		case bytes.EqualFold(ref[:i], []byte("https")):
			return "https://", ref[i+1:], true
		}
		return "", nil, false
	}
	return "", ref, true
}

// appendAbsolute appends an authority, a path and a query to a scheme.
func (r *Resolver) appendAbsolute(url, rest []byte) ([]byte, bool) {
	for len(rest) > 0 && isSlash(rest[0]) {
		rest = rest[1:]
	}
	end := 0
	for end < len(rest) && pathClass[rest[end]] != delimiter {
		end++
	}
	url, ok := r.appendAuthority(url, rest[:end])
	if !ok {
		return url, false
	}
	if rest = rest[end:]; len(rest) > 0 && isSlash(rest[0]) {
		rest = rest[1:]
	}
	return appendPath(append(url, '/'), len(url), rest), true
}

// appendPath appends a relative path and its query to url, which ends in a
// slash. root is the offset of the slash beyond which ".." cannot climb.
func appendPath(url []byte, root int, rest []byte) []byte {
	for {
		start := len(url)
		url, rest = appendEscaped(url, rest, &pathClass)
		more := len(rest) > 0 && isSlash(rest[0])
		switch countDots(url[start:]) {
		case 1:
			url = url[:start]
		case 2:
			if url = url[:start]; start-1 > root {
				url = url[:bytes.LastIndexByte(url[:start-1], '/')+1]
			}
		default:
			if more {
				url = append(url, '/')
			}
		}
		if !more {
			return appendQuery(url, rest)
		}
		rest = rest[1:]
	}
}

// countDots returns how many dots, plain or escaped, segment consists of, or
// zero if it holds anything else.
func countDots(segment []byte) (dots int) {
	for ; len(segment) > 0; dots++ {
		switch {
		case segment[0] == '.':
			segment = segment[1:]
		case len(segment) >= 3 && segment[0] == '%' && segment[1] == '2' && segment[2]|0x20 == 'e':
			segment = segment[3:]
		default:
			return 0
		}
	}
	return dots
}

// appendQuery appends the query that rest begins with, if it does.
func appendQuery(url, rest []byte) []byte {
	if len(rest) > 0 && rest[0] == '?' {
		url, _ = appendEscaped(url, rest, &queryClass)
	}
	return url
}

// appendEscaped copies text up to its first delimiter, and returns the rest.
func appendEscaped(url, text []byte, classes *[256]class) (_, rest []byte) {
	const hex = "0123456789ABCDEF"
	copied := 0
	for i, c := range text {
		if classes[c] == literal {
			continue
		}
		url = append(url, text[copied:i]...)
		if classes[c] == delimiter {
			return url, text[i:]
		}
		url = append(url, '%', hex[c>>4], hex[c&15])
		copied = i + 1
	}
	return append(url, text[copied:]...), nil
}

// A class is what a byte means in one part of a URL.
type class byte

const (
	literal class = iota
	escaped
	delimiter
)

// The standard's path, special-query and userinfo percent-encode sets.
var (
	pathClass  = classify(" \"<>^`{}", `/\?#`)
	queryClass = classify(` "<>'`, "#")

	userinfoClass = classify(" \"#<>?^`{}/:;=@[\\]|", "")
)

func classify(escapes, delimiters string) (classes [256]class) {
	for c := range classes {
		if c < ' ' || c > '~' {
			classes[c] = escaped
		}
	}
	for _, c := range escapes {
		classes[c] = escaped
	}
	for _, c := range delimiters {
		classes[c] = delimiter
	}
	return classes
}

func isSlash(c byte) bool  { return c == '/' || c == '\\' }
func isLetter(c byte) bool { return 'a' <= c|0x20 && c|0x20 <= 'z' }
func isDigit(c byte) bool  { return '0' <= c && c <= '9' }
