package links

import (
	"bytes"
	"path"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/web/film"
	"github.com/harborlight/fairshare/internal/web/tiles"
)

type format int

const (
	formatOther format = iota
	formatUnstated
	formatPlain // text, which a page in quirks mode may use as a style sheet
	formatHTML
	formatXHTML // and SVG: any element can close itself
	formatCSS
	formatScript
	formatManifest
	formatFeed // any other XML, or text, which is searched if it turns out to be a feed or a sitemap
	formatJSONFeed
	formatFilm
	formatTiles
	formatPlaylist // of whole sounds or films, unless it turns out to be one of HLS
	formatPDF
	formatOffice // or a book
	formatXSLT   // known only by its root element
)

// Searchable reports whether the body of a response can have links.
func Searchable(url, contentType string) bool { return formatOf(url, contentType) != formatOther }

// IsStreamed reports whether the response is searched by Document.Stream alone, as PDFs, books and the files of office programs are.
func IsStreamed(url, contentType string) bool {
	format := formatOf(url, contentType)
	return format == formatPDF || format == formatOffice
}

// IsFilm reports whether the response is a film's manifest, which can name far more URLs than its size suggests.
func IsFilm(url, contentType string) bool { return formatOf(url, contentType) == formatFilm }

// IsManifest reports by its content whether the response is that, or the descriptor of a picture's tiles. Programs send these under any type, such as PHP's text/html.
func IsManifest(content []byte) bool { return formatOfManifest(content) != formatOther }

func formatOfManifest(content []byte) format {
	switch start := content[:min(len(content), startBytes)]; {
	case film.IsManifest(start):
		return formatFilm
	case tiles.IsDescriptor(start):
		return formatTiles
	}
	return formatOther
}

// tilesType is what Sniff calls the descriptor of a picture's tiles. No site sends it.
const tilesType = "application/x-fairshare-tiles"

// SaysOnlyFile reports whether a type leaves it to Sniff what the response is.
func SaysOnlyFile(contentType string) bool {
	return mentions([]byte(contentType), "gzip octet-stream download application/zip x-zip")
}

// MayBeMistyped reports whether Sniff can find a better type.
func MayBeMistyped(contentType string) bool {
	return SaysOnlyFile(contentType) || slices.Contains([]string{"", "text/plain", "application/json", "application/ld+json", "text/json", "text/xml", "application/xml"}, essence(contentType))
}

// Sniff returns a better type for a response whose own says only that it is a file, if that is a list, a PDF, a file of an office program,
// a film's manifest or a descriptor of tiles. Programs also send the last two as any text, JSON or XML.
func Sniff(contentType string, start func(size int64) []byte) string {
	if !MayBeMistyped(contentType) {
		return contentType
	}
	if text := start(startBytes); tiles.IsDescriptor(text) && !isJSONFeed(text) {
		return tilesType
	}
	isFile := SaysOnlyFile(contentType)
	if isFile || slices.Contains([]string{"", "text/plain", "application/json"}, essence(contentType)) {
		if start := start(startBytes); isJSONFeed(start) {
			return "application/feed+json"
		} else if isAssetList(start) {
			return "application/manifest+json"
		}
	}
	if !isFile && !slices.Contains([]string{"", "text/plain", "text/xml", "application/xml"}, essence(contentType)) {
		return contentType
	}
	switch start := start(startBytes); {
	case film.IsManifest(start):
		return "application/dash+xml"
	case bytes.HasPrefix(start, []byte("%PDF-")):
		return "application/pdf"
	case beginsOfficeFile(start):
		return "application/msword" // Its content says which kind it is.
	case isFile && isList(start):
		return "text/xml"
	}
	return contentType
}

func formatOf(url, contentType string) format {
	mediaType := strings.ToLower(essence(lastType(contentType)))
	switch mediaType {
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
	case "text/xml", "application/xml", "application/rss+xml", "application/atom+xml", "application/rdf+xml", "application/x-rss+xml", "text/rss+xml", "text/xsl", "application/xslt+xml":
		return formatFeed
	case "application/feed+json":
		return formatJSONFeed
	case "application/vnd.apple.mpegurl", "application/x-mpegurl", "application/mpegurl", "application/vnd.apple.mpegurl.audio", "video/x-mpegurl", "video/mpegurl",
		"audio/mpegurl", "audio/x-mpegurl", "application/dash+xml", "video/vnd.mpeg.dash.mpd":
		return formatFilm
	case "audio/x-scpls", "audio/scpls":
		return formatPlaylist
	case tilesType:
		return formatTiles
	case "application/pdf", "application/x-pdf":
		return formatPDF
	case "text/plain":
		return max(formatOfName(url), formatPlain)
	case "", "unknown/unknown", "application/unknown":
		return max(formatOfName(url), formatUnstated)
	}
	if isOfficeType(mediaType) {
		return formatOffice
	}
	return formatOfName(url)
}

// lastType returns the member of a Content-Type that browsers go by, with its parameters: the last that names a type.
func lastType(contentType string) (last string) {
	start, quoted := 0, false
	for i := 0; i <= len(contentType); i++ {
		if i < len(contentType) && (quoted || contentType[i] != ',') {
			quoted = quoted != (contentType[i] == '"')
			continue
		}
		member := strings.TrimSpace(contentType[start:i])
		if name := essence(member); strings.Contains(name, "/") && name != "*/*" {
			last = member
		}
		start = i + 1
	}
	return last
}

// essence returns a type without its parameters, which some sites append without a semicolon.
func essence(mediaType string) string {
	if end := strings.IndexAny(mediaType, "; \t("); end >= 0 {
		return mediaType[:end]
	}
	return mediaType
}

// formatOfName knows the files that servers often send with a type that says nothing.
func formatOfName(url string) format {
	url, _, _ = strings.Cut(url, "?")
	name := strings.ToLower(path.Base(url))
	switch extension := path.Ext(name); {
	case extension == ".webmanifest", extension == ".json" && strings.HasPrefix(name, "manifest"):
		return formatManifest
	case extension == ".css":
		return formatCSS
	case extension == ".pdf":
		return formatPDF
	case isOfficeExtension(extension):
		return formatOffice
	case extension == ".m3u8", extension == ".m3u", extension == ".mpd":
		return formatFilm
	case extension == ".pls", extension == ".ram":
		return formatPlaylist
	case extension == ".xml", extension == ".dzi", extension == ".xsl", extension == ".rss", extension == ".atom", extension == ".txt", strings.HasSuffix(name, ".xml.gz"), strings.Contains(name, "sitemap"):
		return formatFeed
	}
	return formatOther
}
