package client_test

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
)

type roundTripper func(*http.Request) (*http.Response, error)

func (f roundTripper) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

func answer(status int, body string) (*http.Response, error) {
	return &http.Response{StatusCode: status, Body: io.NopCloser(strings.NewReader(body))}, nil
}

func freeze(r *http.Request) (*http.Response, error) {
	<-r.Context().Done()
	return nil, context.Cause(r.Context())
}

// behind returns a client of one address, whose calls are numbered from 1.
func behind(serve func(number int64, r *http.Request) (*http.Response, error)) *client.Client {
	var calls atomic.Int64
	c, _ := client.New(client.Config{URLs: []string{"http://balancer"}, Patience: 8 * time.Second, HTTP: &http.Client{
		Transport: roundTripper(func(r *http.Request) (*http.Response, error) { return serve(calls.Add(1), r) }),
	}})
	return c
}

func TestNoCallWaitsLongForACoordinatorThatFreezesBehindOneAddress(t *testing.T) {
	second := func(_ any, err error) error { return err }
	for name, each := range map[string]struct {
		want time.Duration
		call func(context.Context, *client.Client) error
	}{
		"crawl": {500 * time.Millisecond, func(ctx context.Context, c *client.Client) error {
			return second(c.CreateCrawl(ctx, api.CrawlRequest{}))
		}},
		"status": {500 * time.Millisecond, func(ctx context.Context, c *client.Client) error { return second(c.Crawl(ctx, "id")) }},
		"retry": {5 * time.Second, func(ctx context.Context, c *client.Client) error {
			return second(c.RetryCrawl(ctx, "id", api.CrawlPatch{}))
		}},
		"add-seeds": {5 * time.Second, func(ctx context.Context, c *client.Client) error {
			return second(c.AddSeeds(ctx, "id", make([]byte, 4<<20)))
		}},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			err := each.call(t.Context(), behind(func(number int64, r *http.Request) (*http.Response, error) {
				if number == 1 {
					return freeze(r)
				}
				return answer(200, "{}")
			}))
			if took := time.Since(began); err != nil || took != each.want {
				t.Errorf("%s: %v after %v", name, err, took)
			}
		})
	}
}

func TestAnUploadThatMovesIsNotBegunAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := behind(func(number int64, r *http.Request) (*http.Response, error) {
			if number > 1 {
				t.Error("it was sent again")
			}
			for err := error(nil); err == nil; time.Sleep(time.Second) {
				_, err = io.CopyN(io.Discard, r.Body, 16<<10)
			}
			return answer(200, "{}")
		}).AddSeeds(t.Context(), "id", make([]byte, 1<<20))
		if err != nil {
			t.Error(err)
		}
	})
}

func TestASlowAnswerOutweighsTheRefusalOfItsRepeat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := behind(func(number int64, _ *http.Request) (*http.Response, error) {
			if number > 1 {
				return answer(429, "{}")
			}
			time.Sleep(10 * time.Second)
			return answer(200, "{}")
		}).Crawl(t.Context(), "id")
		if err != nil {
			t.Error(err)
		}
	})
}

// The coordinator waits five seconds for the store, and six for the check.
func TestACheckThatIsAwaitedIsNotAskedForAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := behind(func(number int64, _ *http.Request) (*http.Response, error) {
			if number > 1 {
				t.Error("the call is repeated")
				return answer(429, "{}")
			}
			time.Sleep(11 * time.Second)
			return answer(202, "{}")
		}).VerifyCrawl(t.Context(), "id")
		if err != nil {
			t.Error(err)
		}
	})
}

func TestWhatAnUnconfirmedChangeHasMadeOutlastsLaterFailures(t *testing.T) {
	for _, later := range []int{502, 429} {
		synctest.Test(t, func(t *testing.T) {
			made, err := behind(func(number int64, _ *http.Request) (*http.Response, error) {
				if number > 1 {
					return answer(later, "{}")
				}
				return answer(503, `{"type": "`+api.ProblemUnconfirmed+`", "result": {"token": "hush"}}`)
			}).CreateToken(t.Context(), api.TokenRequest{})
			if !client.HasResult(err) || made.Token != "hush" {
				t.Errorf("after a %d: %+v, %v", later, made, err)
			}
		})
	}
}

func TestAPartialAnswerIsFilledInFromItsLocation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		made, err := behind(func(_ int64, r *http.Request) (*http.Response, error) {
			if r.URL.Path == "/v1/webhooks/id" {
				return answer(503, `{"type": "`+api.ProblemUnconfirmed+`", "result": {"id": "id", "pending": 3}}`)
			}
			return answer(201, `{"partial": true, "location": "/v1/webhooks/id", "id": "id", "secret": "hush"}`)
		}).CreateWebhook(t.Context(), api.WebhookRequest{})
		if err != nil || made.Secret != "hush" || made.Pending != 3 {
			t.Errorf("%+v, %v", made, err)
		}
	})
}

func TestAStalledDownloadDoesNotPassForAnInterruptedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := behind(func(_ int64, r *http.Request) (*http.Response, error) { return freeze(r) }).
			Download(t.Context(), client.Download{Crawl: "id", Format: "warc", To: io.Discard})
		if !errors.Is(err, client.ErrUnreachable) || errors.Is(err, context.Canceled) {
			t.Error(err)
		}
	})
}

func TestARepeatTakesANewConnection(t *testing.T) {
	t.Parallel()
	var first atomic.Value
	balancer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if first.CompareAndSwap(nil, r.RemoteAddr) {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else if first.Load() == r.RemoteAddr {
			w.WriteHeader(http.StatusTeapot)
		}
		io.WriteString(w, "{}")
	}))
	defer balancer.Close()
	if _, err := connect(t, "", balancer.URL).Download(t.Context(), client.Download{Crawl: "id", Format: "warc", To: io.Discard}); err != nil {
		t.Error(err)
	}
}
