package links

// This file has the URLs that a page writes out for a script or a plug-in to use: in event handlers,
// javascript: links, menus and parameters. No standard says which of those strings are URLs, so they
// are judged by their looks and by what is done with them.

import (
	"bytes"
	"net/url"
	"slices"
	"strings"

	"github.com/tdewolff/parse/v2/js"

	"github.com/harborlight/fairshare/internal/crawl"
)

// Lists of words, each between spaces.
const (
	pageExtensions  = " html htm shtml xhtml php php3 phtml asp aspx jsp cfm cgi pdf doc docx rtf odt xls xlsx csv ppt pptx zip txt "
	embedExtensions = " jpg jpeg png gif webp avif svg bmp swf flv f4v mp4 m4v mov avi wmv mpg mpeg webm mp3 m4a wav wma ogg mid ra ram rm asf asx dcr xap jar jnlp xml m3u8 mpd "
)

// Parts of the names of functions. A crawl must neither cast votes nor count as a visitor, so what the first kind is given is never fetched.
const (
	actingWords  = "track gtag push beacon fetch ajax send delete remove vote like cart subscribe save"
	showingWords = "open pop win show view go nav jump load link redirect page url zoom assign"
)

// contentWords in a function's name or in a URL say that a button only shows something.
const contentWords = "open pop show view page detail article story news photo image gallery archive"

// hopByExtension returns how the file that a reference names is followed, or zero if it does not look like one.
func hopByExtension(ref []byte) crawl.Hop {
	if end := bytes.IndexAny(ref, "?#"); end >= 0 {
		ref = ref[:end]
	}
	dot := bytes.LastIndexByte(ref, '.')
	if dot <= 0 || len(ref)-dot > len(".shtml") {
		return 0
	}
	switch extension := " " + strings.ToLower(string(ref[dot+1:])) + " "; {
	case strings.Contains(pageExtensions, extension):
		return crawl.HopLink
	case strings.Contains(embedExtensions, extension):
		return crawl.HopEmbed
	}
	return 0
}

// isLocation reports whether a string has the form of a URL, though perhaps without an extension. Europe/Paris and text/html have not.
func isLocation(ref []byte) bool {
	begins := func(start string) bool { return hasPrefixFold(ref, start) }
	_, query, _ := bytes.Cut(ref, []byte("?"))
	return slices.ContainsFunc([]string{"/", "./", "../", "http://", "https://"}, begins) || bytes.HasSuffix(ref, []byte("/")) || bytes.Contains(query, []byte("="))
}

// isProse is true of sentences, markup, selectors and templates.
func isProse(ref []byte) bool {
	return len(ref) == 0 || ref[0] == '#' || bytes.ContainsAny(ref, "<>{}\"\n") || bytes.Contains(ref, []byte(" ")) && !isLocation(ref)
}

func mentions(name []byte, words string) bool {
	name = bytes.ToLower(name)
	for word := range strings.FieldsSeq(words) {
		if bytes.Contains(name, []byte(word)) {
			return true
		}
	}
	return false
}

// reportLink is for an href, which may be a script.
func (f *Finder) reportLink(ref []byte) {
	const scheme = "javascript:"
	if !hasPrefixFold(ref, scheme) {
		f.report(ref, crawl.HopLink)
	} else if script, err := url.PathUnescape(string(ref[len(scheme):])); err == nil {
		f.findInHandler([]byte(script))
	} else {
		f.findInHandler(ref[len(scheme):])
	}
}

// findInHandler reports the URLs that a short script writes out whole. One that asks first, or sends a form, changes something.
func (f *Finder) findInHandler(script []byte) {
	if !bytes.ContainsAny(script, "'\"`") || mentions(script, `confirm( .submit( .action post( 'post' "post" xmlhttprequest`) {
		return
	}
	callees := [][]byte{nil} // the word before each parenthesis that is open
	for t := range f.tokens(append(slices.Clip(script), "\n;"...)) {
		if ref := t[1].value(); ref != nil && t[0].kind != js.AddToken && t[2].kind != js.AddToken {
			f.reportWritten(ref, callees[len(callees)-1], t.navigates())
		}
		if t[0].kind == js.OpenParenToken {
			callees = append(callees, t[1].text)
		} else if t[0].kind == js.CloseParenToken && len(callees) > 1 {
			callees = callees[:len(callees)-1]
		}
	}
}

