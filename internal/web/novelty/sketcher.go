package novelty

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

const (
	// What a page has beyond these is summed into their last places, so it can only look fresher.
	maxMarks, maxFigures, maxPictures = 2048, 256, 256

	// A block of this length without a digit or a slash is prose, and is hashed as it stands.
	proseBytes = 96
	// A block with at most so many words may be a heading that is put together from a date or from filters.
	headingWords    = 12
	minSessionLinks = 8
	// A longer script is hashed as it stands.
	shortScriptBytes = 512
	// A string in a page's data is text if it has so many bytes, and so many spaces unless its script uses none.
	sentenceBytes, sentenceSpaces = 24, 3
	// A page that shows so much that looks random has keys or checksums, and not just the id of its request.
	keyBytes = 128
)

// A Sketcher makes the sketch of one page at a time, and keeps its memory for the next. The zero value is ready to use.
type Sketcher struct {
	sketch
	url     string
	host    []byte // without www
	page    address
	inURL   uint64 // a bit for each of page.words, by its hash
	sums    sums
	block   block
	cells   cells
	parts   []uint64
	speller speller
}

// sums are what a Sketcher adds up until a page's end.
type sums struct {
	beyond   uint32 // the marks that found no room
	tails    uint32 // the last segments of its links
	embeds   uint32
	tokens   tokens // those that it shows
	outside  uint32 // its links to other hosts
	drawn    uint64 // its inline pictures, and the checksums that it shows
	md5s     uint64 // that it may show
	namesMD5 bool
	links    uint32 // counts all its links
	sessions uint32 // counts the links that may have a session's id
}

// A block is what has been read of the text between two tags.
type block struct {
	words      uint64 // all of them, in order
	own        uint64 // those that the URL lacks
	count      int
	echoes     uint64 // a bit for each of the URL's words that it has, by its place
	figures    uint64
	classes    uint8  // a bit for each class of figure
	fraction   uint32 // what its latest number has added to the source, if that is below one
	isDuration bool
	tokens     tokens
	checksums  uint64
	md5s       uint64
}

// tokens are the pieces that look random, and that the URL lacks.
type tokens struct {
	hash  uint64
	bytes int
}

func (t *tokens) add(other tokens) { t.hash, t.bytes = t.hash+other.hash, t.bytes+other.bytes }

// Begin starts the sketch of the page at a normalised URL.
func (s *Sketcher) Begin(url string) {
	*s = Sketcher{sketch: sketch{marks: s.marks[:0], figures: s.figures[:0], pictures: s.pictures[:0], previews: s.previews[:0]}, url: url, host: s.host, page: s.page, parts: s.parts, speller: s.speller}
	s.host = append(s.host[:0], strings.TrimPrefix(weburl.Host(url), "www.")...)
	s.page.parse([]byte(url))
	for _, word := range s.page.words {
		s.inURL |= bitOf(word)
	}
}

func bitOf(word uint64) uint64 { return 1 << (word * 0x9e3779b97f4a7c15 >> 58) }

// Text takes one block of the page's text.
func (s *Sketcher) Text(text []byte) {
	for len(text) > 0 && text[0] <= ' ' {
		text = text[1:]
	}
	if len(text) == 0 {
		return
	}
	if s.textBytes += uint32(len(text)); len(text) <= maxRespeltBytes {
		text = s.speller.inASCII(text)
	}
	if len(text) >= proseBytes && !hasDigitOrSlash(text) {
		hash := xxh3.Hash(text)
		s.addMark(hash, hash)
		return
	}
	b := s.read(text)
	s.sums.tokens.add(b.tokens)
	s.sums.drawn += b.checksums
	s.sums.md5s += b.md5s
	if b.count > 0 {
		s.addMark(b.words, b.own)
		s.addParts()
	} else if s.page.dates != 0 {
		s.cells.add(text)
	}
	s.addFigure()
}

// Script takes a script's source. It may be the page's data or only a nonce, so it counts as a number would.
func (s *Sketcher) Script(text []byte) {
	s.readSentences(text)
	var hash uint64
	if len(text) <= shortScriptBytes {
		b := s.read(text)
		hash = mix(b.own, b.figures)
	} else {
		hash = xxh3.Hash(text)
	}
	s.source += uint32(hash)
	s.block = block{figures: hash, classes: 1 << longFigure}
	s.addFigure()
}

// Drawing takes a part of an inline picture. That may be a chart or only a captcha, so it counts as a number would.
func (s *Sketcher) Drawing(part []byte) { s.sums.drawn = mix(s.sums.drawn, xxh3.Hash(part)) }

