package cli_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/sys/long"
)

// through returns a shell whose answers pass through change.
func through(t *testing.T, cluster *localtest.Cluster, change func(*http.Response)) shell {
	target, _ := url.Parse(cluster.URL)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.FlushInterval, proxy.ModifyResponse = -1, func(r *http.Response) error {
		change(r)
		return nil
	}
	server := httptest.NewServer(proxy)
	t.Cleanup(server.Close)
	return newShell(t, "FAIRSHARE_URL="+server.URL, "FAIRSHARE_TOKEN="+cluster.Token)
}

// unconfirm makes a change's success what it would be without a store.
func unconfirm(r *http.Response) {
	if r.Request.Method == http.MethodPost && r.StatusCode/100 == 2 {
		result, _ := io.ReadAll(r.Body)
		r.Body.Close()
		problem, _ := json.Marshal(map[string]any{"type": api.ProblemUnconfirmed, "detail": "not yet safe", "result": json.RawMessage(result)})
		r.StatusCode, r.Header, r.Body = http.StatusServiceUnavailable, http.Header{}, io.NopCloser(bytes.NewReader(problem))
	}
}

func TestAnOutageOfTheStoreCostsNothingThatACommandHasMade(t *testing.T) {
	long.Only(t)
	t.Parallel()
	cluster := localtest.Start(t)
	cluster.Token = cluster.Tenant(t, "library")
	for line, want := range map[string]string{"token create Ada": "fs_", "webhook create http://a.test/": "whsec_", "crawl http://a.test/1/1 --detach --json": `"id"`} {
		t.Run(line[:5], func(t *testing.T) {
			t.Parallel()
			if printed, _ := through(t, cluster, unconfirm).run(5, strings.Fields(line)...); !strings.Contains(printed, want) {
				t.Errorf("it printed %q", printed)
			}
		})
	}
	t.Run("waiting", func(t *testing.T) {
		t.Parallel()
		var began atomic.Int64
		sh := through(t, cluster, func(r *http.Response) {
			if began.CompareAndSwap(0, time.Now().Unix()); time.Now().Unix() < began.Load()+13 { // longer than a command's patience
				unconfirm(r)
			}
		})
		sh.run(0, "crawl", localtest.Seed("b.test", 3), "--delay", "0s", "-o", "a.warc.gz")
		if pages := localtest.Pages(t, sh.read("a.warc.gz")); pages != 3 {
			t.Errorf("%d pages, want 3", pages)
		}
	})
}

func TestVerifyPrintsNoEarlierFindingsForACheckThatHasNotEnded(t *testing.T) {
	long.Only(t)
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusServiceUnavailable)
		fmt.Fprintf(w, `{"type": %q, "result": {"fixity": {"verifying": true, "verified": {"objects": 12}}}}`, api.ProblemUnconfirmed)
	}))
	defer server.Close()
	if printed, _ := newShell(t, "FAIRSHARE_URL="+server.URL, "FAIRSHARE_TOKEN=any").run(5, "verify", "id"); printed != "" {
		t.Errorf("it printed %q", printed)
	}
}

func TestALaterRunContinuesAPartUnlessItIsDamagedOrOutdated(t *testing.T) {
	t.Parallel()
	const kept = 30_000
	cluster := localtest.Start(t)
	id := cluster.Finished(t, localtest.Hasty(localtest.Seed("a.test", 10))).ID
	var breaks, outdates atomic.Bool
	var lastRange atomic.Value
	sh := through(t, cluster, func(r *http.Response) {
		if !strings.HasSuffix(r.Request.URL.Path, "/wacz") || r.StatusCode == http.StatusAccepted {
			return
		}
		lastRange.Store(r.Request.Header.Get("Range"))
		switch {
		case !breaks.Load():
		case r.StatusCode == http.StatusOK:
			if outdates.Load() {
				r.Header.Set("ETag", `"1-0"`)
			}
			r.Body = struct {
				io.Reader
				io.Closer
			}{io.LimitReader(r.Body, kept), r.Body}
		default:
			r.StatusCode = http.StatusInternalServerError
		}
	})
	sh.run(0, "download", id, "-o", "whole.wacz")
	for _, trouble := range []string{"none", "damaged", "outdated"} {
		breaks.Store(true)
		outdates.Store(trouble == "outdated")
		sh.run(1, "download", id, "-o", "a.wacz")
		want := fmt.Sprintf("bytes=%d-", kept-1)
		if trouble != "none" {
			want = ""
		}
		if trouble == "damaged" {
			sh.write("a.wacz."+id+".part", make([]byte, kept))
		}
		breaks.Store(false)
		sh.run(0, "download", id, "-o", "a.wacz")
		if left, _ := filepath.Glob(sh.dir + "/a.wacz.*"); len(left) > 0 || lastRange.Load() != want || !bytes.Equal(sh.read("a.wacz"), sh.read("whole.wacz")) {
			t.Errorf("%s: it asked for %q, wrote %d bytes and left %v", trouble, lastRange.Load(), len(sh.read("a.wacz")), left)
		}
		os.Remove(filepath.Join(sh.dir, "a.wacz"))
	}
}

func TestACollectionIsDownloadedWhileAnotherChangeIsUnconfirmed(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/collections/news" {
			w.WriteHeader(http.StatusServiceUnavailable)
			fmt.Fprintf(w, `{"type": %q, "result": {"name": "news"}}`, api.ProblemUnconfirmed)
		} else {
			fmt.Fprint(w, "the archive")
		}
	}))
	defer server.Close()
	if printed, _ := newShell(t, "FAIRSHARE_URL="+server.URL, "FAIRSHARE_TOKEN=token").run(0, "collection", "download", "news", "-o", "-"); printed != "the archive" {
		t.Errorf("it printed %q", printed)
	}
}
