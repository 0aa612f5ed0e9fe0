package server_test

import (
	"crypto/md5"
	"crypto/sha1"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/sys/long"
)

// sealFilm returns a cluster with one crawl of a large file, which is sealed and has never been listed, and its folder.
func sealFilm(t *testing.T) (operator user, folder string) {
	t.Parallel()
	film := make([]byte, 5<<20)
	rand.NewChaCha8([32]byte{}).Read(film)
	site := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/film" {
			w.Write(film)
		}
	}))
	t.Cleanup(site.Close)
	cluster := localtest.StartWith(t, "*.test="+site.Listener.Addr().String())
	operator = user{t, cluster.URL, cluster.Token}
	id := cluster.Finished(t, localtest.Hasty("http://h.test/film")).ID
	localtest.Eventually(t, "it is sealed", func() bool { return operator.want(200, "GET /wasapi/v1/webdata?page=2", "").json["count"] == 1.0 })
	extents, _ := filepath.Glob(filepath.Join(cluster.Dir, "store", "warc", id, "extent-*"))
	if len(extents) == 0 {
		t.Fatal("it has no extent")
	}
	return operator, filepath.Dir(extents[0])
}

func wantChecksums(t *testing.T, operator user) {
	t.Helper()
	file := operator.want(200, "GET /wasapi/v1/webdata", "").json["files"].([]any)[0].(map[string]any)
	_, path, _ := strings.Cut(file["locations"].([]any)[0].(string), "/wasapi/")
	data := operator.want(200, "GET /wasapi/"+path, "").raw
	want := fmt.Sprintf("map[md5:%x sha1:%x]", md5.Sum(data), sha1.Sum(data))
	if fmt.Sprint(file["checksums"]) != want || file["size"] != float64(len(data)) || len(data) < 5<<20 || localtest.Pages(t, data) == 0 {
		t.Errorf("the file has %d bytes and %s, and is listed as %v", len(data), want, file)
	}
}

func harmAll(t *testing.T, pattern string, harm func(string) error) {
	t.Helper()
	names, _ := filepath.Glob(pattern)
	for _, name := range names {
		if err := harm(name); err != nil {
			t.Fatal(err)
		}
	}
	if len(names) == 0 {
		t.Fatalf("there is no %s", pattern)
	}
}

func TestAFileThatWasSealedUnreadIsListedWithItsChecksums(t *testing.T) {
	operator, _ := sealFilm(t)
	wantChecksums(t, operator)
}

func TestAFileThatIsDamagedBeforeItIsListedGetsNoChecksumsOfTheDamage(t *testing.T) {
	long.AndWithRace(t)
	operator, folder := sealFilm(t)
	extents, bit := filepath.Join(folder, "extent-*"), flip(func(size int) int { return size - 100 })
	harmAll(t, extents, bit)
	if page := operator.want(200, "GET /wasapi/v1/webdata", ""); len(page.json["files"].([]any)) > 0 || page.json["damaged"] == nil || page.json["next"] == nil {
		t.Errorf("the list is %s", page.raw)
	}
	harmAll(t, extents, bit)
	wantChecksums(t, operator)
}