// readSentences takes the text that a page has as JSON, for its scripts to show.
func (s *Sketcher) readSentences(data []byte) {
	const reach = 64 // It may be assigned to a variable.
	_, object, _ := bytes.Cut(data[:min(len(data), reach)], []byte("{"))
	if !bytes.HasPrefix(bytes.TrimSpace(object), []byte(`"`)) {
		return
	}
	shown := s.textBytes
	for text := range bytes.SplitSeq(data, []byte(`"`)) {
		if len(text) >= sentenceBytes && (classes[text[0]] == wide || bytes.Count(text, []byte(" ")) >= sentenceSpaces) {
			s.Text(text)
		}
	}
	s.textBytes = shown
}

// OfExport returns the sketch of a small text that is no markup. It is a file's, but
// leaves out dates and tokens, in which a calendar's exports differ even if they are empty.
func (s *Sketcher) OfExport(url string, text []byte) Sketch {
	s.Begin(url)
	for line := range bytes.Lines(text) {
		s.Text(line)
	}
	file := sketch{flags: isFile, identity: s.template}
	for _, numbers := range s.figures.pairs() {
		if numbers&figureClass == ordinaryFigure {
			file.identity += numbers
		}
	}
	return file.encode()
}

// minSessionBytes is the least that a session's id has.
const minSessionBytes = 12

// Link takes a URL that the page refers to, whether or not that is in scope.
func (s *Sketcher) Link(url []byte, hop crawl.Hop) {
	if len(url) > crawl.MaxURLBytes {
		return
	}
	path, query := url, url[:0]
	if i := bytes.IndexByte(path, '?'); i >= 0 {
		path, query = url[:i], url[i:]
	}
	if i := bytes.IndexByte(path, ';'); i >= 0 {
		path, query = url[:i], url[i:]
	}
	s.sums.tails += uint32(xxh3.Hash(url[bytes.LastIndexByte(path[:len(path)-1], '/'):len(path)]))
	if hop != crawl.HopEmbed {
		s.identity += uint32(mix(xxh3.Hash(path), s.withoutSessions(query)))
		s.sums.links++
		if !s.namesHost(url) { // A link for sharing the page only echoes its URL.
			s.sums.outside += uint32(xxh3.Hash(url))
		}
		return
	}
	s.sums.embeds += uint32(xxh3.Hash(url))
	s.noteShown(url)
	// Only the end of its path names it, since a relative URL on an error page has a new beginning each time.
	name := path[bytes.LastIndexByte(path[:bytes.LastIndexByte(path, '/')], '/')+1:]
	s.pictures = addPair(s.pictures, maxPictures, embedKind(path), uint32(xxh3.Hash(name)))
	s.read(url[len(path)-len(name):])
	s.addFigure()
}

// embedKind is the same for the embeds whose files' names differ only in numbers and tokens.
func embedKind(url []byte) uint32 {
	if i := bytes.IndexAny(url, "?;"); i >= 0 {
		url = url[:i]
	}
	name := url[bytes.LastIndexByte(url, '/')+1:]
	if end, has := pieceAt(name, 0); has&digit != 0 || isToken(name[:end], has) {
		name = name[end:]
	}
	return uint32(xxh3.Hash(name))
}

// withoutSessions hashes a link's parameters, but not the tokens that may be a session's: those that are
// named so, or have a name that the page's own URL has too.
func (s *Sketcher) withoutSessions(query []byte) (hash uint64) {
	var name []byte
	for at := 0; at < len(query); at++ {
		end, has := pieceAt(query, at)
		piece := query[at:end]
		if len(piece) < minSessionBytes || !s.mayNameSession(name) || !isToken(piece, has) {
			hash = mix(hash, xxh3.Hash(piece))
		} else {
			s.sums.sessions++
		}
		name, at = piece, end
	}
	return hash
}

func (s *Sketcher) mayNameSession(name []byte) bool {
	if slices.Contains(s.page.words, hashWord(name)) {
		return true
	}
	name = bytes.ToLower(name)
	return bytes.Contains(name, []byte("sess")) || bytes.HasSuffix(name, []byte("sid"))
}

// An Outline is what the search for a page's links has learnt of it.
type Outline struct {
	Body         []byte
	Header       func(name string) string
	Links        crawl.Links // those in scope
	IsHTML       bool
	NeedsBrowser bool
	Request      crawl.Details
}

