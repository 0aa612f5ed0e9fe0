package sites_test

import (
	"bytes"
	"context"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/lab"
	"github.com/harborlight/fairshare/lab/sites"
)

func TestArchivesOfRealProgramsAreCompleteAndReplay(t *testing.T) {
	dir, pytools := os.Getenv("FAIRSHARE_SITES"), os.Getenv("FAIRSHARE_PYTOOLS")
	if testing.Short() {
		t.Skip("builds the program")
	} else if dir == "" || pytools == "" || sites.Chromium() == "" {
		const needs = "needs Chromium, FAIRSHARE_SITES=$(scripts/sites.sh) and FAIRSHARE_PYTOOLS=$(scripts/pytools.sh)"
		if os.Getenv("FAIRSHARE_REQUIRE_TOOLS") == "1" {
			t.Fatal(needs)
		}
		t.Skip(needs)
	}
	program := must(lab.Build(t.Context(), t.TempDir()))(t)
	web := must(sites.Open(dir))(t)
	t.Cleanup(web.Close)
	server := httptest.NewServer(web)
	t.Cleanup(server.Close)

	for _, site := range web.Sites {
		t.Run(site.Name, func(t *testing.T) {
			t.Parallel()
			crawl := func(browser string) (warc, said string) {
				ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
				defer cancel()
				warc = filepath.Join(t.TempDir(), "site.warc.gz")
				output, err := exec.CommandContext(ctx, program, "crawl", site.Home(), "--output", warc, "--browser", browser,
					"--delay", "0s", "--connect-to", "*="+server.Listener.Addr().String()).CombinedOutput()
				if err != nil || !bytes.Contains(output, []byte("finished:")) {
					t.Fatalf("the crawl did not end by itself: %v\n%s", err, output)
				}
				return warc, string(output)
			}
			replays := func(warc string, pages ...sites.Page) {
				t.Helper()
				if blank := must(sites.Replay(t.Context(), pytools, warc, pages, 30*time.Second))(t); len(blank) > 0 {
					t.Errorf("there was no warning, but these pages do not show their text in replay: %q", blank)
				}
			}
			reading := must(web.Read(t.Context(), site))(t)

			warc, said := crawl("off")
			verdict := must(reading.Judge(warc))(t)
			t.Log("without a browser:", verdict)
			switch warned, complete := strings.Contains(said, "warning: needs_browser"), len(verdict.Missing) == 0; {
			case warned && complete:
				t.Errorf("it lacks nothing, but says:\n%s", said)
			case !warned && !complete: // Scripts may only have adorned its pages.
				replays(warc, site.Pages[len(site.Pages)/2])
			}

			warc, said = crawl("auto")
			verdict = must(reading.Judge(warc))(t)
			t.Log("with one:", verdict)
			warnings := strings.Count(said, "warning:") - strings.Count(said, "warning: nofollow: http://wiki.test/") // MediaWiki's special pages do say that.
			warnings -= strings.Count(said, "warning: click_not_followed: http://reference.test/")                    // Swagger UI has buttons that call its API. The reader here clicks nothing.
			if len(verdict.Missing) == 0 {                                                                            // A wiki's pages for editing are left out, and nothing else may be.
				warnings -= strings.Count(said, "warning: trap_suspected: http://wiki.test/")
				// Its forms take over half the CPU that clicks may have, so on a slow machine the crawl rightly warns.
				warnings -= strings.Count(said, "warning: click_not_followed: http://wiki.test/index.php/Special:")
			}
			if 100*len(verdict.Missing) > verdict.Asked || warnings > 0 {
				t.Errorf("it lacks %q, and says:\n%s", verdict.Missing, said)
			}
			replays(warc, site.Pages...)
		})
	}
}

func must[T any](value T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return value
	}
}
