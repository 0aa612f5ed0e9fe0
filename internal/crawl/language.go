package crawl

import (
	"regexp"
	"strings"
)

// inLanguage comes before the language in a value of Apart, as in script-json-in-fr.
const inLanguage = "-in-"

// WithCookies ends a value of Apart if the script sent cookies of its own.
const WithCookies = "-cookie"

var asksInLanguage = regexp.MustCompile(`(?m)^(?:[\w-]+-)?(?:Lang|Language|Locale|Culture): ([A-Za-z][A-Za-z_-]{1,11})`)

// LanguageAskedFor returns the first language that some lines of headers name, in lower case, or "".
func LanguageAskedFor(headers string) string {
	if found := asksInLanguage.FindStringSubmatch(headers); found != nil {
		return strings.ToLower(found[1])
	}
	return ""
}

// InLanguage returns the part of a value of Apart that names a language. It is empty for none.
func InLanguage(language string) string {
	if language == "" {
		return ""
	}
	return inLanguage + language
}

// LanguageOf returns the language that a value of Apart names, or "".
func LanguageOf(apart string) string {
	_, language, _ := strings.Cut(strings.TrimSuffix(apart, WithCookies), inLanguage)
	return language
}