// namesHost reports whether the page's host is anywhere in a URL. It is nearly always right behind the scheme.
func (s *Sketcher) namesHost(url []byte) bool {
	afterScheme := min(bytes.IndexByte(url, '/')+len("//"), len(url))
	return bytes.HasPrefix(url[afterScheme:], s.host) || bytes.Contains(url, s.host)
}

// End returns the sketch, or nil if the response is to count as a file. A sitemap or a feed does, unless it is as good as empty.
func (s *Sketcher) End(page Outline) Sketch {
	if !page.IsHTML && (s.textBytes == 0 || !hasFewLinks(page.Links)) {
		return nil
	}
	if shown := s.sums.tokens; shown.bytes >= keyBytes {
		s.addMark(shown.hash, shown.hash)
	}
	if places, hash := page.steadyMD5s(); places != 0 {
		s.flags |= places << md5sShift
		s.sums.drawn += hash
	}
	if s.sums.namesMD5 {
		s.sums.drawn += s.sums.md5s
	}
	if drawn := s.sums.drawn; drawn != 0 {
		s.source += uint32(drawn)
		s.block = block{figures: drawn, classes: 1 << ordinaryFigure}
		s.addFigure()
	}
	// A token that most links carry is plainly a session's, so a forum's counters need not keep that from being seen.
	if s.sums.sessions >= max(minSessionLinks, s.sums.links/2) {
		s.identity += s.template
	} else {
		s.identity += s.source + s.sums.embeds
	}
	s.source += s.sums.tails
	if s.sums.outside != 0 { // They may be all that a directory's page has, or only advertisements, so they count as a number would.
		s.block = block{figures: uint64(s.sums.outside), classes: 1 << longFigure}
		s.addFigure()
	}
	if s.cells.areData() {
		s.block = block{figures: s.cells.hash, classes: 1 << ordinaryFigure}
		s.addFigure()
	}
	if s.sums.beyond != 0 {
		s.marks = s.marks.with(s.sums.beyond &^ isPart)
	}
	if page.NeedsBrowser {
		s.flags |= isShell
	}
	if s.textBytes <= shortAnswerBytes && page.MayBeChallenge() {
		s.flags |= isChallenge
	}
	return s.encode()
}

// hasDigitOrSlash looks at eight bytes at once. The slash comes just before the digits in ASCII.
func hasDigitOrSlash(text []byte) bool {
	inRange := func(eight []byte) uint64 { return between(binary.LittleEndian.Uint64(eight), '/', '9') }
	found := inRange(text[len(text)-8:])
	for ; len(text) >= 8; text = text[8:] {
		found |= inRange(text)
	}
	return found != 0
}

// read takes a block apart.
func (s *Sketcher) read(text []byte) *block {
	s.block, s.parts = block{}, s.parts[:0]
	for at := 0; at < len(text); {
		start := at
		if classes[text[at]]&^point == 0 {
			if at++; text[start] == '&' {
				at = s.readReference(text, at)
			}
			continue
		}
		// Most pieces are plain words, and are hashed on the way.
		var word uint64
		word, at = wordAt(text, at)
		ended := at == len(text) || classes[text[at]]&^point == 0
		if ended && at-start <= maxWordLetters && classes[text[start]]&letter != 0 {
			if s.addWord(word); at < len(text) && text[at] == ' ' {
				at++
			}
			continue
		}
		end, has := pieceAt(text, start)
		s.readPiece(text[start:end], has)
		at = end
	}
	return &s.block
}

// readReference takes a character reference for a word, since some pages write all their letters as numbers.
func (s *Sketcher) readReference(text []byte, at int) (end int) {
	length := bytes.IndexByte(text[at:min(len(text), at+len("#x10FFFF;"))], ';')
	if length < 0 {
		return at
	}
	switch name := text[at : at+length]; string(name) {
	case "amp", "nbsp", "quot", "#39", "#039", "#x27", "#47", "#x2F":
	default:
		s.addWord(hashWord(name))
	}
	return at + length
}

func (s *Sketcher) readPiece(piece []byte, has uint8) {
	switch {
	case isToken(piece, has):
		if strings.Contains(s.url, string(piece)) { // It may be the page's own name.
			s.source += uint32(xxh3.Hash(piece))
		} else {
			hash := xxh3.Hash(piece)
			if s.block.tokens.add(tokens{hash, len(piece)}); isChecksum(piece) {
				s.block.checksums += hash
			} else if mayBeMD5(piece) {
				s.block.md5s += hash
			}
		}
	case has&wide == 0 && isCode(piece, has):
		s.sums.namesMD5 = s.sums.namesMD5 || bytes.EqualFold(piece[:min(len(piece), 3)], []byte("md5"))
		s.readCode(piece)
	default: // Some scripts put no spaces round their numbers.
		for word, rest := nextRun(piece, letter); len(word) > 0; word, rest = nextRun(rest, letter) {
			s.addWord(hashWord(word))
		}
		for code, rest := nextRun(piece, digit|point); len(code) > 0; code, rest = nextRun(rest, digit|point) {
			s.readCode(code)
		}
	}
}

