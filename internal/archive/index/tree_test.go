package index

import (
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/lru"
	"github.com/harborlight/fairshare/internal/wire"
)

func atOnce(work func()) { work() }

// rowsFrom makes a row of each three bytes: its key's text, its key's size, and its value's size. Sizes go up to four blocks.
func rowsFrom(recipe []byte) (rows []Row) {
	size := func(b byte) int { return max(0, 1<<(b%18)+int(b/18)-7) }
	for ; len(recipe) >= 3; recipe = recipe[3:] {
		key := ByURL + strings.Repeat("k", size(recipe[1])) + fmt.Sprint(recipe[0])
		value := fmt.Sprint(len(rows)) + strings.Repeat("v", size(recipe[2]))
		if recipe[2] > 240 { // It looks like a row of an inner block.
			value = blockPlace{0, 0, int64(recipe[0]), 1}.encode()
		}
		rows = append(rows, Row{key, value})
	}
	slices.SortStableFunc(rows, func(a, b Row) int { return strings.Compare(a.Key, b.Key) })
	return rows
}

func everyRow(t *testing.T, rows Rows) (all []Row) {
	t.Helper()
	for row, err := range Each(rows) {
		if err != nil {
			t.Fatal(err)
		}
		all = append(all, row)
	}
	return all
}

// checkReading reads a table both ways, from its ends and from some of its keys.
func checkReading(t *testing.T, s store.Store, root *wire.Ref, rows []Row) {
	t.Helper()
	r, keys := NewReader(s, lru.New(1<<20)), []string{ByURL, ByURL + "\xff"}
	for i := 1; i < len(rows); i += 1 + len(rows)/2 {
		keys = append(keys, rows[i].Key, rows[i].Key+"\x00")
	}
	for _, key := range keys {
		at := search(rows, key)
		if got := everyRow(t, r.Rows(t.Context(), root, key)); !slices.Equal(got, rows[at:]) {
			t.Fatalf("from row %d of %d it read %d rows, or other ones", at, len(rows), len(got))
		}
		got := everyRow(t, r.RowsBefore(t.Context(), root, key))
		if slices.Reverse(got); !slices.Equal(got, rows[:at]) {
			t.Fatalf("before row %d of %d it read %d rows, or other ones", at, len(rows), len(got))
		}
	}
}

func checkTree(t *testing.T, rows []Row) {
	s := storetest.New()
	root, err := NewWriter(t.Context(), s, "table", atOnce).Write(From(rows, ByURL))
	if err != nil {
		t.Fatal(err)
	}
	blocks := 0
	read := func(ref *wire.Ref) ([]byte, error) { return pack.Read(t.Context(), s, ref) }
	if err := EachBlock(root, read, func(*wire.Ref) { blocks++ }); err != nil {
		t.Fatal(err)
	}
	height, err := NewReader(s, lru.New(0)).Height(t.Context(), root)
	if err != nil || height > (bits.Len(uint(len(rows)))+1)/2 || blocks > len(rows)*4/3+height+1 {
		t.Fatalf("%d rows make %d blocks, at a height of %d: %v", len(rows), blocks, height, err)
	}
	checkReading(t, s, root, rows)
}

func TestRowsOfAnySizeMakeALowTreeThatGivesThemBack(t *testing.T) {
	for seed := range uint64(24) {
		random := rand.New(rand.NewPCG(seed, 4701))
		var recipe []byte
		keys, values := byte(random.IntN(256)), byte(random.IntN(256))
		for range random.IntN(1 << (seed % 11)) {
			if random.IntN(1+int(seed%3)*20) == 0 { // In two tables of three, sizes come in runs.
				keys, values = byte(random.IntN(256)), byte(random.IntN(256))
			}
			recipe = append(recipe, byte(random.IntN(256)), keys, values)
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) { checkTree(t, rowsFrom(recipe)) })
	}
}

func longKeys(n int) (rows []Row) {
	for i := range n {
		rows = append(rows, Row{fmt.Sprintf("%s%04d%s", ByURL, i, strings.Repeat("x", blockBytes)), fmt.Sprint(i)})
	}
	return rows
}

func TestKeysThatEachFillABlockMakeALowTree(t *testing.T) { checkTree(t, longKeys(600)) }

func FuzzTable(f *testing.F) {
	f.Add([]byte{})
	f.Add([]byte{1, 0, 255})
	f.Add(slices.Repeat([]byte{7, 141, 0, 8, 16, 17, 9, 2, 250}, 12))
	f.Fuzz(func(t *testing.T, recipe []byte) { checkTree(t, rowsFrom(recipe[:min(len(recipe), 900)])) })
}

// FuzzBlock reads blocks that have passed their checksums, and make no sense all the same.
func FuzzBlock(f *testing.F) {
	f.Add(byte(0), appendText(appendText(nil, "b"), blockPlace{}.encode()))
	f.Add(byte(1), []byte{0})
	s := storetest.New()
	compressor, r := NewWriter(f.Context(), s, "", atOnce).compressor, NewReader(s, lru.New(0))
	f.Fuzz(func(t *testing.T, level byte, plain []byte) {
		b, err := r.decodeBlock(compressor.EncodeAll(plain, []byte{level}))
		if err != nil || Bytes(b.rows) > int64(len(plain))*(1+bytesPerEntry) {
			t.Fatalf("%d bytes gave %v, %v", len(plain), b, err)
		}
	})
}

func TestAMergeOfLargeRowsHoldsFewOfThem(t *testing.T) {
	const rowBytes = 300 << 10
	random, s := rand.NewChaCha8([32]byte{}), storetest.New()
	var sources []Rows
	for table := range 2 {
		var rows []Row
		for i := range int64(40) {
			value := make([]byte, rowBytes)
			random.Read(value)
			rows = append(rows, Row{NumberKey(ByOffset, 2*i+int64(table)), string(value)})
		}
		root, err := NewWriter(t.Context(), s, fmt.Sprint("table", table), atOnce).Write(From(rows, ByOffset))
		if err != nil {
			t.Fatal(err)
		}
		sources = append(sources, NewReader(s, lru.New(0)).Rows(t.Context(), root, ByOffset))
	}
	s.SetHook(func(c storetest.Call) (none storetest.Fault) {
		if c.Size > aheadBytes {
			t.Errorf("it reads %d bytes at once", c.Size)
		}
		return none
	})
	merged := 0
	for rows, err := range Merge(sources...) {
		if merged += len(rows); err != nil || Bytes(rows) > stepBytes+2*rowBytes {
			t.Fatalf("a step has %d bytes: %v", Bytes(rows), err)
		}
	}
	if merged != 80 {
		t.Errorf("it merged %d rows", merged)
	}
}
