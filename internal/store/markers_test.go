package store_test

import (
	"io"
	"net/http"
	"slices"
	"testing"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

func TestAFoldersKeyIsNoObject(t *testing.T) {
	empty := storetest.Gateway(storetest.New())
	s, err := storetest.OpenS3(t.Context(), 1, func(int) http.Handler {
		return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !r.URL.Query().Has("list-type") {
				empty.ServeHTTP(w, r)
				return
			}
			_, _ = io.WriteString(w, "<ListBucketResult><Contents><Key>cluster/</Key></Contents><Contents><Key>cluster/ours</Key></Contents></ListBucketResult>")
		})
	})
	if err != nil {
		t.Fatal(err)
	}
	if owners, err := store.Owners(t.Context(), s); err != nil || !slices.Equal(owners, []string{"ours"}) {
		t.Errorf("the owners are %q, %v", owners, err)
	}
}
