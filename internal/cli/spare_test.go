package cli

import (
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/crawl"
)

func TestAnUnsuccessfulCrawlReplacesOnlyItsOwnBeginning(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/warc") {
			io.WriteString(w, "one page")
		} else {
			_ = json.NewEncoder(w).Encode(api.Crawl{ID: "c", State: crawl.Cancelled})
		}
	}))
	defer server.Close()
	t.Setenv("FAIRSHARE_URL", server.URL)
	t.Setenv("FAIRSHARE_TOKEN", "any")
	for before, want := range map[string]string{"a good archive": "a good archive", "one": "one page"} {
		path := filepath.Join(t.TempDir(), "x.warc.gz")
		if err := os.WriteFile(path, []byte(before), 0o600); err != nil {
			t.Fatal(err)
		}
		command := downloadCommand()
		command.SetArgs([]string{"c", "-o", path})
		command.SilenceErrors, command.SilenceUsage = true, true
		err := command.ExecuteContext(t.Context())
		if got, _ := os.ReadFile(path); string(got) != want || (err == nil) == (before == want) {
			t.Errorf("%q has become %q, with %v", before, got, err)
		}
	}
}

func TestARetryCanBeSalvaged(t *testing.T) {
	retry := api.Crawl{ID: "c", State: crawl.Finished}
	retry.Retry.Of = []string{"b"}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Query().Get("originals") == "true":
			w.WriteHeader(http.StatusUnprocessableEntity)
		case strings.HasSuffix(r.URL.Path, "/warc"):
			io.WriteString(w, "sound pages")
		default:
			_ = json.NewEncoder(w).Encode(retry)
		}
	}))
	defer server.Close()
	t.Setenv("FAIRSHARE_URL", server.URL)
	t.Setenv("FAIRSHARE_TOKEN", "any")
	command := downloadCommand()
	command.SetArgs([]string{"c", "--skip-damaged", "-o", filepath.Join(t.TempDir(), "x.warc.gz")})
	if err := command.ExecuteContext(t.Context()); err != nil {
		t.Error(err)
	}
}

func TestASalvageReplacesNoArchiveThatHasMore(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/warc") {
			io.WriteString(w, "sound pages")
		} else {
			_ = json.NewEncoder(w).Encode(api.Crawl{ID: "c", State: crawl.Finished, SeedSaved: true})
		}
	}))
	defer server.Close()
	t.Setenv("FAIRSHARE_URL", server.URL)
	t.Setenv("FAIRSHARE_TOKEN", "any")
	for _, flags := range []string{"", "-o c.warc.gz", "--wait"} {
		for before, kept := range map[string]bool{"sound pages, and lost ones": true, "sound pages": false} {
			t.Chdir(t.TempDir())
			if err := os.WriteFile("c.warc.gz", []byte(before), 0o600); err != nil {
				t.Fatal(err)
			}
			command := downloadCommand()
			command.SetArgs(strings.Fields("c --skip-damaged " + flags))
			command.SilenceErrors, command.SilenceUsage = true, true
			err := command.ExecuteContext(t.Context())
			got, _ := os.ReadFile("c.warc.gz")
			names, _ := filepath.Glob("c.earlier-*.warc.gz")
			beside, _ := os.ReadFile(strings.Join(names, ""))
			if string(got) != "sound pages" || err != nil || (string(beside) == before) != kept {
				t.Errorf("with %q, %q has become %q beside %q: %v", flags, before, got, beside, err)
			}
		}
	}
}
