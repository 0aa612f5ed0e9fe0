package store_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/storetest"
)

func claimed(t *testing.T, s store.Store, cluster string) store.Store {
	t.Helper()
	if err := store.Claim(t.Context(), s, cluster); err != nil {
		t.Fatal(err)
	}
	store.Bind(s, cluster, slog.New(slog.DiscardHandler))
	return s
}

func through(t *testing.T, gateways ...http.Handler) store.Store {
	t.Helper()
	s, err := storetest.OpenS3(t.Context(), len(gateways), func(i int) http.Handler { return gateways[i] })
	if err != nil {
		t.Fatal(err)
	}
	return s
}

// A switched handler can be replaced at any moment, and no connection breaks.
type switched struct{ atomic.Pointer[http.Handler] }

func (s *switched) to(h http.Handler) *switched { s.Store(&h); return s }

func (s *switched) ServeHTTP(w http.ResponseWriter, r *http.Request) { (*s.Load()).ServeHTTP(w, r) }

func impostors(t *testing.T, other *storetest.Store) map[string]http.Handler {
	put(t, other, store.OwnerPrefix+"theirs", nil)
	all := map[string]http.Handler{
		"no bucket": storetest.Gateway(nil), "an empty bucket": storetest.Gateway(storetest.New()), "another cluster's": storetest.Gateway(other),
	}
	for _, status := range []int{200, 204, 403, 404, 416, 507} {
		all[fmt.Sprint("a web server's ", status)] = storetest.WebServer(status, "<html>Back soon</html>")
		all[fmt.Sprint("a web server's empty ", status)] = storetest.WebServer(status, "")
	}
	return all
}

// checkOutage needs a store that has the object "old", and is away.
func checkOutage(t *testing.T, s store.Store, what string) {
	t.Helper()
	_, getErr := get(t.Context(), s, "old", 0, 1)
	var listErr error
	for _, listErr = range s.List(t.Context(), "", "") {
	}
	for call, err := range map[string]error{"get": getErr, "list": listErr, "put": store.Write(t.Context(), s, "new", []byte("x")), "delete": s.Delete(t.Context(), "old")} {
		if err == nil || errors.Is(err, store.ErrNotFound) || errors.Is(err, store.ErrFull) || errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("%s: %s gave %v", what, call, err)
		}
	}
}

func TestWhateverTakesTheOnlyGatewaysPlaceIsAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for name, impostor := range impostors(t, storetest.New()) {
			ours := storetest.Gateway(storetest.New())
			gateway := new(switched).to(ours)
			s := claimed(t, through(t, gateway), "ours")
			put(t, s, "old", []byte("x"))

			gateway.to(impostor)
			if err := store.Write(t.Context(), s, "first", []byte("x")); err == nil {
				t.Errorf("%s took an upload", name)
			}
			gateway.to(ours)
			put(t, s, "old", []byte("x"))
			gateway.to(impostor)
			checkOutage(t, s, name)
			late := through(t, gateway)
			store.Bind(late, "ours", slog.New(slog.DiscardHandler))
			checkOutage(t, late, name+", from the start")

			gateway.to(ours)
			for _, s := range []store.Store{s, late} {
				if got, err := store.Read(t.Context(), s, "old"); string(got) != "x" {
					t.Errorf("after %s: %q, %v", name, got, err)
				}
			}
		}
	})
}

