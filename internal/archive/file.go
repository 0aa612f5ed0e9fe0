package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/archive/warc"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// Size is the number of bytes that a Reader yields at this manifest.
func (m Manifest) Size() int64 { return int64(len(m.info())) + m.Head.GetPosition().GetArchiveBytes() }

func (m Manifest) info() []byte { return warc.Info(m.Crawl, m.Crawl+".warc.gz", m.Created, m.Info) }

// OpenFile starts reading one sealed file.
func OpenFile(ctx context.Context, s store.Store, file *wire.SealedFile, damaged DamageReporter) (*Reader, error) {
	// It is read like an archive that holds nothing else, under its own warcinfo record.
	alone := proto.CloneOf(file)
	alone.Start = 0
	head := &wire.Head{SealedBytes: file.Length, Position: &wire.Position{ArchiveBytes: file.Length}}
	r, err := Open(ctx, s, func(context.Context) (Manifest, error) {
		return Manifest{Crawl: path.Base(path.Dir(file.Object)), Head: head, Files: []*wire.SealedFile{alone}, Damaged: damaged}, nil
	})
	if err != nil {
		return nil, err
	}
	r.info, r.size = make([]byte, file.HeaderBytes), file.HeaderBytes+file.Length
	if file.HeaderBytes == 0 { // an imported file
		return r, nil
	}
	err = retry(r.ctx, func(int) error {
		err := readMember(ctx, s, OwnObject(file), 0, r.info, isInfoOf(file.Object))
		if isDamage(err) {
			return &pack.Damage{Place: &wire.Ref{Object: OwnObject(file), Length: file.HeaderBytes}, Cause: err}
		}
		return err
	})
	if err != nil {
		r.Close()
		return nil, fmt.Errorf("header of %s: %w", file.Object, damaged.Check(ctx, err))
	}
	return r, nil
}

// isInfoOf returns a test for the warcinfo record in a file's own object. That of another file has a sound checksum too.
func isInfoOf(object string) func([]byte) bool {
	field := "\r\nWARC-Filename: " + strings.TrimSuffix(path.Base(object), ".own.warc.gz") + "\r\n"
	return func(data []byte) bool { return warc.IsInfo(data) && bytes.Contains(data, []byte(field)) }
}

// readMember fills data with whole records of an object, and checks them.
func readMember(ctx context.Context, s store.Store, object string, offset int64, data []byte, sound func([]byte) bool) error {
	body, err := s.Get(ctx, object, offset, int64(len(data)))
	if err == nil {
		defer body.Close()
		_, err = io.ReadFull(body, data)
	}
	if errors.Is(err, io.ErrUnexpectedEOF) || err == nil && !sound(data) {
		return pack.ErrDamaged
	}
	return err
}
