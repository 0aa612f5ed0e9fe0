package store

// These tests are about time and failure, so they run on simulated time against
// scripted gateways. What S3 means is tested against Ceph, in store_test.go.

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"
)

type script func(*http.Request) (*http.Response, error)

func (s script) RoundTrip(r *http.Request) (*http.Response, error) { return s(r) }

// scripted returns a store with the gateways g0, g1 and g2, and a count of its requests.
func scripted(t *testing.T, answer script) (*s3, *atomic.Int64) {
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	u, _ := url.Parse("s3://bucket?endpoint=http://g0&endpoint=http://g1&endpoint=http://g2")
	var requests atomic.Int64
	s, err := newS3(u, script(func(r *http.Request) (*http.Response, error) {
		requests.Add(1)
		return answer(r)
	}))
	if err != nil {
		t.Fatal(err)
	}
	s.gateways.next = 0
	return s, &requests
}

func respond(status int, body io.Reader, size int) (*http.Response, error) {
	header := http.Header{
		"Last-Modified": {"Mon, 02 Jan 2006 15:04:05 GMT"}, "Content-Length": {fmt.Sprint(size)}, "Content-Range": {"bytes"},
	}
	return &http.Response{StatusCode: status, Header: header, Body: io.NopCloser(body)}, nil
}

func refuse(status int, code string) (*http.Response, error) {
	return respond(status, strings.NewReader("<Error><Code>"+code+"</Code></Error>"), 0)
}

func accept() (*http.Response, error) { return respond(http.StatusOK, http.NoBody, 0) }

func hang(r *http.Request) (*http.Response, error) {
	<-r.Context().Done()
	return nil, r.Context().Err()
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

func putSmall(ctx context.Context, s *s3) error { return s.Put(ctx, "a", strings.NewReader("x"), 1) }

func TestAGatewayThatHangsIsAvoidedUntilItIsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var healed atomic.Bool
		var served atomic.Int64
		s, _ := scripted(t, func(r *http.Request) (*http.Response, error) {
			if r.URL.Host == "g0" {
				if !healed.Load() {
					return hang(r)
				}
				served.Add(1)
			}
			return accept()
		})
		slowCalls := func() (slow int) {
			for range 600 {
				began := time.Now()
				if err := putSmall(t.Context(), s); err != nil || time.Since(began) > 2*hedgeAfter {
					t.Fatalf("a put took %v: %v", time.Since(began), err)
				} else if time.Since(began) > 0 {
					slow++
				}
				time.Sleep(100 * time.Millisecond)
			}
			return slow
		}
		if slow := slowCalls(); slow > 6 {
			t.Errorf("%d of 600 puts in a minute met the dead gateway", slow)
		}
		healed.Store(true)
		if slowCalls(); served.Load() < 100 {
			t.Errorf("the healed gateway got only %d of 600 puts", served.Load())
		}
	})
}

func TestAPauseOfTheWholeStoreIsRiddenOutWithoutAStorm(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		end := time.Now().Add(10 * time.Second)
		s, requests := scripted(t, func(*http.Request) (*http.Response, error) {
			time.Sleep(time.Until(end))
			return accept()
		})
		var callers sync.WaitGroup
		for range 200 {
			callers.Go(func() {
				if err := putSmall(t.Context(), s); err != nil {
					t.Error(err)
				}
			})
		}
		callers.Wait()
		if requests.Load() > 225 {
			t.Errorf("200 puts made %d requests", requests.Load())
		}
	})
}