func TestOneWrongGatewayOfThreeIsLeftAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		theirs := storetest.New()
		put(t, theirs, "data/theirs", nil)
		for name, impostor := range impostors(t, theirs) {
			objects, before := storetest.New(), theirs.Stats()
			ours := storetest.Gateway(objects)
			claimed(t, through(t, ours), "ours")
			s := through(t, ours, impostor, ours)
			var log strings.Builder
			store.Bind(s, "ours", slog.New(slog.NewTextHandler(&log, nil)))
			for range 20 {
				time.Sleep(time.Minute) // so that it is not merely avoided
				put(t, s, "data/ours", []byte("x"))
				got, err := store.Read(t.Context(), s, "data/ours")
				listed := names(t, s, "data/", "")
				if err != nil || string(got) != "x" || !slices.Equal(listed, []string{"data/ours"}) || len(objectsIn(objects)) != 2 {
					t.Fatalf("%s: read %q, %v, and listed %q", name, got, err, listed)
				}
				if err := s.Delete(t.Context(), "data/ours"); err != nil || len(objects.Objects()) != 1 {
					t.Fatalf("%s: deleting gave %v", name, err)
				}
			}
			if theirs.Stats() != before || !strings.Contains(log.String(), "gateway=g1") {
				t.Errorf("%s: the other store had %+v, and the log has %q", name, theirs.Stats(), log.String())
			}
		}
	})
}

func TestACoordinatorRefusesGatewaysThatLeadToDifferentStores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, b := storetest.New(), storetest.New()
		both := through(t, storetest.Gateway(a), storetest.Gateway(b), storetest.Gateway(a))
		if err := store.Claim(t.Context(), both, "ours"); !errors.Is(err, store.ErrForeign) {
			t.Errorf("claiming two stores: %v", err)
		}
		claimed(t, a, "ours")
		if err := store.CheckOwners(t.Context(), both, "ours"); err != nil {
			t.Errorf("an empty one is only away: %v", err)
		}
		claimed(t, b, "theirs")
		if err := store.CheckOwners(t.Context(), both, "ours"); !errors.Is(err, store.ErrForeign) {
			t.Errorf("one is another cluster's: %v", err)
		}
		if owners, err := store.Owners(t.Context(), through(t, storetest.WebServer(200, "<html></html>"))); err == nil {
			t.Errorf("a web page listed the owners %q", owners)
		}
	})
}

func TestAGatewayThatIsReplacedBetweenTwoCallsGetsNoWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		theirs := storetest.New()
		gateway := new(switched).to(storetest.Gateway(storetest.New()))
		var conns sync.Map
		var cut sync.RWMutex // guards reachable
		reachable := make(chan struct{})
		close(reachable)
		transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
			cut.RLock()
			wait := reachable
			cut.RUnlock()
			<-wait
			client, server := net.Pipe()
			conns.Store(server, nil)
			go func() {
				for requests := bufio.NewReader(server); ; {
					r, err := http.ReadRequest(requests)
					if err != nil {
						return
					}
					w := httptest.NewRecorder()
					gateway.ServeHTTP(w, r)
					response := w.Result()
					response.ContentLength = int64(w.Body.Len())
					response.Write(server)
				}
			}()
			return client, nil
		}}
		closeAll := func() {
			for conn := range conns.Range {
				conn.(net.Conn).Close()
			}
			synctest.Wait()
		}
		defer closeAll()
		s, err := store.OpenS3(t.Context(), &url.URL{Host: "bucket", RawQuery: "endpoint=http://g"}, transport)
		if err != nil {
			t.Fatal(err)
		}
		put(t, claimed(t, s, "ours"), "old", []byte("x"))
		ours := *gateway.Load()
		gateway.to(storetest.Gateway(theirs))
		closeAll()
		if err := store.Write(t.Context(), s, "new", []byte("x")); err == nil || len(theirs.Objects()) > 0 {
			t.Errorf("the other store has %v; %v", theirs.Objects(), err)
		}
		if owners, err := store.Owners(t.Context(), s); err != nil || len(owners) > 0 {
			t.Errorf("its owners are %q, %v", owners, err)
		}

		// Now the only connection is busy, and the gateway is replaced while an upload waits for another.
		gateway.to(ours)
		put(t, s, "old", []byte("x"))
		busy, err := s.Get(t.Context(), "old", 0, -1)
		if err != nil {
			t.Fatal(err)
		}
		defer busy.Close()
		cut.Lock()
		reachable = make(chan struct{})
		cut.Unlock()
		go func() {
			synctest.Wait()
			gateway.to(storetest.Gateway(theirs))
			close(reachable)
		}()
		if err := store.Write(t.Context(), s, "new", []byte("x")); err == nil || len(theirs.Objects()) > 0 {
			t.Errorf("after a dial, the other store has %v; %v", theirs.Objects(), err)
		}
	})
}

