package novelty

// This file finds the URLs that are only other names of a saved page. Such a URL differs from the page's in well-known
// parameters, for the source of a click or for a session's id. A parameter's name says only what to compare: the site's
// answers decide whether it is idle. A URL without such parameters is always fetched.

import (
	"encoding/binary"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/fairshare/internal/crawl/urlwords"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

// What has been shown of a tracking parameter. It is idle at one page once two of that page's URLs have got the same answer,
// since a site may ignore it on one page and heed it on the next. One pair that got different answers makes it heeded at the whole origin.
const idleParameter, heededParameter = "idle", "heeded"

// Original returns the saved URL of which this one is only another name, if the Tracker remembers one.
func (t *Tracker) Original(url string) (original string, ok bool) {
	bare := urlwords.Bare(url)
	if bare == url {
		return "", false
	}
	untracked := urlwords.Untracked(url)
	first, ok := t.savedAs(untracked)
	if original = first.url; !ok && untracked != bare {
		original, ok = t.originals.get(xxh3.HashString(bare) + sessionsKey)
	}
	if !ok || original == url || urlwords.Bare(original) != bare {
		return "", false
	}
	differing := urlwords.TrackingDifference(url, original)
	for _, name := range differing {
		atOrigin, _ := t.originals.get(heededKey(url, name))
		if atPage, _ := t.originals.get(idleKey(url, name)); atOrigin == heededParameter || atPage != idleParameter {
			return "", false
		}
	}
	return original, len(differing) > 0 || untracked != urlwords.Untracked(original)
}

func parameterKey(where, name string) uint64 {
	return mix(xxh3.HashString(where)+trackingKey, xxh3.HashString(name))
}

// idleKey is the same for all of a page's URLs, whatever their sessions.
func idleKey(url, name string) uint64 { return parameterKey(urlwords.Bare(url), name) }

func heededKey(url, name string) uint64 { return parameterKey(weburl.Origin(url), name) }

// A firstName is the first saved URL among those that differ only in tracking parameters.
type firstName struct {
	url    string
	answer uint32 // see page.answer
}

// answerMark begins a note that has an answer. Before format 12 a note had only the URL.
const answerMark = "\x00"

// savedAs takes a URL without tracking parameters.
func (t *Tracker) savedAs(untracked string) (first firstName, ok bool) {
	first.url, ok = t.originals.get(xxh3.HashString(untracked))
	if rest, hasAnswer := strings.CutPrefix(first.url, answerMark); hasAnswer && len(rest) >= 4 {
		first = firstName{rest[4:], binary.LittleEndian.Uint32([]byte(rest[:4]))}
	}
	if ok && first.url == "" {
		return firstName{untracked, first.answer}, true
	}
	return first, ok && urlwords.Untracked(first.url) == untracked
}

// answer is the same for responses with the same words, numbers, links and embeds.
// It is zero if the sketch does not have all that the page shows.
func (p *page) answer() uint32 {
	if p.flags&(isUnread|isShell) != 0 {
		return 0
	}
	sum := mix(mix(uint64(p.identity), uint64(p.source)), uint64(p.Status))
	for _, numbers := range p.figures.pairs() {
		if numbers&figureClass == longFigure {
			sum = mix(sum, uint64(numbers))
		}
	}
	return uint32(sum) | 1
}

// noteAliases remembers a saved page for its other names.
func (t *Tracker) noteAliases(p *page) {
	url := p.Entry.URL
	if p.Truncated || p.flags&isChallenge != 0 || p.Entry.Key() != url {
		return
	}
	untracked, bare := urlwords.Untracked(url), urlwords.Bare(url)
	if first, ok := t.savedAs(untracked); ok {
		t.compare(first, p)
		return
	} else if !p.isServed() {
		return
	}
	note := binary.LittleEndian.AppendUint32([]byte(answerMark), p.answer())
	if url != untracked {
		note = append(note, url...)
	}
	t.originals.put(xxh3.HashString(untracked), string(note))
	if untracked == bare {
		return
	}
	// A session that has expired gets a notice in place of the page. So a page stands for further sessions only once two have got it.
	content := p.template
	if p.flags&isFile != 0 {
		content = p.identity
	}
	if name := xxh3.HashString(bare); p.flags&isUnread == 0 && !t.marks.keep(mix(name+firstSightKey, uint64(content))) {
		t.originals.put(name+sessionsKey, url)
	}
}

// compare notes what two answers show of the tracking parameters in which their URLs differ.
func (t *Tracker) compare(first firstName, second *page) {
	answer := second.answer()
	if first.answer == 0 || answer == 0 {
		return
	}
	for _, name := range urlwords.TrackingDifference(first.url, second.Entry.URL) {
		if key := idleKey(first.url, name); answer != first.answer {
			t.originals.put(key, heededParameter) // It stays if the origin's note is forgotten.
			t.originals.put(heededKey(first.url, name), heededParameter)
		} else if _, known := t.originals.get(key); !known {
			t.originals.put(key, idleParameter)
		}
	}
}
