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
			a.real = r.Path
		}
		return a
	}, "/shop/")
}

func others(names []string, format string, count int) []string {
	return slices.DeleteFunc(series(format, 100, 100+count), func(name string) bool { return slices.Contains(names, strings.Trim(name, "/")) })
}

func TestFoldersThatOfferTheirParentsNumbersAgainEndAlthoughTheyPrintThem(t *testing.T) {
	ends := func(name string, most int64, below func([]string) []string) {
		endless := func(r request) answer {
			a := printingItsPath(below)(r)
			a.real = ""
			return a
		}
		specimen{name, endless, 0, most}.check(t, func(t *testing.T, c *trial) {
			if c.dropped == 0 {
				t.Error("it would not warn")
			}
		})
	}
	for _, format := range []string{"%d/", "%d", "f%d/"} {
		for _, filters := range []int{14, 30} {
			ends(fmt.Sprint(filters, " filters like ", format), 3000, func(names []string) []string { return others(names, format, filters) })
		}
	}
	for _, format := range []string{"%d/", "part%d/"} {
		for _, links := range []int{3, 5} {
			ends(fmt.Sprint(links, " relative links like ", format), 3000, func([]string) []string { return series(format, 101, 101+links) })
		}
	}
}

func TestTreesAndTimetablesWhoseFoldersHaveTheSameNumbersAreAllSaved(t *testing.T) {
	whole(t, "four levels", 7*7*7*7, printingItsPath(func(names []string) []string {
		if len(names) == 4 {
			return nil
		}
		return series("%d/", 101, 108)
	}))
	whole(t, "from each stop to each other", 50*49, printingItsPath(func(names []string) []string {
		if len(names) == 2 {
			return nil
		}
		return others(names, "%d/", 50)
	}))
}
