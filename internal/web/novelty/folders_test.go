package novelty

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/sys/knownbug"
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

func TestNumberedFiltersEndAlthoughPagesPrintThem(t *testing.T) {
	var breach error
	if c := run(t, printingItsPath(func(names []string) []string { return others(names, "%d/", 14) }), modes()[0], 10_000); len(c.queue) > 0 {
		breach = fmt.Errorf("%d URLs are queued after %d requests", len(c.queue), c.requests)
	}
	knownbug.Shows(t, "550", breach)
}

func TestNumberedRelativeLinksEndAlthoughPagesPrintThem(t *testing.T) {
	var breach error
	if c := run(t, printingItsPath(func([]string) []string { return series("%d/", 101, 104) }), modes()[0], 3000); len(c.queue) > 0 {
		breach = fmt.Errorf("%d URLs are queued after %d requests", len(c.queue), c.requests)
	}
	knownbug.Shows(t, "560", breach)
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
