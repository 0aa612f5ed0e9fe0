package archive

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/wire"
)

func TestAHolderFindsAndListsItsPagesHoweverManyAreSealed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordBytes, perRun = 100, 5
		s, log, m := storetest.New(), &wire.LogEntry{Sequence: 1}, Manifest{Crawl: "c", Created: time.Unix(0, 0), Head: &wire.Head{}}
		x, source := NewIndex(s, 1<<20), func(context.Context) (Manifest, error) { return m, nil }
		var urls []string
		for round := range 8 {
			run, w := pack.Run{Records: make([]byte, perRun*recordBytes)}, pack.NewWriter(pack.Name(1, fmt.Sprint(round)))
			for range perRun {
				urls = append(urls, fmt.Sprint("http://a.test/", len(urls)))
				run.Entries = (&index.Entry{URL: urls[len(urls)-1], Status: 200, MIME: "text/html", Length: recordBytes, Kind: index.KindChallenge, Seed: 7}).Append(run.Entries)
			}
			span := w.Records([]pack.Run{run})[0]
			span.Start, log.Spans = int64(round*len(run.Records)), append(log.Spans, span)
			if err := w.Upload(t.Context(), s); err != nil {
				t.Fatal(err)
			}
			_ = s.Delete(t.Context(), pack.Name(1, "log")) // commitLog uses that name each time.
			sealed := m.Head.SealedBytes
			m.Head = commitLog(t, s, log, len(urls)*recordBytes)
			if m.Head.SealedBytes = sealed; round%3 == 2 {
				request, err := plainSealer(s).Seal(t.Context(), &wire.Job{Crawl: "c", Head: m.Head, FileBytes: 1 << 20})
				if err != nil {
					t.Fatal(err)
				}
				m.Head.SealedBytes, m.Files = sealed+request.File.Length, append(m.Files, request.File)
			}
			own, err := x.Own(t.Context(), source, m.Head.Position.ArchiveBytes)
			if err != nil {
				t.Fatal(err)
			}
			for i, url := range urls {
				if e, err := own.Find(t.Context(), url); err != nil || e.URL != url || !e.NeedsRetry() || e.Seed != 7 || e.Offset != int64(len(m.info())+i*recordBytes) {
					t.Fatalf("round %d: for %s it found %+v: %v", round, url, e, err)
				}
			}
			if e, err := own.Find(t.Context(), "http://a.test/other"); err != nil || e.URL != "" {
				t.Fatalf("round %d: it found %+v: %v", round, e, err)
			}
			if got, want := listUpTo(t, own, int64(len(urls)-1)*recordBytes), urls[:len(urls)-1]; !slices.Equal(got, want) {
				t.Fatalf("round %d: it listed %q", round, got)
			}
		}
		if _, err := x.Own(t.Context(), source, m.Head.Position.ArchiveBytes+1); err == nil {
			t.Error("it took an archive that lacks the last commit")
		}
	})
}

func listUpTo(t *testing.T, own *Own, until int64) (urls []string) {
	for from := int64(0); from < until; {
		entries, end, err := own.List(t.Context(), from, until, 4)
		if err != nil {
			t.Fatal(err)
		}
		for _, e := range entries {
			urls = append(urls, e.URL)
		}
		from = end
	}
	return urls
}