// The proxy keeps its connections while the gateway behind it comes to serve other buckets.
func TestS3BelievesOnlyTheBucketThatItsClusterHasClaimed(t *testing.T) {
	u, empty, theirs, missing := s3URL(t), s3URL(t), s3URL(t), s3URL(t)
	put(t, open(t, empty.String()), "something", nil)
	claimed(t, open(t, theirs.String()), "theirs")
	target, _ := url.Parse(u.Query().Get("endpoint"))
	gateway := new(switched).to(httputil.NewSingleHostReverseProxy(target))
	proxy := httptest.NewServer(gateway)
	defer proxy.Close()
	s := claimed(t, open(t, fmt.Sprintf("s3://%s?endpoint=%s", u.Host, proxy.URL)), "ours")
	put(t, s, "old", []byte("x"))
	if _, err := store.Read(t.Context(), s, "absent"); !errors.Is(err, store.ErrNotFound) {
		t.Errorf("an absent object: %v", err)
	}
	for _, other := range []*url.URL{empty, theirs, missing} {
		wrong := open(t, other.String())
		store.Bind(wrong, "ours", slog.New(slog.DiscardHandler))
		checkOutage(t, wrong, other.Host)
	}
	if _, err := store.Read(t.Context(), open(t, missing.String()), "old"); errors.Is(err, store.ErrNotFound) {
		t.Error("the missing bucket has been made")
	}
	gateway.to(storetest.WebServer(200, ""))
	checkOutage(t, s, "a web server")
	gateway.to(httputil.NewSingleHostReverseProxy(target))
	if got := names(t, s, "", ""); !slices.Equal(got, []string{"cluster/ours", "old"}) {
		t.Errorf("afterwards it has %q", got)
	}
}

func TestANodeThatStartsBeforeTheMountUsesOnlyWhatIsMounted(t *testing.T) {
	root := filepath.Join(t.TempDir(), "mount")
	swap := func() {
		if err := errors.Join(os.Rename(root, root+"~"), os.Rename(root+".aside", root), os.Rename(root+"~", root+".aside")); err != nil {
			t.Fatal(err)
		}
	}
	put(t, claimed(t, open(t, "file://"+root+".aside"), "ours"), "old", []byte("x"))
	if err := os.Mkdir(root, 0o700); err != nil {
		t.Fatal(err)
	}
	s := open(t, "file://"+root)
	store.Bind(s, "ours", slog.New(slog.DiscardHandler))
	for range 2 {
		checkOutage(t, s, "a bare mount point")
		if made, _ := os.ReadDir(root); len(made) > 0 {
			t.Errorf("it made %v under the mount point", made)
		}
		if free, known := store.FreeBytes(s); known {
			t.Errorf("the mount point's %d free bytes were taken for the store's", free)
		}
		swap()
		put(t, s, "new", []byte("x"))
		swap()
	}
}

func TestOtherLocalUsersCannotReadAFolder(t *testing.T) {
	made := t.TempDir()
	for _, root := range []string{filepath.Join(t.TempDir(), "store"), made} {
		put(t, claimed(t, open(t, "file://"+root), "ours"), "warc/a/b", []byte("x"))
		filepath.Walk(root, func(path string, info os.FileInfo, err error) error {
			if err != nil || path != made && info.Mode().Perm()&0o007 != 0 {
				t.Errorf("%s: %v, %v", path, info.Mode(), err)
			}
			return nil
		})
	}
}

