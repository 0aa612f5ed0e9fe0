package pack

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/harborlight/fairshare/internal/wire"
)

func TestALogWithAnUnknownFieldAnywhereIsRefusedButNotDamaged(t *testing.T) {
	log := &wire.Log{Entries: []*wire.LogEntry{{
		Sequence: 1, Robots: []*wire.RobotsRules{{}},
		Spans: []*wire.Span{{Ref: &wire.Ref{Length: 1}}}, Moved: []*wire.Span{{Ref: &wire.Ref{Length: 1}}},
	}}}
	read := func() error {
		piece, _ := proto.Marshal(log) // it has no string that could be invalid
		_, err := decodeLog([][]byte{piece}, &wire.Position{Sequence: 1, ArchiveBytes: 1})
		return err
	}
	_ = protorange.Range(log.ProtoReflect(), func(at protopath.Values) error {
		if m, ok := at.Index(-1).Value.Interface().(protoreflect.Message); ok {
			m.SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1))
			if err := read(); err == nil || errors.Is(err, ErrDamaged) {
				t.Errorf("with an unknown field at %v: %v", at.Path, err)
			}
			m.SetUnknown(nil)
		}
		return nil
	})
	if err := read(); err != nil {
		t.Errorf("with none: %v", err)
	}
}
