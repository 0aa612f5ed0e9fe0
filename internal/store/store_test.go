package store_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	mathrand "math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

// s3URL returns the URL of a bucket that does not exist yet, on the store that
// scripts/ceph.sh started. The bucket is emptied afterwards.
func s3URL(t testing.TB) *url.URL {
	u, err := url.Parse(os.Getenv("FAIRSHARE_TEST_S3"))
	if err != nil || u.Host == "" {
		if os.Getenv("FAIRSHARE_REQUIRE_TOOLS") == "1" {
			t.Fatal(`no S3 store: eval "$(scripts/ceph.sh start)"`)
		}
		t.Skip(`no S3 store: eval "$(scripts/ceph.sh start)"`)
	}
	u.Host += "-" + strings.ToLower(rand.Text())
	rawURL := u.String()
	t.Cleanup(func() {
		ctx := context.Background()
		if s, err := store.Open(ctx, rawURL); err == nil {
			for object := range s.List(ctx, "", "") {
				s.Delete(ctx, object.Name)
			}
		}
	})
	return u
}

func open(t testing.TB, rawURL string) store.Store {
	t.Helper()
	s, err := store.Open(t.Context(), rawURL)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// everyStore runs a test on an empty store of each kind.
func everyStore(t *testing.T, test func(*testing.T, store.Store)) {
	t.Run("folder", func(t *testing.T) { test(t, open(t, "file://"+t.TempDir()+"/new/store")) })
	t.Run("memory", func(t *testing.T) { test(t, storetest.New()) })
	t.Run("s3", func(t *testing.T) { test(t, open(t, s3URL(t).String())) })
}

func content(size int) []byte {
	data := make([]byte, size)
	mathrand.NewChaCha8([32]byte{byte(size)}).Read(data)
	return data
}

func put(t testing.TB, s store.Store, name string, data []byte) {
	t.Helper()
	if err := s.Put(t.Context(), name, bytes.NewReader(data), int64(len(data))); err != nil {
		t.Fatal(err)
	}
}

func get(ctx context.Context, s store.Store, name string, offset, length int64) ([]byte, error) {
	r, err := s.Get(ctx, name, offset, length)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	return io.ReadAll(r)
}

func names(t *testing.T, s store.Store, prefix, after string) []string {
	t.Helper()
	var names []string
	for object, err := range s.List(t.Context(), prefix, after) {
		if err != nil {
			t.Fatal(err)
		}
		names = append(names, object.Name)
	}
	return names
}

func TestObjectsComeBackAsTheyWerePut(t *testing.T) {
	everyStore(t, func(t *testing.T, s store.Store) {
		store.SetPartBytes(s, 5<<20)
		for _, size := range []int{0, 1, 256 << 10, 256<<10 + 1, 5 << 20, 11 << 20} {
			name, data := fmt.Sprint("data/00000001/a b+%é", size), content(size)
			put(t, s, name, data)
			put(t, s, name, data) // a write may be repeated
			if got, err := get(t.Context(), s, name, 0, -1); err != nil || !bytes.Equal(got, data) {
				t.Errorf("%d bytes: got %d, %v", size, len(got), err)
			}
			for object, err := range s.List(t.Context(), name, "") {
				if want := (store.Object{Name: name, Size: int64(size)}); object != want {
					t.Errorf("listed %v, %v, want %v", object, err, want)
				}
				break
			}
		}
	})
}

func TestARangeIsExactOrAnError(t *testing.T) {
	everyStore(t, func(t *testing.T, s store.Store) {
		for _, data := range []string{"", "0123"} {
			name, size := "x"+data, int64(len(data))
			put(t, s, name, []byte(data))
			for offset := range size + 2 {
				for length := int64(-1); length < size+2; length++ {
					end := offset + length
					if length < 0 {
						end = max(size, offset)
					}
					got, err := get(t.Context(), s, name, offset, length)
					if end > size && !errors.Is(err, io.ErrUnexpectedEOF) || end <= size && (err != nil || string(got) != data[offset:end]) {
						t.Errorf("%d bytes from %d of %q: got %q, %v", length, offset, data, got, err)
					}
				}
			}
		}
	})
}

func TestADeletedObjectIsNotFound(t *testing.T) {
	everyStore(t, func(t *testing.T, s store.Store) {
		put(t, s, "a/gone", []byte("x"))
		put(t, s, "a/kept", []byte("x"))
		for _, name := range []string{"a/gone", "a/gone", "never/was", "a"} {
			if err := s.Delete(t.Context(), name); err != nil {
				t.Errorf("delete %s: %v", name, err)
			}
			for _, length := range []int64{-1, 0, 1} {
				if _, err := get(t.Context(), s, name, 0, length); !errors.Is(err, store.ErrNotFound) {
					t.Errorf("get %s: %v", name, err)
				}
			}
		}
		if got := names(t, s, "", ""); !slices.Equal(got, []string{"a/kept"}) {
			t.Errorf("left: %q", got)
		}
	})
}

func TestListingsAreInOrderOfName(t *testing.T) {
	everyStore(t, func(t *testing.T, s store.Store) {
		all := []string{"a-b", "a.b/c", "a/b", "a/c/d", "a/c/e", "a/c0", "a0", "b"} // '-' < '.' < '/' < '0'
		for _, name := range all {
			put(t, s, name, nil)
		}
		for _, prefix := range []string{"", "a", "a/", "a/c", "a/c/", "z"} {
			for _, after := range append([]string{"", "a", "a/", "a/c"}, all...) {
				want := slices.DeleteFunc(slices.Clone(all), func(name string) bool { return !strings.HasPrefix(name, prefix) || name <= after })
				if got := names(t, s, prefix, after); !slices.Equal(got, want) {
					t.Errorf("prefix %q after %q: got %q, want %q", prefix, after, got, want)
				}
			}
		}
	})
}

func TestALongListingSurvivesDeletingAsItGoes(t *testing.T) {
	everyStore(t, func(t *testing.T, s store.Store) {
		const count = 1010 // more than a page of S3's
		var writers errgroup.Group
		writers.SetLimit(16)
		for i := range count {
			writers.Go(func() error { return s.Put(t.Context(), fmt.Sprintf("data/%d/%d", i%7, i), bytes.NewReader(nil), 0) })
		}
		if err := writers.Wait(); err != nil {
			t.Fatal(err)
		}
		var listed int
		for object, err := range s.List(t.Context(), "data/", "") {
			if err := errors.Join(err, s.Delete(t.Context(), object.Name)); err != nil {
				t.Fatal(err)
			}
			listed++
		}
		if left := names(t, s, "", ""); listed != count || len(left) > 0 {
			t.Errorf("listed %d of %d, and %d are left", listed, count, len(left))
		}
	})
}

func TestAFailedPutLeavesNothing(t *testing.T) {
	everyStore(t, func(t *testing.T, s store.Store) {
		cancelled, cancel := context.WithCancel(t.Context())
		cancel()
		if err := s.Put(cancelled, "cancelled", strings.NewReader("x"), 1); !errors.Is(err, context.Canceled) {
			t.Errorf("cancelled: %v", err)
		}
		for has, size := range map[int]int64{300 << 10: 400 << 10, 17 << 20: 17<<20 + 1} {
			if err := s.Put(t.Context(), "short", bytes.NewReader(content(has)), size); !errors.Is(err, io.ErrUnexpectedEOF) {
				t.Errorf("short of data for %d bytes: %v", size, err)
			}
		}
		for _, name := range []string{"", "/a", "a/", "a//b", "../a", "a/../b", ".tmp/a"} {
			if err := s.Put(t.Context(), name, strings.NewReader("x"), 1); !errors.Is(err, fs.ErrInvalid) {
				t.Errorf("name %q: %v", name, err)
			}
		}
		if left := names(t, s, "", ""); len(left) > 0 {
			t.Errorf("left: %q", left)
		}
	})
}

func TestOpenRefusesURLsThatMeanNothing(t *testing.T) {
	for _, rawURL := range []string{"", "/dir", "file://relative/dir", "s3://bucket", "s3://bucket/../path?endpoint=http://127.0.0.1:1", "s3://bucket?endpoint=127.0.0.1:1"} {
		if s, err := store.Open(t.Context(), rawURL); err == nil || s != nil {
			t.Errorf("opened %q", rawURL)
		}
	}
}

func TestS3RefusesWrongKeysAtOnce(t *testing.T) {
	u := s3URL(t)
	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	if _, err := store.Open(t.Context(), u.String()); err == nil {
		t.Error("opened")
	}
}

func TestAWorkerChecksItsBucketWithoutListingIt(t *testing.T) {
	s, err := store.Open(t.Context(), viaProxy(t, func(r *http.Request) bool {
		if r.URL.Query().Has("list-type") {
			t.Errorf("it listed the bucket: %s", r.URL)
		}
		return true
	}))
	if err != nil {
		t.Fatal(err)
	}
	if err := store.CheckClaim(t.Context(), s, "ours"); !errors.Is(err, store.ErrForeign) {
		t.Errorf("no bucket: %v", err)
	}
	if err := errors.Join(s.Put(t.Context(), store.OwnerPrefix+"ours", strings.NewReader(""), 0), store.CheckClaim(t.Context(), s, "ours")); err != nil {
		t.Errorf("its own bucket: %v", err)
	}
	if err := store.CheckClaim(t.Context(), s, "theirs"); !errors.Is(err, store.ErrForeign) {
		t.Errorf("another's bucket: %v", err)
	}
}

// viaProxy puts a proxy before the real store. It drops requests that pass refuses.
func viaProxy(t *testing.T, pass func(*http.Request) bool) string {
	u := s3URL(t)
	target, _ := url.Parse(u.Query().Get("endpoint"))
	proxy := httputil.NewSingleHostReverseProxy(target)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !pass(r) {
			panic(http.ErrAbortHandler)
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return fmt.Sprintf("s3://%s?endpoint=%s", u.Host, server.URL)
}

func TestS3OpenedWhileDownMakesItsBucketLater(t *testing.T) {
	var up atomic.Bool
	s := open(t, viaProxy(t, func(*http.Request) bool { return up.Load() }))
	up.Store(true)
	put(t, s, "a", []byte("x"))
}

func TestS3NeverStoresAnUploadDamagedOnItsWay(t *testing.T) {
	var damaged atomic.Bool
	var at atomic.Int64 // from the end, if negative
	s := open(t, viaProxy(t, func(r *http.Request) bool {
		if r.ContentLength > 1000 && !damaged.Swap(true) {
			body, _ := io.ReadAll(r.Body)
			body[(len(body)+int(at.Load()))%len(body)] ^= 1
			r.Body = io.NopCloser(bytes.NewReader(body))
		}
		return true
	}))
	for _, damage := range []struct{ size, at int }{{100_000, 500}, {17 << 20, 500}, {17 << 20, 9 << 20}, {17<<20 + 999, -500}} {
		at.Store(int64(damage.at))
		damaged.Store(false)
		name, data := fmt.Sprintf("%d_%d", damage.size, damage.at), content(damage.size)
		put(t, s, name, data)
		if got, err := get(t.Context(), s, name, 0, -1); err != nil || !bytes.Equal(got, data) || !damaged.Load() {
			t.Errorf("%+v: read back other bytes, or %v", damage, err)
		}
	}
}

// pattern is an object of any size that takes no memory.
type pattern []byte

func (p pattern) ReadAt(b []byte, offset int64) (n int, _ error) {
	for n < len(b) {
		n += copy(b[n:], p[(offset+int64(n))%int64(len(p)):])
	}
	return n, nil
}

func TestS3TakesAnObjectLargerThanOneRequest(t *testing.T) {
	if os.Getenv("FAIRSHARE_TEST_LONG") == "" {
		t.Skip("writes 4.1 GiB: set FAIRSHARE_TEST_LONG=1")
	}
	const size = 4200 << 20
	s, data := open(t, s3URL(t).String()), pattern(content(1_000_003))
	if err := s.Put(t.Context(), "large", data, size); err != nil {
		t.Fatal(err)
	}
	r, err := s.Get(t.Context(), "large", 0, -1)
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	got, want := sha256.New(), sha256.New()
	io.Copy(want, io.NewSectionReader(data, 0, size))
	if _, err := io.Copy(got, r); err != nil || !bytes.Equal(got.Sum(nil), want.Sum(nil)) {
		t.Errorf("read back other bytes, or %v", err)
	}
}

// BenchmarkPut reports this process's CPU time too, the kernel's part included.
func BenchmarkPut(b *testing.B) {
	cpuMillis := func() float64 {
		var usage syscall.Rusage
		syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
		return float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1e6
	}
	for _, kind := range []string{"folder", "s3"} {
		for _, size := range []int{16 << 10, 256 << 10, 2 << 20} {
			b.Run(fmt.Sprintf("%s/%dKiB", kind, size>>10), func(b *testing.B) {
				rawURL := "file://" + b.TempDir()
				if kind == "s3" {
					rawURL = s3URL(b).String()
				}
				s, data, before := open(b, rawURL), content(size), cpuMillis()
				b.ReportAllocs()
				for b.Loop() {
					put(b, s, "data/00000001/"+rand.Text(), data)
				}
				b.ReportMetric((cpuMillis()-before)/float64(b.N), "cpu-ms/op")
			})
		}
	}
}
