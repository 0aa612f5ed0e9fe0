package cookies

// This file takes a link that may switch apart, into what it chooses and the page that it leads to.

import (
	"math"
	"net/url"
	"path"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/wire"
)

// witnessMark keeps a witness from being any page of the crawl, and tells a site's owner what the request is.
const witnessMark = "fairshare-check=1"

// Witness returns a URL that chooses nothing, and shows the page of the first address that has no choice in its path, or "".
func Witness(addresses ...string) string {
	for _, address := range addresses {
		if !pathMaySwitch(address) {
			page, _, _ := strings.Cut(address, "?")
			_, others := splitQuery(address)
			return page + "?" + strings.Join(append(others, witnessMark), "&")
		}
	}
	return ""
}

// Choices returns what a link may choose, in the form of cookies, so that a Jar can keep it.
func Choices(link string) List {
	choices, _ := splitQuery(link)
	if pathMaySwitch(link) {
		choices = append(choices, choice(path.Split(strings.TrimSuffix(pathOf(link), "/"))))
	}
	return choices
}

func choice(name, value string) *wire.Cookie {
	return &wire.Cookie{Name: pack(name), Value: pack(value), ExpiresUnix: math.MaxInt64}
}

// maxParameters bounds the holder's work on a link.
const maxParameters = 128

func splitQuery(link string) (choices List, others []string) {
	_, query, _ := strings.Cut(link, "?")
	for _, parameter := range strings.SplitN(query, "&", maxParameters) {
		plain, _ := url.QueryUnescape(parameter[:min(len(parameter), maxQueryBytes)]) // One that is malformed chooses nothing.
		if name, value, _ := strings.Cut(plain, "="); mayChoose(name, value) {
			choices = append(choices, choice(name, value))
		} else if parameter != "" {
			others = append(others, parameter)
		}
	}
	return choices, others
}

// Has reports whether the list has a cookie's namesake, with the same value.
func (l List) Has(c *wire.Cookie) bool {
	return slices.ContainsFunc(l, func(own *wire.Cookie) bool { return AreNamesakes(own, c) && own.Value == c.Value })
}
