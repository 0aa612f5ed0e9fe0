package browser

// This file tells a cursor from the name of an operation, although both may be digests in the same place of a POST.
// A list gets its cursors from its own answers, or computes them. A name is written in the page, its scripts or their data.
// So a written word is no cursor, and a place that has had only written words is a place for names, wherever its next word comes from.

import (
	"bytes"
	"context"
	"slices"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// maxSoughtWords bounds the new words of one call that are looked for.
const maxSoughtWords = 8

// written is what the page has got by GET, up to maxURLs answers and maxBodyBytes. It is guarded by requests.mu.
type written struct {
	bodies [][]byte
	bytes  int
	names  map[string]bool
	isMute bool // The page has not said which scripts it has, as when its calls are synchronous.
}

func (w *written) add(name string, body []byte) {
	if w.names[name] || len(w.names) == maxURLs {
		return
	}
	if w.bytes+len(body) > maxBodyBytes {
		body = nil
	}
	if w.names == nil {
		w.names = map[string]bool{}
	}
	w.names[name], w.bodies, w.bytes = true, append(w.bodies, body), w.bytes+len(body)
}

// isNextBatch reports whether a call that must pass a tripwire differs from those that have passed only in numbers or a cursor.
func (r *requests) isNextBatch(ctx context.Context, res *resource) (fits bool) {
	var cursors []string
	var before [][]string // for each of those, the latest words in its place
	r.locked(func() {
		if res.wire == "" {
			return
		}
		proven := r.proven.byKind[kindOfPost(res.Miss)]
		fits = proven.fits(res.Miss)
		for place, word := range wordsOf(res.Miss) {
			if fits && !proven.words[word] && len(cursors) < maxSoughtWords {
				cursors, before = append(cursors, word), append(before, proven.values[place])
			}
		}
	})
	if len(cursors) == 0 {
		return fits
	}
	r.readCachedScripts(ctx)
	var bodies [][]byte
	r.locked(func() { bodies = r.written.bodies })
	isWritten := func(word string) bool {
		return slices.ContainsFunc(bodies, func(body []byte) bool { return bytes.Contains(body, []byte(word)) })
	}
	areNames := func(words []string) bool {
		return !slices.ContainsFunc(words, func(word string) bool { return !isWritten(word) })
	}
	return !slices.ContainsFunc(cursors, isWritten) && !slices.ContainsFunc(before, areNames)
}

// readCachedScripts adds the scripts that the page has got from its window's cache, without a request.
func (r *requests) readCachedScripts(ctx context.Context) {
	var isMute bool
	if r.locked(func() { isMute = r.written.isMute }); isMute {
		return
	}
	var scripts [maxURLs]string
	r.unlessStill(func() {
		ctx, cancel := context.WithTimeout(ctx, peekTime)
		defer cancel()
		r.tab.peek(ctx, 0, "__fairshare.scripts()", &scripts)
		r.locked(func() { r.written.isMute = ctx.Err() != nil })
	})
	for _, script := range slices.DeleteFunc(scripts[:], func(url string) bool { return url == "" }) {
		url, err := weburl.Normalize(script)
		isNew := false
		r.locked(func() {
			isNew = len(r.written.names) < maxURLs && !r.written.names[url] && !r.hasAsked(r.page.key(url))
		})
		if err != nil || !isNew || len(url) > crawl.MaxURLBytes {
			continue
		}
		answer, _ := r.read(ctx, url) // A script that cannot be read shows no words.
		r.locked(func() { r.written.add(url, answer.body) })
	}
}
