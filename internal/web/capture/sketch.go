package capture

import (
	"slices"

	"crypto/sha1"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/archive/warc"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/web/links"
	"github.com/harborlight/fairshare/internal/web/novelty"
)

// maxRouteBytes bounds the routes in one result.
const maxRouteBytes = 256 << 10

// isRouteOf judges a route as a link, so that depth and exclusions apply to it.
func isRouteOf(scope *crawl.Scope, from crawl.Entry, url string) bool {
	link, skip := scope.Admit(from, crawl.Link{URL: []byte(url), Hop: crawl.HopLink})
	return skip == "" && !link.IsLinkedFile()
}

func (s *searcher) addRoute(scope *crawl.Scope, url string) {
	if s.redact != nil {
		url = s.redact(url)
	}
	switch f := &s.found; {
	case !scope.HasPatterns() && !isRouteOf(scope, s.from, url): // Otherwise Sift judges it.
	case f.routeBytes < maxRouteBytes:
		f.Routes, f.routeBytes = append(f.Routes, index.Printable(url, "")), f.routeBytes+len(url)
	case !slices.Contains(f.Warnings, crawl.WarnNotRendered):
		f.Warnings = append(f.Warnings, crawl.WarnNotRendered)
	}
}

// find searches a document, and lets the sketcher read along if it must.
func (s *searcher) find(doc links.Document, scope *crawl.Scope) links.Summary {
	if scope.JudgesContent() && novelty.NeedsReading(s.from) {
		s.sketcher.Begin(doc.URL)
		doc.Reader = &s.sketcher
	}
	label, isLeaf, inside := s.finder.Label, scope.IsLeaf(s.from), scope.Around(doc.URL)
	if scope.IsOwnPage(s.from) {
		doc.Unsupported = s.found.refuseScheme
		doc.Routed = func(url string) { s.addRoute(scope, url) }
	}
	return s.finder.Find(doc, func(url []byte, hop crawl.Hop) {
		if doc.Reader != nil {
			s.sketchLink(url, hop)
		}
		switch {
		case s.finder.IsFrame() && scope.IsOwnSwitch(s.from, url):
			s.found.Skip(crawl.SkipSwitch, 1)
		case hop != crawl.HopLink && s.finder.IsTile():
			s.addWith(url, hop, crawl.DetailsOfTile)
		case hop != crawl.HopLink:
			s.add(url, hop)
		case isLeaf:
		case scope.SignsOut(url, label):
			s.found.Skip(crawl.SkipAction, 1)
		case s.finder.IsTranslation():
			s.addWith(url, hop, scope.DetailsOfTranslation())
		default:
			details := crawl.DetailsByLabel(url, label)
			if s.finder.IsMedia() {
				details = details.With(crawl.Media, "1")
			}
			if crawl.SharedPrefix(url, inside) < len(inside) && s.finder.CallsItFile(url) { // Asking about every link would cost too much.
				details = details.With(crawl.CalledFile, "1")
			}
			s.addWith(url, hop, details)
		}
	})
}

func (s *searcher) sketchLink(url []byte, hop crawl.Hop) {
	if s.finder.IsPreview() {
		s.sketcher.Preview(url)
	} else {
		s.sketcher.Link(url, hop)
	}
}

// maxExportBytes bounds the files that are known by their text, and not by their digests.
const maxExportBytes = 16 << 10

// sketch completes what find has begun. It leaves a file to Record, which computes its digest.
func (s *searcher) sketch(x *fetch.Exchange, doc links.Document, from crawl.Entry, found *Found) {
	kind := strings.ToLower(doc.ContentType)
	isHTML := saysHTML(doc)
	outline := novelty.Outline{Body: doc.Body, Header: x.Header, Links: found.Links, IsHTML: isHTML, NeedsBrowser: found.NeedsBrowser, Request: from.Details}
	switch wasRead := novelty.NeedsReading(from); {
	case !isHTML && (from.IsEmbed() || !wasRead):
	case wasRead:
		found.Sketch = s.sketcher.End(outline)
	case x.Status/100 == 2 && !outline.MayBeChallenge():
		found.Sketch = novelty.Unread()
	default: // It cannot pass for fresh, so it is read after all.
		s.sketcher.Begin(doc.URL)
		doc.Reader = &s.sketcher
		s.finder.Find(doc, s.sketchLink)
		found.Sketch = s.sketcher.End(outline)
	}
	isText := strings.HasPrefix(kind, "text/") || strings.Contains(kind, "json")
	if found.Sketch == nil && isText && x.Size() <= maxExportBytes && novelty.FoundOnBarrenPage(from) {
		if content, ok := x.SmallContent(); ok && len(content) <= maxExportBytes {
			found.Sketch = s.sketcher.OfExport(doc.URL, content)
		}
	}
	if found.Sketch == nil && !isHTML && !from.IsEmbed() && x.Size() <= novelty.MaxPrintoutBytes && novelty.FoundOnBarrenPage(from) {
		if content, ok := x.SmallContent(); ok && len(content) <= novelty.MaxPrintoutBytes {
			found.Sketch = novelty.OfPrintout(doc.URL, content)
		}
	}
	found.needsSketch = found.Sketch == nil
	if !found.Sketch.IsChallenge() {
		return
	}
	sign := outline.SignOfFilter()
	if sign == novelty.Plain { // Its links and its scripts are the way past the filter.
		found.Links = found.Links.Without(func(link crawl.Link) bool { return link.Hop != crawl.HopEmbed })
	}
	if sign >= novelty.Likely {
		found.NeedsBrowser, found.Scripts, found.Names = false, 0, nil
		found.Warnings = append(found.Warnings, crawl.WarnBotFilter)
	}
}

// Alias writes to w a record for a URL that was not fetched, because it is only another name of the saved page at
// original. It has the form of a redirect, which every replay tool follows, and says that no site has sent it.
func Alias(w io.Writer, p Provenance, original string, at time.Time) (index.Entry, error) {
	r := recorders.Get().(*recorder)
	e, empty := p.entry(p.Entry.URL, at), warc.Digest(sha1.Sum(nil))
	e.Status, e.Digest, e.Kind = http.StatusFound, empty.String(), index.KindAlias

	r.writer.Reset(w)
	h := &r.header
	h.Begin(warc.TypeResponse, warc.NewID(), at)
	h.Add("WARC-Target-URI", p.Entry.URL)
	h.AddDigest("WARC-Payload-Digest", empty)
	h.Add("Content-Type", "application/http; msgtype=response")
	p.addTo(h)
	h.Add(warc.FieldKind, e.Kind)
	h.Add(fieldAliasOf, original)
	r.writer.Write(h, []byte("HTTP/1.1 302 Found\r\nLocation: "+original+"\r\n"+fieldAliasOf+": "+original+"\r\nContent-Length: 0\r\n\r\n"))
	e.Length = r.writer.Size()
	err := r.writer.Flush()
	r.writer.Reset(nil)
	recorders.Put(r)
	return e, err
}

const fieldAliasOf = "Fairshare-Alias-Of"
