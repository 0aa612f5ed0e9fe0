package film

import (
	"bytes"
	"cmp"
	"net/url"
	"regexp"
	"strings"
)

// maxVariablesBytes go with each file of a playlist through the frontier.
const maxVariablesBytes = 2 << 10

var (
	attribute = regexp.MustCompile(`([A-Z0-9-]+)="([^"]*)"`)
	variable  = regexp.MustCompile(`\{\$[\w-]+\}`)
)

// isPlaylist is false of a plain M3U file, which tends to name a radio station's endless stream.
func isPlaylist(text []byte) bool {
	return bytes.HasPrefix(text, []byte("#EXTM3U")) && bytes.Contains(text, []byte("#EXT-X-"))
}

// listPlaylist reports segments, keys and further playlists.
func (l *lister) listPlaylist(playlist []byte) {
	has := func(tag string) bool { return bytes.Contains(playlist, []byte(tag)) }
	l.summary.Live = has("#EXTINF") && !has("#EXT-X-ENDLIST") && !has("#EXT-X-PLAYLIST-TYPE:VOD")
	_, query, _ := strings.Cut(l.URL, "?")
	parameters, _ := url.ParseQuery(strings.ReplaceAll(query, "+", "%2B")) // What is malformed is missing.
	inherited, _ := url.ParseQuery(l.Variables)
	defined := url.Values{}
	report := func(ref string) {
		l.report(l.substitute(variable, ref, func(match string) string {
			name := strings.Trim(match, "{$}")
			l.summary.CutShort = l.summary.CutShort || !defined.Has(name)
			return defined.Get(name)
		}))
	}
	for text := range bytes.Lines(playlist) {
		line := strings.TrimSpace(string(text[:min(len(text), 4*maxRefBytes)]))
		switch {
		case !l.step(len(line)):
			return
		case !strings.HasPrefix(line, "#"):
			report(line)
			continue
		case !strings.HasPrefix(line, "#EXT-X-"):
			continue
		case strings.HasPrefix(line, "#EXT-X-RENDITION-REPORT"): // The first playlist has named that, and a live stream may give it a new URL each time.
			continue
		}
		values := map[string]string{}
		for _, match := range attribute.FindAllStringSubmatch(line, -1) {
			if values[match[1]] = match[2]; strings.HasSuffix(match[1], "URI") || match[1] == "X-ASSET-LIST" {
				report(match[2])
			}
		}
		l.summary.Protected = l.summary.Protected || cmp.Or(values["KEYFORMAT"], "identity") != "identity"
		switch imported, parameter := values["IMPORT"], values["QUERYPARAM"]; {
		case !strings.HasPrefix(line, "#EXT-X-DEFINE:"), len(defined) == maxVariablesBytes:
		case inherited.Has(imported):
			defined[imported] = inherited[imported]
		case parameters.Has(parameter):
			defined[parameter] = parameters[parameter]
		case values["NAME"] != "":
			defined.Set(values["NAME"], values["VALUE"])
		}
	}
	if all := defined.Encode(); !has("#EXTINF") && len(all) <= maxVariablesBytes {
		l.summary.Variables = all
	}
}
