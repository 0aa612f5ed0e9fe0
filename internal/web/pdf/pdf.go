// Package pdf finds the links in a PDF file.
//
// pdfcpu parses the objects and decodes their streams. Its reader of whole files is not used, since that
// keeps every object in memory, and a small file can make those take gigabytes. Instead the file passes by
// once, one object at a time. So its size does not matter, and neither does a damaged table of objects.
package pdf

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/pdfcpu/pdfcpu/pkg/filter"
	"github.com/pdfcpu/pdfcpu/pkg/pdfcpu/model"
	"github.com/pdfcpu/pdfcpu/pkg/pdfcpu/types"
)

const (
	maxStreamBytes = 4 << 20   // of a stream of objects, before and after decoding. Larger streams are pictures or fonts
	maxObjectBytes = 256 << 10 // Parsed, an object can take thirty times its size.
	maxDepth       = 16

	// A file's streams of objects may decode to freeBytes, and to maxSwelling times their size beyond that.
	freeBytes   = 16 << 20
	maxSwelling = 32
)

type reader struct {
	yield     func(ref string)
	proceed   func(steps int) bool
	allowance int // of decoded bytes

	encrypted bool
	mayLink   bool // it has an object that is, or may hold, a link
	missed    bool // one of those could not be read
}

// Links calls yield with the target of each link to a URL or to another file, and reports whether it has found all.
// It tells proceed of each piece of work, by its bytes, and stops once that reports false.
func Links(file io.Reader, proceed func(steps int) bool, yield func(ref string)) (all bool) {
	r := reader{yield: yield, proceed: proceed, allowance: freeBytes}
	objects := bufio.NewScanner(file)
	objects.Buffer(make([]byte, 64<<10), maxStreamBytes)
	objects.Split(newSplitter())
	for objects.Scan() && proceed(len(objects.Bytes())) {
		r.encrypted = r.encrypted || bytes.Contains(objects.Bytes(), []byte("/Encrypt"))
		if _, object, ok := bytes.Cut(objects.Bytes(), []byte("obj")); ok {
			r.indirectObject(object)
		}
	}
	return !r.missed && !(r.encrypted && r.mayLink)
}

// newSplitter returns a function that cuts a file after each object, and within those that are too large to hold.
func newSplitter() bufio.SplitFunc {
	const keyword = "endobj"
	searched := 0
	return func(data []byte, atEOF bool) (int, []byte, error) {
		end := len(data)
		if i := bytes.Index(data[searched:], []byte(keyword)); i >= 0 {
			end = searched + i + len(keyword)
		} else if len(data) == 0 || !atEOF && len(data) < maxStreamBytes {
			searched = max(0, len(data)-len(keyword))
			return 0, nil, nil
		}
		searched = 0
		return end, data[:end], nil
	}
}

func (r *reader) indirectObject(object []byte) {
	dictionary, stream := cutStream(object)
	if stream == nil {
		r.object(object)
	} else if bytes.Contains(dictionary, []byte("/ObjStm")) {
		parsed, _ := r.parse(dictionary).(types.Dict)
		r.objectStream(parsed, r.decode(parsed, stream))
	}
}

// cutStream separates an object's dictionary from its stream, which is nil if it has none.
func cutStream(object []byte) (dictionary, stream []byte) {
	dictionary, stream, _ = bytes.Cut(object, []byte("stream"))
	if !bytes.HasSuffix(bytes.TrimSpace(dictionary), []byte(">>")) {
		return object, nil // The word is part of a string.
	}
	return dictionary, stream
}

// decode returns nil for a stream that is damaged, encrypted or too large.
func (r *reader) decode(dictionary types.Dict, stream []byte) []byte {
	stream = bytes.TrimPrefix(bytes.TrimPrefix(stream, []byte("\r")), []byte("\n"))
	stream = stream[:max(0, bytes.LastIndex(stream, []byte("endstream")))]
	r.allowance += maxSwelling * len(stream)
	filters := dictionary.ArrayEntry("Filter")
	if name, ok := dictionary["Filter"].(types.Name); ok {
		filters = types.Array{name}
	}
	for _, member := range filters {
		name, _ := member.(types.Name)
		limit := min(r.allowance, maxStreamBytes)
		if stream = undo(string(name), stream, limit); stream == nil {
			r.allowance -= limit
			r.proceed(limit)
			return nil
		}
		r.allowance -= len(stream)
	}
	return stream
}

// undo leaves out the filters for pictures, which no objects need.
func undo(name string, stream []byte, limit int) []byte {
	f, err := filter.NewFilter(name, nil, int64(limit))
	if err != nil || limit <= 0 || !slices.Contains([]string{filter.Flate, filter.LZW, filter.ASCII85, filter.ASCIIHex}, name) {
		return nil
	}
	decoded, err := f.Decode(bytes.NewReader(stream))
	if err != nil {
		return nil
	}
	stream, _ = io.ReadAll(decoded) // It lies in memory.
	return stream
}

// objectStream reads the objects in a decoded stream. That begins with the number and the offset of each.
func (r *reader) objectStream(dictionary types.Dict, stream []byte) {
	first, _ := dictionary["First"].(types.Integer)
	if first <= 0 || int(first) > len(stream) {
		r.missed = true
		return
	}
	objects, start, isOffset := stream[first:], 0, false
	for field := range bytes.FieldsSeq(stream[:first]) {
		if end, _ := strconv.Atoi(string(field)); isOffset && start < end && end <= len(objects) {
			r.object(objects[start:end])
			start = end
		}
		isOffset = !isOffset
	}
	r.object(objects[start:])
}

// object parses an object if it may have a link. A string by itself counts if it is a URL, since an action may refer to it.
func (r *reader) object(text []byte) {
	has := func(name string) bool { return bytes.Contains(text, []byte(name)) }
	switch {
	case !r.proceed(len(text)):
	case bytes.HasPrefix(bytes.TrimSpace(text), []byte("(http")):
		r.report(r.parse(text))
	case has("/URI"), has("/GoToR"), has("/Launch"):
		r.walk(r.parse(text))
	}
}

func (r *reader) parse(text []byte) types.Object {
	source := string(text[:min(len(text), maxObjectBytes)])
	parsed, err := model.ParseObject(context.Background(), &source, 0, maxDepth)
	r.mayLink, r.missed = true, r.missed || err != nil
	return parsed
}

// walk reports the targets of the actions within an object (ISO 32000-1, 12.6.4).
func (r *reader) walk(object types.Object) {
	switch object := object.(type) {
	case types.Array:
		for _, member := range object {
			r.walk(member)
		}
	case types.Dict:
		r.report(object["URI"])
		if kind, _ := object["S"].(types.Name); kind == "GoToR" || kind == "Launch" {
			r.report(object["F"])
			r.report(object.DictEntry("F")["F"])
		}
		for _, name := range slices.Sorted(maps.Keys(object)) {
			r.walk(object[name])
		}
	}
}

// report passes over what is no string. Whether a file is encrypted shows only at its end, so it also passes over strings that look so.
func (r *reader) report(object types.Object) {
	ref, err := types.StringOrHexLiteral(object)
	switch {
	case err != nil || *ref == "":
	case strings.HasPrefix(*ref, "www."):
		r.yield("http://" + *ref)
	case strings.Contains(*ref, "://"), strings.HasSuffix(*ref, ".pdf"), !strings.ContainsFunc(*ref, func(c rune) bool { return c < ' ' || c > '~' }):
		r.yield(*ref)
	}
}
