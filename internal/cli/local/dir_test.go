package local

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// The directory may have the only copy of the secret that opens the webhooks' own.
func TestASecretThatIsReplacedIsKeptForCoordinatorsAlone(t *testing.T) {
	dir := t.TempDir()
	for _, run := range []struct{ token, given, want string }{
		{"first", "", ""}, {"second", "", "first"}, {"second", "", "first"}, {"", "", "first"}, {"", "other", "other"}, {"third", "", "second"},
	} {
		t.Setenv("FAIRSHARE_OLD_TOKEN", run.given)
		c := &Cluster{cfg: Config{Dir: dir, Token: run.token, Workers: 1, Racks: 1, RendererFlags: []string{}, Log: slog.New(slog.DiscardHandler)}}
		if err := loadIdentity(&c.cfg); err != nil {
			t.Fatal(err)
		}
		c.plan("127.0.0.1", 7700)
		for i, n := range slices.Concat(c.coordinators, c.workers, c.renderers) {
			var old string
			for _, entry := range n.env { // The last one counts.
				if value, ok := strings.CutPrefix(entry, "FAIRSHARE_OLD_TOKEN="); ok {
					old = value
				}
			}
			if i == 0 && old != run.want || i > 0 && old != "" {
				t.Errorf("%+v: node %d gets %q", run, i, old)
			}
		}
	}
}

// A run can fail before its leader has encrypted anything anew, and the next may bring yet another secret.
func TestNoSecretIsDestroyedHoweverOftenItIsReplaced(t *testing.T) {
	dir, tokens := t.TempDir(), []string{"first", "second", "third", "fourth"}
	for _, token := range append(tokens, "") {
		if err := loadIdentity(&Config{Dir: dir, Token: token, Log: slog.New(slog.DiscardHandler)}); err != nil {
			t.Fatal(err)
		}
	}
	kept, err := os.ReadFile(filepath.Join(dir, "identity.json"))
	for _, token := range tokens {
		if strings.Count(string(kept), token) != 1 {
			t.Errorf("want %q once in %s (%v)", token, kept, err)
		}
	}
}
