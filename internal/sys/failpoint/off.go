//go:build !failpoints

package failpoint

// On reports whether this build has the named bug.
func On(string) bool { return false }

// PoisonHolder is where a page can make its crawl's holder panic.
func PoisonHolder(url string) {}

// PoisonFetcher is where a page can kill the worker that fetched it, holder or borrower.
func PoisonFetcher(url string) {}
