// Package links finds the URLs that a response refers to: in HTML, CSS, scripts,
// manifests, feeds, sitemaps, DASH and HLS, descriptors of tiles, PDFs, books, files of office programs and headers. It reports what a format's
// own rules say is a URL, and what a page writes out for its scripts and plug-ins (written.go).
//
// It follows the HTML and CSS tokenizers' rules for where markup begins and
// ends, but builds no tokens: one pass over the bytes notes where the
// interesting attribute values lie. They are decoded and resolved afterwards,
// when the page's base URL and character encoding are known, either of which
// may be declared after the first link. Nothing is allocated for a link that
// is ASCII.
package links

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/web/film"
)

// MaxBytes is how much of a document is searched, unless stream.go reads it piece by piece.
const MaxBytes = 16 << 20

// maxBaseBytes bounds what each relative link costs. URLs half as long are
// already traps, so cutting a base short changes little but that cost.
const maxBaseBytes = 2 * crawl.MaxURLBytes

// Decoding makes a text up to three times as long, and escaping a reference up to fourteen, so both are cut before that.
const (
	// A reference that is cut here is still far too long, and so is counted as a trap.
	maxRefBytes = 8 * crawl.MaxURLBytes
	// maxValueBytes is for a style or a srcset that is not plain ASCII.
	maxValueBytes = 4 << 20
)

// maxTitleBytes is how much of a title's source is kept.
const maxTitleBytes = 512

// stepsPerPause is how many tokens, lines or bytes of references are read between calls of Document.Proceed.
const stepsPerPause = 16 << 10

// A Document is a response, with its body's content encoding undone.
type Document struct {
	URL         string    // normalised
	ContentType string    // all fields of that name, joined by commas
	Body        []byte    // one byte more than MaxBytes shows that it goes on. What IsStreamed needs none
	Inherited   string    // the Charset of the document that embeds it, for a style sheet that names none, a playlist, or a descriptor of tiles
	Embedder    string    // the URL of that document, for an XSLT sheet
	QueriesIn   string    // the encoding that the page had, if the Body has been put into UTF-8
	Fetched     time.Time // zero if unknown
	IsSeed      bool      // if it only forwards to another page, that is reported as a redirect

	// Stream calls use with a reader of the body from its start, up to a limit.
	Stream func(limit int64, use func(io.Reader))

	Refresh         string   // the header of that name
	Link, RobotsTag []string // likewise

	// ObeyNofollow withholds the links, but not the embeds, of a document that asks crawlers not to follow them.
	ObeyNofollow bool
	// Unrendered says that no browser will run it, so that its Summary needs no Names.
	Unrendered bool
	// ListsInlineTiles has the tiles reported that a page's own scripts describe. Whoever runs those scripts has no use for them.
	ListsInlineTiles bool
	// Proceed, unless nil, is called now and then during slow work. If it reports false, the search is cut short.
	Proceed func() bool
	// Unsupported, unless nil, is given the UnsupportedHost of each link and embed that has one.
	Unsupported func(host []byte)
	// Routed, unless nil, is given each link to a route of another document, such as /catalogue/#/record/7, after that document's link.
	Routed func(url string)
	// Reader, unless nil, is given the text of a document that is markup.
	Reader TextReader
}

// A Summary is what Find learns about a document beside its URLs.
type Summary struct {
	Title        string
	Withheld     int64 // links, because of nofollow
	NeedsBrowser bool  // it has scripts, and nothing to see until they have run
	CutShort     bool  // part of it could not be searched
	IsList       bool  // it is a feed or a sitemap, whatever its type says
	Live         bool  // it is the playlist of a stream that goes on
	Protected    bool  // it is that of a film which plays only with a licence
	TilesLeftOut bool  // it describes more of them than may be listed, or some that only its scripts can work out
	// Scripts is the same for pages whose scripts differ only in numbers and strings, and whose controls,
	// data attributes and handlers have the same names. It is zero if there is no script, and no frame.
	Scripts uint64
	Names   crawl.Names // its class names, ids and data attributes, unless Scripts is zero
	Charset string      // the encoding that it names or has inherited, unless that is UTF-8. A playlist hands down its variables instead, and a descriptor of tiles its allowance
}

