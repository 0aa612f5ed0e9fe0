package links

import (
	"path"
	"strings"
)

type format int

const (
	formatOther format = iota
	formatUnstated
	formatHTML
	formatXHTML // and SVG: any element can close itself
	formatCSS
	formatScript
	formatManifest
	formatFeed // any other XML, or text, which is searched if it turns out to be a feed or a sitemap
	formatPlaylist
)

// Searchable reports whether the body of a response can have links.
func Searchable(url, contentType string) bool { return formatOf(url, contentType) != formatOther }

func formatOf(url, contentType string) format {
	if end := strings.IndexAny(contentType, ";,"); end >= 0 {
		contentType = contentType[:end]
	}
	switch strings.ToLower(strings.TrimSpace(contentType)) {
	case "text/html":
		return formatHTML
	case "application/xhtml+xml", "image/svg+xml":
		return formatXHTML
	case "text/css":
		return formatCSS
	case "text/javascript", "application/javascript", "application/x-javascript":
		return formatScript
	case "application/manifest+json":
		return formatManifest
	case "text/xml", "application/xml", "application/rss+xml", "application/atom+xml", "application/rdf+xml":
		return formatFeed
	case "application/vnd.apple.mpegurl", "application/x-mpegurl", "audio/mpegurl", "audio/x-mpegurl":
		return formatPlaylist
	case "", "unknown/unknown", "application/unknown", "*/*":
		return max(formatOfName(url), formatUnstated)
	}
	return formatOfName(url)
}

// formatOfName knows the files that servers often send with a type that says nothing.
func formatOfName(url string) format {
	url, _, _ = strings.Cut(url, "?")
	name := path.Base(url)
	switch extension := path.Ext(name); {
	case extension == ".webmanifest", extension == ".json" && strings.HasPrefix(name, "manifest"):
		return formatManifest
	case extension == ".m3u8":
		return formatPlaylist
	case extension == ".xml", extension == ".rss", extension == ".atom", extension == ".txt", strings.HasSuffix(name, ".xml.gz"), strings.Contains(name, "sitemap"):
		return formatFeed
	}
	return formatOther
}
