package browser

import (
	"cmp"
	"strings"

	"github.com/harborlight/fairshare/internal/archive/built"
	"github.com/harborlight/fairshare/internal/web/links"
)

// noteText takes the text of the page itself, but not that of its frames, nor of another page to which a click has led. It needs r.mu.
func (r *requests) noteText(doc *document) {
	if !doc.isUnreadPage {
		return
	}
	url := withoutAnchor(doc.URL)
	if doc.isUnreadPage, r.textAt = false, cmp.Or(r.textAt, url); url != r.textAt {
		return
	}
	title, text := links.Text([]byte(doc.HTML), "text/html; charset=utf-8")
	var lines strings.Builder
	for line := range strings.Lines(text) {
		if !strings.Contains(line, decoyMark) {
			lines.WriteString(line)
		}
	}
	r.found.HasText = true
	r.found.Text.Add(built.Text{Title: title, Lines: lines.String()})
}
