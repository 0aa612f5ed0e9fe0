package pdf

// Any part of a link may be an object of its own, before or after the link, and the base of relative URLs may come last.
// So targets are noted as they pass by, with the few objects that they may refer to, and are reported at the file's end.

import (
	"bytes"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/pdfcpu/pdfcpu/pkg/pdfcpu/types"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
)

const (
	maxKeptBytes, bytesPerKept = 4 << 20, 64
	// A string in hexadecimal UTF-16 that is longer than this is too long for a URL.
	maxNameBytes = 4 * crawl.MaxURLBytes
)

// found is what a file has shown so far. maxParsedBytes bounds its targets.
type found struct {
	targets []target
	base    types.Object

	kept      map[int][]byte // strings and file specifications, by their numbers
	keptBytes int
}

// A target is a string, a file specification, or a reference to either.
type target struct {
	types.Object
	isURI bool
}

// hasName reports whether text has a name, and not only the start of a longer one.
func hasName(text []byte, name string, followedBy func(rest []byte) bool) bool {
	for {
		_, rest, ok := bytes.Cut(text, []byte(name))
		if !ok {
			return false
		}
		if text = rest; len(rest) > 0 && strings.IndexByte(space+"(<[/>%", rest[0]) >= 0 && followedBy(bytes.TrimLeft(rest, space)) {
			return true
		}
	}
}

// mayHaveTarget spares most objects the parser.
func mayHaveTarget(text []byte) bool {
	return bytes.Contains(text, []byte("launchURL")) ||
		slices.ContainsFunc([]string{"/URI", "/GoToR", "/GoToE", "/Launch", "/Thread", "/MCD", "/Movie", "/Base"}, func(name string) bool {
			return hasName(text, name, func([]byte) bool { return true })
		})
}

func isString(text []byte) bool {
	return bytes.HasPrefix(text, []byte("(")) || bytes.HasPrefix(text, []byte("<")) && !bytes.HasPrefix(text, []byte("<<"))
}

// mayNameFile reports whether an object is a string or a file specification.
func mayNameFile(text []byte) bool {
	for text = bytes.TrimLeft(text, space); bytes.HasPrefix(text, []byte("%")); {
		end := bytes.IndexAny(text, "\r\n")
		if end < 0 {
			return false
		}
		text = bytes.TrimLeft(text[end:], space)
	}
	if isString(text) {
		return len(text) <= maxNameBytes
	}
	return bytes.Contains(text, []byte("/Filespec")) || hasName(text, "/F", isString) || hasName(text, "/UF", isString)
}

// keep leaves the object to be parsed if a target turns out to refer to it. One of a later revision replaces it.
func (r *reader) keep(number int, text []byte) {
	if r.keptBytes += len(text) + bytesPerKept; r.keptBytes > maxKeptBytes {
		return
	}
	if r.kept == nil {
		r.kept = map[int][]byte{}
	}
	r.kept[number] = bytes.Clone(text)
}

// direct follows a reference.
func (r *reader) direct(object types.Object) types.Object {
	ref, ok := object.(types.IndirectRef)
	if !ok {
		return object
	}
	if text, ok := r.kept[int(ref.ObjectNumber)]; ok {
		return r.parse(text)
	}
	r.missed = r.missed || r.keptBytes > maxKeptBytes
	return nil
}

var launchURL = regexp.MustCompile(`launchURL\(\s*["']([^"']+)["']\s*[,)]`)

// walk notes the targets of the actions, films and clips within an object (ISO 32000-2, 12.6.4, 13.2.4 and 13.4). A form's is never one.
func (r *reader) walk(object types.Object) {
	note := func(object types.Object, isURI bool) {
		if object != nil {
			r.targets = append(r.targets, target{object, isURI})
		}
	}
	switch object := object.(type) {
	case types.Array:
		for _, member := range object {
			r.walk(member)
		}
	case types.Dict:
		note(object["URI"], true)
		switch kind, _ := object["S"].(types.Name); kind {
		case "GoToR", "GoToE", "Launch", "Thread":
			note(object["F"], false)
			note(object.DictEntry("Win")["F"], false)
		case "MCD":
			note(object["D"], false)
		case "JavaScript":
			for _, call := range launchURL.FindAllStringSubmatch(text(object["JS"]), -1) {
				note(types.NewHexLiteral([]byte(call[1])), false)
			}
		}
		if _, isReference := object["Movie"].(types.IndirectRef); isReference {
			note(object["Movie"], false) // It has its file under the same key as a file specification.
		}
		note(object.DictEntry("Movie")["F"], false)
		if object["Base"] != nil {
			r.base = object["Base"]
		}
		for _, name := range slices.Sorted(maps.Keys(object)) {
			r.walk(object[name])
		}
	}
}

// report yields the targets.
func (r *reader) report(yield func(ref string)) {
	var resolver weburl.Resolver
	base, err := weburl.Normalize(text(r.direct(r.base)))
	if err == nil {
		resolver.SetBase(base[:min(len(base), maxNameBytes)])
	}
	for _, t := range r.targets {
		ref := r.name(t, 0)
		if strings.HasPrefix(ref, "www.") {
			ref = "http://" + ref
		}
		if ref != "" && t.isURI && err == nil {
			url, _ := resolver.Resolve([]byte(ref))
			ref = string(url)
		}
		if !r.proceed(len(ref)) {
			return
		}
		if ref != "" {
			yield(ref)
		}
	}
}

// name returns the URL or the file that a target names, unless that file lies within the PDF.
func (r *reader) name(t target, depth int) string {
	object := r.direct(t.Object)
	specification, ok := object.(types.Dict)
	if !ok {
		return text(object)
	}
	if t.isURI || specification["EF"] != nil || depth == 2 {
		return ""
	}
	for _, key := range []string{"UF", "F", "Unix", "DOS"} {
		if name := r.name(target{Object: specification[key]}, depth+1); name != "" {
			return name
		}
	}
	return ""
}

// text decodes a string, and returns nothing of any other object. A URI is in UTF-8 without a mark, but older programs write it as they do any text.
func text(object types.Object) string {
	var raw []byte
	switch object := object.(type) {
	case types.StringLiteral:
		raw, _ = types.Unescape(object.Value()) // What is malformed is nothing.
	case types.HexLiteral:
		raw, _ = object.Bytes()
	}
	if utf8.Valid(raw) {
		return strings.TrimPrefix(string(raw), "\uFEFF")
	}
	decoded, _ := types.HexLiteralToString(types.NewHexLiteral(raw))
	return decoded
}

// isLegible tells a URL from a string that is still encrypted.
func isLegible(ref string) bool {
	return (strings.Contains(ref, "://") || strings.HasPrefix(ref, "/")) && !strings.ContainsFunc(ref, func(c rune) bool { return c < ' ' || c > '~' })
}
