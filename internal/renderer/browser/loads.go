package browser

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
)

// A page is sometimes loaded again: after a decoy or a tripwire, or when its browser was taken away. Scripts and responses race, so
// a page that puts the time or a random number into a URL may name another in each load. These rules end that, with
// the help of the URLs that earlier loads missed.

const maxEarlierBytes = 8 << 10

var numbers = regexp.MustCompile(`\b0\.\d{14,}|\d{10,}`)

// key returns a URL without random fractions and readings of the page's clock. Requests with the same key get
// the same answer, in this load and in later ones. Other long numbers stay, since they may name something.
func (p Page) key(url string) string {
	isNow := func(seconds float64) bool {
		since := seconds - float64(p.Captured.Unix())
		return 0 <= since && since < ((2*maxAllScreens+3*maxClicks)*stepTime).Seconds()
	}
	return numbers.ReplaceAllStringFunc(url, func(number string) string {
		if n, _ := strconv.ParseFloat(number, 64); strings.HasPrefix(number, "0.") || isNow(n) || isNow(n/1000) {
			return " "
		}
		return number
	})
}

// keyOf is key for any request. That of a POST ends in a digest of its body, as if that were a query.
func (p Page) keyOf(url string, details crawl.Details) string {
	if details.Get(crawl.Method) == "" {
		return p.key(url)
	}
	return fmt.Sprintf("%s?%.12x\n", p.key(url), sha256.Sum256([]byte(p.key(details.Get(crawl.Body)))))
}

// note returns what Result.Earlier keeps of a resource: its URL, or the key of a POST, and its name if a later load may have another.
func (p Page) note(res *resource) string {
	switch body := res.Details.Get(crawl.Body); {
	case res.Details.Get(crawl.Method) == "":
		return res.URL
	case p.key(res.URL) == res.URL && p.key(body) == body:
		return res.key
	}
	return res.key + res.name
}

// earlier returns the names in p.Earlier by their keys.
func (p Page) earlier() map[string]string {
	names := map[string]string{}
	for _, note := range p.Earlier {
		if key, name, isPost := strings.Cut(note, "\n"); isPost {
			names[key+"\n"] = name
		} else {
			names[p.key(note)] = note
		}
	}
	return names
}

func path(url string) string {
	path, _, _ := strings.Cut(url, "?")
	return path
}

// missOf returns what the crawl would fetch for a resource. It needs r.mu.
func (r *requests) missOf(res *resource) Miss {
	miss := res.Miss
	miss.TokenFrom = r.tokenSource(res)
	if res.apart != "" && miss.Details.Get(crawl.HeldHeaders) == "" {
		miss.Details = res.apart
	}
	miss.Again = miss.Again || res.awaited
	return miss
}

// secondOf returns a script's own request, if the script has got a visitor's answer that will not do. It needs r.mu.
func (r *requests) secondOf(res *resource) (Miss, bool) {
	isNeeded := res.gotOthers && !res.doubtful || res.gotPage && (r.choked || wantsData.MatchString(res.apart.Get(crawl.ScriptHeaders)))
	return Miss{URL: res.URL, Again: true, Used: true, Second: true, Details: res.apart}, isNeeded
}

// remember keeps a missed resource for later loads, if they may name it otherwise. It needs r.mu.
func (r *requests) remember(res *resource) {
	if _, noted := r.earlier[res.key]; noted || res.noted || path(res.key) == res.URL {
		return
	}
	note := r.page.note(res)
	if res.noted, r.notedBytes = true, r.notedBytes+len(note); r.notedBytes <= maxEarlierBytes {
		r.found.Earlier = append(r.found.Earlier, note)
	}
}

// soFar is the Result of a page that waits for some misses. It needs r.mu.
func (r *requests) soFar(misses []Miss) Result {
	return Result{Missed: misses, Earlier: slices.Clone(r.found.Earlier), Answered: r.answered, Uncaptured: slices.Clone(r.found.Uncaptured)}
}

// linksSoFar is the Result of a list that goes on, with the links and pictures that are new since the last. It needs r.mu.
func (r *requests) linksSoFar() Result {
	result := r.soFar(nil)
	for _, res := range r.order[r.list.resources:] {
		if res.missed && !res.doubtful && res.isImage {
			result.Missed = append(result.Missed, Miss{URL: res.URL, Used: res.Used})
		}
	}
	r.list.resources = len(r.order)
	result.Links, result.CalledFiles, result.Framed, result.Sketch = slices.Clone(r.found.Links[r.list.links:]), r.found.CalledFiles, r.found.Framed, r.found.Sketch
	r.list.links = len(r.found.Links)
	return result
}

func (r *requests) result() Result {
	r.mu.Lock()
	defer r.mu.Unlock()
	// A query that the page no longer asks for may have come from data that was missing then.
	// If those of two loads were fetched in vain, the third would be too.
	inVain := map[string]int{}
	for key := range r.earlier {
		if !r.hasAsked(key) {
			inVain[path(key)]++
		}
	}
	result := &r.found
	result.Lessons, result.Prefetches = r.notes.learnt, r.notes.prefetches
	result.Answered = r.answered + len(result.Needed) // Those have come from the window's cache.
	for _, res := range r.order {
		if res.forScripts {
			result.Needed = append(result.Needed, res.name)
		}
		if second, ok := r.secondOf(res); ok && res.doubtful { // Nothing has shown that a click's request only reads.
			result.Withheld = append(result.Withheld[:min(len(result.Withheld), maxExamples-1)], res.URL)
		} else if ok {
			result.Missed = append(result.Missed, second)
		}
		if !res.missed {
			continue
		}
		if res.wire != "" && !r.tripped[res.wire] {
			result.noteUncaptured(cmp.Or(res.Details.Get(crawl.Method), "GET"), res.URL)
			continue
		}
		if res.doubtful {
			if !res.moot && len(result.Withheld) < maxExamples {
				result.Withheld = append(result.Withheld, res.URL)
			}
			continue
		}
		miss := r.missOf(res)
		if miss.Again = miss.Again && inVain[path(res.key)] < 2*max(1, r.variants[path(miss.URL)]); miss.Again {
			r.remember(res)
		}
		result.Missed = append(result.Missed, miss)
	}
	return *result
}
