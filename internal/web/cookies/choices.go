package cookies

// This file takes a link that may switch apart, into what it chooses and the page that it leads to.

import (
	"math"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/wire"
)

// witnessMark keeps a witness from being any page of the crawl, and tells a site's owner what the request is.
const witnessMark = "fairshare-check=1"

// Witness returns a URL for which the seed's visitor can safely ask, or "". That is the link without its choice, unless the rest
// may choose too, or else the link's page if that visitor has been there. The page may be empty.
func Witness(link, page string) string {
	if page != "" && MaySwitch(page) {
		page = ""
	}
	switch {
	case isSwitchsPath(pathOf(link)):
	case !pathMaySwitch(link) && !restMayChoose(link, page):
		return withoutChoice(link)
	case page != "":
		return withoutChoice(page)
	}
	return ""
}

func withoutChoice(link string) string {
	page, _, _ := strings.Cut(link, "?")
	_, others := splitQuery(link)
	return page + "?" + strings.Join(append(others, witnessMark), "&")
}

var isCode = regexp.MustCompile(`^([A-Za-z]{2}([_-][A-Za-z]{2})?|[A-Z]{3})$`).MatchString

// restMayChoose is true of /cy/a?lang=cy and /?country=DE&lang=de. Beside a choice, more is suspect than would be alone.
func restMayChoose(link, page string) bool {
	_, others := splitQuery(link)
	known := strings.FieldsFunc(page, func(r rune) bool { return r == '/' || r == '?' || r == '&' })
	return slices.ContainsFunc(append(others, strings.SplitN(pathOf(link), "/", maxParameters)...), func(part string) bool {
		name, value, isParameter := strings.Cut(part[:min(len(part), maxQueryBytes)], "=")
		if !isParameter {
			name, value = "", name
		}
		namesIt := len(value) > len("2027") && isLanguagesID(value)
		return (namesChoice(name) || isCode(value) || namesIt) && !slices.Contains(known, part)
	})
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