// A Finder searches one document at a time, and keeps its memory for the next.
// The zero value is ready to use.
type Finder struct {
	scanner     htmlScanner
	resolver    weburl.Resolver
	base        string // the resolver's
	charset     charset
	doc         Document
	yield       func(url []byte, hop crawl.Hop)
	anchor      span // the href of the link that is being yielded
	preview     bool // see IsPreview
	media       bool // see IsMedia
	framed      bool // see IsFrame
	tile        bool // see IsTile
	menu        menu
	nofollow    bool
	summary     Summary // what is known of it so far
	inlineTiles int     // that have been reported
	steps       int     // since the latest pause
	stopped     bool    // by Document.Proceed

	inTranslation bool // see IsTranslation

	outerBases []string // that xml:base has replaced for a while
	enclosed   *Finder  // for the documents within this one
	enclosures int      // how many documents lie around this one

	value, cssValue []byte // a value without its character references; without its CSS escapes
}

// Find calls yield with each http or https URL in doc, normalised, in document order
// and with repeats. The headers' come last. The URL is valid only during the call.
func (f *Finder) Find(doc Document, yield func(url []byte, hop crawl.Hop)) Summary {
	f.doc, f.yield = doc, yield
	f.steps, f.stopped, f.inlineTiles = 0, false, 0
	f.nofollow = slices.ContainsFunc(doc.RobotsTag, saysNofollow)
	defer f.forget()
	if format := formatOf(doc.URL, doc.ContentType); format != formatOther {
		f.base = doc.URL
		f.resolver.SetBase(f.base)
		f.findInBody(format)
	}
	f.summarise()
	if doc.Refresh != "" || len(doc.Link) > 0 {
		f.findInHeaders(doc)
	}
	return f.summary
}

func (f *Finder) summarise() {
	s, summary := &f.scanner, &f.summary
	summary.Title, summary.Charset, summary.IsList = f.title(), f.charset.name, summary.IsList || s.feed.open
	if s.hasSheet && !f.charset.named && !s.isXML() {
		// Chromium reads the sheets of such a page in windows-1252, unless its detector makes out another encoding
		// than UTF-8. Only Chromium knows what that says, so the page is then rendered as if it had a script.
		summary.Charset = defaultCharset
		if !isUTF8(s.text) {
			s.scripts += outline([]byte(defaultCharset))
		}
	}
	if s.isTransformed() {
		s.scripts += s.transform
	}
	summary.NeedsBrowser, summary.CutShort = s.needsBrowser(), summary.CutShort || s.cutShort
	if summary.Scripts = s.fingerprint(); !f.doc.Unrendered {
		summary.Names = s.names()
	}
}

func (f *Finder) findInBody(format format) {
	long := len(f.doc.Body) > MaxBytes
	switch {
	case (format == formatPDF || format == formatOffice) && f.doc.Stream == nil: // Its caller wants only embeds.
	case format == formatPDF:
		f.findInPDF()
	case format == formatOffice:
		f.findInOfficeFile()
	case !long || !f.findInLongList():
		text := f.charset.open(f.doc.Body[:min(len(f.doc.Body), MaxBytes)], f.doc.ContentType)
		f.charset.encodeQueriesIn(f.doc.QueriesIn)
		if sniffed := formatOfManifest(text); sniffed != formatOther && format != formatJSONFeed {
			format = sniffed
		}
		f.findInText(text, format)
		isData := format == formatPlain || format == formatFeed && !f.scanner.feed.open && f.scanner.format != formatXHTML
		f.summary.CutShort = f.summary.CutShort || long && !isData
	}
}

func (f *Finder) findInText(body []byte, format format) {
	switch format {
	case formatCSS:
		f.findInSheet(body)
	case formatScript:
		f.findInScript(body)
	case formatManifest:
		f.findInManifest(body)
	case formatJSONFeed:
		f.findInJSONFeed(body, true)
	case formatFilm, formatPlaylist:
		if film.IsManifest(body[:min(len(body), startBytes)]) || bytes.HasPrefix(trimSpace(body), []byte("<")) {
			f.findInFilm(body)
		} else {
			f.findInPlaylist(body)
		}
	case formatTiles:
		f.findInTiles(body)
	case formatHTML, formatXHTML:
		f.findInMarkup(body, format)
	default:
		switch start := trimSpace(body); {
		case format != formatFeed && looksLikeCSS(start):
			f.findInSheet(body)
		case format == formatFeed && isBucketListing(start):
			f.findInBucketListing(start)
		case format == formatPlain && !isFeed(start[:min(len(start), startBytes)]):
		case bytes.HasPrefix(start, []byte("<")):
			f.findInMarkup(body, format)
		case isURLList(start):
			f.findInURLList(start)
		}
	}
}

// proceed counts steps of slow work, and reports whether to go on.
func (f *Finder) proceed(steps int) bool {
	f.steps += steps
	if f.steps >= stepsPerPause && f.doc.Proceed != nil && !f.stopped {
		f.steps, f.stopped = 0, !f.doc.Proceed()
	}
	return !f.stopped
}

