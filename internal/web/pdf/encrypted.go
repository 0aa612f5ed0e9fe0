package pdf

// Many reports are encrypted with an empty password, only to forbid editing. That shows at the file's end, so the few
// objects that matter are kept until then. They make small files of their own, which pdfcpu decrypts.

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/pdfcpu/pdfcpu/pkg/pdfcpu"
	"github.com/pdfcpu/pdfcpu/pkg/pdfcpu/model"
	"github.com/pdfcpu/pdfcpu/pkg/pdfcpu/types"
)

const (
	// maxHeldBytes of objects are kept. pdfcpu gets them in excerpts, since it parses all that it is given at once.
	maxHeldBytes, maxExcerptBytes, maxExcerptObjects = 4 << 20, 1 << 20, 4096
	maxHandlerBytes                                  = 64 << 10
	// catalog is the number of an excerpt's root. pdfcpu needs memory for every number below it.
	catalog = 1 << 17
)

type heldObject struct {
	identifier
	text []byte
}

// held is what would be needed if the file turned out to be encrypted.
type held struct {
	objects, handlers   []heldObject // those that may have links; those that may describe the encryption
	bytes, handlerBytes int
	incomplete          bool
}

func isHandler(object []byte) bool {
	return bytes.Contains(object, []byte("/Standard")) && bytes.Contains(object, []byte("/Filter"))
}

func (h *held) add(id identifier, object []byte) {
	switch size := len(object) + bytesPerKept; {
	case id.number <= 0 || id.number >= catalog || size > maxExcerptBytes:
		h.incomplete = true
	case isHandler(object) && h.handlerBytes+size <= maxHandlerBytes:
		h.handlers, h.handlerBytes = append(h.handlers, heldObject{id, bytes.Clone(object)}), h.handlerBytes+size
	case h.bytes+size <= maxHeldBytes:
		h.objects, h.bytes = append(h.objects, heldObject{id, bytes.Clone(object)}), h.bytes+size
	default:
		h.incomplete = true
	}
}

// nextExcerpt makes a file of some of the objects, under their own numbers, on which their keys depend.
func (h *held) nextExcerpt(trailer types.Dict) []byte {
	file, table := []byte("%PDF-1.7\n"), []byte("xref\n0 1\n0000000000 65535 f \n")
	write := func(o heldObject) {
		table = fmt.Appendf(table, "%d 1\n%010d %05d n \n", o.number, len(file), o.generation)
		file = fmt.Appendf(file, "%d %d obj%s\n", o.number, o.generation, o.text)
	}
	for n := 0; len(h.objects) > 0 && n < maxExcerptObjects && len(file)+len(h.objects[0].text) <= maxExcerptBytes; n++ {
		write(h.objects[0])
		h.objects = h.objects[1:]
	}
	for _, handler := range h.handlers {
		write(handler)
	}
	write(heldObject{identifier{number: catalog}, []byte("<</Type/Catalog>>endobj")})
	ours := types.Dict{"Size": types.Integer(catalog + 1), "Root": *types.NewIndirectRef(catalog, 0), "Encrypt": trailer["Encrypt"], "ID": trailer["ID"]}
	return fmt.Appendf(file, "%strailer\n%s\nstartxref\n%d\n%%%%EOF\n", table, ours.PDFString(), len(file))
}

// searchEncrypted begins the search again, and reports false if nothing could be decrypted.
func (r *reader) searchEncrypted() bool {
	table, ok := r.decryptNext()
	if !ok {
		return false
	}
	r.missed, r.allowance, r.parsed, r.found = r.held.incomplete, maxDecodedBytes, 0, found{}
	for ; ok; table, ok = r.decryptNext() {
		for _, number := range slices.Sorted(maps.Keys(table)) {
			switch object := table[number].Object.(type) {
			case types.StreamDict:
				r.objectStream(object.Dict, r.decode(object.Dict, object.Raw))
			case types.Dict, types.Array, types.StringLiteral, types.HexLiteral:
				r.object(number, []byte(object.PDFString()))
			}
		}
		if len(r.held.objects) == 0 {
			return true
		}
	}
	r.missed = true
	return true
}

func (r *reader) decryptNext() (map[int]*model.XRefTableEntry, bool) {
	settings := model.NewStatelessConfiguration()
	settings.Limits.MaxStreamBytes, settings.Limits.MaxDecodeBytes = maxExcerptBytes, maxExcerptBytes
	settings.Limits.MaxObjectCount, settings.Limits.MaxRecursionDepth = catalog+1, maxDepth
	settings.ValidationMode = model.ValidationStrict // so that it does not look for further objects and tables within those that it is given
	file, err := pdfcpu.Read(context.Background(), &meteredFile{ReadSeeker: bytes.NewReader(r.held.nextExcerpt(r.trailer)), reader: r}, settings)
	if err != nil || file.EncKey == nil {
		return nil, false
	}
	return file.Table, true
}

// A meteredFile stops a reader that goes over the same bytes again and again, as streams with wrong lengths can make it.
// Nor does it give out what would take quadratic time: for each word "stream", pdfcpu searches all of the object before it.
type meteredFile struct {
	io.ReadSeeker
	reader   *reader
	read     int
	object   int // bytes since the last seek
	searched int64
}

func (f *meteredFile) Seek(offset int64, whence int) (int64, error) {
	f.object = 0
	return f.ReadSeeker.Seek(offset, whence)
}

func (f *meteredFile) Read(p []byte) (int, error) {
	n, err := f.ReadSeeker.Read(p)
	f.read, f.object = f.read+n, f.object+n
	f.searched += int64(bytes.Count(p[:n], []byte("stream"))) * int64(f.object)
	if max(int64(f.read), f.searched) > 32*maxExcerptBytes || !f.reader.proceed(n) {
		return 0, errors.New("the file takes too much work")
	}
	return n, err
}