// navigates reports whether the last token but one is certainly a URL that the browser is to show.
func (t *lastTokens) navigates() bool {
	word, owner := string(t[3].text), string(t[5].text)
	switch t[2].kind {
	case js.EqToken:
		return word == "location" || word == "href" && owner == "location"
	case js.OpenParenToken:
		return word == "open" && owner == "window" || owner == "location"
	}
	return false
}

func (f *Finder) reportWritten(ref, callee []byte, navigates bool) {
	switch hop := hopByExtension(ref); {
	case f.leavesToBrowser(ref, hop) && !mentions(callee, contentWords) && !mentions(ref, contentWords):
	case navigates && len(ref) > 0:
		f.report(ref, crawl.HopLink)
	case isProse(ref), mentions(callee, actingWords), string(callee) == "ga":
	case hop != 0:
		f.report(ref, hop)
	case isLocation(ref) && mentions(callee, showingWords):
		f.report(ref, crawl.HopLink)
	}
}

// leavesToBrowser reports whether a button's handler hands a program a number, as it would to fill a basket. A click tells more.
func (f *Finder) leavesToBrowser(ref []byte, byExtension crawl.Hop) bool {
	if byExtension != 0 {
		_, ref, _ = bytes.Cut(ref, []byte("?"))
	}
	if f.doc.Unrendered || !f.anchor.present() || byExtension == crawl.HopEmbed || !bytes.ContainsAny(ref, "0123456789") {
		return false
	}
	before := f.scanner.text[max(0, f.anchor.start-labelReach):f.anchor.start]
	tag := before[bytes.LastIndexByte(before, '<')+1:]
	return isTagName(tag, "button") || isTagName(tag, "input")
}

// A menu is what the handler of the latest select element does with the value that is chosen.
type menu struct {
	jumps          bool
	prefix, suffix []byte // that it adds
}

func (f *Finder) beginMenu(handler []byte) {
	f.menu = menu{jumps: mentions(handler, "location open(")}
	if !f.menu.jumps {
		return
	}
	for t := range f.tokens(handler) {
		if t[0].kind == js.AddToken && f.menu.prefix == nil {
			f.menu.prefix = append([]byte{}, t[1].value()...)
		} else if t[1].kind == js.AddToken {
			f.menu.suffix = t[0].value()
		}
	}
}

// reportOption follows the value of an option, if it is a URL or its menu makes one of it.
func (f *Finder) reportOption(value []byte) {
	if isProse(value) || !f.proceed(1) {
		return
	}
	ref := slices.Concat(f.menu.prefix, value, f.menu.suffix)
	if hopByExtension(ref) != 0 || isLocation(ref) || f.menu.jumps && looksLikeURL(ref) {
		f.report(ref, crawl.HopLink)
	}
}

// parameter notes the value of a param element.
func (s *htmlScanner) parameter(t *tag) {
	switch name := t.name.in(s.text); {
	case hasWord(name, "movie", "src", "url", "filename", "source", "qtsrc"):
		s.add(t.value, embedURL)
	default:
		s.add(t.value, settings)
	}
}

// findInSettings reports the files that a plug-in is given: by themselves, or as in file=a.flv&image=a.jpg.
func (f *Finder) findInSettings(text []byte) {
	for setting := range strings.SplitSeq(string(text), "&") {
		if name, value, ok := strings.Cut(setting, "="); ok && !strings.Contains(name, "?") {
			setting, _ = url.QueryUnescape(value)
		}
		if ref := []byte(setting); hopByExtension(ref) == crawl.HopEmbed && !isProse(ref) {
			f.reportEmbed(ref)
		}
	}
}