// A machine takes a gateway with it, and pauses the store for long enough to use up the budget.
func TestCallsLeaveADeadGatewayOnceTheOthersAnswerAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		end := time.Now().Add(6 * time.Second)
		s, requests := scripted(t, func(r *http.Request) (*http.Response, error) {
			if r.URL.Host == "g0" {
				return hang(r)
			}
			time.Sleep(time.Until(end))
			return accept()
		})
		var callers sync.WaitGroup
		for range 200 {
			callers.Go(func() {
				if err := putSmall(t.Context(), s); err != nil || time.Since(end) > 2*hedgeAfter {
					t.Errorf("a put ended %v after the pause: %v", time.Since(end), err)
				}
			})
			time.Sleep(20 * time.Millisecond)
		}
		callers.Wait()
		if requests.Load() > 225+200/3 {
			t.Errorf("200 puts made %d requests", requests.Load())
		}
	})
}

func TestAFailingStoreIsNotStormed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, requests := scripted(t, func(*http.Request) (*http.Response, error) { return refuse(503, "SlowDown") })
		for range 200 {
			if putSmall(t.Context(), s) == nil {
				t.Fatal("a put succeeded")
			}
		}
		if requests.Load() > 225 {
			t.Errorf("200 puts made %d requests", requests.Load())
		}
	})
}

func TestACallToADeadStoreEndsAfterTwoHedges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, requests := scripted(t, hang)
		began := time.Now()
		if err := putSmall(t.Context(), s); !errors.Is(err, errStalled) || requests.Load() != 3 || time.Since(began) > 20*time.Second {
			t.Errorf("after %d requests and %v: %v", requests.Load(), time.Since(began), err)
		}
	})
}

type zeros struct{}

func (zeros) ReadAt(p []byte, _ int64) (int, error) { clear(p); return len(p), nil }

func TestASlowLargeUploadIsNeitherEndedNorHedged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, requests := scripted(t, func(r *http.Request) (*http.Response, error) {
			for r.Context().Err() == nil {
				if _, err := io.CopyN(io.Discard, r.Body, 1<<20); err != nil {
					return accept()
				}
				time.Sleep(2 * time.Second)
			}
			return nil, r.Context().Err()
		})
		if err := s.Put(t.Context(), "a", zeros{}, 40<<20); err != nil || requests.Load() != 1 {
			t.Errorf("after %d requests: %v", requests.Load(), err)
		}
	})
}

func TestAnAbandonedTryCannotReadTheCallersData(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		read := make(chan []byte, 1)
		s, _ := scripted(t, func(r *http.Request) (*http.Response, error) {
			if r.URL.Host == "g0" {
				time.Sleep(5 * time.Second)
				data, _ := io.ReadAll(r.Body)
				read <- data
			}
			return accept()
		})
		if err := putSmall(t.Context(), s); err != nil {
			t.Fatal(err)
		}
		if data := <-read; len(data) > 0 {
			t.Errorf("it read %q after Put had returned", data)
		}
	})
}

func TestABodyThatStallsOrBreaksCarriesOnElsewhere(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const object = "0123456789"
		s, _ := scripted(t, func(r *http.Request) (*http.Response, error) {
			var from int
			fmt.Sscanf(r.Header.Get("Range"), "bytes=%d-", &from)
			rest := io.Reader(strings.NewReader(object[from+2:]))
			switch r.URL.Host {
			case "g0":
				rest = readerFunc(func([]byte) (int, error) { _, err := hang(r); return 0, err })
			case "g1":
				rest = iotest.ErrReader(io.ErrUnexpectedEOF)
			}
			return respond(http.StatusPartialContent, io.MultiReader(strings.NewReader(object[from:from+2]), rest), len(object)-from)
		})
		r, err := s.Get(t.Context(), "a", 1, -1)
		if err != nil {
			t.Fatal(err)
		}
		defer r.Close()
		if got, err := io.ReadAll(r); string(got) != object[1:] || err != nil {
			t.Errorf("got %q, %v", got, err)
		}
	})
}

