package export

import (
	"bytes"
	"compress/gzip"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

// sealedPage makes a crawl of one record, whose length depends only on that of the crawl's id.
func sealedPage(s store.Store, id string) (*fixture, index.Place) {
	f := newFixture(s, id)
	member := must(gzip.NewWriterLevel(&f.data, gzip.NoCompression))
	must(io.WriteString(member, "WARC/1.1\r\nWARC-Type: response\r\nWARC-Date: 2027-01-01T00:00:00.000Z\r\nWARC-Target-URI: http://"+id+".test/\r\n"+
		"Content-Length: 19\r\n\r\nHTTP/1.1 200 OK\r\n\r\n\r\n\r\n"))
	check(member.Close())
	f.commit()
	f.seal(1<<30, true)
	e := index.Decode(string(must(index.Scan(bytes.NewReader(f.data.Bytes()[f.versions[0]:])))))
	e.Offset += f.versions[0]
	return f, e.Place(id)
}

func TestNoRecordOfAnotherObjectPassesForTheOneThatTheIndexNames(t *testing.T) {
	for _, overwritten := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := storetest.New()
			public, record := sealedPage(s, "public")
			secret, _ := sealedPage(s, "secret")
			if s.LetReplace(archive.Prefix); overwritten {
				check(store.Write(t.Context(), s, public.files[0].Object, must(store.Read(t.Context(), s, secret.files[0].Object))))
			}
			c := public.crawl()
			err := archive.NewRecords(t.Context(), s, func(string) archive.Source { return c.Source }).Read(make([]byte, record.Length), record, 0)
			if pack.IsDamage(err) != overwritten {
				t.Errorf("overwritten: %t: reading the record gave %v", overwritten, err)
			}
			if must(archive.NewIndex(s, 1<<20).Earlier(c.Tenant, c.Source).Holds(t.Context(), record, 0)) == overwritten {
				t.Errorf("overwritten: %t, and held likewise", overwritten)
			}
			var sound bytes.Buffer
			check(public.roomy().Salvage(t.Context(), c, &sound))
			if text := must(io.ReadAll(must(gzip.NewReader(&sound)))); bytes.Contains(text, []byte(".test/")) == overwritten {
				t.Errorf("overwritten: %t: the salvage is %q", overwritten, text)
			}
		})
	}
}

func TestWhoeverNeedsAllRecordsWaitsForOnlyTheFirstThatIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := storetest.New()
		base, record := sealedPage(s, "base")
		check(s.Delete(t.Context(), base.files[0].Object))
		records := archive.NewRecords(t.Context(), s, func(string) archive.Source { return base.crawl().Source }).NeedingAll()
		began := time.Now()
		for range originalsAtOnce {
			if err := records.Read(make([]byte, record.Length), record, 0); !pack.IsDamage(err) {
				t.Fatal(err)
			}
		}
		if took := time.Since(began); took > 10*time.Second {
			t.Errorf("failing took %v", took)
		}
	})
}