// markingOnly is a gateway that leaves the request's id out of all answers but some.
func markingOnly(gateway http.Handler, marks func(r *http.Request, status int) bool) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		answer := httptest.NewRecorder()
		gateway.ServeHTTP(answer, r)
		maps.Copy(w.Header(), answer.Header())
		w.Header().Set("ETag", `"its own"`)
		if !marks(r, answer.Code) {
			w.Header().Del("X-Amz-Request-Id")
		}
		w.WriteHeader(answer.Code)
		w.Write(answer.Body.Bytes())
	})
}

func TestAGatewayThatMarksFewAnswersIsUsedAndIsToldFromAnImpostor(t *testing.T) {
	for name, marks := range map[string]func(*http.Request, int) bool{
		"none":      func(*http.Request, int) bool { return false },
		"errors":    func(_ *http.Request, status int) bool { return status >= 400 },
		"successes": func(_ *http.Request, status int) bool { return status < 400 },
		"all but objects": func(r *http.Request, status int) bool {
			return r.Method != "GET" || r.URL.RawQuery != "" || status >= 400
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				for what, impostor := range impostors(t, storetest.New()) {
					gateway := new(switched).to(markingOnly(storetest.Gateway(storetest.New()), marks))
					s := claimed(t, through(t, gateway), "ours")
					put(t, s, "old", []byte("x"))
					_, absent := store.Read(t.Context(), s, "absent")
					if got, err := store.Read(t.Context(), s, "old"); string(got) != "x" || !errors.Is(absent, store.ErrNotFound) || len(names(t, s, "", "")) != 2 {
						t.Fatalf("read %q, %v, and an absent object: %v", got, err, absent)
					}
					gateway.to(impostor)
					if err := store.Write(t.Context(), s, "first", []byte("x")); err == nil {
						t.Errorf("%s took an upload", what)
					}
					checkOutage(t, s, what)
				}
			})
		})
	}
}

func TestAProxyMaySayThatTheStoreIsFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ours := storetest.Gateway(storetest.New())
		gateway := new(switched).to(ours)
		s := claimed(t, through(t, gateway), "ours")
		gateway.to(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPut {
				storetest.WebServer(http.StatusForbidden, "<Error><Code>QuotaExceeded</Code></Error>").ServeHTTP(w, r)
			} else {
				ours.ServeHTTP(w, r)
			}
		}))
		if err := store.Write(t.Context(), s, "new", []byte("x")); !errors.Is(err, store.ErrFull) {
			t.Errorf("got %v", err)
		}
	})
}

func TestADeletionAtAnotherStoreDoesNotCountAsDone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for name, impostor := range impostors(t, storetest.New()) {
			gateway := new(switched).to(storetest.Gateway(storetest.New()))
			s := claimed(t, through(t, gateway), "ours")
			put(t, s, "old", []byte("x"))
			if gateway.to(impostor); s.Delete(t.Context(), "old") == nil {
				t.Errorf("%s deleted it", name)
			}
		}
	})
}

// The endpoint's name leads to a bucket's own host, and the transport needs the test's certificate.
func TestAProofWorksThroughTLSAndVirtualHostsForManyCallsAtOnce(t *testing.T) {
	objects := storetest.New()
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if bucket, _, _ := strings.Cut(r.Host, "."); bucket != "bucket" {
			t.Errorf("it asked for %s%s", r.Host, r.URL)
		}
		r.URL.Path = "/bucket" + r.URL.Path
		storetest.Gateway(objects).ServeHTTP(w, r)
	}))
	server.Config.ErrorLog = slog.NewLogLogger(slog.DiscardHandler, 0) // spare connections are closed unused
	server.StartTLS()
	defer server.Close()
	transport := server.Client().Transport.(*http.Transport).Clone()
	transport.TLSClientConfig.ServerName = "example.com"
	transport.DialContext = func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, server.Listener.Addr().String())
	}
	s, err := store.OpenS3(t.Context(), &url.URL{Host: "bucket", RawQuery: "endpoint=https://s3.amazonaws.com"}, transport)
	if err != nil {
		t.Fatal(err)
	}
	claimed(t, s, "ours")
	var calls sync.WaitGroup
	for i := range 20 {
		calls.Go(func() {
			if err := store.Write(t.Context(), s, fmt.Sprint(i), []byte("x")); err != nil {
				t.Error(err)
			}
		})
	}
	calls.Wait()
}

