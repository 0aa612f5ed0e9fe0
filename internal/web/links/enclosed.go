package links

import "github.com/harborlight/fairshare/internal/crawl"

// maxEnclosures is how deep documents may lie within each other. Each level reads all of the next again.
const maxEnclosures = 3

// findInEnclosed searches HTML in UTF-8 that another document holds as text: a feed's article, or a frame's srcdoc.
func (f *Finder) findInEnclosed(markup []byte, hopOf func(crawl.Hop) crawl.Hop) {
	if f.enclosures == maxEnclosures {
		f.summary.CutShort = true
		return
	}
	if !f.proceed(len(markup) + len(f.base)) {
		return
	}
	if f.enclosed == nil {
		f.enclosed = new(Finder)
	}
	f.enclosed.enclosures = f.enclosures + 1
	doc := Document{URL: f.base, ContentType: "text/html; charset=utf-8", Body: markup[:min(len(markup), MaxBytes)], Unrendered: true, Unsupported: f.doc.Unsupported, Proceed: func() bool { return f.proceed(stepsPerPause) }}
	summary := f.enclosed.Find(doc, func(url []byte, hop crawl.Hop) { f.emit(url, hopOf(hop)) })
	f.summary.CutShort = f.summary.CutShort || summary.CutShort
}
