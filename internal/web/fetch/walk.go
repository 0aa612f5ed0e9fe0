package fetch

import (
	"bytes"
	"io"
)

// Walk calls see with one piece of the body after another, as it arrived, and with the payload in which that
// piece ends. A body in memory is not copied, and one in a file passes through buffer. Only the spool can make it fail.
func (x *Exchange) Walk(buffer []byte, see func(wire, payload []byte)) error {
	framing := x.framing
	for at := int64(len(x.head)); at < x.Size(); at += int64(len(buffer)) {
		if x.wire.yield != nil {
			x.wire.yield()
		}
		wire := buffer[:min(int64(len(buffer)), x.Size()-at)]
		if x.wire.file == nil {
			wire = x.wire.tail[at:][:len(wire)]
		} else if _, err := (spoolFile{x.wire.file}).ReadAt(wire, at); err != nil {
			return err
		}
		for len(wire) > 0 {
			payload, rest := wire, wire[:0]
			if framing.chunked && framing.state >= complete {
				payload = nil
			} else if framing.chunked {
				payload, rest = framing.next(wire)
			}
			see(wire[:len(wire)-len(rest)], payload)
			wire = rest
		}
	}
	return nil
}

// BodyAt is Body for reading at any place, on any goroutine, and without the pace that has been set.
func (x *Exchange) BodyAt() *io.SectionReader {
	var response io.ReaderAt = spoolFile{x.wire.file}
	if x.wire.file == nil {
		response = bytes.NewReader(x.wire.tail)
	}
	return io.NewSectionReader(response, int64(len(x.head)), x.BodySize())
}
