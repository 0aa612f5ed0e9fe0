// Package indextest writes tables as earlier releases did.
package indextest

import (
	"context"
	"encoding/binary"

	"github.com/klauspost/compress/zstd"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// WriteTall stores pairs of keys and values in one object, with leaves of one row and no mark.
// Above each leaf stands a chain of inner blocks with one child, so that the root has the given height.
func WriteTall(ctx context.Context, s store.Store, name string, rows [][2]string, height int) (*wire.Ref, error) {
	object := pack.NewWriter(name + ".0")
	compressor, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest))
	write := func(level int, data []byte) *wire.Ref {
		return object.Section(compressor.EncodeAll(data, []byte{byte(level)}))
	}
	var top []byte
	for _, row := range rows {
		data := appendRow(nil, row[0], row[1])
		for level := range height {
			ref := write(level, data)
			var place []byte
			for _, n := range []int64{4, 0, ref.Offset, ref.Length, int64(ref.Crc), 0} {
				place = binary.AppendVarint(place, n)
			}
			data = appendRow(nil, row[0], string(place))
		}
		top = append(top, data...)
	}
	return write(height, top), object.Upload(ctx, s)
}

func appendRow(data []byte, texts ...string) []byte {
	for _, text := range texts {
		data = append(binary.AppendVarint(data, int64(len(text))), text...)
	}
	return data
}
