package backlogs

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

func someEntries(t *rapid.T) (entries []*Entry) {
	for i := range rapid.IntRange(0, 200).Draw(t, "entries") {
		entries = append(entries, &Entry{
			Url: fmt.Sprintf("http://h%d.test/%d", rapid.IntRange(0, 3).Draw(t, "host"), i), Via: "http://elsewhere.test/",
			Path: rapid.SampledFrom([]string{"L", "LE", "LLR", "ER"}).Draw(t, "path"), Seeds: rapid.Uint64Range(1, 3).Draw(t, "seeds"), Rest: rapid.Int32Range(0, 1).Draw(t, "rest"),
		})
	}
	return entries
}

func same(a, b *Entry) bool { return proto.Equal(a, b) }

func listOf(entries []*Entry) (list List) {
	for _, e := range entries {
		list = list.With(e)
	}
	return list
}

func trimmed(entries []*Entry, maxURLs, maxBytes int, isSpare func(*Entry) bool) ([]*Entry, Overflow) {
	list, overflow := trim(listOf(entries), maxURLs, maxBytes, isSpare)
	return slices.Collect(list.All()), overflow
}

func TestAGlanceAgreesWithTheDecodedEntry(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		entries := someEntries(t)
		for _, e := range entries {
			e.SavedAt, e.Failures = rapid.Int64Range(0, 1).Draw(t, "saved at"), 3
		}
		for raw := range listOf(entries).encoded() {
			e := raw.decode()
			if key, ages := raw.glance(); key != KeyOf(e) || ages != (e.Rest != 0 || e.SavedAt != 0) {
				t.Fatalf("%v has the key %d, and ages: %v", e, key, ages)
			}
		}
	})
}

func TestAListIsReadAsItWasWritten(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		entries, objects := someEntries(t), storetest.New()
		ref, err := listOf(entries).Write(t.Context(), objects, "list")
		if err != nil {
			t.Fatal(err)
		}
		if list, err := Read(t.Context(), objects, ref); err != nil || !slices.EqualFunc(slices.Collect(list.All()), entries, same) {
			t.Fatalf("it differs: %v", err)
		}
	})
}

func FuzzList(f *testing.F) {
	f.Add([]byte(listOf([]*Entry{{Url: "http://a.test/", Path: "L"}, {Url: "http://a.test/b"}})))
	f.Fuzz(func(t *testing.T, data []byte) {
		for raw := range List(data).encoded() {
			raw.glance()
		}
		entries := slices.Collect(List(data).All())
		if again := slices.Collect(listOf(entries).All()); len(entries) > len(data) || !slices.EqualFunc(again, entries, same) {
			t.Errorf("%d bytes have %d entries, and %d when written again", len(data), len(entries), len(again))
		}
	})
}

func TestRoundsTakeUpEachDueEntryOnceAndEachHostsLinksInOrder(t *testing.T) {
	scope, err := crawl.NewScope(crawl.ScopeRules{Kind: crawl.ScopeHost}, []string{"http://h0.test/"})
	if err != nil {
		t.Fatal(err)
	}
	rapid.Check(t, func(t *rapid.T) {
		entries := someEntries(t)
		round := Round{Watch: Watch{Seeds: 1, Scope: scope}, PerHost: rapid.IntRange(1, 9).Draw(t, "per host"), Taken: map[Key]bool{}}
		kind := func(e *Entry) string { return fmt.Sprint(e.Url[:len("http://h0")], WayOf(e).IsEmbed()) }
		got, want, left := map[string][]string{}, map[string][]string{}, int64(0)
		for _, e := range entries {
			if e.Rest == 0 && (e.Seeds == 1 || kind(e) == fmt.Sprint("http://h0", false)) {
				want[kind(e)], left = append(want[kind(e)], e.Url), left+1
			}
		}
		for left > 0 {
			pick := round.Pick(listOf(entries), func(*Entry) bool { return true }, func() bool { return true })
			if left -= int64(len(pick.Entries)); len(pick.Entries) == 0 || pick.Left != left || (left > 0) != (len(pick.Hosts) > 0) {
				t.Fatalf("with %d left, a round picks %+v", left, pick)
			}
			for _, e := range pick.Entries {
				round.Taken[KeyOf(e)], got[kind(e)] = true, append(got[kind(e)], e.Url)
			}
		}
		if fmt.Sprint(got) != fmt.Sprint(want) {
			t.Fatalf("got %v, want %v", got, want)
		}
	})
}

func TestAFullListDropsTheLastEntriesOfTheLargestOwners(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		entries, most := someEntries(t), rapid.IntRange(3, 200).Draw(t, "most")
		kept, overflow := trimmed(entries, most, MaxBytes, func(*Entry) bool { return false })
		if len(kept) > most || len(kept) < min(len(entries), most-2) || int(overflow.Count) != len(entries)-len(kept) {
			t.Fatalf("of %d entries %d stay, and %d are counted", len(entries), len(kept), overflow.Count)
		}
		for seeds := range uint64(4) {
			of := func(all []*Entry) []*Entry {
				return slices.DeleteFunc(slices.Clone(all), func(e *Entry) bool { return e.Seeds != seeds })
			}
			if was, now := of(entries), of(kept); len(now) < min(len(was), most/3) || !slices.EqualFunc(now, was[:len(now)], same) {
				t.Fatalf("an owner keeps %d of %d entries, or not its first", len(now), len(was))
			}
		}
	})
}

func TestAFullListDropsASitemapsLinksBeforeWhatHasFailed(t *testing.T) {
	var entries []*Entry
	for i := range 10 {
		entries = append(entries, &Entry{Url: fmt.Sprint("http://a.test/", i), Via: "http://a.test/sitemap.xml", Path: "LL"})
	}
	failed := &Entry{Url: "http://a.test/failed", Via: "http://a.test/", Path: "L", Failures: 1}
	kept, _ := trimmed(append(slices.Clone(entries), failed), 5, MaxBytes, func(e *Entry) bool { return e.Via == entries[0].Via })
	if !slices.EqualFunc(kept, append(entries[:4], failed), same) {
		t.Errorf("it keeps %v", kept)
	}
}

func TestARoundReadsLittleOfABacklogThatHasNothingForItsWatch(t *testing.T) {
	scope, err := crawl.NewScope(crawl.ScopeRules{Kind: crawl.ScopeHost}, []string{"http://watched.test/"})
	if err != nil {
		t.Fatal(err)
	}
	var entries []*Entry
	for i := range 10_000 {
		entries = append(entries, &Entry{Url: fmt.Sprint("http://other.test/", i), Via: "http://other.test/", Path: "L", Seeds: 2})
	}
	round, read := Round{Watch: Watch{Seeds: 1, Scope: scope}, PerHost: 128}, 0
	if pick := round.Pick(listOf(entries), func(*Entry) bool { return true }, func() bool { read++; return true }); len(pick.Entries) > 0 || pick.Left > 0 {
		t.Fatalf("it takes %d entries, and leaves %d", len(pick.Entries), pick.Left)
	}
	var breach error
	if read > len(entries)/2 {
		breach = fmt.Errorf("it has decoded %d of another crawl's %d entries", read, len(entries))
	}
	knownbug.Shows(t, "2043", breach)
}
