package words

import (
	"context"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/search/wordbreak"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/sys/lru"
	"github.com/harborlight/fairshare/internal/web/pagetext"
	"github.com/harborlight/fairshare/internal/wire"
)

const realPages, portionPages, realQueries = 100_000, 2000, 300

// BenchmarkRealPages indexes the first 100,000 HTML files in the folders that FAIRSHARE_PAGES lists, such as unpacked manuals.
// It compares the hits of random queries with a plain scan's, and times those queries on ten copies of the pages.
//
//	FAIRSHARE_PAGES=/usr/share/doc go test ./internal/search/words -run - -bench RealPages -v
func BenchmarkRealPages(b *testing.B) {
	files := htmlFiles(filepath.SplitList(os.Getenv("FAIRSHARE_PAGES")))
	if len(files) == 0 {
		b.Skip("set FAIRSHARE_PAGES")
	}
	s := &slowStore{Store: must(store.Open(b.Context(), "file://"+b.TempDir()))}
	var folded []doc
	var portions []*wire.Ref
	var extracting, indexing time.Duration
	var textBytes int64
	for portion := range slices.Chunk(files, portionPages) {
		var pages []pagetext.Page
		for _, name := range portion {
			content := must(os.ReadFile(name))
			began := cpu()
			page := must(pagetext.Extract(b.Context(), content, "text/html", pagetext.Options{}))
			extracting, pages = extracting+cpu()-began, append(pages, page)
		}
		began, builder, texts := cpu(), Builder{}, []index.Row(nil)
		for i, page := range pages {
			builder.Add(page.Title, page.Text)
			texts = append(texts, index.Row{Key: index.NumberKey("T", int64(i)), Value: page.Text})
		}
		portions = append(portions, s.write(builder.Rows()...))
		before := s.written.Load()
		s.write(index.From(texts, "T"))
		indexing, textBytes = indexing+cpu()-began, textBytes+s.written.Load()-before
		for _, page := range pages {
			folded = append(folded, doc{strings.Join(wordbreak.Split(page.Title), " "), strings.Join(wordbreak.Split(page.Text), " ")})
		}
	}
	began, before, n := cpu(), s.written.Load(), len(files)
	whole := s.join(portions, portionPages)
	merging, wordBytes := cpu()-began, s.written.Load()-before
	each := time.Duration(n)
	fmt.Printf("%d pages. CPU for each: %v to extract, %v to index, %v to merge. Bytes for each: %d of text, %d of words\n",
		n, extracting/each, indexing/each, merging/each, textBytes/int64(n), wordBytes/int64(n))

	queries := realisticQueries(rand.New(rand.NewPCG(1, 0)), folded)
	table, plain, hits := s.table(whole, n), spaced(folded), 0
	for _, text := range queries {
		got, want := numbers(search(b, table, text, everything)), scan(plain, parse(b, text))
		if hits += len(want); !slices.Equal(got, want) {
			b.Errorf("%s: %d hits, and a scan finds %d", text, len(got), len(want))
		}
	}
	fmt.Printf("%d queries with %d hits were compared with a scan\n", len(queries), hits)

	large := s.join(slices.Repeat([]*wire.Ref{whole}, 10), n)
	s.delay = 20 * time.Millisecond
	timed := func(table Table, text string) time.Duration {
		began := time.Now()
		search(b, table, text, everything)
		return time.Since(began).Round(100 * time.Microsecond)
	}
	var cold, warm []time.Duration
	for _, text := range queries {
		table := s.table(large, 10*n)
		cold, warm = append(cold, timed(table, text)), append(warm, timed(table, text))
	}
	slices.Sort(cold)
	slices.Sort(warm)
	p50, p99 := len(cold)/2, len(cold)*99/100
	fmt.Printf("%d pages, %v a read. Cold: median %v, p99 %v. Repeated: median %v, p99 %v\n", 10*n, s.delay, cold[p50], cold[p99], warm[p50], warm[p99])
	for _, text := range []string{"kernel", "the", `"of the"`, "co*"} {
		table := s.table(large, 10*n)
		fmt.Printf("%s: %v cold, %v repeated\n", text, timed(table, text), timed(table, text))
	}
}

// realisticQueries takes words from random places of random pages, so common words are common in queries too.
func realisticQueries(r *rand.Rand, docs []doc) (queries []string) {
	for len(queries) < realQueries {
		words := strings.Fields(docs[r.IntN(len(docs))].text)
		if len(words) < 10 {
			continue
		}
		word := func() string { return words[r.IntN(len(words))] }
		at, letters := r.IntN(len(words)-3), []rune(word())
		kinds := []string{word(), word() + " " + word(), word() + " OR " + word(), word() + " -" + word(), `"` + strings.Join(words[at:at+2+r.IntN(2)], " ") + `"`}
		if len(letters) >= 4 {
			kinds = append(kinds, string(letters[:3+r.IntN(2)])+"*")
		}
		queries = append(queries, kinds[r.IntN(len(kinds))])
	}
	return queries
}

func htmlFiles(folders []string) (names []string) {
	for _, folder := range folders {
		filepath.WalkDir(folder, func(name string, entry fs.DirEntry, err error) error {
			if err == nil && entry.Type().IsRegular() && strings.HasSuffix(name, ".html") && len(names) < realPages && must(entry.Info()).Size() > 2<<10 {
				names = append(names, name)
			}
			return nil
		})
	}
	return names
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func cpu() time.Duration {
	var r syscall.Rusage
	syscall.Getrusage(syscall.RUSAGE_SELF, &r)
	return time.Duration(r.Utime.Nano() + r.Stime.Nano())
}

// A slowStore counts what is written, and can delay each read as a bucket would.
type slowStore struct {
	store.Store
	delay   time.Duration
	written atomic.Int64
}

func (s *slowStore) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	time.Sleep(s.delay)
	return s.Store.Get(ctx, name, offset, length)
}

func (s *slowStore) Put(ctx context.Context, name string, data io.ReaderAt, size int64) error {
	s.written.Add(size)
	return s.Store.Put(ctx, name, data, size)
}

func (s *slowStore) write(sources ...index.Rows) *wire.Ref {
	return must(index.NewWriter(context.Background(), s, fmt.Sprint("words/", s.written.Load()), func(work func()) { work() }).Write(sources...))
}

// table has an empty cache.
func (s *slowStore) table(root *wire.Ref, docs int) Table {
	cache := lru.New(192 << 20)
	r := index.NewReader(s, cache)
	return Table{Docs: docs, Cache: cache, Rows: func(ctx context.Context, from string) index.Rows { return r.Rows(ctx, root, from) }}
}

// join merges tables that have so many documents each.
func (s *slowStore) join(roots []*wire.Ref, docs int) *wire.Ref {
	var inputs []Input
	r := index.NewReader(s, lru.New(0))
	for i, root := range roots {
		inputs = append(inputs, Input{
			Rows:     func(from string) index.Rows { return r.Rows(context.Background(), root, from) },
			Renumber: func(doc int) (int, bool) { return i*docs + doc, true },
		})
	}
	return s.write(Merge(inputs)...)
}
