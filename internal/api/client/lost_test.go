package client_test

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/harborlight/fairshare/internal/api/client"
)

func TestADeletionWhoseAnswerWasLostEndsAsItsRepeatDoes(t *testing.T) {
	for status, want := range map[int]int{http.StatusNoContent: 0, http.StatusNotFound: http.StatusNotFound} {
		var key atomic.Value
		coordinator := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if sent := r.Header.Get("Idempotency-Key"); sent == "" || key.Swap(sent) != sent {
				panic(http.ErrAbortHandler)
			}
			w.WriteHeader(status)
		}))
		defer coordinator.Close()
		c, _ := client.New(client.Config{URLs: []string{coordinator.URL}})
		if err := c.DeleteCrawl(t.Context(), "x"); client.StatusOf(err) != want || (err == nil) != (want == 0) {
			t.Errorf("after a %d: %v", status, err)
		}
	}
}
