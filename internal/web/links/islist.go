package links

import "strings"

// IsList reports whether a response is a feed or a sitemap by its type and name, and whether it may be one by its text.
func IsList(url, contentType string) (sure, maybe bool) {
	switch format := formatOf(url, contentType); format {
	case formatJSONFeed:
		return true, true
	case formatFeed, formatPlain, formatUnstated:
		return format == formatFeed && (strings.Contains(url, "sitemap") || strings.HasSuffix(contentType, "xml")), true
	}
	return false, SaysOnlyFile(contentType)
}
