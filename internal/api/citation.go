package api

import (
	"regexp"
	"strings"
)

var percent = regexp.MustCompile(`%([0-9A-Fa-f]{2})?`)

// InLink returns an archived URL as a public link has it. A site may take a path such as /50%-off, but proxies and our own server do not.
func InLink(url string) string {
	path, _, _ := strings.Cut(url, "?")
	return percent.ReplaceAllStringFunc(path, func(escape string) string {
		if escape == "%" {
			return "%25"
		}
		return escape
	}) + url[len(path):]
}
