package client_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
)

// scripted answers as each coordinator's name says, and notes the keys that it is sent and who is asked.
type scripted struct {
	mu    sync.Mutex
	keys  map[string]bool
	asked []string
}

func (s *scripted) RoundTrip(r *http.Request) (*http.Response, error) {
	s.mu.Lock()
	s.keys[r.Header.Get("Idempotency-Key")] = true
	s.asked = append(s.asked, r.URL.Host)
	s.mu.Unlock()
	if r.URL.Host == "deaf" {
		return nil, io.ErrUnexpectedEOF
	}
	status := http.StatusCreated
	if r.URL.Host == "refusing" {
		status = http.StatusTooManyRequests
	}
	select {
	case <-time.After(map[string]time.Duration{"frozen": time.Hour, "slow": 3 * time.Second}[r.URL.Host]):
		return &http.Response{StatusCode: status, Body: io.NopCloser(strings.NewReader("{}"))}, nil
	case <-r.Context().Done():
		return nil, r.Context().Err()
	}
}

func TestACallGoesWhereTheLastSucceeded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := &scripted{keys: map[string]bool{}}
		c, _ := client.New(client.Config{URLs: []string{"http://deaf", "http://deaf", "http://well"}, HTTP: &http.Client{Transport: network}})
		if _, err := c.CreateCrawl(t.Context(), api.CrawlRequest{}); err != nil {
			t.Fatal(err)
		}
		if _, err := c.ListCrawls(t.Context(), api.CrawlQuery{Limit: 10}); err != nil {
			t.Fatal(err)
		}
		if got, want := strings.Join(network.asked, " "), "deaf deaf well well"; got != want {
			t.Errorf("the two calls asked %q, want %q", got, want)
		}
	})
}

func TestNewCrawlDoesNotWaitForASilentCoordinator(t *testing.T) {
	for hosts, want := range map[string]struct {
		took   time.Duration
		status int
	}{
		"well frozen":        {0, 0},
		"frozen well":        {500 * time.Millisecond, 0},
		"frozen frozen well": {time.Second, 0},
		"slow refusing":      {3 * time.Second, 0}, // the crawl is made, so it must not be reported as refused
		"refusing well":      {0, http.StatusTooManyRequests},
	} {
		synctest.Test(t, func(t *testing.T) {
			network := &scripted{keys: map[string]bool{}}
			cfg := client.Config{HTTP: &http.Client{Transport: network}}
			for host := range strings.FieldsSeq(hosts) {
				cfg.URLs = append(cfg.URLs, "http://"+host)
			}
			c, _ := client.New(cfg)
			began := time.Now()
			_, err := c.CreateCrawl(t.Context(), api.CrawlRequest{})
			if took := time.Since(began); took != want.took || client.StatusOf(err) != want.status || len(network.keys) != 1 {
				t.Errorf("%s: %v after %v, with %d keys", hosts, err, took, len(network.keys))
			}
		})
	}
}

func TestReadsAndOrdersDoNotWaitForASilentCoordinator(t *testing.T) {
	for name, call := range map[string]func(*client.Client, context.Context, string) (api.Crawl, error){
		"status": (*client.Client).Crawl, "suspend": (*client.Client).SuspendCrawl,
		"resume": (*client.Client).ResumeCrawl, "cancel": (*client.Client).CancelCrawl,
	} {
		synctest.Test(t, func(t *testing.T) {
			network := &scripted{keys: map[string]bool{}}
			c, _ := client.New(client.Config{URLs: []string{"http://frozen", "http://well"}, HTTP: &http.Client{Transport: network}})
			began := time.Now()
			_, err := call(c, t.Context(), "id")
			if took := time.Since(began); took != 500*time.Millisecond || err != nil || len(network.keys) != 1 {
				t.Errorf("%s: %v after %v, with %d keys", name, err, took, len(network.keys))
			}
		})
	}
}

func TestCallsThatAreNotHedgedAvoidASilentCoordinator(t *testing.T) {
	for name, call := range map[string]func(context.Context, *client.Client) error{
		"delete": func(ctx context.Context, c *client.Client) error { return c.DeleteCrawl(ctx, "id") },
		"download": func(ctx context.Context, c *client.Client) error {
			_, err := c.Download(ctx, client.Download{Crawl: "id", Format: "warc", To: io.Discard})
			return err
		},
		"report": func(ctx context.Context, c *client.Client) error {
			_, err := c.Report(ctx, "id", 1, nil)
			return err
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			network := &scripted{keys: map[string]bool{}}
			c, _ := client.New(client.Config{URLs: []string{"http://frozen", "http://well"}, HTTP: &http.Client{Transport: network}})
			began := time.Now()
			if err := call(t.Context(), c); err != nil || time.Since(began) != 500*time.Millisecond {
				t.Errorf("%s: %v after %v", name, err, time.Since(began))
			}
		})
	}
}
