package pdf

// Many reports are encrypted with an empty password, only to forbid editing. That shows at the file's end, so the few
// objects that matter are kept until then. They make a small file of their own, which pdfcpu decrypts.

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
	maxExcerptBytes = 1 << 20
	// catalog is the number of the excerpt's root. pdfcpu needs memory for every number below it.
	catalog = 1 << 17
)

// An excerpt is a file of some of another's objects, under their own numbers, on which their keys depend.
type excerpt struct {
	objects, table bytes.Buffer
	incomplete     bool
}

func (e *excerpt) add(id identifier, object []byte) {
	if id.number <= 0 || id.number >= catalog || e.objects.Len()+len(object) > maxExcerptBytes {
		e.incomplete = true
		return
	}
	e.write(id.number, id.generation, object)
}

func (e *excerpt) write(number, generation int, object []byte) {
	if e.objects.Len() == 0 {
		e.objects.WriteString("%PDF-1.7\n")
	}
	fmt.Fprintf(&e.table, "%d 1\n%010d %05d n \n", number, e.objects.Len(), generation)
	fmt.Fprintf(&e.objects, "%d %d obj%s\n", number, generation, object)
}

func (e *excerpt) finish(trailer types.Dict) []byte {
	e.write(catalog, 0, []byte("<</Type/Catalog>>endobj"))
	ours := types.Dict{"Size": types.Integer(catalog + 1), "Root": *types.NewIndirectRef(catalog, 0), "Encrypt": trailer["Encrypt"], "ID": trailer["ID"]}
	return fmt.Appendf(e.objects.Bytes(), "xref\n0 1\n0000000000 65535 f \n%strailer\n%s\nstartxref\n%d\n%%%%EOF\n", &e.table, ours.PDFString(), e.objects.Len())
}

// searchEncrypted begins the search again in the excerpt, and reports whether that could be decrypted.
func (r *reader) searchEncrypted() bool {
	settings := model.NewStatelessConfiguration()
	settings.Limits.MaxStreamBytes, settings.Limits.MaxDecodeBytes = maxExcerptBytes, maxExcerptBytes
	settings.Limits.MaxObjectCount, settings.Limits.MaxRecursionDepth = catalog+1, maxDepth
	settings.ValidationMode = model.ValidationStrict // so that it does not look for further objects and tables within those that it is given
	file, err := pdfcpu.Read(context.Background(), &meteredFile{ReadSeeker: bytes.NewReader(r.excerpt.finish(r.trailer)), reader: r}, settings)
	if err != nil || file.EncKey == nil {
		return false
	}
	r.missed, r.allowance, r.parsed, r.found = r.excerpt.incomplete, maxDecodedBytes, 0, found{}
	for _, number := range slices.Sorted(maps.Keys(file.Table)) {
		switch object := file.Table[number].Object.(type) {
		case types.StreamDict:
			r.objectStream(object.Dict, r.decode(object.Dict, object.Raw))
		case types.Dict, types.Array, types.StringLiteral, types.HexLiteral:
			r.object(number, []byte(object.PDFString()))
		}
	}
	return true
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
