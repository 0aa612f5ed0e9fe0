package pdf

import (
	"bytes"
	"iter"

	"github.com/pdfcpu/pdfcpu/pkg/pdfcpu/types"
)

// Streams yields what a file shows: the streams of its pages, fonts and pictures, but not those that only describe it.
// They are decoded as far as that is possible within so many bytes in all, and otherwise left as they are.
func Streams(file []byte, mostBytes int) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		r := reader{proceed: func(int) bool { return true }, allowance: mostBytes}
		for object := range bytes.SplitSeq(file, []byte("endobj")) {
			_, _, object = cutObject(object)
			dictionary, stream := cutStream(object)
			has := func(name string) bool { return bytes.Contains(dictionary, []byte(name)) }
			if stream == nil || has("/ObjStm") || has("/XRef") || has("/XML") {
				continue
			}
			stream = bytes.TrimPrefix(bytes.TrimPrefix(stream, []byte("\r")), []byte("\n"))
			stream = stream[:max(0, bytes.LastIndex(stream, []byte("endstream")))]
			parsed, _ := r.parse(dictionary).(types.Dict)
			if decoded := r.decode(parsed, stream); decoded != nil {
				stream = decoded
			}
			if !yield(stream) {
				return
			}
		}
	}
}
