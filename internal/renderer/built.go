package renderer

import (
	"context"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/archive/built"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/renderer/browser"
	"github.com/harborlight/fairshare/internal/web/pagetext"
	"github.com/harborlight/fairshare/internal/web/signin"
	"github.com/harborlight/fairshare/internal/wire"
)

// noteBuilt adds to a finished reply what a page has shown and its source lacks, unless the source is another crawl's.
// It also notes if that is nothing, since a later list of changes must tell such a page from one that was not run.
func (j *task) noteBuilt(ctx context.Context, name string, document record, result browser.Result, watched *watchedArchive, session *signin.Session) error {
	shown, text := result.Text, &wire.BuiltText{Links: j.seedsLinks(), UnixMs: time.Now().UnixMilli()}
	// A load that was cut short, or that stayed at a wall, may have missed lines. Its silence says nothing.
	// The silence of one that has lacked something counts only against a load that has lacked the same.
	hasEnded := result.HasText && !j.wasCut && !result.Walled
	if shown.Lines == "" && text.Links == "" && !hasEnded {
		return nil
	}
	c, err := j.archive.find(ctx, name)
	if c.Via = j.page.Via; err != nil || c.Crawl != j.archive.job.Crawl || !c.IsPage() {
		return err
	}
	source, err := document.response()
	if err != nil {
		return err
	}
	hide := func(text string) string { return strings.ToValidUTF8(session.HideInText(text), "") }
	if lines := built.Beyond(pagetext.Of(source), shown.Lines, built.MaxBytes); lines != "" {
		text.Title, text.Lines, text.Sources = hide(shown.Title), hide(lines), string(j.sourcesOf(ctx, watched.opened(), slices.Concat(result.Needed, result.Styles), session))
	}
	if hasEnded || text.Lines != "" {
		text.Lacked = string(j.lackedNames(session))
	}
	if text.NoLines = hasEnded && text.Lines+text.Lacked == ""; text.Lines != "" || text.Links != "" || hasEnded {
		text.Page, j.Built = c.Offset, text
	}
	return nil
}

func (j *task) lackedNames(session *signin.Session) built.Sources {
	var names []string
	for _, name := range j.lacked {
		names = append(names, session.Hide(name))
	}
	return built.SourcesOf(names)
}

// seedsLinks returns the links in the reply for a seed. A watch that searches this crawl can run the scripts
// of its other pages again, but not those of a seed, of which it has its own edition.
func (j *task) seedsLinks() string {
	if !j.from.IsSeed() {
		return ""
	}
	var urls []string
	for link := range crawl.Links(j.Links).Each() {
		if link.Hop == crawl.HopLink || link.IsLinkedFile() {
			urls = append(urls, string(link.URL))
		}
	}
	return strings.ToValidUTF8(strings.Join(urls, "\n"), "")
}

// wordless matches the types in which a page holds no words for a script to read. Any other type counts as a source.
// A drawing in SVG is a document, and a style sheet can have words in its variables.
var wordless = regexp.MustCompile(`(?i)^(image/(a?png|p?jpe?g|gif|webp|avif|jxl|bmp|tiff|x-icon|vnd\.microsoft\.icon)|audio/|video/|font/|application/(x-)?font)`)

// sourcesOf returns the URLs from which a page's scripts may have taken words, apart from the page's own.
// Whatever the scripts needed counts, of any type. What they needed and nobody opened has come from the window's cache.
func (j *task) sourcesOf(ctx context.Context, opened map[string]bool, needed []string, session *signin.Session) built.Sources {
	var urls []string
	add := func(name string) {
		if url, _, _ := strings.Cut(name, " "); url != j.from.URL {
			urls = append(urls, session.Hide(url))
		}
	}
	for _, name := range needed {
		if got, wasOpened := opened[name]; got || !wasOpened {
			add(name)
		}
	}
	for name, got := range opened {
		if got {
			if c, err := j.archive.find(ctx, name); err != nil || !wordless.MatchString(c.MIME) {
				add(name)
			}
		}
	}
	return built.SourcesOf(urls)
}

// A watchedArchive notes each name that the browser has opened, and whether the browser ever got a response for it.
type watchedArchive struct {
	browser.Archive
	mu  sync.Mutex
	got map[string]bool
}

func (a *watchedArchive) Open(ctx context.Context, name string) (io.ReadCloser, error) {
	response, err := a.Archive.Open(ctx, name)
	a.mu.Lock()
	defer a.mu.Unlock()
	a.got[name] = a.got[name] || err == nil
	return response, err
}

func (a *watchedArchive) opened() map[string]bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return maps.Clone(a.got)
}
