package tree

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

func must[T any](value T, err error) T {
	check(err)
	return value
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func keysOf(rows []*Row) (keys []string) {
	for _, row := range rows {
		keys = append(keys, row.GetKey())
	}
	return keys
}

// change makes a version, and deletes what it has replaced.
func change(t *testing.T, f Forest, shape Shape, version int64, remove []string, add []*Row) Forest {
	w := NewWriter(f, shape, "t/", version)
	check(w.Change(t.Context(), remove, add))
	check(w.Spill(t.Context()))
	check(w.Flush(t.Context()))
	for _, name := range w.Replaced() {
		check(f.Delete(t.Context(), name))
	}
	return Forest{f.Nodes, w.Trees}
}

func TestAForestAnswersLikeAMapAndTheStoreHasOnlyItsNodes(t *testing.T) {
	for seed := range uint64(8) {
		random, objects, model := rand.New(rand.NewPCG(seed, 0)), storetest.New(), map[string]*Row{}
		f := Forest{Nodes: Nodes{Store: objects, Cache: NewCache(int64(seed%2) << 20)}}
		shape := Shape{Node: 100 + random.Int64N(900), Spill: 1 + random.Int64N(1500), Trees: []int64{1000, 4000}}
		key := func() string { return fmt.Sprintf("%03d", random.IntN(1000)) }
		for version := int64(1); version <= 60; version++ {
			var remove []string
			var add []*Row
			for range random.IntN(int(version*version/10 + 1)) {
				remove = append(remove, key())
			}
			if version == 60 {
				remove = slices.Collect(maps.Keys(model))
			}
			for _, key := range remove {
				delete(model, key)
			}
			for range random.IntN(int(61 - version)) {
				row := &Row{Key: key(), Value: make([]byte, random.IntN(1+random.IntN(1+random.IntN(600)))), Low: random.Int64N(100), Tags: []string{fmt.Sprint(random.IntN(9))}}
				if model[row.Key] == nil {
					model[row.Key], add = row, append(add, row)
				}
			}
			f = change(t, f, shape, version, remove, add)

			r, tag, low := Range{key(), key()}, Tagged(fmt.Sprint(random.IntN(9))), random.Int64N(100)
			all := slices.Sorted(maps.Keys(model))
			var scanned, tagged []string
			var counted int64
			for _, key := range all {
				if r.From <= key && key < r.Before && tag.Wants(model[key]) {
					tagged = append(tagged, key)
				}
				if r.From <= key && key < r.Before && model[key].Low >= low {
					counted++
				}
			}
			for row, err := range f.Scan(t.Context(), r, tag) {
				if check(err); tag.Wants(row) {
					scanned = append(scanned, row.Key)
				}
			}
			count := must(f.Count(t.Context(), r, func(row *Row) (bool, bool) { return max(row.Low, row.High) >= low, row.Low >= low }))
			got := slices.DeleteFunc(keysOf(must(f.Get(t.Context(), slices.Compact(slices.Sorted(slices.Values(append(remove, all...))))))), func(key string) bool { return key == "" })
			if !slices.Equal(scanned, tagged) || count != counted || !slices.Equal(got, all) {
				t.Fatalf("seed %d, version %d: it scans %v, counts %d and gets %v; want %v, %d and %v", seed, version, scanned, count, got, tagged, counted, all)
			}
			for _, object := range objects.Objects() {
				if name := object.Name; version%10 == 0 && !strings.HasSuffix(name, Twin) && !must(f.Has(t.Context(), name, must(f.Read(t.Context(), name))[0].Key)) {
					t.Fatalf("seed %d, version %d: %s is left over", seed, version, name)
				}
			}
		}
	}
}

func TestEitherCopyOfANodeWillDoAndMendsTheOther(t *testing.T) {
	objects := storetest.New()
	f := change(t, Forest{Nodes: Nodes{Store: objects, Cache: NewCache(0)}}, Shape{Node: 100}, 1, nil, []*Row{{Key: "a"}})
	name := f.Trees[0].Root.Child
	read := func() error {
		_, err := Nodes{Store: objects, Cache: NewCache(0)}.Read(t.Context(), name)
		return err
	}
	for _, object := range []string{name, name + Twin, name} {
		objects.Corrupt(object, 3)
		check(read())
		check(f.Check(t.Context(), name, func([]*Row) (bool, error) { return true, nil }))
	}
	check(objects.Delete(t.Context(), name))
	if objects.Corrupt(name+Twin, 3); !pack.IsDamage(read()) {
		t.Errorf("without a sound copy: %v", read())
	}
}

func FuzzDecode(f *testing.F) {
	n := Nodes{Cache: NewCache(0)}
	f.Add(must(n.encode("a", []*Row{{Key: "a"}})))
	f.Fuzz(func(t *testing.T, data []byte) {
		if rows, _, err := n.decode("a", pack.AppendChecksum(data[:max(0, len(data)-4)])); (err == nil) != (len(rows) > 0) {
			t.Errorf("%d rows, and %v", len(rows), err)
		}
	})
}
