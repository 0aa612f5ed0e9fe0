package importer

// This file finds the WARC files in a WACZ, and in the WACZs within that, which is how Browsertrix packs a collection.

import (
	"archive/zip"
	"cmp"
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
	name string
	in   *io.SectionReader // its ZIP as that lies in the file, or nil if that is compressed
	err  error
}

// listParts goes by a WACZ's files, and not by its index, which may be wrong about them.
func (r *reader) listParts() ([]part, error) {
	unpacked := r.at.unpacked // Each holder lists them again, so this has a bound of its own.
	defer func() { r.at.unpacked = unpacked }()
	r.at.unpacked = 0
	parts, inner, err := membersOf(r.file, r.file.Size(), "", r.file)
	held := 0
	for _, wacz := range inner {
		more := r.partsWithin(wacz)
		if wacz.Method != zip.Store {
			held += 64 << 10 // for its unpacker
		}
		for _, p := range more {
			held += 512 + 2*len(p.name) + len(p.Extra) + len(p.Comment)
		}
		if parts = append(parts, more...); held > maxPartsBytes {
			return nil, errCrowded
		}
	}
	if err == nil && len(parts) == 0 {
		err = errors.New("it holds no WARC file")
	}
	return parts, err
}

func (r *reader) partsWithin(wacz part) []part {
	var parts, deeper []part
	stored, err := wacz.stored()
	if err = cmp.Or(r.spend(0), err); err == nil && stored != nil {
		parts, deeper, err = membersOf(chargedReader{stored, r.spend}, stored.Size(), wacz.name+"/", stored)
	} else if err == nil {
		parts, deeper, err = membersOf(&unpacker{file: wacz.File, spend: r.spend}, int64(wacz.UncompressedSize64), wacz.name+"/", nil)
	}
	if wacz.err = err; err != nil {
		return []part{wacz}
	}
	for _, p := range deeper {
		p.err = errors.New("it lies too deep within other ZIP files")
		parts = append(parts, p)
	}
	return parts
}

// membersOf returns the WARCs of a ZIP, and the ZIPs within it. An ARC counts as a WARC, so that it is warned of.
func membersOf(content io.ReaderAt, size int64, prefix string, in *io.SectionReader) (warcs, zips []part, _ error) {
	bounded := &boundedReader{content, maxDirectoryBytes}
	archive, err := zip.NewReader(bounded, size)
	if archive == nil {
		return nil, nil, err
	}
	bounded.left = 2*size + maxDirectoryBytes // Its files may overlap.
	for _, f := range archive.File {
		name := strings.TrimSuffix(strings.TrimSuffix(strings.ToLower(f.Name), ".open"), ".gz")
		isLitter := slices.Contains([]string{".ds_store", "thumbs.db", "desktop.ini"}, path.Base(name)) || strings.HasPrefix(path.Base(name), "._")
		switch p := (part{File: f, name: prefix + f.Name, in: in}); {
		case isLitter, f.UncompressedSize64 == 0:
		case path.Ext(name) == ".wacz", path.Ext(name) == ".zip":
			zips = append(zips, p)
		case path.Ext(name) == ".arc", path.Ext(strings.TrimSuffix(name, ".zst")) == ".warc", strings.HasPrefix(name, "archive/"):
			warcs = append(warcs, p)
		}
	}
	archive.File = nil // Each part refers to its ZIP, and would keep all other members in memory.
	return warcs, zips, nil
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

func (r *reader) readPart(p part) error {
	r.within = p.name
	if err := cmp.Or(p.err, r.spend(int(min(p.CompressedSize64, uint64(r.file.Size()))))); err != nil {
		return err
	}
	if stored, err := p.stored(); err != nil {
		return err
	} else if stored != nil {
		return r.readStored(stored)
	}
	content, err := p.Open()
	if err != nil {
		return err
	}
	defer content.Close()
	return r.copyRecords(&counter{Reader: content, count: r.spend}, false)
}

// An unpacker reads a compressed member at any offset. It begins again to go back.
type unpacker struct {
	file    *zip.File
	spend   func(bytes int) error
	content *counter
}

func (u *unpacker) ReadAt(p []byte, offset int64) (int, error) {
	if u.content == nil || offset < u.content.n {
		content, err := u.file.Open()
		if err != nil {
			return 0, err
		}
		u.content = &counter{Reader: content, count: u.spend}
	}
	if _, err := io.CopyN(io.Discard, u.content, offset-u.content.n); err != nil {
		return 0, err
	}
	n, err := io.ReadFull(u.content, p)
	if err == io.ErrUnexpectedEOF {
		err = io.EOF
	}
	return n, err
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