// title reads the title's text as a browser would, and cuts it short where a character ends.
func (f *Finder) title() string {
	title := strings.Join(strings.FieldsFunc(string(f.attribute(f.scanner.title)), func(r rune) bool { return r <= ' ' || r == 0x7f }), " ")
	return strings.TrimRight(title, "\uFFFD ")
}

// forget lets go of the document, and of memory that only a huge one needs.
func (f *Finder) forget() {
	if len(f.scanner.text) > 1<<20 {
		*f = Finder{}
	}
	f.scanner.reset()
	f.doc, f.yield, f.outerBases = Document{}, nil, nil
	f.charset, f.menu = charset{}, menu{}
	f.summary = Summary{}
}

func (f *Finder) findInMarkup(body []byte, format format) {
	s := &f.scanner
	s.reader = f.doc.Reader // Further scans go without it, so that it gets each text once.
	s.scan(body, format)
	if f.charset.declare(s.charset); f.charset.isShifted() {
		body = f.charset.unshift(body)
		s.reset()
		s.scan(body, format)
	}
	f.nofollow = f.nofollow || s.nofollow
	if s.base.present() {
		f.setBase(f.attribute(f.reference(s.base)))
	}
	f.reportForwardingFrames()  // first, since a URL keeps the way by which it was found
	if len(s.refs) == maxRefs { // A second scan costs less than the memory for them all.
		*s = htmlScanner{follow: f.follow}
		s.scan(body, format)
	}
	for _, r := range s.refs {
		f.follow(r)
	}
}

// follow reports the URLs in r. The base and the charset, which may come after it, must be known.
func (f *Finder) follow(r ref) {
	switch r.syntax {
	case linkURL, mediaURL:
		f.anchor, f.media = r.span, r.syntax == mediaURL
		f.reportLink(f.attribute(f.reference(r.span)))
		f.anchor, f.media = span{}, false
	case translationURL:
		f.reportTranslation(f.attribute(f.reference(r.span)))
	case feedURL, mediaText:
		if url := f.xmlText(r.cut(maxRefBytes)); len(url) > 0 {
			f.media = r.syntax == mediaText
			f.report(url, crawl.HopLink)
			f.media = false
		}
	case feedText:
		f.findInFeedText(f.xmlText(r.span))
	case linkSet:
		for url := range sourceSetURLs(f.attribute(r.span)) {
			f.report(url, crawl.HopLink)
		}
	case baseStart:
		f.startBase(f.attribute(f.reference(r.span)))
	case baseEnd:
		f.endBase()
	case frameDocument:
		f.findInEnclosed(f.attribute(r.span), func(hop crawl.Hop) crawl.Hop { return hop })
	case writtenURL, writtenStyle:
		f.followWritten(r)
	case appletTag:
		f.findInApplet(r.span)
	case embedURL, frameURL:
		f.framed = r.syntax == frameURL
		f.reportEmbed(f.attribute(f.reference(r.span)))
		f.framed = false
	case likelyEmbedURL, previewURL:
		if value := f.attribute(f.reference(r.span)); looksLikeURL(value) {
			f.preview = r.syntax == previewURL
			f.reportEmbed(value)
			f.preview = false
		}
	case sourceSet:
		for url := range sourceSetURLs(f.attribute(r.span)) {
			f.reportEmbed(url)
		}
	case imageOrSet:
		f.reportImageOrSet(f.attribute(r.span))
	case refresh, fallbackRefresh:
		f.reportRefresh(f.attribute(f.reference(r.span)), r.syntax == refresh)
	case handler:
		f.anchor = r.span
		f.findInHandler(f.attribute(f.reference(r.span)))
		f.anchor = span{}
	case menuHandler:
		f.beginMenu(f.attribute(f.reference(r.span)))
	case option:
		f.anchor = r.span
		f.reportOption(f.attribute(f.reference(r.span)))
		f.anchor = span{}
	case settings:
		f.findInSettings(f.attribute(f.reference(r.span)))
	case styleAttribute:
		f.findInCSS(f.attribute(r.span), f.reportEmbed)
	case foreignStyleElement:
		if !bytes.Contains(r.in(f.scanner.text), []byte("<![CDATA[")) {
			f.findInCSS(f.attribute(r.span), f.reportEmbed)
			return
		}
		fallthrough
	case styleElement:
		f.findInCSS(f.charset.toUTF8(r.in(f.scanner.text)), f.reportEmbed)
	case scriptElement:
		script := f.charset.toUTF8(r.cut(maxScriptBytes).in(f.scanner.text))
		f.findInScript(script)
		f.findTilesInScript(script)
		f.summary.CutShort = f.summary.CutShort || mayNameURLs(f.scanner.text[r.cut(maxScriptBytes).end:r.end])
	case importMap:
		f.findInImportMap(f.charset.toUTF8(r.in(f.scanner.text)))
	}
}

