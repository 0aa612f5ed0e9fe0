package index

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/store/storetest"
	"github.com/harborlight/fairshare/internal/sys/lru"
)

func collect(t *testing.T, rows Rows) (all []Row) {
	for row, err := range Each(rows) {
		if err != nil {
			t.Fatal(err)
		}
		all = append(all, row)
	}
	return all
}

func TestATableWithoutTotalsOfDomainsGivesTheSameAsOneThatHasThem(t *testing.T) {
	tally := Tally{}
	for i := range 900 {
		tally.Count(&Entry{URL: fmt.Sprintf("http://s%d.d%d.co.uk/", i%450, i%150), Status: 200, Bytes: int64(i), Hops: "L"})
	}
	all, objects := tally.rows(), storetest.New()
	want := within(all, Domains)
	if first := DecodeTotal(want[0].Value); len(want) != 150 || want[0].Key != Domains+"d0.co.uk" || first.Saved != 6 || first.Bytes != 15*150 {
		t.Fatalf("%d domains, and the first is %q with %+v", len(want), want[0].Key, first)
	}
	var busiest [][]Row
	old := slices.DeleteFunc(slices.Clone(all), func(row Row) bool { return strings.HasPrefix(row.Key, Domains) })
	for i, rows := range [][]Row{all, old} {
		root, err := NewWriter(t.Context(), objects, fmt.Sprint("table", i), func(work func()) { work() }).Write(func(yield func([]Row, error) bool) { yield(rows, nil) })
		if err != nil {
			t.Fatal(err)
		}
		r := NewReader(objects, lru.New(1<<20))
		if got := collect(t, r.Rows(t.Context(), root, want[20].Key)); !slices.Equal(got, want[20:]) {
			t.Errorf("table %d has %d domains from the 20th on", i, len(got))
		}
		busiest = append(busiest, collect(t, r.Rows(t.Context(), root, Busiest)))
	}
	if !slices.Equal(busiest[0], busiest[1]) {
		t.Error("the busiest differ")
	}
	if got := collect(t, domainsOf(From(all, Hosts), "", Domains, 7)); !slices.Equal(got, want) {
		t.Errorf("several passes give %d domains", len(got))
	}
}
