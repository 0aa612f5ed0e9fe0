// Package pdf finds the links in a PDF file.
//
// pdfcpu parses the objects and decodes their streams. Its reader of whole files is not given the file, since that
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
	"sync"

	"github.com/pdfcpu/pdfcpu/pkg/filter"
	"github.com/pdfcpu/pdfcpu/pkg/pdfcpu/model"
	"github.com/pdfcpu/pdfcpu/pkg/pdfcpu/types"
)

const (
	maxStreamBytes = 4 << 20   // of a stream of objects, before and after decoding. Larger streams are pictures or fonts
	maxObjectBytes = 256 << 10 // Parsed, an object can take thirty times its size.
	maxDepth       = 16

	// These bound a file's work to about a second, beside reading it.
	maxDecodedBytes = 64 << 20
	maxParsedBytes  = 8 << 20
)

type reader struct {
	yield     func(ref string)
	proceed   func(steps int) bool
	allowance int // of decoded bytes
	parsed    int // bytes

	missed bool // an object that may have a link could not be read

	excerpt excerpt    // the objects that may have links, and that which describes an encryption
	trailer types.Dict // nil unless the file is encrypted
}

var buffers = sync.Pool{New: func() any { return new([maxStreamBytes]byte) }}

// Links calls yield with the target of each link to a URL or to another file, and reports whether it has found all.
// It tells proceed of each piece of work, by its bytes, and stops once that reports false.
func Links(file io.Reader, proceed func(steps int) bool, yield func(ref string)) (all bool) {
	r := reader{yield: yield, proceed: proceed, allowance: maxDecodedBytes}
	objects := bufio.NewScanner(file)
	buffer := buffers.Get().(*[maxStreamBytes]byte)
	defer buffers.Put(buffer)
	objects.Buffer(buffer[:], maxStreamBytes)
	objects.Split(newSplitter())
	for objects.Scan() && proceed(len(objects.Bytes())) {
		before, object, _ := bytes.Cut(objects.Bytes(), []byte("obj"))
		if trailer := []byte("trailer"); bytes.Contains(before, trailer) { // That is many times as fast as LastIndex.
			r.noteTrailer(before[bytes.LastIndex(before, trailer)+len(trailer):])
		}
		if r.indirectObject(object) {
			r.excerpt.add(before, object)
		}
	}
	if r.trailer != nil {
		return r.searchEncrypted()
	}
	return !r.missed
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

// indirectObject searches an object, and reports whether it would be needed if the file were encrypted.
func (r *reader) indirectObject(object []byte) bool {
	dictionary, stream := cutStream(object)
	if stream == nil {
		return r.object(object) || bytes.Contains(object, []byte("/Standard")) && bytes.Contains(object, []byte("/Filter"))
	}
	if !bytes.Contains(dictionary, []byte("/ObjStm")) {
		r.noteTrailer(dictionary) // A table of objects may be a stream.
		return false
	}
	stream = bytes.TrimPrefix(bytes.TrimPrefix(stream, []byte("\r")), []byte("\n"))
	stream = stream[:max(0, bytes.LastIndex(stream, []byte("endstream")))]
	parsed, _ := r.parse(dictionary).(types.Dict)
	r.objectStream(parsed, r.decode(parsed, stream))
	return true
}

func (r *reader) noteTrailer(text []byte) {
	if !bytes.Contains(text, []byte("/Encrypt")) {
		return
	}
	if trailer, _ := r.parse(text).(types.Dict); trailer["Encrypt"] != nil {
		r.trailer = trailer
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

// object parses an object if it may have a link, and reports whether it may. A string by itself counts if it is a URL, since an action may refer to it.
func (r *reader) object(text []byte) bool {
	has := func(name string) bool { return bytes.Contains(text, []byte(name)) }
	switch {
	case !r.proceed(len(text)):
		return false
	case bytes.HasPrefix(bytes.TrimSpace(text), []byte("(http")):
		r.report(r.parse(text))
	case has("/URI"), has("/GoToR"), has("/Launch"):
		r.walk(r.parse(text))
	default:
		return false
	}
	return true
}

func (r *reader) parse(text []byte) types.Object {
	source := string(text[:min(len(text), maxObjectBytes)])
	if r.parsed += len(source); r.parsed > maxParsedBytes {
		r.missed = true
		return nil
	}
	parsed, err := model.ParseObject(context.Background(), &source, 0, maxDepth)
	r.missed = r.missed || err != nil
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