// reference returns the part of a span that is worth decoding, if it holds a single URL.
func (f *Finder) reference(at span) span {
	at.start = at.end - int32(len(trimSpace(at.in(f.scanner.text))))
	return at.cut(maxRefBytes)
}

// attribute returns a value as a browser sees it. It is valid until the next call.
func (f *Finder) attribute(at span) []byte {
	value := at.in(f.scanner.text)
	if bytes.IndexByte(value, '&') < 0 && isASCII(value) {
		return value
	}
	value = f.charset.toUTF8(value[:min(len(value), maxValueBytes)])
	if bytes.IndexByte(value, '&') < 0 {
		return value
	}
	f.value = appendUnescaped(f.value[:0], value)
	return f.value
}

// setBase ignores a base that is not an http or https URL.
func (f *Finder) setBase(href []byte) {
	if url, ok := f.resolver.Resolve(f.charset.encodeQuery(href)); ok {
		f.base = string(url[:min(len(url), maxBaseBytes)])
		f.resolver.SetBase(f.base)
	}
}

func (f *Finder) report(ref []byte, hop crawl.Hop) {
	if ref = ref[:min(len(ref), maxRefBytes)]; !f.proceed(len(ref)) { // Those that turn out to be no URLs can cost the most.
		return
	}
	if url, ok := f.resolver.Resolve(f.charset.encodeQuery(ref)); ok {
		routed := f.withRoute(url, ref, hop)
		f.emit(url, hop)
		f.reportViewedFile(url)
		if routed != "" {
			f.doc.Routed(routed)
		}
	} else if host := UnsupportedHost(ref); host != nil && f.doc.Unsupported != nil {
		f.doc.Unsupported(host)
	}
}

// withRoute returns what Document.Routed is to get of a reference that has led to a URL, or "".
func (f *Finder) withRoute(url, ref []byte, hop crawl.Hop) string {
	at := bytes.IndexByte(ref, '#')
	if at < 0 || f.doc.Routed == nil || hop != crawl.HopLink || f.nofollow && f.doc.ObeyNofollow || string(url) == f.doc.URL {
		return ""
	}
	if _, route := crawl.SplitRoute(string(bytes.TrimSpace(ref[at:]))); strings.Trim(route, "#!/") != "" {
		return string(url) + route
	}
	return ""
}

func (f *Finder) emit(url []byte, hop crawl.Hop) {
	if hop == crawl.HopLink && f.nofollow && f.doc.ObeyNofollow {
		f.summary.Withheld++
	} else {
		f.yield(url, hop)
	}
}

// reportEmbed leaves out what a browser would not fetch: nothing, or a part of the document itself.
func (f *Finder) reportEmbed(ref []byte) {
	if ref = trimSpace(ref); len(ref) > 0 && ref[0] != '#' {
		f.report(ref, crawl.HopEmbed)
	}
}

func isSpace(c byte) bool  { return c == ' ' || c == '\n' || c == '\t' || c == '\r' || c == '\f' }
func isLetter(c byte) bool { return 'a' <= c|0x20 && c|0x20 <= 'z' }
func isDigit(c byte) bool  { return '0' <= c && c <= '9' }

// trimSpace drops the white space at the start of text.
func trimSpace(text []byte) []byte {
	for len(text) > 0 && isSpace(text[0]) {
		text = text[1:]
	}
	return text
}

// hasPrefixFold reports whether text begins with a lower-case prefix, in any case.
func hasPrefixFold(text []byte, prefix string) bool {
	if len(text) < len(prefix) {
		return false
	}
	for i := range len(prefix) {
		if c := text[i]; c != prefix[i] && (!isLetter(c) || c|0x20 != prefix[i]) {
			return false
		}
	}
	return true
}

func equalFold(text []byte, lower string) bool {
	return len(text) == len(lower) && hasPrefixFold(text, lower)
}

// hasWord reports whether a list with spaces between its members has one of the lower-case words.
func hasWord(list []byte, words ...string) bool {
	for member := range bytes.FieldsSeq(list) {
		if slices.ContainsFunc(words, func(word string) bool { return equalFold(member, word) }) {
			return true
		}
	}
	return false
}
