package fetch

// This file reads what a response shows of its server's health.

import (
	"net/http"
	"slices"
	"strings"
)

// MayBeCached reports whether a cache may have given the response without asking the site. That is so if a
// cache says it did. Unless one says that it did not, it is also so if the response has passed a proxy, or
// invites shared caches to keep it, since some of those leave no trace.
func (x *Exchange) MayBeCached() bool {
	_, may := x.cacheSigns()
	return may
}

// SaysCached reports whether a cache says that it gave the response.
func (x *Exchange) SaysCached() bool {
	says, _ := x.cacheSigns()
	return says
}

func (x *Exchange) cacheSigns() (says, may bool) {
	var missed, proxied, hasLifetime bool
	hops := 0
	if x.forwarded { // Our own proxy has been told to ask the site.
		hops--
	}
	for line := range strings.Lines(x.head) {
		name, value, _ := strings.Cut(line, ":")
		is := func(wanted string) bool { return strings.EqualFold(name, wanted) }
		switch {
		case is("Age"):
			if strings.TrimSpace(value) != "0" {
				return true, true
			}
			proxied = true
		case is("Via"):
			hops += 1 + strings.Count(value, ",")
		case is("Cache-Control"), is("Expires"):
			hasLifetime = true
		case strings.Contains(name, "ache"), strings.Contains(name, "ACHE"): // Cache-Status, X-Cache, CF-Cache-Status and many more
			if mentions(value, "hit", "stale", "updating") {
				return true, true
			}
			missed = missed || mentions(value, "miss", "pass", "dynamic", "expired", "fwd=")
			proxied = true
		}
	}
	return false, !missed && (proxied || hops > 0 || hasLifetime && x.isSharable())
}

func mentions(text string, words ...string) bool {
	text = strings.ToLower(text)
	return slices.ContainsFunc(words, func(word string) bool { return strings.Contains(text, word) })
}

// isSharable reports whether the response gives shared caches a time for which they may serve it (RFC 9111, 4.2.1).
func (x *Exchange) isSharable() bool {
	rules := map[string]string{}
	for _, rule := range x.tokens("Cache-Control", nil) {
		name, value, _ := strings.Cut(rule, "=")
		if value == "" && slices.Contains([]string{"private", "no-store", "no-cache"}, name) {
			return false
		}
		rules[name] = value
	}
	for _, name := range []string{"s-maxage", "max-age"} {
		if seconds, ok := rules[name]; ok {
			return strings.Trim(seconds, `"0`) != ""
		}
	}
	expires, _ := http.ParseTime(x.Header("Expires")) // A date that cannot be read lies in the past.
	now, err := http.ParseTime(x.Header("Date"))
	if err != nil {
		now = x.Began
	}
	return expires.After(now)
}

// Missing returns how many bytes the body lacks of the length that it named. It is zero if it named none.
func (x *Exchange) Missing() int64 {
	if x.framing.chunked || x.framing.left == untilClose {
		return 0
	}
	return x.framing.left - x.BodySize()
}
