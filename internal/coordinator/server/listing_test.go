package server

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// Files come and go between pages, pages come from any of two coordinators, and a listing holds only a few files.
func TestAWalkYieldsEveryFileThatWasThereAllAlongOnce(t *testing.T) {
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		var files []sealedFile
		seal := func(at int) {
			files = append(files, sealedFile{Name: fmt.Sprint(random.Uint64(), ".warc.gz"), Sealed: time.Unix(int64(at), 0)})
		}
		for i := range random.IntN(40) {
			seal(1 + i/5)
		}
		coordinators := []*listings{{limit: 1 + random.IntN(12)}, {}}
		ask := func(number, size int, text string) ([]sealedFile, string) {
			in := &webdataInput{Page: number, PageSize: size, Cursor: text}
			in.cursor, _ = parseCursor(text)
			l := coordinators[random.IntN(2)]
			found, _ := l.find("a", in, func(found *listing) error { found.add(files); return nil })
			l.byTenant.Store("a", found)
			return found.page(in)
		}
		size := 1 + random.IntN(5)
		lasting := slices.SortedFunc(slices.Values(files), bySealing)
		for i, want := range slices.Collect(slices.Chunk(lasting, size)) {
			if got, _ := ask(i+1, size, ""); fmt.Sprint(got) != fmt.Sprint(want) {
				t.Fatalf("seed %d: page %d has %v, want %v", seed, i+1, got, want)
			}
		}
		seal(9)
		lasting = slices.Clone(files)
		seen := map[string]int{}
		for number, next := 1, ""; number == 1 || next != ""; number++ {
			var page []sealedFile
			page, next = ask(number, size, next)
			for _, f := range page {
				seen[f.Name]++
			}
			if len(files) > 0 && random.IntN(2) == 0 {
				doomed := files[random.IntN(len(files))].Name
				gone := func(f sealedFile) bool { return f.Name == doomed }
				files, lasting = slices.DeleteFunc(files, gone), slices.DeleteFunc(lasting, gone)
			}
			if random.IntN(3) == 0 {
				seal(9)
				ask(1, size, "")
			}
		}
		for _, f := range lasting {
			if seen[f.Name] != 1 {
				t.Fatalf("seed %d: %s came %d times", seed, f.Name, seen[f.Name])
			}
		}
	}
}