// units follow the time that a server took to make a page.
var units = hashWords("ms s sec secs seconds sek sekunden secondes segundos secondi")

var checksumWord = hashWord([]byte("checksum"))

func (s *Sketcher) addWord(word uint64) {
	if word == checksumWord {
		s.sums.namesMD5 = true
	}
	b := &s.block
	b.words = mix(b.words, word)
	if b.count++; len(s.parts) < headingWords {
		s.parts = append(s.parts, word)
	}
	if s.inURL&bitOf(word) != 0 && slices.Contains(s.page.words, word) {
		b.echoes |= 1 << slices.Index(s.page.words, word)
	} else {
		b.own = mix(b.own, word)
	}
	if b.classes != 0 && slices.Contains(units, word) {
		b.isDuration = true
		s.source -= b.fraction
	}
	b.fraction = 0
}

// readCode takes a piece with numbers. Those that the URL has too are only its echo.
func (s *Sketcher) readCode(code []byte) {
	if isClock(code) {
		return
	}
	var kinds uint8
	digits, rest := nextRun(code, digit)
	if len(digits) == 0 {
		kinds = 1 << longFigure
	}
	isFraction := bytes.Count(code, []byte("."))+bytes.Count(code, []byte(",")) == 1
	for ; len(digits) > 0; digits, rest = nextRun(rest, digit) {
		n := valueOf(digits)
		if i := s.page.placeOf(n); i < 0 {
			kinds |= 1 << classOf(digits, n, isFraction)
		} else {
			s.echoed |= 1 << i
		}
	}
	if kinds&(1<<longFigure) == 0 {
		hash := uint32(mix(s.block.words, hashWord(code)))
		if s.source += hash; len(code) > len("0.") && code[0] == '0' && classes[code[1]] == point {
			s.block.fraction = hash
		}
	}
	if kinds != 0 {
		s.block.figures, s.block.classes = mix(s.block.figures, hashWord(code)), s.block.classes|kinds
	}
}

func classOf(digits []byte, n uint64, isFraction bool) uint8 {
	switch {
	case len(digits) == len("2006") && isYear(n): // Longer dates cannot be told from random numbers.
		return dateFigure
	case len(digits) >= 5:
		return longFigure
	case n <= maxSmall && !isFraction:
		return smallFigure
	}
	return ordinaryFigure
}

func (s *Sketcher) addMark(words, own uint64) {
	s.source += uint32(words)
	s.template += uint32(own)
	if s.marks.len() < maxMarks {
		s.marks = s.marks.with(uint32(words) &^ isPart)
	} else {
		s.sums.beyond += uint32(own)
	}
}

// addParts keeps a block from counting as new if it only puts known parts together anew, as the heading of a
// day or of a filtered list does, and an error page that repeats its URL.
func (s *Sketcher) addParts() {
	b := &s.block
	isHeading := b.count <= headingWords && (s.page.dates != 0 || s.page.parameters > 1 || b.classes&(1<<dateFigure) != 0)
	if !isHeading && b.echoes == 0 || s.marks.len() >= maxMarks {
		return
	}
	if !isHeading {
		s.parts = append(s.parts[:0], b.own)
		for i, word := range s.page.words {
			if b.echoes&(1<<i) != 0 {
				s.parts = append(s.parts, word)
			}
		}
	}
	for _, part := range s.parts {
		s.marks = s.marks.with(uint32(mix(0, part)) | isPart)
	}
}

func (s *Sketcher) addFigure() {
	b := &s.block
	if b.classes == 0 {
		return
	}
	class := uint32(ordinaryFigure)
	for b.classes&(1<<class) == 0 {
		class--
	}
	if b.isDuration {
		class = longFigure
	}
	s.figures = addPair(s.figures, maxFigures, uint32(b.words), uint32(b.figures)&^figureClass|class)
}

// addPair appends two hashes, or adds the second to the last one if the list has so many pairs. The low bits of that stay.
func addPair(list hashes, most int, first, second uint32) hashes {
	if list.len() < 2*most {
		return list.with(first).with(second)
	}
	return list[:len(list)-4].with(list.at(list.len()-1) + second&^figureClass)
}
