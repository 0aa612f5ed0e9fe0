package cli

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
)

func TestAFileWhoseImportWasDeletedIsImportedOnlyOnceMore(t *testing.T) {
	wantImportedOnceMore(t, http.StatusNotFound, client.Problem{Detail: ledger.ErrKeyOfDeleted.Error()})
}

func TestAFileWhoseImportHasLeftTheCollectionOrWasCancelledIsImportedAgain(t *testing.T) {
	wantImportedOnceMore(t, http.StatusCreated, api.Crawl{Spec: crawl.Spec{Collection: "other"}})
	wantImportedOnceMore(t, http.StatusCreated, api.Crawl{State: crawl.Cancelled})
}

// wantImportedOnceMore takes the answer to the file's first key.
func wantImportedOnceMore(t *testing.T, status int, old any) {
	var first atomic.Value
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		key := r.Header.Get("Idempotency-Key")
		var answer any = api.Crawl{ID: key}
		if first.CompareAndSwap(nil, key); first.Load() == key {
			w.WriteHeader(status)
			answer = old
		}
		_ = json.NewEncoder(w).Encode(answer)
	}))
	defer server.Close()
	file, info, err := openArchive("imports_test.go")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	c, err := client.New(client.Config{URLs: []string{server.URL}})
	if err != nil {
		t.Fatal(err)
	}
	var made [2]api.Crawl
	for i := range made {
		if made[i], err = new(importJob).upload(t.Context(), c, file, info, func(int64) {}); err != nil {
			t.Fatal(err)
		}
	}
	if made[0].ID == "" || made[0].ID != made[1].ID {
		t.Errorf("the command made %s, and its repeat %s", made[0].ID, made[1].ID)
	}
}

func TestAnUploadIsKnownByItsContent(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = json.NewEncoder(w).Encode(api.Crawl{ID: r.Header.Get("Idempotency-Key")})
	}))
	defer server.Close()
	c, err := client.New(client.Config{URLs: []string{server.URL}})
	if err != nil {
		t.Fatal(err)
	}
	keyOf := func(dir, content string) string {
		path, then := filepath.Join(dir, "a.warc"), time.Unix(1e9, 0)
		if err := errors.Join(os.WriteFile(path, []byte(content), 0o600), os.Chtimes(path, then, then)); err != nil {
			t.Fatal(err)
		}
		file, info, err := openArchive(path)
		if err != nil {
			t.Fatal(err)
		}
		defer file.Close()
		made, err := new(importJob).upload(t.Context(), c, file, info, func(int64) {})
		if err != nil {
			t.Fatal(err)
		}
		return made.ID
	}
	dir := t.TempDir()
	if damaged, mended, copied := keyOf(dir, "WARX"), keyOf(dir, "WARC"), keyOf(t.TempDir(), "WARC"); damaged == mended || mended != copied {
		t.Errorf("the keys are %s, once it is mended %s, and of its copy %s", damaged, mended, copied)
	}
}
