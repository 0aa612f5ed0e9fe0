package importer

// This file finds the archives in a ZIP, such as a WACZ, and in the WACZs within that, which is how Browsertrix packs a collection.

import (
	"archive/zip"
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"path"
	"slices"
	"strings"
)

// The directory of each ZIP is read into memory, and the parts of all of them stay there.
const maxDirectoryBytes, maxPartsBytes = 2 << 20, 16 << 20

var errCrowded = errors.New("it holds too many files")

// A part is a WARC in a ZIP, or a member that should have held some and cannot be read.
type part struct {
	*zip.File
	archive *zip.Reader
	name    string
	in      *io.SectionReader // its ZIP as that lies in the file, or nil if that is compressed
	err     error

	isOptional bool // see stream
	isLate     bool // it comes after all others. Before format 12 it was no part, and stored cursors count parts
}

// listParts goes by a WACZ's files, and not by its index, which may be wrong about them.
// If the ZIP lies in the file as it is, in is that place.
func (r *reader) listParts(content io.ReaderAt, size int64, in *io.SectionReader) ([]part, error) {
	parts, inner, err := membersOf(content, size, "", in)
	held := 0
	for _, wacz := range inner {
		more := r.partsWithin(wacz)
		if wacz.Method == bzip2Method {
			held += 4 << 20 // for its unpacker
		} else if wacz.Method != zip.Store {
			held += 64 << 10
		}
		for _, p := range more {
			held += 512 + 2*len(p.name) + len(p.Extra) + len(p.Comment)
		}
		if parts = append(parts, more...); held > maxPartsBytes {
			return nil, errCrowded
		}
	}
	var early, late []part
	for _, p := range parts {
		if p.isLate {
			late = append(late, p)
		} else {
			early = append(early, p)
		}
	}
	return append(early, late...), err
}

func (r *reader) partsWithin(wacz part) []part {
	if wacz.hasWindow() || wacz.Method == deflate64Method { // It is read as a stream, so that the list holds no window.
		return []part{wacz}
	}
	var parts, deeper []part
	stored, err := wacz.stored()
	if err = cmp.Or(r.spend(0), err); err == nil && stored != nil {
		parts, deeper, err = membersOf(chargedReader{stored, r.spend}, stored.Size(), wacz.name+"/", stored)
	} else if err == nil {
		parts, deeper, err = membersOfStream(wacz.streamIn(stream{}, r.spend))
	}
	if wacz.err = err; err != nil {
		return []part{wacz}
	}
	return append(parts, deeper...) // Those are read as streams.
}

func membersOfStream(s stream) (warcs, zips []part, _ error) {
	content, err := s.open()
	if err != nil {
		return nil, nil, err
	}
	zipped, err := skim(content, s.open)
	if err != nil {
		return nil, nil, err
	}
	defer zipped.forget()
	return membersOf(zipped, zipped.size, s.name+"/", nil)
}

// membersOf returns the members of a ZIP that may hold records, and the ZIPs within it. A WACZ says by their names which those are.
func membersOf(content io.ReaderAt, size int64, prefix string, in *io.SectionReader) (warcs, zips []part, _ error) {
	firstName, firstOffset := firstMember(content)
	bounded := &boundedReader{content, maxDirectoryBytes}
	archive, err := zip.NewReader(bounded, size)
	if archive == nil {
		return nil, nil, err
	}
	bounded.left = maxLayers*size + maxDirectoryBytes // Its files may overlap, and each ZIP within it takes another pass.
	isWACZ := slices.ContainsFunc(archive.File, func(f *zip.File) bool { return f.Name == "datapackage.json" })
	for _, f := range archive.File {
		name := strings.TrimSuffix(strings.TrimSuffix(strings.ToLower(f.Name), ".open"), ".gz")
		switch p := (part{File: f, archive: archive, name: prefix + f.Name, in: in}); {
		case isLitter(f.Name), f.UncompressedSize64 == 0:
		case path.Ext(name) == ".wacz", path.Ext(name) == ".zip":
			zips = append(zips, p)
		case path.Ext(name) == ".arc", path.Ext(strings.TrimSuffix(name, ".zst")) == ".warc", strings.HasPrefix(name, "archive/"):
			warcs = append(warcs, p)
		case isNamedLikeAnArchive(f.Name), !isWACZ:
			p.isLate, p.isOptional = true, !isNamedLikeAnArchive(f.Name)
			warcs = append(warcs, p)
		}
	}
	isFirst := func(f *zip.File) bool {
		if f.Name != firstName {
			return false
		}
		offset, _ := f.DataOffset() // It is zero after an error.
		return offset == firstOffset
	}
	if firstName != "" && !slices.ContainsFunc(archive.File, isFirst) { // The directory that was found is that of a ZIP within this one.
		warcs = append(warcs, part{File: &zip.File{}, name: prefix + "its directory", err: errors.New("the ZIP is cut short"), isLate: true})
	}
	archive.File = nil // Each part refers to its ZIP, and would keep all other members in memory.
	return warcs, zips, nil
}