func TestAnotherStoresMarksDoNotLockOutOurs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects := storetest.New()
		marking, plain := storetest.Gateway(objects), markingOnly(storetest.Gateway(objects), func(*http.Request, int) bool { return false })
		gateway := new(switched).to(plain)
		s := claimed(t, through(t, gateway), "ours")
		put(t, s, "old", []byte("x"))
		gateway.to(storetest.Gateway(storetest.New()))
		checkOutage(t, s, "an empty bucket")
		for _, ours := range []http.Handler{plain, marking, plain} {
			gateway.to(ours)
			time.Sleep(time.Minute) // so that it can afford a second try
			put(t, s, "new", []byte("x"))
			if _, err := store.Read(t.Context(), s, "absent"); !errors.Is(err, store.ErrNotFound) {
				t.Errorf("an absent object: %v", err)
			}
		}
	})
}

// S3 has no write that depends on another object, and no connection breaks.
func TestAnUploadThatAProxyTurnsToAnotherStoreIsNotCountedAndNoFurtherOneFollows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		gateway, theirs := new(switched).to(storetest.Gateway(storetest.New())), storetest.New()
		s := claimed(t, through(t, gateway), "ours")
		put(t, s, "old", []byte("x"))
		gateway.to(storetest.Gateway(theirs))
		for _, name := range []string{"first", "second"} {
			if store.Write(t.Context(), s, name, []byte("x")) == nil || len(theirs.Objects()) > 1 {
				t.Fatalf("the %s upload was counted, or the other store has %v", name, theirs.Objects())
			}
		}
	})
}

func TestAGatewayThatOnlyAcceptsConnectionsIsNotSentEverMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var open, most atomic.Int32
		transport := &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) {
			ours, theirs := net.Pipe()
			open.Add(1)
			go func() { io.Copy(io.Discard, theirs); open.Add(-1) }()
			return ours, nil
		}}
		s, err := store.OpenS3(t.Context(), &url.URL{Host: "bucket", RawQuery: "endpoint=http://gateway.test"}, transport)
		if err != nil {
			t.Fatal(err)
		}
		store.Bind(s, "ours", slog.New(slog.DiscardHandler))
		for range 60 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			if store.Write(ctx, s, "a", nil) == nil {
				t.Fatal("an upload succeeded")
			}
			<-ctx.Done()
			cancel()
			synctest.Wait()
			most.Store(max(most.Load(), open.Load()))
		}
		if most.Load() > 12 {
			t.Errorf("%d connections were open", most.Load())
		}
		transport.CloseIdleConnections()
		time.Sleep(time.Minute) // for the last dials to end
	})
}

// Coordinators that bootstrap make several calls at once, and the whole cluster waits for the last of them.
func TestAHurriedCallGoesOnOnceAnotherHasProvedItsGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		bucket := storetest.New()
		put(t, bucket, store.OwnerPrefix+"ours", nil)
		var slow atomic.Bool
		s := through(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if slow.Swap(false) {
				time.Sleep(2 * time.Second)
			}
			storetest.Gateway(bucket).ServeHTTP(w, r)
		}))
		store.Bind(s, "ours", slog.New(slog.DiscardHandler))
		slow.Store(true)
		ctx, began := store.Hurried(t.Context()), time.Now()
		time.AfterFunc(time.Millisecond, func() { _ = store.CheckClaim(ctx, s, "ours") })
		if err := store.CheckOwner(ctx, s, "ours"); err != nil || time.Since(began) > 100*time.Millisecond {
			t.Errorf("it ended after %v with %v", time.Since(began), err)
		}
		time.Sleep(time.Minute) // for the slow request to end
	})
}
