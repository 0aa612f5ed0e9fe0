package public_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

func TestAnImportedPageIsNotHiddenByItsScriptsData(t *testing.T) {
	l := open(t)
	p := l.publish("news", api.AccessPublic)
	l.imported("news",
		[5]string{"response", "http://a.test/story", "01-01", "200 OK", "the article"},
		[5]string{"response", "http://a.test/story\r\nFairshare-Post: script", "01-02", "200 OK", "its comments"},
		[5]string{"request", "http://a.test/story", "01-02"},
		[5]string{"response", "http://a.test/data\r\nFairshare-Post: script", "01-02", "200 OK", "its figures"},
		[5]string{"revisit", "http://a.test/data\r\nFairshare-Post: script", "01-03", "200 OK", "its figures"})
	get(t, 200, p+"/2021id_/http://a.test/story").says("the article", 1)
	get(t, 200, p+"/20200102000000/http://a.test/story").says("its comments", 1)
	get(t, 200, p+"/2021id_/http://a.test/data").says("its figures", 1)

	var breach error
	if nearest := get(t, 200, p+"/cdx?url=http://a.test/story&closest=2021&sort=closest&limit=1").body; strings.Contains(nearest, "20200102") {
		breach = errors.New("a replay tool is led to the script's data")
	}
	knownbug.Shows(t, "425", breach)
}

func TestAnImportedFileThatWasFetchedInTwoPartsIsServedWhole(t *testing.T) {
	l := open(t)
	p := l.publish("news", api.AccessPublic)
	l.imported("news",
		[5]string{"response", "http://a.test/file", "01-01", "200 OK\r\nContent-Length: 8", "head"},
		[5]string{"response", "http://a.test/file", "01-02", "206 Partial Content\r\nContent-Range: bytes 4-7/8", "tail"})
	var breach error
	if get(t, 200, p+"/20200101000000id_/http://a.test/file").body != "headtail" {
		breach = errors.New("its link gives only the first part")
	}
	knownbug.Shows(t, "424", breach)
}
