package gate

import (
	"testing"
)

// The work on a report grows with the cube of a crawl's spellings of its host.
func TestAHostHasOnlyTwoSpellings(t *testing.T) {
	if HostName("a.") != "a" || HostName("a..") == "a" || HostName("a...") == HostName("a..") {
		t.Error("further dots make further spellings")
	}
}
