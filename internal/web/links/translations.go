package links

import "github.com/harborlight/fairshare/internal/crawl"

// namesTranslation takes two attributes of a link element, or two parameters of a Link header.
func namesTranslation(rel, hreflang []byte) bool {
	return len(hreflang) > 0 && hasWord(rel, "alternate")
}

func (f *Finder) reportTranslation(ref []byte) {
	f.inTranslation = true
	f.report(ref, crawl.HopLink)
	f.inTranslation = false
}

// IsTranslation reports whether the document names the link that Find is yielding as its own translation.
func (f *Finder) IsTranslation() bool { return f.inTranslation }
