package novelty

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// printingItsPath is a site of folders, each of which has the links that below gives it for the names in its path.
func printingItsPath(below func(names []string) []string) site {
	return home(func(r request) answer {
		a := answer{title: "Shop", extra: "<p>Nothing is in " + r.Path}
		for _, name := range below(strings.Split(strings.Trim(r.Path, "/"), "/")[1:]) {
			a.links = append(a.links, strings.TrimSuffix(r.Path, "/")+"/"+name)
		}
		if a.links == nil {
			a.real, a.extra = r.Path, prose(r.Path)
		}
		return a
	}, "/shop/")
}

func others(names []string, format string, count int) []string {
	return slices.DeleteFunc(series(format, 100, 100+count), func(name string) bool { return slices.Contains(names, strings.Trim(name, "/")) })
}

func endsWithAWarning(t *testing.T, name string, s site) {
	for _, m := range modes() {
		c := run(t, s, m, 10_000)
		if t.Logf("%s, %s: %d requests", name, m.name, c.requests); len(c.queue) > 0 || c.dropped == 0 {
			t.Errorf("%s, %s: %d URLs are queued, and %d dropped", name, m.name, len(c.queue), c.dropped)
		}
	}
}

func TestNumberedFiltersEndAlthoughPagesPrintThem(t *testing.T) {
	for _, filters := range []int{9, 14, 25} {
		endsWithAWarning(t, fmt.Sprint(filters), printingItsPath(func(names []string) []string { return append(others(names, "%d/", filters), "") }))
	}
}

func TestNumberedRelativeLinksEndAlthoughPagesPrintThem(t *testing.T) {
	for _, names := range []int{3, 10} {
		endsWithAWarning(t, fmt.Sprint(names), printingItsPath(func([]string) []string { return series("%d/", 101, 101+names) }))
	}
}

func TestATreeThatEndsByItselfIsAllSavedHoweverFewOfItsLeavesAreNew(t *testing.T) {
	whole(t, "one leaf in 64", 8, printingItsPath(func(names []string) []string {
		switch {
		case len(names) < 9:
			first := 100 * max(len(names)-2, 1)
			return series("%d/", first, first+2)
		case !slices.ContainsFunc(names[3:], func(name string) bool { return strings.HasSuffix(name, "0") }):
			return nil
		}
		return []string{""}
	}))
}

func TestATreeAsDeepAsATrapIsAllSavedIfItsLeavesAreNew(t *testing.T) {
	whole(t, "ten levels", 3*3*3*3*2*2, printingItsPath(func(names []string) []string {
		if len(names) < 4 {
			return series("%d/", 101, 104)
		}
		first := 100 * len(names)
		return series("%d/", first, first+[]int{2, 1, 1, 1, 1, 2, 0}[len(names)-4])
	}))
}

func TestTreesAndTimetablesWhoseFoldersHaveTheSameNumbersAreAllSaved(t *testing.T) {
	whole(t, "five levels", 5*5*5*5*5, printingItsPath(func(names []string) []string {
		if len(names) == 5 {
			return nil
		}
		return series("%d/", 101, 106)
	}))
	whole(t, "from each stop to each other by way of a third", 14*13*12, printingItsPath(func(names []string) []string {
		if len(names) == 3 {
			return nil
		}
		return others(names, "%d/", 14)
	}))
}
