package links

// A site that has moved often leaves a page that only forwards: by a refresh, or by a frame
// that fills the window. For a seed that counts as a redirect, so that the crawl takes in the new site.

import (
	"bytes"
	"slices"
	"strconv"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// maxForwardSeconds leaves time to read "We have moved". A later refresh is the next page of a show, or the end of a session.
const maxForwardSeconds = 30

// maxFrames is more than any page has that only forwards.
const maxFrames = 8

// frames is what a page's frames tell about whether it only forwards.
type frames struct {
	sizes    [][]byte // of the latest frameset's frames that are still to come
	filled   bool     // one of its sizes is 100%, so a * stands for nothing
	visible  []span   // the sources of the first maxFrames that take any room
	hasLinks bool     // the page has links of its own
	shown    int      // like htmlScanner.shown, but without what stands in for frames
}

func (s *htmlScanner) frameset(t *tag) {
	sizes := bytes.ReplaceAll(t.sizes.cut(maxRefBytes).in(s.text), []byte(" "), nil)
	s.frames.sizes, s.frames.filled = bytes.SplitN(sizes, []byte(","), maxFrames), bytes.Contains(sizes, []byte("100%"))
}

func (s *htmlScanner) frame(src span) {
	f := &s.frames
	var size []byte
	if len(f.sizes) > 0 {
		size, f.sizes = f.sizes[0], f.sizes[1:]
	}
	hidden := s.inFallback || hasWord(size, "0", "0%", "1") || f.filled && hasWord(size, "*")
	if src.present() && !hidden && len(f.visible) < maxFrames {
		f.visible = append(f.visible, src)
	}
}

// reportRefresh follows the value of a refresh.
func (f *Finder) reportRefresh(value []byte, mayForward bool) {
	url := refreshURL(value)
	if len(url) == 0 {
		return
	}
	value = trimSpace(value)
	seconds, _ := strconv.Atoi(string(value[:len(value)-len(bytes.TrimLeft(value, "0123456789"))]))
	if mayForward && f.doc.IsSeed && seconds <= maxForwardSeconds {
		f.report(url, crawl.HopRedirect)
	} else {
		f.report(url, crawl.HopLink)
	}
}

// reportForwardingFrames reports a seed's frames as redirects, if they are all that it shows, and all of one other host.
// A player or a map is no new home of the site.
func (f *Finder) reportForwardingFrames() {
	s := &f.scanner
	if !f.doc.IsSeed || s.frames.hasLinks || s.hasMount || s.frames.shown >= littleText {
		return
	}
	var urls [][]byte
	for _, src := range s.frames.visible {
		if url, ok := f.resolver.Resolve(f.charset.encodeQuery(f.attribute(f.reference(src)))); ok {
			urls = append(urls, bytes.Clone(url))
		}
	}
	isNoNewHome := func(url []byte) bool {
		host := weburl.HostBytes(url)
		return string(host) == weburl.Host(f.doc.URL) || !bytes.Equal(host, weburl.HostBytes(urls[0])) || mentions(url, "embed //player.")
	}
	if !slices.ContainsFunc(urls, isNoNewHome) {
		for _, url := range urls {
			f.yield(url, crawl.HopRedirect)
		}
	}
}

// IsFrame reports whether a frame shows the embed that Find is yielding.
func (f *Finder) IsFrame() bool { return f.framed }
