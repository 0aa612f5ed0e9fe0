package links

// This file has the documents that may be larger than MaxBytes, and so are searched piece by piece.

import (
	"bytes"
	"io"
	"slices"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/pdf"
)

const (
	maxListBytes = 64 << 20 // A sitemap may have 50 MiB.
	maxPDFBytes  = 1 << 30

	pieceBytes = 256 << 10 // too few for maxRefs

	// startBytes of a document show whether it is a list.
	startBytes = 4 << 10
)

// isList reports whether a document that starts so is a sitemap or a feed.
func isList(start []byte) bool {
	start = new(charset).open(start, "")
	return isURLList(start) || isFeed(start)
}

func isFeed(start []byte) bool {
	var s htmlScanner
	s.scan(start, formatFeed)
	return s.feed.open && bytes.HasPrefix(trimSpace(start), []byte("<"))
}

// findInLongList reports false if the body is no list, or is in UTF-16, which the protocol for sitemaps does not allow.
func (f *Finder) findInLongList() bool {
	var search func(piece []byte, last bool) (used int)
	switch start := f.charset.open(f.doc.Body[:startBytes], f.doc.ContentType); {
	case !bytes.HasSuffix(f.doc.Body[:startBytes], start):
		return false
	case isFeed(start):
		search = f.findInFeedPiece
	case formatOf(f.doc.URL, f.doc.ContentType) == formatJSONFeed:
		search = f.findInJSONFeed
	case isURLList(start):
		search = f.findInLines
	default:
		return false
	}
	f.doc.Stream(maxListBytes, func(list io.Reader) {
		piece, kept, total := make([]byte, pieceBytes), 0, 0
		for {
			n, err := io.ReadFull(list, piece[kept:])
			used := search(piece[:kept+n], err != nil)
			if total += n; err != nil || used == 0 || !f.proceed(n) {
				f.summary.CutShort = err == nil || total == maxListBytes
				return
			}
			kept = copy(piece, piece[used:])
		}
	})
	return true
}

// findInFeedPiece leaves the last element of a piece for the next, since it may go on there.
func (f *Finder) findInFeedPiece(piece []byte, last bool) (used int) {
	s := &f.scanner
	s.refs, s.feed.lastTag = s.refs[:0], 0
	s.scan(piece, formatFeed)
	s.feed.based = s.feed.basedAtLastTag
	f.charset.declare(s.charset)
	for _, r := range slices.DeleteFunc(s.refs, func(r ref) bool { return !last && int(r.start) > s.feed.lastTag }) {
		f.follow(r)
	}
	return s.feed.lastTag
}

func (f *Finder) findInLines(piece []byte, last bool) (used int) {
	if !last {
		piece = piece[:bytes.LastIndexAny(piece, "\r\n")+1]
	}
	f.findInURLList(bytes.TrimPrefix(piece, []byte("\uFEFF")))
	return len(piece)
}

func (f *Finder) findInPDF() {
	f.charset = charset{settled: true}
	f.doc.Stream(maxPDFBytes, func(file io.Reader) {
		all := pdf.Links(io.LimitReader(file, maxPDFBytes-1), f.proceed, func(ref string) { f.report([]byte(ref), crawl.HopLink) })
		beyond, _ := io.CopyN(io.Discard, file, 1)
		f.summary.CutShort = !all || beyond > 0
	})
}
