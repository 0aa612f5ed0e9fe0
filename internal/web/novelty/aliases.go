package novelty

// This file finds the URLs that are only other names of a saved page: they differ from it in well-known parameters for
// the source of a click, or for a session's id. No run of pages that look alike makes any other parameter idle.
// A URL without such parameters is always fetched.

import (
	"github.com/zeebo/xxh3"

	"github.com/harborlight/fairshare/internal/crawl/urlwords"
)

// Original returns the saved URL of which this one is only another name, if the Tracker remembers one.
func (t *Tracker) Original(url string) (original string, ok bool) {
	bare := urlwords.Bare(url)
	if bare == url {
		return "", false
	}
	untracked := urlwords.Untracked(url)
	if original, ok = t.savedAs(untracked); !ok && untracked != bare {
		original, ok = t.originals.get(xxh3.HashString(bare) + sessionsKey)
	}
	return original, ok && original != url && urlwords.Bare(original) == bare
}

// savedAs returns the first saved URL that differs from one without tracking parameters only in those.
func (t *Tracker) savedAs(untracked string) (url string, ok bool) {
	url, ok = t.originals.get(xxh3.HashString(untracked))
	if ok && url == "" {
		return untracked, true
	}
	return url, ok && urlwords.Untracked(url) == untracked
}

// noteAliases remembers a saved page for its other names.
func (t *Tracker) noteAliases(p *page) {
	url := p.Entry.URL
	if !p.isServed() || p.Truncated || p.flags&isChallenge != 0 || p.Entry.Key() != url {
		return
	}
	untracked, bare := urlwords.Untracked(url), urlwords.Bare(url)
	if _, ok := t.savedAs(untracked); ok {
		return
	}
	if url == untracked {
		t.originals.put(xxh3.HashString(untracked), "")
	} else {
		t.originals.put(xxh3.HashString(untracked), url)
	}
	if untracked == bare {
		return
	}
	// A session that has expired gets a notice in place of the page. So a page stands for further sessions only once two have got it.
	content := p.template
	if p.flags&isFile != 0 {
		content = p.identity
	}
	if name := xxh3.HashString(bare); p.flags&isUnread == 0 && !t.marks.keep(mix(name+witnessKey, uint64(content))) {
		t.originals.put(name+sessionsKey, url)
	}
}
