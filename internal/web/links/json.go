package links

import (
	"bytes"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/harborlight/fairshare/internal/crawl"
)

// members calls visit with each member of any object whose value is a string. Neither depth nor a mistake in the JSON hides what
// follows. It returns where the first member begins that may be incomplete.
func (f *Finder) members(json []byte, visit func(key, value []byte)) (used int) {
	var key []byte
	for at := 0; f.proceed(1); {
		gap, _, found := bytes.Cut(json[at:], []byte(`"`))
		start := at + len(gap) + 1
		for at = start; at < len(json) && json[at] != '"'; at++ {
			if json[at] == '\\' {
				at++
			}
		}
		if !found || at >= len(json) {
			break
		}
		text := json[start:at]
		if at++; string(bytes.TrimSpace(gap)) == ":" {
			visit(unescapeString(key), unescapeString(text))
			key, used = nil, at
		} else {
			key, used = text, start-1
		}
		f.proceed(len(text))
	}
	return used
}

// unescapeString undoes the escapes of JSON and of JavaScript.
func unescapeString(text []byte) []byte {
	if bytes.IndexByte(text, '\\') < 0 {
		return text
	}
	plain := make([]byte, 0, len(text))
	for {
		before, rest, _ := bytes.Cut(text, []byte(`\`))
		if plain = append(plain, before...); len(rest) == 0 {
			return plain
		}
		code, length := readEscape(rest)
		if utf16.IsSurrogate(code) && bytes.HasPrefix(rest[length:], []byte(`\u`)) {
			low, more := readEscape(rest[length+1:])
			code, length = utf16.DecodeRune(code, low), length+1+more
		}
		plain, text = utf8.AppendRune(plain, code), rest[length:]
	}
}

// readEscape reads what follows a backslash.
func readEscape(text []byte) (code rune, length int) {
	hexadecimal := func(start, most int) (rune, int) {
		code, digits := parseCodePoint(text[start:min(len(text), start+most)], 16)
		return code, start + digits
	}
	switch control := bytes.IndexByte([]byte("btnvfr"), text[0]); {
	case control >= 0:
		return '\b' + rune(control), 1
	case text[0] == 'x':
		return hexadecimal(1, 2)
	case bytes.HasPrefix(text, []byte("u{")):
		code, length = hexadecimal(2, 8)
		return code, min(len(text), length+len("}"))
	case text[0] == 'u':
		return hexadecimal(1, 4)
	}
	return utf8.DecodeRune(text)
}

// isJSONFeed also knows one whose keys are sorted, so that its version comes last.
func isJSONFeed(start []byte) bool {
	has := func(text string) bool { return bytes.Contains(start, []byte(text)) }
	return bytes.HasPrefix(bytes.TrimLeft(start, "\uFEFF \t\r\n"), []byte("{")) &&
		(has("jsonfeed.org") || has(`"home_page_url"`) || has(`"items"`) && (has(`"content_html"`) || has(`"content_text"`)))
}

func isAssetList(start []byte) bool {
	return bytes.HasPrefix(trimSpace(start), []byte("{")) && bytes.Contains(start, []byte(`"ASSETS"`))
}

// findInJSONFeed reads JSON Feed 1.1, whose extensions are taken as those of XML are.
func (f *Finder) findInJSONFeed(piece []byte, _ bool) (used int) {
	f.summary.IsList, f.charset = true, charset{settled: true}
	return f.members(piece, func(key, value []byte) {
		switch string(key) {
		case "version", "id", "feed_url", "content_text":
		case "url", "next_url", "external_url", "home_page_url", "image", "banner_image", "icon", "favicon", "avatar":
			if len(value) > 0 {
				f.report(value, crawl.HopLink)
			}
		default:
			f.findInFeedText(value)
		}
	})
}

// findInManifest reports a web app's icons and screenshots, or the films that an HLS playlist's X-ASSET-LIST puts within another.
func (f *Finder) findInManifest(json []byte) {
	f.members(json, func(key, value []byte) {
		if string(key) == "src" || string(key) == "URI" {
			f.reportEmbed(value)
		}
	})
}

// findInImportMap reports every module that the map names. The scripts that
// import them by their bare names are searched later, without the map.
func (f *Finder) findInImportMap(json []byte) {
	f.members(json, func(_, value []byte) { f.reportModule(value) })
}
