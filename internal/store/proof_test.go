package store_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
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
				if err != nil || string(got) != "x" || !slices.Equal(listed, []string{"data/ours"}) || len(objects.Objects()) != 2 {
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