// firstMember returns the name and the offset of the data in the header with which a ZIP begins, if it does.
func firstMember(content io.ReaderAt) (name string, dataOffset int64) {
	var header [30]byte
	if _, err := content.ReadAt(header[:], 0); err != nil || string(header[:4]) != "PK\x03\x04" {
		return "", 0
	}
	text := make([]byte, binary.LittleEndian.Uint16(header[26:]))
	if _, err := content.ReadAt(text, int64(len(header))); err != nil {
		return "", 0
	}
	return string(text), int64(len(header)+len(text)) + int64(binary.LittleEndian.Uint16(header[28:]))
}

// stored returns a part where it lies in the file, or nil if it must be unpacked. Its Outer is the file.
func (p part) stored() (*io.SectionReader, error) {
	if p.Method != zip.Store || p.in == nil {
		return nil, nil
	}
	offset, err := p.DataOffset()
	if err != nil || offset < 0 || offset > p.in.Size() || p.CompressedSize64 > uint64(p.in.Size()) {
		return nil, cmp.Or(err, zip.ErrFormat)
	}
	file, base, _ := p.in.Outer()
	return io.NewSectionReader(file, base+offset, min(int64(p.CompressedSize64), p.in.Size()-offset)), nil
}

// streamIn returns the part as a member of the stream that is its ZIP.
func (p part) streamIn(container stream, spend func(bytes int) error) stream {
	s := container.member(p.name, func() (io.Reader, error) {
		if p.err != nil {
			return nil, p.err
		}
		content, err := p.unpack(container.windowBytes)
		return &counter{Reader: content, count: spend}, err
	})
	if s.isOptional = p.isOptional; p.hasWindow() { // Only one layer gets a wide window.
		s.windowBytes = usualWindowBytes
	}
	return s
}

// readZip reads the parts of a ZIP that lies in the file as it is.
func (r *reader) readZip(container stream, parts []part) error {
	for _, p := range parts {
		s := p.streamIn(container, r.spend)
		if err := r.nextPart(s.name, func() error { return r.readPart(s, p) }); err != nil {
			return err
		}
	}
	return r.pace(0)
}

func (r *reader) readPart(s stream, p part) error {
	if err := cmp.Or(p.err, r.spend(int(min(p.CompressedSize64, uint64(r.file.Size()))))); err != nil {
		return err
	}
	if stored, err := p.stored(); err != nil {
		return unlessOptional(s, err)
	} else if stored != nil {
		return r.readStored(s, stored)
	}
	return r.copyStream(s, false)
}

type boundedReader struct {
	io.ReaderAt
	left int64
}

func (b *boundedReader) ReadAt(p []byte, offset int64) (int, error) {
	if b.left -= int64(len(p)); b.left < 0 {
		return 0, errCrowded
	}
	return b.ReaderAt.ReadAt(p, offset)
}

// A chargedReader counts what is read, since many members may name the same bytes.
type chargedReader struct {
	io.ReaderAt
	spend func(bytes int) error
}

func (c chargedReader) ReadAt(p []byte, offset int64) (int, error) {
	n, err := c.ReaderAt.ReadAt(p, offset)
	return n, cmp.Or(c.spend(n), err)
}
