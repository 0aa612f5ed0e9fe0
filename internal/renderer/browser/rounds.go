package browser

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// Scripts and responses race, so a page that puts the time or a random number into a URL may name another
// in each round. These rules end that, with the help of the URLs that earlier rounds missed.

const maxEarlierBytes = 8 << 10

var numbers = regexp.MustCompile(`\b0\.\d{14,}|\d{10,}`)

// key returns a URL without random fractions and readings of the page's clock. Requests with the same key get
// the same answer, in this round and in later ones. Other long numbers stay, since they may name something.
func (p Page) key(url string) string {
	isNow := func(seconds float64) bool {
		since := seconds - float64(p.Captured.Unix())
		return 0 <= since && since < (maxScreens*maxSteps*stepTime).Seconds()
	}
	return numbers.ReplaceAllStringFunc(url, func(number string) string {
		if n, _ := strconv.ParseFloat(number, 64); strings.HasPrefix(number, "0.") || isNow(n) || isNow(n/1000) {
			return " "
		}
		return number
	})
}

func path(url string) string {
	path, _, _ := strings.Cut(url, "?")
	return path
}

func (r *requests) result() Result {
	r.mu.Lock()
	defer r.mu.Unlock()
	// A query that the page no longer asks for may have come from data that was missing then.
	// If those of two rounds were fetched in vain, the third would be too.
	inVain := map[string]int{}
	for key, url := range r.earlier {
		if r.resources[key] == nil {
			inVain[path(url)]++
		}
	}
	result := r.found
	result.Earlier = slices.Clone(r.page.Earlier)
	for _, res := range r.order {
		if res.forScripts {
			result.Needed = append(result.Needed, res.URL)
		}
		if !res.missed {
			continue
		}
		miss := res.Miss
		miss.Again = miss.Again && inVain[path(miss.URL)] < 2*max(1, r.variants[path(miss.URL)])
		result.Missed = append(result.Missed, miss)
		if key := r.page.key(miss.URL); miss.Again && path(key) != miss.URL && r.earlier[key] == "" {
			result.Earlier = append(result.Earlier, miss.URL)
		}
	}
	size := 0
	result.Earlier = slices.DeleteFunc(result.Earlier, func(url string) bool {
		size += len(url)
		return size > maxEarlierBytes
	})
	return result
}
