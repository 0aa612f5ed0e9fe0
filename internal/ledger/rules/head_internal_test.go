package rules

import (
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/harborlight/fairshare/internal/wire"
)

func TestAChangedHeadKeepsAllItsFieldsAndThoseOfANewerRelease(t *testing.T) {
	head := &wire.Head{}
	m := head.ProtoReflect()
	m.SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1))
	for i := range m.Descriptor().Fields().Len() {
		switch field := m.Descriptor().Fields().Get(i); {
		case field.Name() == "witnessed": // Any change drops it.
		case field.IsList():
			list := m.Mutable(field).List()
			list.Append(list.NewElement())
		case field.Kind() == protoreflect.MessageKind:
			m.Mutable(field)
		case field.Kind() == protoreflect.StringKind:
			m.Set(field, protoreflect.ValueOfString("a"))
		case field.Kind() == protoreflect.BoolKind:
			m.Set(field, protoreflect.ValueOfBool(true))
		default:
			m.Set(field, protoreflect.ValueOfInt64(1))
		}
	}
	if got := copyHead(head); !proto.Equal(got, head) {
		t.Errorf("got %v, want %v", got, head)
	}
}
