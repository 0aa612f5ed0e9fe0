package cli

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/ledger"
)

func TestAFileWhoseImportWasDeletedIsImportedOnlyOnceMore(t *testing.T) {
	var first atomic.Value
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		key := r.Header.Get("Idempotency-Key")
		var answer any = api.Crawl{ID: key}
		if first.CompareAndSwap(nil, key); first.Load() == key {
			w.WriteHeader(http.StatusNotFound)
			answer = client.Problem{Detail: ledger.ErrKeyOfDeleted.Error()}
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
	if made[0].ID != made[1].ID {
		t.Errorf("the command made %s, and its repeat %s", made[0].ID, made[1].ID)
	}
}
