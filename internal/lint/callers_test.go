package lint

import (
	"bytes"
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"
)

// A change with a nil Call is the cluster's own work, for which no token or idempotency key is checked.
// So a handler must take its Caller from package httpapi, which gives each Caller a Call.
func TestNoHandlerMakesAChangeWithoutItsCall(t *testing.T) {
	unchecked := regexp.MustCompile(`httpapi\.Caller\{|var \w+ httpapi\.Caller\b|ledger\.OwnWork,|\.Call = nil|Ledger\.(Submit|CreateTenant)\(`)
	server, files := os.DirFS("../coordinator/server"), 0
	err := fs.WalkDir(server, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(name, ".go") || strings.HasSuffix(name, "_test.go") {
			return err
		}
		files++
		source, err := fs.ReadFile(server, name)
		if found := unchecked.Find(source); found != nil {
			t.Errorf("%s has %q: use the handler's Caller, its ActingFor, or httpapi.ReaderOf", name, found)
		}
		if bytes.Contains(source, []byte("ledger.NewCall(")) && !bytes.Contains(source, []byte("Deed")) {
			t.Errorf("%s makes a Call of its own: give its Request a Deed, or its change leaves no row in the audit trail", name)
		}
		return err
	})
	if err != nil || files == 0 {
		t.Fatalf("read %d files: %v", files, err)
	}
}