func TestOnlyTheStoresOwnWordMeansFullLostOrShort(t *testing.T) {
	for _, test := range []struct {
		name   string
		answer func() (*http.Response, error)
		want   error
	}{
		{"quota", func() (*http.Response, error) { return refuse(403, "QuotaExceeded") }, ErrFull},
		{"no space", func() (*http.Response, error) { return refuse(507, "InsufficientCapacity") }, ErrFull},
		{"no key", func() (*http.Response, error) { return refuse(404, "NoSuchKey") }, ErrNotFound},
		{"no bucket", func() (*http.Response, error) { return refuse(404, "NoSuchBucket") }, nil},
		{"broken connection", func() (*http.Response, error) { return nil, io.ErrUnexpectedEOF }, nil},
		{"broken body", func() (*http.Response, error) { return respond(200, iotest.ErrReader(io.ErrUnexpectedEOF), 9) }, nil},
	} {
		synctest.Test(t, func(t *testing.T) {
			s, _ := scripted(t, func(*http.Request) (*http.Response, error) { return test.answer() })
			r, err := s.Get(t.Context(), "a", 0, -1)
			if err == nil {
				_, err = io.ReadAll(r)
			}
			for _, verdict := range []error{ErrFull, ErrNotFound, io.ErrUnexpectedEOF} {
				if err == nil || errors.Is(err, verdict) != (verdict == test.want) {
					t.Errorf("%s: got %v, want %v", test.name, err, test.want)
				}
			}
		})
	}
}

type readerAtFunc func([]byte, int64) (int, error)

func (f readerAtFunc) ReadAt(p []byte, offset int64) (int, error) { return f(p, offset) }

// A sealer's data may fail for one crawl's damage, even after it has been hashed.
func TestAnUploadWhoseDataFailsCountsAgainstNoGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, requests := scripted(t, func(r *http.Request) (*http.Response, error) {
			if _, err := io.Copy(io.Discard, r.Body); err != nil {
				return nil, err
			}
			return accept()
		})
		damaged := errors.New("damaged")
		err := s.Put(t.Context(), "data/a", readerAtFunc(func(p []byte, offset int64) (int, error) {
			if offset > 1<<20 && requests.Load() > 0 {
				return 0, damaged
			}
			return len(p), nil
		}), maxHedgedBytes+1)
		blamed := slices.ContainsFunc(s.gateways.all, func(g *gateway) bool { return g.avoid > 0 })
		if !errors.Is(err, damaged) || requests.Load() != 1 || blamed {
			t.Errorf("%d requests; a gateway is avoided: %v; %v", requests.Load(), blamed, err)
		}
	})
}

// Ceph may tell the loser of a race that the bucket is somebody else's, and Amazon that its call was aborted.
func TestAWriterThatLosesTheRaceToMakeTheBucketWritesToIt(t *testing.T) {
	for _, c := range []struct {
		name, conflict string
		uploads        []string // the refusals, before one is accepted
		want           string
	}{
		{"ours", "BucketAlreadyOwnedByYou", []string{"NoSuchBucket"}, ""},
		{"ours, as Ceph may say it", "BucketAlreadyExists", []string{"NoSuchBucket"}, ""},
		{"still being made", "OperationAborted", []string{"NoSuchBucket", "NoSuchBucket"}, ""},
		{"a stranger's", "BucketAlreadyExists", []string{"NoSuchBucket", "AccessDenied"}, "AccessDenied"},
	} {
		t.Run(c.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				s, _ := scripted(t, func(r *http.Request) (*http.Response, error) {
					if !strings.HasSuffix(r.URL.Path, "/a") {
						return refuse(http.StatusConflict, c.conflict)
					}
					if len(c.uploads) == 0 {
						return accept()
					}
					code := c.uploads[0]
					c.uploads = c.uploads[1:]
					if code == "AccessDenied" {
						return refuse(http.StatusForbidden, code)
					}
					return refuse(http.StatusNotFound, code)
				})
				if err := putSmall(t.Context(), s); (err == nil) != (c.want == "") || errorCode(err) != c.want || len(c.uploads) > 0 {
					t.Errorf("got %v, want %q; %d uploads were not made", err, c.want, len(c.uploads))
				}
			})
		})
	}
}
