package importer

// This file has the ways in which a member of a ZIP can be compressed, beside Deflate.

import (
	"archive/zip"
	"bufio"
	"bytes"
	"compress/bzip2"
	"encoding/binary"
	"errors"
	"io"

	"github.com/mikelolasagasti/xz"
	"github.com/ulikunitz/xz/lzma"

	"github.com/harborlight/fairshare/internal/sys/deflate64"
)

// The numbers of those methods, from section 4.4.5 of PKWARE's APPNOTE.
const deflate64Method, bzip2Method, lzmaMethod, zstdMethod, xzMethod = 9, 12, 14, 93, 95

var errMethod = errors.New("imports read only ZIPs that use Deflate, Deflate64, bzip2, LZMA, zstd, xz or no compression; this one may be sound, so unzip it and import its files")

// hasWindow reports whether the part says itself how much memory its unpacking takes.
func (p part) hasWindow() bool {
	return p.Method == lzmaMethod || p.Method == zstdMethod || p.Method == xzMethod
}

// unpack returns the part's content, which package zip checks at its end. It has nothing to close.
func (p part) unpack(windowBytes int) (io.Reader, error) {
	var refusal error
	if p.Method != zip.Store && p.Method != zip.Deflate {
		p.archive.RegisterDecompressor(p.Method, func(packed io.Reader) io.ReadCloser { // Open calls it at once.
			var content io.Reader
			content, refusal = p.decompress(bufio.NewReader(packed), windowBytes)
			return io.NopCloser(content)
		})
	}
	content, err := p.Open()
	if refusal != nil {
		return nil, refusal
	}
	return content, err
}

func (p part) decompress(packed *bufio.Reader, windowBytes int) (io.Reader, error) {
	switch p.Method {
	case deflate64Method:
		return deflate64.NewReader(packed), nil
	case bzip2Method:
		return bzip2.NewReader(packed), nil
	case lzmaMethod:
		return newLZMAReader(packed, p.UncompressedSize64, windowBytes)
	case zstdMethod:
		return decompress(packed, inZstd, windowBytes)
	case xzMethod:
		return decompress(packed, inXz, windowBytes)
	}
	return nil, errMethod
}

// newLZMAReader turns the header that LZMA has in a ZIP into that of an .lzma file. No content needs a window larger than itself.
func newLZMAReader(packed io.Reader, size uint64, windowBytes int) (io.Reader, error) {
	var stated struct {
		Version, HeaderBytes uint16
		Properties           byte
		WindowBytes          uint32
	}
	if err := binary.Read(packed, binary.LittleEndian, &stated); err != nil {
		return nil, err
	}
	window := max(min(uint64(stated.WindowBytes), size), lzma.MinDictCap)
	if window > uint64(windowBytes) {
		return nil, xz.ErrMemlimit
	}
	header := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32([]byte{stated.Properties}, uint32(window)), size)
	return lzma.ReaderConfig{DictCap: int(window)}.NewReader(bufio.NewReader(io.MultiReader(bytes.NewReader(header), packed)))
}
