package cli_test

import (
	"encoding/json"
	"fmt"
	"regexp"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

// steering would clear a terminal, set its title, and turn the text round.
const steering = "\x1b[2J\x1b]0;x\a\u009b31m\u202e"

// prints runs a command that must succeed, and checks all that it writes.
func (s shell) prints(pattern string, args ...string) {
	s.t.Helper()
	if out, _ := s.run(0, args...); !regexp.MustCompile(pattern).MatchString(out) || strings.ContainsAny(out, "\x1b\a\u009b\u202e") {
		s.t.Errorf("%q printed\n%q", args, out)
	}
}

func TestWordsAreFoundFromTheCommandLine(t *testing.T) {
	t.Parallel()
	g := localtest.StartGazette(t, api.AccessPublic)
	sh := newShell(t, "FAIRSHARE_URL="+g.URL, "FAIRSHARE_TOKEN="+g.Token)
	g.Write("/water", "Water"+steering, "🚰 The café has lead "+steering+" at nine parts per billion.")
	g.Write("/paint", "Paint", "Old paint has lead.")
	for i := range 120 {
		g.Write(fmt.Sprint("/notices/", i), "Notice", fmt.Sprint("Tide table ", i))
	}
	g.Save(t)

	sh.prints(`^Water.*\n  .*🚰 The «café» has «lead» .*\n  http://gazette.test/water, saved 2.* in news\n  http://\S+/news/\d+/http://gazette.test/water\n\n1 hit.\n$`, "search", "CAFE", "lead")
	sh.prints(`(?s)/water.*1 hit`, "search", `lead "parts per billion" -paint`, "--collection", "news", "--json=false")
	sh.prints(`"total": 1`, "search", "cafe", "--json")
	sh.prints(`(?s)^Paint.*1 hit`, "search", "lead", "--site", "gazette.test/paint")
	sh.prints(`^0 hits.\n$`, "search", "lead", "--type", "pdf")
	sh.prints(`^0 hits.\n$`, "search", "lead", "--to", "1999")
	sh.prints(`20 of 120 hits; --limit 0 lists all.\n$`, "search", "tide")
	for limit, want := range map[string]int{"0": 120, "110": 110} {
		out, _ := sh.run(0, "search", "tide", "--json", "-n", limit)
		var found api.SearchResults
		urls, err := map[string]bool{}, json.Unmarshal([]byte(out), &found)
		for _, hit := range found.Hits {
			urls[hit.URL] = true
		}
		if err != nil || len(urls) != want || len(found.Hits) != want {
			t.Errorf("--limit %s gives %d hits of %d URLs: %v", limit, len(found.Hits), len(urls), err)
		}
	}
	for _, wrong := range [][]string{{"single quotes", "lead", "-paint"}, {"closing quotation mark", `"lead`}, {"not html, pdf or text", "lead", "--type", "doc"}} {
		if _, errs := sh.run(2, append([]string{"search"}, wrong[1:]...)...); !strings.Contains(errs, wrong[0]) {
			t.Errorf("%q: %s", wrong[1:], errs)
		}
	}
	sh.run(4, "search", "lead", "--collection", "olds")

	g.Finished(t, localtest.Hasty("http://gazette.test/paint"))
	sh.prints(`2 hits.\nHits may be missing from 1 crawl .*is in no collection`, "search", "lead")
}
