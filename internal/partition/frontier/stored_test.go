package frontier

import (
	"bytes"
	"encoding/gob"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

// A stored is all that a release has committed of one frontier, and what that means.
type stored struct {
	Log     [][]byte
	Objects map[string][]byte
	Pending map[string]crawl.Entry
	Done    []string
}

// Each release whose encodings differ adds its files, and those of earlier ones never change:
//
//	FAIRSHARE_WRITE_FRONTIERS=NAME go test ./internal/partition/frontier -run EarlierReleases
func TestFrontiersOfEarlierReleasesAreReadExactly(t *testing.T) {
	if name := os.Getenv("FAIRSHARE_WRITE_FRONTIERS"); name != "" {
		synctest.Test(t, func(t *testing.T) { writeStored(t, name+"-small", 64<<20, 50) })
		synctest.Test(t, func(t *testing.T) { writeStored(t, name+"-spilled", 64<<10, 500) })
	}
	files, _ := filepath.Glob("testdata/stored/*.gob")
	if len(files) == 0 {
		t.Fatal("there are no stored frontiers")
	}
	for _, file := range files {
		t.Run(filepath.Base(file), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { readStored(t, file, false) })
			synctest.Test(t, func(t *testing.T) { readStored(t, file, true) })
		})
	}
}

func readStored(t *testing.T, file string, large bool) {
	var s stored
	data, err := os.ReadFile(file)
	if err != nil || gob.NewDecoder(bytes.NewReader(data)).Decode(&s) != nil {
		t.Fatal("the file cannot be read:", err)
	}
	objects, pool := storetest.New(), newPool(t, t.TempDir(), 1<<20)
	defer pool.Close()
	if large {
		pool.makeAllLarge()
	}
	h := newHolder(t, pool, objects)
	defer func() { h.Close() }()
	for name, data := range s.Objects {
		if err := store.Write(t.Context(), objects, name, data); err != nil {
			t.Fatal(err)
		}
	}
	h.names.Store(1 << 20)
	h.log = s.Log
	for name := range s.Objects {
		h.named[name] = true
	}
	h.reopen()
	commit := h.BeginCommit(true) // in the present format
	data, _ = commit.Finish(t.Context())
	h.record(commit, data)
	h.reopen()
	h.Add(crawl.Entry{URL: s.Done[0], Depth: 1000}, linksOf(s.Done...)) // It must still know them.
	got := map[string]crawl.Entry{}
	h.drain(func(item Item) {
		if _, twice := got[item.URL]; twice {
			t.Errorf("%s is given out twice", item.URL)
		}
		got[item.URL] = item.Entry
	})
	if err := h.Stats().Err; err != nil || !maps.Equal(got, s.Pending) {
		t.Errorf("it gave %d URLs, which are not the %d that were pending: %v", len(got), len(s.Pending), err)
	}
}

// writeStored leaves a checkpoint and changes, with holes in the hosts' queues, and links that were only just added.
func writeStored(t *testing.T, name string, memoryBytes int64, pages int) {
	s := stored{Objects: map[string][]byte{}, Pending: map[string]crawl.Entry{}}
	objects, pool := storetest.New(), newPool(t, t.TempDir(), memoryBytes)
	defer pool.Close()
	h := newHolder(t, pool, objects)
	defer func() { h.Close() }()
	add := func(first, n int) {
		from := crawl.Entry{URL: pageURL(0, 1e6+first), Path: "LR", Depth: uint32(first % 7), Seed: uint32(first)}
		var links crawl.LinksBuilder
		for page := first; page < first+n; page++ {
			url, hop := pageURL(page%3, page), crawl.Hop("LLER"[page%4])
			links.Add([]byte(url), hop)
			s.Pending[url] = from.Child(url, hop)
		}
		h.Add(from, links.Links())
	}
	for first := 0; first < pages; first += 10 {
		add(first, 10)
		rest()
		h.commit()
	}
	for _, host := range h.hosts() {
		for i, item := range h.take(host, 6) {
			if i%3 > 0 {
				h.Done(item)
				delete(s.Pending, item.URL)
				s.Done = append(s.Done, item.URL)
			}
		}
	}
	h.commit()
	add(pages, 10)
	h.commit()
	s.Log = h.log
	for object := range h.named {
		s.Objects[object], _ = store.Read(t.Context(), objects, object)
	}
	var file bytes.Buffer
	if err := gob.NewEncoder(&file).Encode(s); err != nil || os.WriteFile("testdata/stored/"+name+".gob", file.Bytes(), 0o644) != nil {
		t.Fatal("the file cannot be written:", err)
	}
	t.Logf("%s has %d commits and %d objects", name, len(s.Log), len(s.Objects))
}
