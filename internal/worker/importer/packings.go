package importer

// This file tells by its first bytes how a file is packed, and undoes one layer of compression.

import (
	"bufio"
	"bytes"
	"compress/bzip2"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"
	"github.com/mikelolasagasti/xz"

	"github.com/harborlight/fairshare/internal/archive/warc"
)

// A packing is the outermost form of some bytes.
type packing int

const (
	unknown packing = iota
	plainWARC
	plainARC
	inTar
	inZip
	inGzip
	inZstd
	inBzip2
	inXz
)

const (
	// sniffBytes are enough for the header of a tar, and for the first line of an ARC.
	sniffBytes = 4 << 10

	// The window of zstd or xz is memory that a file asks for. Any file gets the usual one, which is enough for the defaults of
	// both programs and for all that the standard for WARC in zstd demands. A file must wait its turn for the wide one.
	usualWindowBytes, wideWindowBytes = 8 << 20, 128 << 20
	maxDictionaryBytes                = 8 << 20

	// The frame that holds the dictionary of a WARC in zstd, and the starts of an ordinary frame and of a trained dictionary.
	dictionaryFrameMagic, zstdMagic, dictionaryMagic = "\x5d\x2a\x4d\x18", "\x28\xb5\x2f\xfd", "\x37\xa4\x30\xec"
)

var errDictionary = fmt.Errorf("its zstd dictionary has more than %d MiB", maxDictionaryBytes>>20)

func packingOf(start []byte) packing {
	has := func(at int, magic string) bool { return len(start) >= at && bytes.HasPrefix(start[at:], []byte(magic)) }
	switch {
	case isTar(start): // It begins with a name, which may look like any other packing.
		return inTar
	case bytes.HasPrefix(bytes.TrimLeft(start, "\r\n"), []byte("WARC/")):
		return plainWARC
	case has(0, "\x1f\x8b"):
		return inGzip
	case has(0, zstdMagic), has(1, dictionaryFrameMagic[1:]) && start[0]>>4 == 5: // or any frame that is to be skipped
		return inZstd
	case has(0, "BZh"):
		return inBzip2
	case has(0, "\xfd7zXZ\x00"):
		return inXz
	case has(0, "PK"):
		return inZip
	case warc.BeginsARC(start):
		return plainARC
	}
	return unknown
}

// isTar goes by the checksum of the first header, since the oldest kind of tar has no magic.
func isTar(start []byte) bool {
	const headerBytes, sumAt, sumBytes = 512, 148, 8
	if len(start) < headerBytes {
		return false
	}
	stated, err := strconv.ParseInt(strings.Trim(string(start[sumAt:sumAt+sumBytes]), " \x00"), 8, 64)
	for i, c := range start[:headerBytes] {
		if i >= sumAt && i < sumAt+sumBytes {
			c = ' '
		}
		stated -= int64(c)
	}
	return err == nil && stated == 0
}

func sniff(r *bufio.Reader) packing {
	start, _ := r.Peek(sniffBytes) // The next read meets the error again.
	return packingOf(start)
}

// isNamedLikeAnArchive says which members of a tar or a ZIP must be readable. Any other is read only if its content is known.
func isNamedLikeAnArchive(name string) bool {
	name = strings.ToLower(name)
	for slices.Contains([]string{".open", ".invalid", ".gz", ".zst", ".bz2", ".xz"}, path.Ext(name)) {
		name = strings.TrimSuffix(name, path.Ext(name))
	}
	return slices.Contains([]string{".warc", ".arc", ".wacz", ".tar", ".tgz"}, path.Ext(name))
}

// isLitter reports whether a desktop has left the member there.
func isLitter(name string) bool {
	name = strings.ToLower(path.Base(name))
	return slices.Contains([]string{".ds_store", "thumbs.db", "desktop.ini"}, name) || strings.HasPrefix(name, "._")
}

// decompress reads all the members, frames or streams that follow each other in packed.
func decompress(packed *bufio.Reader, how packing, windowBytes int) (io.Reader, error) {
	switch how {
	case inGzip:
		return gzip.NewReader(packed)
	case inBzip2:
		return bzip2.NewReader(packed), nil
	case inXz:
		return xz.NewReader(packed, uint32(windowBytes))
	}
	dictionary, err := readDictionary(packed)
	if err != nil {
		return nil, err
	} else if bytes.HasPrefix(dictionary, []byte(dictionaryMagic)) {
		return newZstdReader(packed, windowBytes, zstd.WithDecoderDicts(dictionary))
	} else if len(dictionary) > 0 {
		return newZstdReader(packed, windowBytes, zstd.WithDecoderDictRaw(0, dictionary))
	}
	return newZstdReader(packed, windowBytes)
}

// newZstdReader starts no goroutine, so its reader need not be closed.
func newZstdReader(packed io.Reader, windowBytes int, options ...zstd.DOption) (io.Reader, error) {
	return zstd.NewReader(packed, append(options, zstd.WithDecoderConcurrency(1), zstd.WithDecoderLowmem(true), zstd.WithDecoderMaxWindow(uint64(windowBytes)))...)
}

// readDictionary takes the frame with which a WARC in zstd may begin. The dictionary in it may itself be compressed.
// See https://iipc.github.io/warc-specifications/specifications/warc-zstd/.
func readDictionary(packed *bufio.Reader) ([]byte, error) {
	var header [8]byte
	if magic, _ := packed.Peek(4); string(magic) != dictionaryFrameMagic {
		return nil, nil
	} else if _, err := io.ReadFull(packed, header[:]); err != nil {
		return nil, err
	}
	size := int64(binary.LittleEndian.Uint32(header[4:]))
	if size > maxDictionaryBytes {
		return nil, errDictionary
	}
	dictionary, err := io.ReadAll(io.LimitReader(packed, size))
	if err == nil && int64(len(dictionary)) < size {
		err = io.ErrUnexpectedEOF
	}
	if err != nil || !bytes.HasPrefix(dictionary, []byte(zstdMagic)) {
		return dictionary, err
	}
	unpacked, err := newZstdReader(bytes.NewReader(dictionary), maxDictionaryBytes)
	if err == nil {
		dictionary, err = io.ReadAll(io.LimitReader(unpacked, maxDictionaryBytes+1))
	}
	if len(dictionary) > maxDictionaryBytes || needsWiderWindow(err) {
		return nil, errDictionary
	}
	return dictionary, err
}

func needsWiderWindow(err error) bool {
	return errors.Is(err, xz.ErrMemlimit) || errors.Is(err, zstd.ErrWindowSizeExceeded) || errors.Is(err, zstd.ErrDecoderSizeExceeded)
}
