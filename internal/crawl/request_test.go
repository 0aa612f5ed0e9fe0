package crawl

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func TestDetailsBehaveLikeAMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var details, inOrder Details
		want := map[Detail]string{}
		for range rapid.IntRange(0, 12).Draw(t, "steps") {
			field, value := Detail(rapid.ByteRange(1, 6).Draw(t, "field")), rapid.StringN(0, 200, -1).Draw(t, "value")
			details, want[field] = details.With(field, value), value
		}
		for field := range Detail(8) {
			if got := details.Get(field); got != want[field] {
				t.Fatalf("field %d is %q, want %q", field, got, want[field])
			}
			inOrder = inOrder.With(field, want[field])
		}
		if details != inOrder {
			t.Fatalf("the same fields are both %q and %q", details, inOrder)
		}
	})
}

func collect(links Links) (all []Link) {
	for link := range links.Each() {
		link.URL = bytes.Clone(link.URL)
		all = append(all, link)
	}
	return all
}

func FuzzLinksAndDetails(f *testing.F) {
	var links LinksBuilder
	links.Add([]byte("http://a.test/1"), HopLink)
	links.Add([]byte("http://a.test/2"), HopRedirect)
	links.AddLink(Link{URL: []byte("http://a.test/q"), Details: Details("").With(Method, "POST").With(Body, "{}"), Hop: HopEmbed, Unchecked: true})
	f.Add([]byte(links.Links()))
	f.Fuzz(func(t *testing.T, data []byte) {
		if got := Details(data).With(Routes, "#/a").Get(Routes); got != "#/a" {
			t.Errorf("a field that was just set is %q", got)
		}
		isRedirect := func(link Link) bool { return link.Hop == HopRedirect }
		got, want := collect(Links(data).Without(isRedirect)), slices.DeleteFunc(collect(data), isRedirect)
		if len(got)+len(want) > 0 && !reflect.DeepEqual(got, want) {
			t.Errorf("without redirects it has %v, want %v", got, want)
		}
	})
}

func TestARouteGoesThroughRedirectsAndNoFurther(t *testing.T) {
	seeds := SeedEntries([]string{"http://a.test/", "http://a.test/#/x y", "http://a.test/#!z", "http://b.test/"}, 7)
	if len(seeds) != 2 || seeds[1].Seed != 10 {
		t.Fatalf("the entries are %+v", seeds)
	}
	target := seeds[0].Child("http://c.test/", HopRedirect)
	if got := target.Routes(); !slices.Equal(got, []string{"#/x%20y", "#!z"}) {
		t.Errorf("the target has the routes %q", got)
	}
	if got := target.Child("http://c.test/1", HopLink).Routes(); len(got) > 0 {
		t.Errorf("a link has the routes %q", got)
	}
}

func TestEachSeedEntryMakesOnlyThoseThatAreAskedFor(t *testing.T) {
	seeds := strings.Fields(strings.Repeat("a.test/ b.test/ ", 5000))
	allocations := testing.AllocsPerRun(10, func() {
		for range EachSeedEntry(seeds, 0) {
			break
		}
	})
	if all := SeedEntries(seeds, 7); allocations > 100 || len(all) != len(seeds) || all[len(all)-1] != SeedEntry("b.test/", 10_006) {
		t.Errorf("the first of %d entries took %v allocations", len(all), allocations)
	}
}
