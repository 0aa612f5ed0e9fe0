package novelty

import (
	"bytes"
	"net/url"
	"slices"

	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// maxParts bounds the words, and the numbers, that are kept of one URL.
const maxParts = 32

// An address is what the measure sees in a URL.
type address struct {
	shape      uint64 // the same for URLs that differ only in numbers and tokens
	hostTokens uint64 // kept apart from the other tokens, since a hosting service may give a site such a name
	folders    uint64 // the shape of its host and path
	section    uint64 // the shape of its host and its path's first word

	words   []uint64
	numbers []uint64
	tokens  uint64 // the hash of them all, or zero

	depth        int // of its path
	parameters   int
	queryNumbers int
	dateDigits   int    // of the last date, by which a month differs from a day
	dates        uint32 // a bit for each of numbers that may be a year or a date

	onlyShape bool // its words, numbers and tokens are not wanted
}

// parse reads a normalised URL into a, and reuses a's memory.
func (a *address) parse(text []byte) {
	*a = address{words: a.words[:0], numbers: a.numbers[:0], onlyShape: a.onlyShape}
	host, _, path := weburl.Split(text)
	if len(host) > 0 && classes[host[len(host)-1]] == lower { // The numbers of an IP address say nothing of the page.
		a.read(bytes.TrimPrefix(host, []byte("www.")))
		a.numbers, a.dates = a.numbers[:0], 0
		a.hostTokens, a.tokens = a.tokens, 0
	}
	first, rest, _ := bytes.Cut(bytes.TrimPrefix(path, []byte("/")), []byte("/"))
	a.read(first)
	a.section = a.shape
	for segment := range bytes.SplitSeq(rest, []byte("/")) {
		a.read(segment)
	}
	a.folders, a.depth = a.shape, bytes.Count(path, []byte("/"))
	if _, query, ok := bytes.Cut(text, []byte("?")); ok {
		inPath := len(a.numbers)
		a.read(query)
		a.parameters, a.queryNumbers = 1+bytes.Count(query, []byte("&")), len(a.numbers)-inPath
	}
}

func (a *address) read(text []byte) {
	if bytes.IndexByte(text, '%') >= 0 {
		a.addWords(text) // A page may echo it in either form.
		text = new(speller).inASCII(unescape(text))
	}
	for at := 0; at < len(text); at++ {
		end, has := pieceAt(text, at)
		if end > at {
			a.readPiece(text[at:end], has)
			at = end
		}
	}
}

// unescape goes through several layers, since a URL may have another in its query, and that a third.
func unescape(text []byte) []byte {
	const maxLayers = 8
	for range maxLayers {
		plain, err := url.PathUnescape(string(text))
		if err != nil || len(plain) == len(text) {
			break
		}
		text = []byte(plain)
	}
	return text
}

func (a *address) readPiece(piece []byte, has uint8) {
	if a.onlyShape && has&digit != 0 {
		a.shape = mix(a.shape, 0)
		return
	}
	if isToken(piece, has) || has&^point == digit && isClock(piece) && !isDate(piece) {
		a.shape, a.tokens = mix(a.shape, 0), mix(a.tokens, hashWord(piece))
		return
	}
	a.addWords(piece)
	if has&digit == 0 {
		a.shape = mix(a.shape, hashWord(piece))
		return
	}
	a.shape = mix(a.shape, 0)
	for digits, rest := nextRun(piece, digit); len(digits) > 0 && len(a.numbers) < maxParts; digits, rest = nextRun(rest, digit) {
		if isDate(digits) {
			a.dates |= 1 << len(a.numbers)
			a.dateDigits = min(len(digits), len("20060102"))
		}
		a.numbers = append(a.numbers, valueOf(digits))
	}
}

func (a *address) addWords(text []byte) {
	if a.onlyShape {
		return
	}
	for word, rest := nextRun(text, letter); len(word) > 0 && len(a.words) < maxParts; word, rest = nextRun(rest, letter) {
		if hash := hashWord(word); !slices.Contains(a.words, hash) {
			a.words = append(a.words, hash)
		}
	}
}

// kindFrom is the same for the links that change their pages' URLs in the same way: all that add the
// filter "red", all that go to the next month, or all that go from a month to one of its days.
func (a *address) kindFrom(page *address) uint64 {
	kind := mix(0, uint64(len(a.numbers)-len(page.numbers)))
	if a.dates != 0 { // Years lead to months as those lead to days.
		kind = mix(kind, uint64(min(len(a.numbers), 4)))
	}
	for _, word := range a.words {
		if !slices.Contains(page.words, word) {
			kind += mix(1, word)
		}
	}
	return kind
}

// isNear reports whether the address may be the next after another in a chain. A pager may count items, and not pages.
func (a *address) isNear(other *address) bool {
	const maxStep = 200
	return a.shape == other.shape && slices.EqualFunc(a.numbers, other.numbers, func(m, n uint64) bool { return max(m, n)-min(m, n) <= maxStep })
}

// isStepFrom reports whether the address is of the same view as a page's. A month's name may be a part of its path.
func (a *address) isStepFrom(page *address) bool {
	renamed := a.section == page.section && a.folders != page.folders && a.depth == page.depth
	return len(a.numbers) == len(page.numbers) && a.dateDigits == page.dateDigits && (a.shape == page.shape || renamed)
}

// hasLargeNumberBeyond reports whether the address has a number that another lacks, and that is too large for a choice from a list.
func (a *address) hasLargeNumberBeyond(other *address) bool {
	return slices.ContainsFunc(a.numbers, func(n uint64) bool { return n > maxSmall && !slices.Contains(other.numbers, n) })
}

// turnsYear reports whether the step from another address passes between a twelfth month and a first. That
// shows a calendar whose years are not Gregorian, or have two digits.
func (a *address) turnsYear(from *address) bool {
	if a.shape != from.shape || len(a.numbers) != len(from.numbers) {
		return false
	}
	var months, years int
	for i, n := range a.numbers {
		switch low, high := min(n, from.numbers[i]), max(n, from.numbers[i]); {
		case low <= 1 && high == low+11:
			months++
		case high == low+1 && low > 12:
			years++
		}
	}
	return months == 1 && years == 1
}

// isSecondPage reports whether the address adds the number of a later page to that of a list, as /news?page=2 does to /news.
func (a *address) isSecondPage(list *address) bool {
	n := len(list.words)
	if len(a.words) != n+1 || !slices.Equal(a.words[:n], list.words) || len(a.numbers) != len(list.numbers)+1 {
		return false
	}
	return a.numbers[len(a.numbers)-1] > 1 && slices.Contains(pagerWords, a.words[n])
}

func (a *address) namesPager() bool {
	return slices.ContainsFunc(a.words, func(word uint64) bool { return slices.Contains(pagerWords, word) })
}

var pagerWords = hashWords("page paged pg offset start skip seite pagina strona sida side sivu")

func hashWords(words string) (hashes []uint64) {
	for word := range bytes.FieldsSeq([]byte(words)) {
		hashes = append(hashes, hashWord(word))
	}
	return hashes
}
