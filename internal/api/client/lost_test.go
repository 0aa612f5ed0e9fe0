package client_test

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/harborlight/fairshare/internal/api/client"
)

func TestADeletionWhoseAnswerWasLostSucceeds(t *testing.T) {
	var deleted atomic.Bool
	coordinator := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if !deleted.Swap(true) {
			panic(http.ErrAbortHandler)
		}
		w.WriteHeader(http.StatusNotFound)
	}))
	defer coordinator.Close()
	c, _ := client.New(client.Config{URLs: []string{coordinator.URL}})
	if err := c.DeleteCrawl(t.Context(), "x"); err != nil {
		t.Error(err)
	}
	if err := c.DeleteCrawl(t.Context(), "x"); client.StatusOf(err) != http.StatusNotFound {
		t.Errorf("deleting it once more: %v", err)
	}
}
