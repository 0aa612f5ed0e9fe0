package partition

import (
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// withField gives a message a field that this release does not know.
func withField[M proto.Message](m M, number protowire.Number) M {
	m.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, number, protowire.VarintType), 1))
	return m
}

// A holder writes positions and checkpoints afresh, and so would drop what it does not know.
func TestACrawlWithFieldsOfANewerReleaseIsNotOpened(t *testing.T) {
	const newer, retired = 999, 13
	for name, c := range map[string]struct {
		change func(*wire.Position, *wire.LogEntry)
		opens  bool
	}{
		"in the position": {change: func(p *wire.Position, _ *wire.LogEntry) { withField(p, newer) }},
		"in a warning": {change: func(p *wire.Position, _ *wire.LogEntry) {
			p.Warnings = append(p.Warnings, withField(&wire.Warning{}, newer))
		}},
		"in the renders": {change: func(_ *wire.Position, e *wire.LogEntry) { e.Renders = withField(&wire.Renders{}, newer) }},
		"in a host's trouble": {change: func(_ *wire.Position, e *wire.LogEntry) {
			e.Hosts.Troubles = map[uint64]*wire.Trouble{1: withField(&wire.Trouble{}, newer)}
		}},
		"one that has been retired": {opens: true, change: func(_ *wire.Position, e *wire.LogEntry) {
			e.Hosts.Troubles = map[uint64]*wire.Trouble{1: withField(&wire.Trouble{}, retired)}
		}},
	} {
		b := newBench(t, func(*crawl.Spec) {})
		for !b.visit() {
			b.advance(time.Millisecond)
		}
		b.commit()
		log, err := pack.ReadLog(t.Context(), b.store, b.head.Position)
		if err != nil {
			t.Fatal(err)
		}
		c.change(b.head.Position, log.Entries[0])
		encoded, _ := proto.Marshal(&wire.Log{Entries: log.Entries})
		w := pack.NewWriter(b.newName())
		b.head.Position.Log = []*wire.Ref{w.Section(encoded)}
		if err := w.Upload(t.Context(), b.store); err != nil {
			t.Fatal(err)
		}
		b.p.Free(b.now)
		p, err := b.open()
		if (err == nil) != c.opens || Damaged(err) {
			t.Errorf("a field %s: %v", name, err)
		}
		if err == nil {
			b.p = p
		}
	}
}
