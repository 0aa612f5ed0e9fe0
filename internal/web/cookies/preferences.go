package cookies

import (
	"net/url"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl/urlwords"
	"github.com/harborlight/fairshare/internal/wire"
)

// PassedOn returns those of a redirect's cookies that its target is to get. A link that switches the language or the
// currency, and then goes to a page that it names, must not decide how that page is archived for everybody.
func (l List) PassedOn(from, to string) List {
	if !slices.ContainsFunc(l, isPreference) || !namesTarget(from, to) {
		return l
	}
	return l.WithoutPreferences()
}

func isPreference(c *wire.Cookie) bool { return urlwords.IsLanguageOrCurrency(c.Value) }

// Returns reports whether a link redirects to the front page, or to a page that it names.
func Returns(link, target string) bool {
	return link != target && pathOf(target) == "/" || namesTarget(link, target)
}

// LeadsBack reports whether the target of a link's redirect is the link's own page, or the front page.
func LeadsBack(page, target string) bool { return target == page || pathOf(target) == "/" }

// namesTarget is true of /lang?next=/a and of /a?lang=cy, if they redirect to /a.
func namesTarget(from, to string) bool {
	base, err := url.Parse(from)
	if err != nil || from == to {
		return false
	}
	isTarget := func(value string) bool {
		named, err := base.Parse(value)
		return err == nil && named.String() == to
	}
	for _, values := range base.Query() {
		if slices.ContainsFunc(values, isTarget) {
			return true
		}
	}
	return strings.HasPrefix(from, to+"?") || strings.HasPrefix(from, to+"&")
}

// WithoutPreferences returns the cookies but those that choose a language or a currency.
func (l List) WithoutPreferences() List { return slices.DeleteFunc(slices.Clone(l), isPreference) }

// Name reports whether one of the cookies has a page's path, as the way back to it.
func (l List) Name(page string) bool {
	path := pathOf(page)
	return len(path) > len("/") && slices.ContainsFunc(l, func(c *wire.Cookie) bool {
		return strings.Contains(c.Value, path) || strings.Contains(c.Value, url.QueryEscape(path))
	})
}
