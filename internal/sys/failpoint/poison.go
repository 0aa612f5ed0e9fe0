//go:build failpoints

package failpoint

import (
	"os"
	"strings"
	"sync"
)

// PoisonHolder is where a page can make its crawl's holder panic.
func PoisonHolder(url string) {
	if poisons(url, "panic") {
		panic("in the crawl's own work")
	}
}

// PoisonFetcher is where a page can kill the worker that fetched it, holder or borrower.
func PoisonFetcher(url string) {
	switch {
	case poisons(url, "overflow"):
		doom()
		recurse(0)
	case poisons(url, "stray"):
		doom()
		go panic("in a goroutine that nobody guards")
	case poisons(url, "glutton"):
		doom()
		for {
			hoard = append(hoard, []byte(strings.Repeat("x", 1<<16)))
		}
	}
}

// poisons reports whether a URL is an inner page of a site that is named for a kind of poison.
func poisons(url, kind string) bool {
	inner := !strings.HasSuffix(url, "/") && !strings.HasSuffix(url, "/robots.txt")
	return On("poison") && inner && strings.Contains(url, "."+kind+".test/")
}

var hoard [][]byte

// doom tells the test which worker will die. That takes seconds, and can come after its lease has ended.
var doom = sync.OnceFunc(func() {
	if os.Args[1] == "worker" { // a cell shares its log
		os.Stderr.WriteString("this worker has met the poison\n")
	}
})

func recurse(n int) int { return recurse(n+1) + 1 }
