package links

// A page may give its viewer a picture's descriptor as an object in a script, and not as a file. This file turns such objects into JSON.

import (
	"bytes"
	"encoding/json"
	"regexp"
	"slices"

	"github.com/tdewolff/parse/v2/js"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/sys/seek"
	"github.com/harborlight/fairshare/internal/web/tiles"
)

const (
	// maxPageTiles bounds those of all the objects in one page, so that they leave room for its links.
	maxPageTiles = 2 * tiles.MaxTiles
	// An object that is larger, or lies deeper, is no descriptor.
	maxObjectBytes, maxObjectNesting = 8 << 10, 64
)

func namesTileFormat(text []byte) bool {
	return seek.Contains(text, "deep", "zoom") || bytes.Contains(text, []byte("zoomifytileservice")) || seek.Contains(text, "iii", "f.io")
}

// findTilesInScript reports the tiles of each object that names a format, and has only literals.
func (f *Finder) findTilesInScript(script []byte) {
	if !f.doc.ListsInlineTiles || !namesTileFormat(script) {
		return
	}
	type object struct {
		start       int // in text
		namesFormat bool
	}
	var open []object
	var text []byte
	for t := range f.tokens(script) {
		if t[0].kind == js.OpenBraceToken {
			open = append(open[max(0, len(open)-maxObjectNesting):], object{start: len(text)})
		}
		if len(open) == 0 {
			continue
		}
		innermost := &open[len(open)-1]
		text = appendAsJSON(text, t[0])
		innermost.namesFormat = innermost.namesFormat || namesTileFormat(t[0].value())
		if t[0].kind == js.CloseBraceToken {
			if literal := text[innermost.start:]; innermost.namesFormat && len(literal) <= maxObjectBytes {
				f.listInlineTiles(literal)
			}
			open = open[:len(open)-1]
		}
	}
}

// appendAsJSON quotes strings and names as JSON does, and drops a comma before a closing bracket.
func appendAsJSON(text []byte, t token) []byte {
	switch value := t.value(); {
	case value != nil:
		quoted, _ := json.Marshal(string(value)) // It takes any string.
		return append(text, quoted...)
	case js.IsIdentifierName(t.kind):
		return append(append(append(text, `"`+variableMark...), t.text...), '"')
	case t.kind == js.ColonToken: // The name before it was a key.
		if at := bytes.LastIndex(text[max(0, len(text)-maxKeyBytes):], []byte(`"`+variableMark)); at >= 0 {
			at += max(0, len(text)-maxKeyBytes) + len(`"`)
			if bytes.IndexByte(text[at:], '"') == len(text)-at-1 {
				text = slices.Delete(text, at, at+len(variableMark))
			}
		}
	case t.kind == js.CloseBraceToken, t.kind == js.CloseBracketToken:
		text = bytes.TrimSuffix(text, []byte(","))
	}
	return append(text, t.text...)
}

// variableMark begins a name that has not turned out to be a key. An object that still has one depends on what the script computes.
const variableMark, maxKeyBytes = "<variable>", 64

// describesPicture matches the JSON of an object that is a descriptor, and not code that only names a format.
var describesPicture = regexp.MustCompile(`[{,]"(?:type":"zoomifytileservice|xmlns":"https?://schemas.microsoft.com/deepzoom|@context":"https?://iiif.io/api/image)`)

func (f *Finder) listInlineTiles(object []byte) {
	for _, constant := range []string{"true", "false", "null"} {
		object = bytes.ReplaceAll(object, []byte(`"`+variableMark+constant+`"`), []byte(constant))
	}
	if bytes.Contains(object, []byte(variableMark)) || !json.Valid(object) {
		f.summary.TilesLeftOut = f.summary.TilesLeftOut || describesPicture.Match(object)
		return
	}
	found := tiles.ListObject(tiles.Descriptor{URL: f.base, Body: object, Proceed: f.proceed, Found: func(url []byte, hop crawl.Hop) {
		f.inlineTiles++
		f.emitTile(url, hop)
	}}, maxPageTiles-f.inlineTiles)
	f.summary.TilesLeftOut = f.summary.TilesLeftOut || found.CutShort
}
