// Package embeds reads saved responses again, to learn which files they need and what for.
package embeds

import (
	"bytes"
	"cmp"
	"path"
	"strings"

	"golang.org/x/net/html"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/urlwords"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/web/fetch"
	"github.com/harborlight/fairshare/internal/web/links"
)

// Of returns what the response from a URL embeds, or redirects to. The limit bounds the bytes of the body, and those of the result.
func Of(url string, response []byte, limit int) []string {
	urls, _, _ := WithFiles(url, response, limit)
	return urls
}

// WithFiles also returns the links that seem to lead to files, and whether the response has scripts, which may load more.
func WithFiles(url string, response []byte, limit int) (urls, files []string, hasScripts bool) {
	status, header, body := fetch.ParseSaved(response, limit)
	if target, err := weburl.Resolve(url, header.Get("Location")); err == nil && status/100 == 3 {
		return []string{target}, nil, false
	}
	doc := links.Document{URL: url, ContentType: header.Get("Content-Type"), Body: body, Unrendered: true, Proceed: func() bool { return limit > 0 }}
	summary := new(links.Finder).Find(doc, func(url []byte, hop crawl.Hop) {
		switch limit -= len(url); {
		case limit <= 0 || len(url) > crawl.MaxURLBytes:
		case hop != crawl.HopLink:
			urls = append(urls, string(url))
		case urlwords.LooksLikeFile(url):
			files = append(files, string(url))
		}
	})
	return urls, files, summary.Scripts != 0
}

// Roles calls see with each URL in the tags of a saved page whose element says what the URL is for, such as a "style".
func Roles(url string, response []byte, limit int, see func(url, role string)) {
	_, _, body := fetch.ParseSaved(response, limit)
	base, hasBase := url, false
	for tags := html.NewTokenizer(bytes.NewReader(body)); ; {
		if kind := tags.Next(); kind == html.ErrorToken {
			return
		} else if kind != html.StartTagToken && kind != html.SelfClosingTagToken {
			continue
		}
		tag, attributes := tags.Token(), map[string]string{}
		for _, a := range tag.Attr {
			attributes[a.Key] = a.Val
		}
		role := roleOfElement(tag.Data, strings.ToLower(attributes["rel"]))
		if role == "" && (tag.Data != "base" || hasBase) {
			continue
		}
		target, err := weburl.Resolve(base, cmp.Or(attributes["src"], attributes["href"]))
		if err != nil || len(target) > crawl.MaxURLBytes {
			continue
		} else if role == "" {
			base, hasBase = target, true
		} else {
			see(target, role)
		}
	}
}

func roleOfElement(name, rel string) string {
	switch {
	case name == "link" && strings.Contains(rel, "stylesheet"):
		return "style"
	case name == "script":
		return "script"
	case name == "img", name == "link" && strings.Contains(rel, "icon"):
		return "picture"
	case name == "iframe", name == "frame":
		return "frame"
	case name == "audio", name == "video":
		return "media"
	}
	return ""
}

// RoleByName guesses what a URL is for, if no tag says so. The type of an error's response would tell nothing.
func RoleByName(url string) string {
	file, _, _ := strings.Cut(weburl.RequestURI(url), "?")
	switch strings.ToLower(path.Ext(file)) {
	case ".css":
		return "style"
	case ".js", ".mjs":
		return "script"
	case ".png", ".jpg", ".jpeg", ".gif", ".svg", ".webp", ".avif", ".ico":
		return "picture"
	case ".woff", ".woff2", ".ttf", ".otf", ".eot":
		return "font"
	case ".mp3", ".mp4", ".m4a", ".m4s", ".webm", ".ogg", ".m3u8", ".mpd", ".ts":
		return "media"
	}
	return "other"
}
