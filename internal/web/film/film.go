// Package film lists the files of a film that is streamed in pieces, from its DASH manifest (ISO/IEC 23009-1) or its HLS playlist (RFC 8216).
//
// It lists every rendition and track. A player chooses among them by its screen, its codecs and its speed, and each
// replay tool narrows that choice in its own way, so only all of them are sure to have the one that is asked for.
package film

import (
	"bytes"
	"regexp"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

const (
	// maxSteps bounds the work on one manifest, of which a few bytes can name any number of files. Ten hours in pieces of two seconds and twenty tracks fit.
	maxSteps, bytesPerStep = 800_000, 512
	// maxRefBytes is where a reference is cut, at which it is still too long for a crawl.
	maxRefBytes = 2 * crawl.MaxURLBytes
)

// A Manifest is a document of either format.
type Manifest struct {
	URL       string // normalised
	Body      []byte
	Fetched   time.Time // decides which pieces a live stream has. It may be zero
	Variables string    // those of the playlist that led here

	// Found is given each file's normalised URL, which is valid only during the call.
	Found func(url []byte)
	// Proceed is told of all work. If it reports false, the listing ends.
	Proceed func(steps int) bool
}

// A Summary is what a manifest says beside its files.
type Summary struct {
	Live      bool   // the stream goes on, so the files are a sample
	Protected bool   // it plays only with a licence from a server
	CutShort  bool   // it has more files than could be listed
	Variables string // for the playlists that it names
}

var dashStart = regexp.MustCompile(`^(?s:\s|<\?.*?\?>|<!--.*?-->)*<(\w+:)?MPD[\s>]`)

// IsManifest goes by the first bytes of a document.
func IsManifest(start []byte) bool {
	start = bytes.TrimLeft(start, "\uFEFF \t\r\n")
	return isPlaylist(start) || bytes.Contains(start, []byte("MPD")) && dashStart.Match(start)
}

// List reports the files of a manifest.
func List(m Manifest) Summary {
	l := lister{Manifest: m}
	l.resolver.SetBase(m.URL)
	if body := bytes.TrimLeft(m.Body, "\uFEFF \t\r\n"); isPlaylist(body) {
		l.listPlaylist(body)
	} else if bytes.HasPrefix(body, []byte("<")) {
		l.listDASH(body)
	}
	return l.summary
}

type lister struct {
	Manifest
	resolver weburl.Resolver
	summary  Summary
	steps    int
}

// step counts work on so many bytes, and reports whether to go on.
func (l *lister) step(bytes int) bool { return l.spend(1+bytes/bytesPerStep, 16+bytes) }

func (l *lister) spend(steps, bytes int) bool {
	if l.steps += steps; l.steps > maxSteps || !l.Proceed(bytes) {
		l.steps, l.summary.CutShort = maxSteps+1, true
		return false
	}
	return true
}

// report reports whether to go on. An empty reference names nothing.
func (l *lister) report(ref string) bool {
	ref = ref[:min(len(ref), maxRefBytes)]
	url, ok := l.resolver.Resolve([]byte(ref))
	if !l.step(max(len(ref), len(url))) {
		return false
	}
	if ok && ref != "" {
		l.Found(url)
	}
	return true
}

// substitute replaces what pattern matches in a reference, as far as that stays within maxRefBytes.
// It counts what it reads, since many matches may come to nothing. A usual template's few are part of its file's step.
func (l *lister) substitute(pattern *regexp.Regexp, ref string, value func(match string) string) string {
	const marksPerStep = 10
	ref = ref[:min(len(ref), maxRefBytes)]
	if !l.spend(strings.Count(ref, "$")/marksPerStep+len(ref)/bytesPerStep, len(ref)) {
		return ""
	}
	room := maxRefBytes
	return pattern.ReplaceAllStringFunc(ref, func(match string) string {
		text := value(match)
		text = text[:min(len(text), room)]
		room -= len(text)
		return text
	})
}
