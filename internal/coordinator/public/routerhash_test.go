package public_test

import (
	"testing"

	"github.com/harborlight/fairshare/internal/api"
)

func TestARoutesDataIsFoundUnderAnotherHashUnlessTheHashMatters(t *testing.T) {
	l := open(t)
	p := l.publish("art", api.AccessPublic)
	var records [][5]string
	for path, body := range map[string]string{
		"/a/index.txt?_rsc=1wX-q": "all of a", "/a/index.txt?_rsc=zz": "all of a", "/b?page=2&_rsc=k3": "second of b", "/c?_rsc=k1": "outline of c", "/c?_rsc=k2": "all of c",
	} {
		records = append(records, [5]string{"response", "http://a.test" + path, "01-01", "200 OK", body})
	}
	l.imported("art", records...)
	viewer := asViewer(t, p)
	viewer(200, "/a/index.txt?_rsc=other").says("all of a", 1)
	viewer(200, "/b?page=2&_rsc=other").says("second of b", 1)
	viewer(200, "/c?_rsc=k1").says("outline of c", 1)
	for _, path := range []string{"/c?_rsc=other", "/b?page=3&_rsc=other", "/A/index.txt?_rsc=other", "/a/index.txt"} {
		viewer(404, path)
	}
	must(l.CreateBlock(t.Context(), api.BlockRequest{URL: "http://a.test/b?page=2&_rsc=k3"}))
	viewer(451, "/b?page=2&_rsc=other")
}
