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
	"regexp"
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

// space is what PDF takes for white space.
const space = "\x00\t\n\f\r "

type reader struct {
	proceed   func(steps int) bool
	allowance int // of decoded bytes
	parsed    int // bytes

	missed bool // an object that may have a link could not be read

	found

	held    held
	trailer types.Dict // nil unless the file is encrypted
}

var buffers = sync.Pool{New: func() any { return new([maxStreamBytes]byte) }}

// Links calls yield with the target of each link to a URL or to another file, and reports whether it has found all.
// It tells proceed of each piece of work, by its bytes, and stops once that reports false.
func Links(file io.Reader, proceed func(steps int) bool, yield func(ref string)) (all bool) {
	r := reader{proceed: proceed, allowance: maxDecodedBytes}
	objects := bufio.NewScanner(file)
	buffer := buffers.Get().(*[maxStreamBytes]byte)
	defer buffers.Put(buffer)
	objects.Buffer(buffer[:], maxStreamBytes)
	objects.Split(newSplitter())
	for objects.Scan() && proceed(len(objects.Bytes())) {
		before, id, object := cutObject(objects.Bytes())
		if trailer := []byte("trailer"); bytes.Contains(before, trailer) { // That is many times as fast as LastIndex.
			r.noteTrailer(before[bytes.LastIndex(before, trailer)+len(trailer):])
		}
		if r.indirectObject(id.number, object) {
			r.held.add(id, object)
		}
	}
	garbled := r.trailer != nil && !r.searchEncrypted()
	r.report(func(ref string) {
		if !garbled || isLegible(ref) {
			yield(ref)
		}
	})
	return !garbled && !r.missed
}

// An identifier names an object.
type identifier struct{ number, generation int }

var objectStart = regexp.MustCompile(`(\d+)[\s\x00]+(\d+)[\s\x00]*$`)

// cutObject finds where an object begins, outside comments. If none does, as in the rest of a large stream, object is nil.
func cutObject(text []byte) (before []byte, _ identifier, object []byte) {
	const keyword, longestStart, longestLine = "obj", 32, 255
	for at := 0; ; at += len(keyword) {
		i := bytes.Index(text[at:], []byte(keyword))
		if i < 0 {
			return text, identifier{}, nil
		}
		gap := text[at : at+i]
		at += i
		line := gap[max(0, len(gap)-longestLine):]
		if bytes.IndexByte(bytes.TrimPrefix(line[bytes.LastIndexAny(line, "\r\n")+1:], []byte("%%EOF")), '%') >= 0 {
			continue
		}
		if match := objectStart.FindSubmatch(gap[max(0, len(gap)-longestStart):]); match != nil {
			number, _ := strconv.Atoi(string(match[1]))
			generation, _ := strconv.Atoi(string(match[2]))
			return text[:at], identifier{number, generation}, text[at+len(keyword):]
		}
	}
}

// newSplitter returns a function that cuts a file after each object, and within those that are too large to hold.
// Where the keyword goes on as a word or a URL would, it is part of a string.
func newSplitter() bufio.SplitFunc {
	const keyword = "endobj"
	searched := 0
	return func(data []byte, atEOF bool) (int, []byte, error) {
		end := len(data)
		for {
			i := bytes.Index(data[searched:max(searched, len(data)-1)], []byte(keyword))
			if i < 0 && (len(data) == 0 || !atEOF && len(data) < maxStreamBytes) {
				searched = max(searched, len(data)-len(keyword))
				return 0, nil, nil
			} else if i < 0 {
				break
			}
			if searched += i + len(keyword); strings.IndexByte(space+"%0123456789xt", data[searched]) >= 0 {
				end = searched
				break
			}
		}
		searched = 0
		return end, data[:end], nil
	}
}

// indirectObject searches an object, and reports whether it would be needed if the file were encrypted.
func (r *reader) indirectObject(number int, object []byte) bool {
	dictionary, stream := cutStream(object)
	if stream == nil {
		return r.object(number, object) || isHandler(object)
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
	parameters := dictionary.ArrayEntry("DecodeParms")
	if only, ok := dictionary["DecodeParms"].(types.Dict); ok {
		parameters = types.Array{only}
	}
	for i, member := range filters {
		name, _ := member.(types.Name)
		var its types.Dict
		if i < len(parameters) {
			its, _ = parameters[i].(types.Dict)
		}
		limit := min(r.allowance, maxStreamBytes)
		if stream = undo(string(name), its, stream, limit); stream == nil {
			r.allowance -= limit
			r.proceed(limit)
			return nil
		}
		r.allowance -= len(stream)
	}
	return stream
}

// undo leaves out the filters for pictures, which no objects need.
func undo(name string, parameters types.Dict, stream []byte, limit int) []byte {
	numbers := map[string]int{}
	for key, most := range map[string]int{"Predictor": 15, "Columns": 1 << 16, "Colors": 4, "BitsPerComponent": 16, "EarlyChange": 1} { // A row is allocated before it is read.
		if n, ok := parameters[key].(types.Integer); ok {
			numbers[key] = min(int(n), most)
		}
	}
	f, err := filter.NewFilter(name, numbers, int64(limit))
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
	objects, start, number, fields := stream[first:], 0, 0, 0
	var next int // the number of the object whose offset follows
	header, _, _ := bytes.Cut(stream[:first], []byte("%"))
	for field := range bytes.FieldsSeq(header) {
		n, _ := strconv.Atoi(string(field))
		if fields++; fields%2 == 1 {
			next = n
		} else if start <= n && n <= len(objects) {
			r.object(number, objects[start:n])
			start, number = n, next
		}
	}
	r.object(number, objects[start:])
}

// object takes what an object may add to the links, and reports whether it may.
func (r *reader) object(number int, text []byte) bool {
	if !r.proceed(len(text)) {
		return false
	}
	acts, names := mayHaveTarget(text), mayNameFile(text)
	if acts {
		r.walk(r.parse(text))
	}
	if names {
		r.keep(number, text)
	}
	return acts || names
}

func (r *reader) parse(text []byte) types.Object {
	text = text[:min(len(text), maxObjectBytes)]
	if r.parsed += len(text); r.parsed > maxParsedBytes || !r.proceed(len(text)) {
		r.missed = true
		return nil
	}
	source := string(text)
	parsed, err := model.ParseObject(context.Background(), &source, 0, maxDepth)
	r.missed = r.missed || err != nil
	return parsed
}
