package novelty

// A calendar may offer each of its empty months as a PDF or a sheet. Those have new bytes for ever, but only by their dates.

import (
	"archive/zip"
	"bytes"
	"io"
	"iter"
	"regexp"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/harborlight/fairshare/internal/web/pdf"
)

// MaxPrintoutBytes bounds the files that OfPrintout takes, and four times as much bounds what it unpacks of each.
const MaxPrintoutBytes = 256 << 10

var clockOrNumber = regexp.MustCompile(`\d\d:\d\d:\d\d|\d{4,}`)

// OfPrintout returns the sketch of a small file. It is known by all that it holds but its years, its clocks and the long numbers of its URL.
func OfPrintout(url string, file []byte) Sketch {
	var at address
	at.parse([]byte(url))
	identity := xxh3.New()
	for part := range partsOf(file) {
		part = bytes.ReplaceAll(part, []byte{0}, nil) // Its text may be in UTF-16.
		identity.Write(clockOrNumber.ReplaceAllFunc(part, func(found []byte) []byte {
			if bytes.IndexByte(found, ':') >= 0 || isDate(found) || slices.Contains(at.numbers, valueOf(found)) {
				return nil
			}
			return found
		}))
	}
	return (&sketch{flags: isFile, identity: uint32(identity.Sum64())}).encode()
}

// partsOf yields what a PDF or an office's document holds, unpacked, and any other file as it is.
func partsOf(file []byte) iter.Seq[[]byte] {
	room := 4 * MaxPrintoutBytes
	var parts [][]byte
	if bytes.HasPrefix(file, []byte("%PDF")) {
		parts = slices.Collect(pdf.Streams(file, room))
	} else if packed, err := zip.NewReader(bytes.NewReader(file), int64(len(file))); err == nil {
		parts = unpack(packed, room)
	}
	if parts == nil {
		parts = [][]byte{file}
	}
	return slices.Values(parts)
}

// unpack returns nil unless it can read all members within some room.
func unpack(packed *zip.Reader, room int) (parts [][]byte) {
	const bytesPerMember = 4 << 10 // Opening one takes about as long as reading so much.
	for _, member := range packed.File {
		if strings.HasPrefix(member.Name, "docProps/") || member.Name == "meta.xml" {
			continue
		}
		content, err := member.Open()
		if err != nil {
			return nil
		}
		part, err := io.ReadAll(io.LimitReader(content, int64(room)))
		content.Close()
		if room -= len(part) + bytesPerMember; err != nil || room <= 0 {
			return nil
		}
		parts = append(parts, part)
	}
	return parts
}
