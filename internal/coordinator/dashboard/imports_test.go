package dashboard_test

import (
	"testing"

	"github.com/harborlight/fairshare/internal/api"
)

func TestAFileIsImportedDownloadedAndDeleted(t *testing.T) {
	const file = "WARC/1.1\r\nWARC-Type: resource\r\nWARC-Target-URI: http://a.test/\r\nWARC-Date: 2020-01-02\r\nContent-Length: 2\r\n\r\nhi\r\n\r\nWARC/1.1\r\n"
	cluster, b := open(t)
	must(cluster.Operator.CreateCollection(t.Context(), api.CollectionRequest{Name: "news"}))
	b.signIn(cluster.Token)
	b.js(`location.hash = "/collections/news"`)
	b.press("Import archives")
	b.upload("WARC or WACZ files", file)
	b.look("import-archives")
	b.press("Import")
	b.sees("1 of 1")
	b.look("imports")
	made := must(cluster.Operator.ListImports(t.Context(), "news")).Imports[0]
	b.js(`location.hash = "/crawls/%s"`, made.ID)
	b.sees("Files that are broken: 1")
	b.sees("SHA-256")
	b.look("import")
	b.press("Download")
	if got := b.downloaded(made.Name); string(got) != file {
		t.Errorf("downloaded %q", got)
	}
	b.press("Delete")
	b.press("Delete for good")
	b.sees("No crawls yet")
}
