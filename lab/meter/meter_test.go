package meter

import (
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborlight/fairshare/lab/record"
)

func start(t *testing.T, storeURL string) *Meter {
	m, err := Start(storeURL, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { m.Close() })
	return m
}

func TestEveryRequestIsServedAndCounted(t *testing.T) {
	m := start(t, start(t, "file://"+t.TempDir()).URL()) // a proxy, before a folder
	var want []record.StoreRequest
	for _, c := range []struct {
		method, path, body, span string
		status                   int
		answer, kind             string
	}{
		{"PUT", "a/1", "0123456789", "", 200, "", record.StoreWrite},
		{"PUT", "a/2", "x", "", 200, "", record.StoreWrite},
		{"GET", "a/1", "", "bytes=2-4", 206, "234", record.StoreRead},
		{"GET", "?prefix=a/&max-keys=1", "", "", 200, "<Size>10</Size></Contents><IsTruncated>true", record.StoreOther},
		{"GET", "?start-after=a/1", "", "", 200, "<ListBucketResult><Contents><Key>a/2<", record.StoreOther},
		{"DELETE", "a/1", "", "", 204, "", record.StoreCollect},
		{"GET", "a/1", "", "", 404, "NoSuchKey", record.StoreRead},
	} {
		request, response := httptest.NewRequest(c.method, "/folder/"+c.path, strings.NewReader(c.body)), httptest.NewRecorder()
		request.Header.Set("Range", c.span)
		m.serve(response, request)
		answer, _ := io.ReadAll(response.Body)
		if response.Code != c.status || !strings.Contains(string(answer), c.answer) {
			t.Errorf("%s %s: %d %s", c.method, c.path, response.Code, answer)
		}
		want = append(want, record.StoreRequest{Kind: c.kind, Bytes: int64(len(c.body) + len(answer))})
	}
	if got := m.Requests(time.Now()); !slices.EqualFunc(got, want, func(a, b record.StoreRequest) bool { return a.Kind == b.Kind && a.Bytes == b.Bytes }) {
		t.Errorf("counted %v, want %v", got, want)
	}
}

func TestUploadInSignedChunksIsStoredWithoutThem(t *testing.T) {
	m := start(t, "file://"+t.TempDir())
	chunks := "3;chunk-signature=aa\r\nabc\r\n2;chunk-signature=bb\r\nde\r\n0;chunk-signature=cc\r\n\r\n"
	put, got := httptest.NewRequest("PUT", "/folder/large", strings.NewReader(chunks)), httptest.NewRecorder()
	put.Header.Set("X-Amz-Content-Sha256", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD")
	m.serve(httptest.NewRecorder(), put)
	if m.serve(got, httptest.NewRequest("GET", "/folder/large", nil)); got.Body.String() != "abcde" {
		t.Errorf("stored %q", got.Body)
	}
}

func TestRequestsBeyondTheLimitQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := &Meter{store: http.NotFoundHandler(), limiter: rate.NewLimiter(100, 1), began: time.Now()}
		var clients sync.WaitGroup
		for range 201 {
			clients.Go(func() { m.serve(httptest.NewRecorder(), httptest.NewRequest("GET", "/b/o", nil)) })
		}
		clients.Wait()
		if took, last := time.Since(m.began), m.Requests(m.began)[200]; took.Round(time.Millisecond) != 2*time.Second || last.Wait != took {
			t.Errorf("took %v, and the last waited %v; want 2s", took, last.Wait)
		}
	})
}
