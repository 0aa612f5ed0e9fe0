package upkeep

import (
	"slices"
	"testing"
	"testing/synctest"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestObjectsOnAShelfAreKeptEvenIfItCannotBeRead(t *testing.T) {
	for _, readable := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			check := func(err error) {
				if err != nil {
					t.Fatal(err)
				}
			}
			s, ctx := storetest.New(), t.Context()
			table, stray := pack.Name(1, "table"), pack.Name(1, "stray")
			data, shelf := pack.ShelveObjects(pack.Name(2, "shelf"), []string{table})
			for _, name := range []string{table, stray, shelf.Ref.Object} {
				check(store.Write(ctx, s, name, data))
			}
			entry := &wire.LogEntry{Sequence: 1, Objects: []string{shelf.Ref.Object}, ObjectShelves: []*wire.Shelf{shelf}}
			w := pack.NewWriter(pack.Name(3, "log"))
			encoded, _ := proto.Marshal(&wire.Log{Entries: []*wire.LogEntry{entry}})
			log := w.Section(encoded)
			check(w.Upload(ctx, s))
			if !readable {
				s.Corrupt(shelf.Ref.Object, 0)
			}
			position := &wire.Position{Sequence: 1, OldestGeneration: 1, NewestGeneration: 3, Log: []*wire.Ref{log}}
			c := NewCollector(Config{Store: s})
			c.begin(4, &wire.Head{Holder: "worker", Position: position})
			err := c.readLogs(ctx)
			_, unlisted := c.deleteStrays(ctx)
			check(unlisted)
			_, tableErr := store.Read(ctx, s, table)
			_, strayErr := store.Read(ctx, s, stray)
			if (err == nil) != readable || tableErr != nil || readable && strayErr == nil {
				t.Errorf("readable %v: marking: %v; the table: %v; the stray: %v", readable, err, tableErr, strayErr)
			}
		})
	}
}

func TestAShelvedExtentKeepsThePackWithItsEntries(t *testing.T) {
	s, entries, w := storetest.New(), pack.Name(2, "entries"), pack.NewWriter(pack.Name(3, "log"))
	span := &wire.Span{Ref: &wire.Ref{Object: pack.ExtentName("c", 1, "x"), Length: 9}, Entries: &wire.Ref{Object: entries, Length: 1}}
	entry := &wire.LogEntry{Sequence: 1, GapSpans: []*wire.Span{span}}
	pack.Shelve(w, entry, 1)
	encoded, _ := proto.Marshal(&wire.Log{Entries: []*wire.LogEntry{entry}})
	head := &wire.Head{SealedBytes: 9, Gaps: []*wire.Gap{{Length: 9}}, Position: &wire.Position{Sequence: 1, Log: []*wire.Ref{w.Section(encoded)}}}
	if err := w.Upload(t.Context(), s); err != nil {
		t.Fatal(err)
	}
	needed, _, err := NewCollector(Config{Store: s}).needs(t.Context(), head)
	if !slices.Contains(needed, entries) || entry.Shelves[0].NewestGeneration != 2 {
		t.Errorf("the shelf %v needs %v: %v", entry.Shelves[0], needed, err)
	}
}
