package client_test

import (
	"bytes"
	"errors"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
)

// faulty passes calls to a real coordinator, and lets harm spoil its answers.
func faulty(t *testing.T, cluster *localtest.Cluster, harm func(*http.Response) error) string {
	target, _ := url.Parse(cluster.URL)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse, proxy.FlushInterval, proxy.ErrorLog = harm, -1, log.New(io.Discard, "", 0)
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	return server.URL
}

const dead = "http://127.0.0.1:1"

func connect(t *testing.T, token string, urls ...string) *client.Client {
	c, err := client.New(client.Config{URLs: urls, Token: token})
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestLostAnswersMakeOneCrawl(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t)
	var lost atomic.Int64
	twoLost := make(chan struct{})
	deaf := faulty(t, cluster, func(*http.Response) error {
		if lost.Add(1) == 2 {
			close(twoLost)
		}
		return errors.New("lost")
	})
	// A slow call is also begun at the next coordinator, and must not overtake the losses.
	well := faulty(t, cluster, func(r *http.Response) error {
		select {
		case <-twoLost:
			return nil
		case <-r.Request.Context().Done():
			return r.Request.Context().Err()
		}
	})
	c := connect(t, cluster.Token, dead, deaf, deaf, well)
	made, err := c.CreateCrawl(t.Context(), localtest.Hasty(localtest.Seed("a.test", 3)))
	if err != nil {
		t.Fatal(err)
	}
	page, err := c.ListCrawls(t.Context(), api.CrawlQuery{Limit: 10})
	if err != nil || len(page.Crawls) != 1 || page.Crawls[0].ID != made.ID {
		t.Errorf("the cluster has %d crawls, want only %s: %v", len(page.Crawls), made.ID, err)
	}
}

func TestAnswersAreNotRepeatedAndSilenceEnds(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { // On a real clock a slow answer would be asked for again.
		var calls int64
		counted := behind(func(number int64, _ *http.Request) (*http.Response, error) {
			calls = number
			return answer(404, "{}")
		})
		if _, err := counted.Crawl(t.Context(), "nothing"); client.StatusOf(err) != 404 || calls != 1 {
			t.Errorf("%d calls ended in %v, want one 404", calls, err)
		}
	})
	c, _ := client.New(client.Config{URLs: []string{dead}, Patience: time.Millisecond})
	if err := c.Health(t.Context()); !errors.Is(err, client.ErrUnreachable) {
		t.Errorf("with nobody there: %v", err)
	}
}

func TestDownloadSurvivesBreaks(t *testing.T) {
	t.Parallel()
	cluster := localtest.Start(t)
	id := cluster.Finished(t, localtest.Hasty(localtest.Seed("a.test", 30))).ID
	var whole bytes.Buffer
	if _, err := cluster.Operator.Download(t.Context(), client.Download{Crawl: id, Format: "warc", To: &whole}); err != nil {
		t.Fatal(err)
	}
	if pages := localtest.Pages(t, whole.Bytes()); pages != 30 {
		t.Fatalf("%d pages, want 30", pages)
	}

	const cutAfter = 50_000
	brittle := connect(t, cluster.Token, faulty(t, cluster, func(r *http.Response) error {
		if r.ContentLength > cutAfter {
			r.Body = struct {
				io.Reader
				io.Closer
			}{io.MultiReader(io.LimitReader(r.Body, cutAfter), iotest.ErrReader(errors.New("cut"))), r.Body}
		}
		return nil
	}))
	if whole.Len() < 4*cutAfter {
		t.Fatalf("an archive of %d bytes would hardly break", whole.Len())
	}
	for _, have := range []int{0, 1, 12_345, whole.Len()} {
		got := bytes.NewBuffer(bytes.Clone(whole.Bytes()[:have]))
		n, err := brittle.Download(t.Context(), client.Download{Crawl: id, Format: "warc", To: got, Offset: int64(have)})
		if err != nil || n != int64(whole.Len()) || !bytes.Equal(got.Bytes(), whole.Bytes()) {
			t.Errorf("from byte %d: got %d bytes that differ from the %d of the archive: %v", have, got.Len(), whole.Len(), err)
		}
	}
}

func TestDownloadStaysWithTheCoordinatorThatPreparesIt(t *testing.T) {
	var asked []string
	var urls []string
	for _, name := range []string{"a", "b"} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == "/healthz" {
				io.WriteString(w, "{}")
				return
			}
			if asked = append(asked, name+" "+r.URL.RawQuery); len(asked) < 3 {
				w.WriteHeader(http.StatusAccepted)
				io.WriteString(w, `{"version": 900, "read_bytes": 100}`)
				return
			}
			io.WriteString(w, "index")
		}))
		defer server.Close()
		urls = append(urls, server.URL)
	}
	c, err := client.New(client.Config{URLs: urls})
	if err != nil {
		t.Fatal(err)
	}
	var got bytes.Buffer
	_, err = c.Download(t.Context(), client.Download{Crawl: "c", Format: "cdxj", To: &got})
	if want := []string{"a ", "a version=900", "a version=900"}; err != nil || got.String() != "index" || !slices.Equal(asked, want) {
		t.Errorf("got %q and %v by asking %q", &got, err, asked)
	}
}
