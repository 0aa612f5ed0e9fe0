package local

import (
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/sys/ports"
)

// The directory may have the only copy of the secret that opens the webhooks' own.
func TestASecretThatIsReplacedIsKeptForCoordinatorsAlone(t *testing.T) {
	dir := t.TempDir()
	for _, run := range []struct{ token, given, want string }{
		{"the first of the secrets", "", ""}, {"the second of the secrets", "", "the first of the secrets"}, {"the second of the secrets", "", "the first of the secrets"}, {"", "", "the first of the secrets"}, {"", "other", "other\nthe first of the secrets"}, {"the third of the secrets", "", "the second of the secrets\nthe first of the secrets"},
	} {
		t.Setenv("FAIRSHARE_OLD_TOKEN", run.given)
		c := &Cluster{cfg: Config{Dir: dir, Token: run.token, Workers: 1, Racks: 1, RendererFlags: []string{}, Log: slog.New(slog.DiscardHandler)}}
		if err := loadIdentity(&c.cfg); err != nil {
			t.Fatal(err)
		}
		c.ports, c.publicPorts = &ports.Reservation{First: 7700}, &ports.Reservation{First: 7780}
		c.plan("127.0.0.1", "127.0.0.1")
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
	dir, tokens := t.TempDir(), []string{"the first of the secrets", "the second of the secrets", "the third of the secrets", "the fourth of the secrets"}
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

func TestTheShortSecretOfAnOlderReleaseStillOpensWhatItEncrypted(t *testing.T) {
	cfg := Config{Dir: t.TempDir(), Log: slog.New(slog.DiscardHandler)}
	if err := writeJSON(filepath.Join(cfg.Dir, "identity.json"), identity{Token: "crawl42", Coordinators: 1}); err != nil {
		t.Fatal(err)
	}
	if err := loadIdentity(&cfg); err != nil || cfg.Token != "crawl42" || cfg.oldSecret != "crawl42" || cfg.secret == "" {
		t.Errorf("%+v: %v", cfg, err)
	}
}
