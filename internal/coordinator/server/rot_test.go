package server_test

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/sys/long"
)

const damagedType = "urn:fairshare:problem:damaged"

// fetch downloads something, and resumes once if that breaks. Like the Go client, it then asks for one byte again.
// The answer is the last one, with all the content that has arrived.
func (u user) fetch(path string) answer {
	a, err := u.try("GET "+path, "")
	var before []byte
	if err != nil && len(a.raw) > 0 {
		before = a.raw[:len(a.raw)-1]
		a, err = u.try("GET "+path, "", "Range", fmt.Sprintf("bytes=%d-", len(before)))
	}
	if err != nil {
		u.t.Errorf("%s broke without a word: %v", path, err)
	}
	if err != nil || a.StatusCode >= 400 {
		a.raw = nil
	}
	a.raw = append(before, a.raw...)
	return a
}

func (u user) warnsOfDamage(crawlPath string) bool {
	return strings.Contains(string(u.want(200, "GET "+crawlPath, "").raw), `"code":"damaged"`)
}

// sealedCrawl returns the id of a crawl, and the name of its only file.
func sealedCrawl(t *testing.T, cluster *localtest.Cluster, operator user, pages int) (id, file string) {
	id = cluster.Finished(t, localtest.Hasty(localtest.Seed("h.test", pages))).ID
	var files []any
	localtest.Eventually(t, "it is sealed", func() bool {
		files = operator.want(200, "GET /wasapi/v1/webdata?crawl="+id, "").json["files"].([]any)
		return len(files) > 0
	})
	return id, filepath.Join(cluster.Dir, "store", "warc", id, files[0].(map[string]any)["filename"].(string))
}

// objectWithEnd returns the one in a crawl's folder that has the last record of its WARC.
func objectWithEnd(t *testing.T, folder string, warc []byte) string {
	names, _ := filepath.Glob(filepath.Join(folder, "*.warc.gz"))
	for _, name := range names {
		if data, _ := os.ReadFile(name); bytes.HasSuffix(data, warc[len(warc)-100:]) {
			return name
		}
	}
	t.Fatalf("none of %v ends as the WARC does", names)
	return ""
}

func flip(where func(size int) int) func(string) error {
	return func(name string) error {
		data, err := os.ReadFile(name)
		if err != nil {
			return err
		}
		data[where(len(data))] ^= 1
		return os.WriteFile(name, data, 0o600)
	}
}

func TestEveryWayOutOfADamagedFileNamesItAndWarns(t *testing.T) {
	long.AndWithRace(t)
	cluster, operator := start(t)
	var calls sync.WaitGroup
	defer calls.Wait()
	for name, c := range map[string]struct {
		pages int
		harm  func(name string) error
	}{
		"a wrong bit":            {3, flip(func(size int) int { return size / 2 })},
		"one in the second span": {600, flip(func(size int) int { return size - 1 })},
		"cut short":              {3, func(name string) error { return os.Truncate(name, 5000) }},
		"missing":                {3, os.Remove},
	} {
		id, file := sealedCrawl(t, cluster, operator, c.pages)
		path, sound := "/v1/crawls/"+id, map[string][]byte{}
		for _, way := range []string{path + "/warc", path + "/wacz", "/wasapi/v1/webdata/" + id + "/" + filepath.Base(file)} {
			sound[way] = operator.want(200, "GET "+way, "").raw
		}
		if _, err := os.Stat(file); err != nil { // It was fast enough to be sealed where it lay.
			file = objectWithEnd(t, filepath.Dir(file), sound[path+"/warc"])
		}
		if err := c.harm(file); err != nil || operator.warnsOfDamage(path) {
			t.Fatalf("%s: cannot harm it, or it warns already: %v", name, err)
		}
		for way, whole := range sound {
			calls.Go(func() {
				a := operator.fetch(way)
				if a.json["type"] != damagedType || !strings.Contains(fmt.Sprint(a.json["detail"]), filepath.Base(file)) {
					t.Errorf("%s: %s ended with %v", name, way, a.json)
				}
				if !bytes.HasPrefix(whole, a.raw) || !operator.warnsOfDamage(path) {
					t.Errorf("%s: %s served a wrong byte, or left no warning", name, way)
				}
				if way == path+"/warc" && len(a.raw) == 0 {
					t.Errorf("%s: %s gave nothing of what lies before the damage", name, way)
				}
			})
		}
		calls.Go(func() {
			if _, err := cluster.Operator.Download(t.Context(), client.Download{Crawl: id, Format: "warc", To: io.Discard}); !client.IsDamage(err) {
				t.Errorf("%s: the client says %v", name, err)
			}
		})
	}
}

func TestADamagedIndexGivesAWarningAndCostsTheClientNothing(t *testing.T) {
	cluster, operator := start(t)
	id, file := sealedCrawl(t, cluster, operator, 3)
	if tables, _ := filepath.Glob(file + ".index*"); len(tables) != 1 || os.Remove(tables[0]) != nil {
		t.Fatalf("cannot remove %v", tables)
	}
	var lines bytes.Buffer
	_, err := cluster.Operator.Download(t.Context(), client.Download{Crawl: id, Format: "cdxj", To: &lines})
	if err != nil || strings.Count(lines.String(), "text/html") != 3 || !operator.warnsOfDamage("/v1/crawls/"+id) {
		t.Errorf("want three pages and a warning, got %v and %s", err, &lines)
	}
}
