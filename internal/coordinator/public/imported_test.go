package public_test

import (
	"testing"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/crawl"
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
	get(t, 200, p+"/"+exactIn(t, p+"/timemap/link/http://a.test/story")[1]+"/http://a.test/story").says("its comments", 1)
	get(t, 200, p+"/2021id_/http://a.test/data").says("its figures", 1)
}

func TestAnImportWarnsOfAFileInPartsAndAWholeCaptureTakesItsPlace(t *testing.T) {
	l := open(t)
	p := l.publish("news", api.AccessPublic)
	const file = frontPage + "file"
	done := l.imported("news",
		[5]string{"response", file, "01-01", "200 OK\r\nContent-Length: 8", "head"},
		[5]string{"response", file, "01-02", "206 Partial Content\r\nContent-Range: bytes 4-7/8", "tail"},
		[5]string{"response", file + "2", "01-02", "206 Partial Content\r\nContent-Range: bytes 0-2/3", "all"},
		[5]string{"response", file + "3", "01-02", "200 OK\r\nContent-Encoding: gzip\r\nContent-Length: 22", "{}"})
	if w := done.Warnings; len(w) != 1 || w[0].Code != crawl.WarnFileInParts || w[0].Count != 2 || w[0].Example != file {
		t.Errorf("the import warns %+v", w)
	}
	get(t, 200, l.cluster.URL+"/v1/crawls/"+done.ID+"/log", "Authorization", "Bearer "+l.token).says("truncated:part", 2)

	l.save("news", file) // as the warning advises
	get(t, 200, p+"/20200101000000id_/"+file).says("The page /file", 1)
	get(t, 200, p+"/20200102000000id_/"+file).says("The page /file", 1)
	get(t, 200, p+"/"+exactIn(t, p+"/cdx?url="+file)[0]+"id_/"+file).says("head", 1)
}
