package archive

import (
	"context"
	"crypto/sha256"
	"encoding"
	"hash"
	"hash/crc32"
	"io"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
	"google.golang.org/protobuf/proto"
)

// noteBytes is how much of a WARC is worth an object that spares all nodes from reading it again.
const noteBytes = 32 << 20

// A digester carries on the digests of a WARC.
type digester struct {
	sha256 hash.Hash
	crc32  uint32
	added  int64
}

// newDigester starts from the beginning if from is nil.
func newDigester(from *wire.Digests) (*digester, error) {
	d := &digester{sha256: sha256.New(), crc32: from.GetCrc32()}
	if from == nil {
		return d, nil
	}
	return d, d.sha256.(encoding.BinaryUnmarshaler).UnmarshalBinary(from.Sha256)
}

// Write implements io.Writer, and never fails.
func (d *digester) Write(data []byte) (int, error) {
	d.crc32, d.added = crc32.Update(d.crc32, crc32.IEEETable, data), d.added+int64(len(data))
	return d.sha256.Write(data)
}

func (d *digester) state() *wire.Digests {
	state, _ := d.sha256.(encoding.BinaryMarshaler).MarshalBinary() // it never fails
	return &wire.Digests{Sha256: state, Crc32: d.crc32}
}

// digested is how far a crawl's digests have been worked out.
type digested struct {
	end int64
	*wire.Digests
}

type digestedKey string

// digestsNote names an object with the digests up to a file's end.
func digestsNote(file *wire.SealedFile) string { return file.Object + ".digests" }

// Digests returns the SHA-256 and the CRC-32 of the WARC. Sealing carries them along up to the first extent. Whoever reads on from there
// leaves notes beside the files, and remembers where it ended, so little is read twice. It has compute run each piece of that work.
func (v *View) Digests(ctx context.Context, compute func(work func()) error) (sha256 []byte, crc32 uint32, _ error) {
	known, unread, err := v.knownDigests(ctx)
	if err != nil {
		return nil, 0, err
	}
	d, err := newDigester(known.Digests)
	if err == nil && known.end < v.Version {
		err = v.digest(ctx, d, known.end, unread, compute)
	}
	return d.sha256.Sum(nil), d.crc32, err
}

// knownDigests returns the latest that need no reading, and the view's files after those.
func (v *View) knownDigests(ctx context.Context) (digested, []*wire.SealedFile, error) {
	known, _ := v.index.cache.Get(digestedKey(v.crawl)).(digested)
	if known.end > v.Version {
		known = digested{}
	}
	var among []*wire.SealedFile
	for _, p := range v.stretches {
		if p.file.GetDigests() != nil && p.end > known.end {
			known = digested{p.end, p.file.Digests}
		} else if p.file != nil {
			among = append(among, p.file)
		}
	}
	files, err := Files(ctx, v.index.store, among, func(f *wire.SealedFile) bool { return v.base+fileEnd(f) >= known.end+noteBytes })
	for i := len(files) - 1; i >= 0 && err == nil; i-- {
		var stored []byte
		stored, err = store.Read(ctx, v.index.store, digestsNote(files[i]))
		noted := new(wire.Digests)
		if data, ok := pack.CutChecksum(stored); ok && len(data) > 0 && proto.Unmarshal(data, noted) == nil {
			return digested{v.base + fileEnd(files[i]), noted}, files[i+1:], nil
		}
		err = unlessDamage(err)
	}
	return known, files, v.damaged.Check(ctx, err)
}

func (v *View) digest(ctx context.Context, d *digester, from int64, files []*wire.SealedFile, compute func(work func()) error) error {
	r, err := Open(ctx, v.index.store, v.source)
	if err != nil {
		return err
	}
	defer r.Close()
	defer func() { v.index.cache.Put(digestedKey(v.crawl), digested{from + d.added, d.state()}, 0) }()
	_, _ = r.Seek(from, io.SeekStart) // it fails only before the start
	for _, file := range files {
		if size := v.base + fileEnd(file) - from - d.added; size >= noteBytes {
			if err := Feed(d, r, size, compute); err != nil {
				return err
			}
			note, _ := proto.Marshal(d.state())                                               // it has no text
			_ = store.Write(ctx, v.index.store, digestsNote(file), pack.AppendChecksum(note)) // or the next node reads the file too
		}
	}
	return Feed(d, r, v.Version-from-d.added, compute)
}

// Feed copies size bytes to some hashes, and has compute run each piece of their work.
func Feed(hashes io.Writer, from io.Reader, size int64, compute func(work func()) error) (err error) {
	for buffer := make([]byte, min(digestBytes, size)); err == nil && size > 0; size -= digestBytes {
		data := buffer[:min(digestBytes, size)]
		if _, err = io.ReadFull(from, data); err == nil {
			err = compute(func() { hashes.Write(data) })
		}
	}
	return err
}
