package urlwords

// This file knows the links that do something when they are followed: they sign out, fill a basket, delete or vote.
// Only their names can show that, since trying one is the harm. A name must be the whole of a path's segment or of
// a parameter, and must stand where programs put commands, so that an article about such words is still fetched.

import (
	"bytes"
	"encoding/hex"
	"unicode/utf8"

	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// maxNameBytes is more than any name in the vocabulary has.
const maxNameBytes = 48

// senseOf looks a name up, whatever its case, its escapes and the marks between its words.
func senseOf(name []byte) sense {
	var buffer [maxNameBytes]byte
	squeezed, wide := buffer[:0], false
	for i := 0; i < len(name); i++ {
		c := name[i]
		var escaped [1]byte
		if c == '%' && i+2 < len(name) {
			if _, err := hex.Decode(escaped[:], name[i+1:i+3]); err == nil {
				c, i = escaped[0], i+2
			}
		}
		switch {
		case len(squeezed) == maxNameBytes, isDigit(c) && (c != '2' || i == 0): // add2cart has the only digit.
			return 0
		case c >= utf8.RuneSelf:
			squeezed, wide = append(squeezed, c), true
		case c == '2', 'a' <= c|0x20 && c|0x20 <= 'z':
			squeezed = append(squeezed, c|0x20)
		}
	}
	if wide {
		return vocabulary[string(bytes.ToLower(squeezed))]
	}
	return vocabulary[string(squeezed)]
}

func isDigit(c byte) bool { return '0' <= c && c <= '9' }

// isID reports whether a segment or a value may name a record. A year is more likely a part of a title.
func isID(text []byte) bool {
	isYear := len(text) == len("2000") && (string(text[:2]) == "19" || string(text[:2]) == "20")
	digits := 0
	for _, c := range text {
		if isDigit(c) {
			digits++
		} else if c != '-' && (c < 'a' || c > 'f') {
			return false
		}
	}
	return digits > 0 && !isYear
}

// cut is bytes.Cut for one byte, in half the time.
func cut(text []byte, mark byte) (before, after []byte) {
	if i := bytes.IndexByte(text, mark); i >= 0 {
		return text[:i], text[i+1:]
	}
	return text, nil
}

// cutLast separates a path's last segment that is not empty from the rest.
func cutLast(path []byte) (rest, segment []byte) {
	path = bytes.TrimSuffix(path, []byte("/"))
	slash := bytes.LastIndexByte(path, '/')
	return path[:slash+1], path[slash+1:]
}

// An ActionRule tells actions from pages.
type ActionRule struct {
	// SignedIn says that the crawl has its user's credentials. Signing out then costs every further page,
	// so a doubtful link is left out. Otherwise it costs nothing, and such a link is followed.
	SignedIn bool
	// Records says that the link's label is a record's, so that a word such as "vote" before an id is a noun.
	Records bool
}

// changes reports whether a name before an id changes that record.
func (r ActionRule) changes(name sense) bool {
	return name.has(changes) && !(r.Records && name.has(noun))
}

// Matches reports whether a normalised URL is that of an action.
func (r ActionRule) Matches(url []byte) bool {
	path, query := cut(url[min(len(url), len("https://")):], '?') // This runs for every link, and is faster than weburl.Split.
	path = path[max(0, bytes.IndexByte(path, '/')):]
	if len(query) == 0 {
		return r.matchesPath(path, false) && (r.SignedIn || !isManualsPage(path) && !isNumberedTitle(path))
	}
	hasID := false
	for rest := query; len(rest) > 0; {
		var parameter []byte
		parameter, rest = cut(rest, '&')
		name, value := cut(parameter, '=')
		value, _ = cut(value, ';')
		if r.matchesParameter(path, name, value) {
			return true
		}
		hasID = hasID || isID(value) && !senseOf(name).has(selects)
	}
	return r.matchesPath(path, hasID)
}

func (r ActionRule) matchesParameter(path, name, value []byte) bool {
	_, last := cutLast(path)
	last, _ = cut(last, '.')
	switch key := senseOf(name); {
	case key.has(signsOut | fillsBasket):
		return true
	case key.has(changes):
		return isID(value) && r.changes(key) || senseOf(last).has(basket)
	case key.has(adds):
		return senseOf(last).has(basket)
	case key.has(commands):
		command := senseOf(value)
		if command.has(signsOut|fillsBasket|changes) || command.has(leaves) && r.SignedIn {
			return true
		}
		return command.has(adds) && senseOf(last).has(basket)
	case key.has(selects) && bytes.IndexByte(value, '/') > 0: // Some programs take their paths from the query.
		return r.matchesPath(value, false)
	case key.has(articles), len(name) == 1, string(name) == "title": // Its value is a subject, or what is searched for.
		return false
	default:
		return r.SignedIn && senseOf(value).has(signsOut)
	}
}

// matchesPath looks at the last two segments. hasID says whether the query names a record.
func (r ActionRule) matchesPath(path []byte, hasID bool) bool {
	rest, last := cutLast(path)
	if r.matchesSegment(rest, last, hasID) {
		return true
	}
	rest, segment := cutLast(rest)
	if id := isID(last); id || r.SignedIn || bytes.HasPrefix(last, []byte("index.")) {
		return r.matchesSegment(rest, segment, id)
	}
	return false
}

// matchesSegment judges a segment by its name and by the folders above it.
func (r ActionRule) matchesSegment(folders, segment []byte, hasID bool) bool {
	if len(segment) == 0 || isDigit(segment[0]) { // No name in the vocabulary begins so.
		return false
	}
	segment, _ = cut(segment, ';')
	name, extension := cut(segment, '.')
	word := senseOf(name)
	if !word.has(signsOut | leaves | fillsBasket | changes | adds) {
		return false
	}
	_, parentName := cutLast(folders)
	parent, isProgram := senseOf(parentName), senseOf(extension).has(program)
	switch {
	case len(extension) > 0 && !isProgram: // It is a document, as in a manual.
		return word.has(signsOut) && r.SignedIn && !hasArticles(folders)
	case word.has(adds|changes) && parent.has(basket):
		return true
	case word.has(changes) && isID(parentName) && !hasYear(folders):
		return true
	case hasArticles(folders) && !isProgram:
		return false
	case word.has(signsOut):
		return r.SignedIn || isProgram || len(parentName) <= len("en") || parent.has(account)
	case word.has(leaves):
		return r.SignedIn && (isProgram || parent.has(account))
	}
	return word.has(fillsBasket) || r.changes(word) && hasID || word.has(changes) && hasFolder(folders, basket)
}

// isManualsPage reports whether a path ends in a function's name, and names nothing for it to act on.
func isManualsPage(path []byte) bool {
	folders, last := cutLast(bytes.TrimSuffix(path, []byte("index.html")))
	_, parent := cutLast(folders)
	return senseOf(last).has(documented) && !isID(parent) && !hasFolder(folders, basket)
}

// isNumberedTitle is true of /341/Trash. A command is in small letters, and follows the kind of record that it acts on.
func isNumberedTitle(path []byte) bool {
	folders, title := cutLast(path)
	root, number := cutLast(folders)
	return len(root) == len("/") && isID(number) && len(title) > 0 && 'A' <= title[0] && title[0] <= 'Z' && senseOf(title).has(changes)
}

// hasArticles reports whether what lies in these folders is named by its subject.
func hasArticles(folders []byte) bool { return hasFolder(folders, articles) || hasYear(folders) }

func hasFolder(folders []byte, of sense) bool {
	for folder := range bytes.SplitSeq(folders, []byte("/")) {
		if senseOf(folder).has(of) {
			return true
		}
	}
	return false
}

func hasYear(folders []byte) bool {
	for folder := range bytes.SplitSeq(folders, []byte("/")) {
		if len(folder) > 0 && len(bytes.Trim(folder, "0123456789")) == 0 && !isID(folder) {
			return true
		}
	}
	return false
}

// LabelSignsOut reports whether a link's label says that it signs out, and its URL is not that of an article.
func LabelSignsOut(url, label []byte) bool {
	if i := bytes.LastIndexAny(label, "([:"); i > 0 && !senseOf(label).has(signsOut) { // The user's name may follow.
		label = label[:i]
	}
	if !senseOf(label).has(signsOut) {
		return false
	}
	_, _, path := weburl.Split(url)
	folders, _ := cutLast(path)
	return !hasArticles(folders)
}
