package server_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/cli/local/localtest"
	"github.com/harborlight/fairshare/internal/sys/long"
)

func TestOnceADownloadHasMetADamagedOriginalTheNextCrawlStoresThePageAgain(t *testing.T) {
	long.AndWithRace(t)
	cluster, operator := start(t)
	request := localtest.Hasty(localtest.Seed("h.test", 3))
	next := func(wantRevisits int64) {
		t.Helper()
		request.DedupAgainst = cluster.Finished(t, request).ID
		report, err := cluster.Operator.Report(t.Context(), request.DedupAgainst, 1, nil)
		if err != nil || report.Total.Revisits != wantRevisits {
			t.Fatalf("want %d revisits: %+v, %v", wantRevisits, report.Total, err)
		}
	}
	next(0)
	first := request.DedupAgainst
	localtest.Eventually(t, "it is sealed", func() bool { return operator.want(200, "GET /wasapi/v1/webdata", "").json["count"] == 1.0 })
	next(3)
	files, _ := filepath.Glob(filepath.Join(cluster.Dir, "store", "warc", first, "*.warc.gz"))
	if len(files) != 1 || os.Remove(files[0]) != nil {
		t.Fatalf("cannot remove %v", files)
	}
	download := func() bool {
		a, err := operator.try("GET /v1/crawls/"+request.DedupAgainst+"/warc?originals=true", "")
		return err == nil && a.StatusCode == 200
	}
	if download() {
		t.Fatal("the download did not break")
	}
	next(0)
	if next(3); !download() {
		t.Error("the chain is still broken")
	}
}

func TestWASAPIsNextPageIsNotShiftedByADeletion(t *testing.T) {
	cluster, operator := start(t)
	for i := range 3 {
		cluster.Finished(t, localtest.Hasty(localtest.Seed(fmt.Sprint("h", i, ".test"), 1)))
	}
	localtest.Eventually(t, "they are sealed", func() bool { return operator.want(200, "GET /wasapi/v1/webdata", "").json["count"] == 3.0 })
	first := operator.want(200, "GET /wasapi/v1/webdata?page_size=2", "").json
	operator.want(204, fmt.Sprint("DELETE /v1/crawls/", first["files"].([]any)[0].(map[string]any)["crawl"]), "")
	operator.want(200, "GET /wasapi/v1/webdata?page_size=1", "")
	second := operator.want(200, "GET "+strings.TrimPrefix(first["next"].(string), cluster.URL), "")
	if second.has(t, `{"next": null}`); len(second.json["files"].([]any)) != 1 {
		t.Errorf("the second page is %s", second.raw)
	}
	operator.want(422, "GET /wasapi/v1/webdata?cursor=x", "")
}

func TestAMissingFileIsCalledDamageAndTheRestCanBeDownloaded(t *testing.T) {
	cluster, operator := start(t)
	id := cluster.Finished(t, localtest.Hasty(localtest.Seed("h.test", 3))).ID
	localtest.Eventually(t, "it is sealed", func() bool { return operator.want(200, "GET /wasapi/v1/webdata", "").json["count"] == 1.0 })
	call := "GET /v1/crawls/" + id + "/warc"
	if pages := localtest.Pages(t, operator.want(200, call+"?skip_damaged=true", "").raw); pages != 3 {
		t.Errorf("%d pages of a sound crawl", pages)
	}
	if err := os.RemoveAll(filepath.Join(cluster.Dir, "store", "warc", id)); err != nil {
		t.Fatal(err)
	}
	if got := operator.want(503, "GET /v1/crawls/"+id+"/cdxj", ""); !strings.Contains(string(got.raw), "damaged") {
		t.Errorf("got %s", got.raw)
	}
}

func TestNoRevisitNamesAnOriginalThatWasLostUnnoticed(t *testing.T) {
	cluster, operator := start(t)
	request := localtest.Hasty(localtest.Seed("h.test", 3))
	request.DedupAgainst = cluster.Finished(t, request).ID
	localtest.Eventually(t, "it is sealed", func() bool { return operator.want(200, "GET /wasapi/v1/webdata", "").json["count"] == 1.0 })
	files, _ := filepath.Glob(filepath.Join(cluster.Dir, "store", "warc", request.DedupAgainst, "*.warc.gz"))
	if len(files) != 1 || os.Remove(files[0]) != nil {
		t.Fatalf("cannot remove %v", files)
	}
	report, err := cluster.Operator.Report(t.Context(), cluster.Finished(t, request).ID, 1, nil)
	if err != nil || report.Total.Saved != 3 || report.Total.Revisits != 0 {
		t.Errorf("got %+v, %v", report.Total, err)
	}
}
