package public

import (
	"cmp"
	"maps"
	"net/http"
	"slices"
	"strings"
)

// proxiedHeadBytes leaves room for the status and for net/http's own fields in the 4 KB that nginx has for a head.
// It answers a longer one with 502, and takes the coordinator for dead.
const proxiedHeadBytes = 3800

// fitHead drops what a reader can best do without: the longest of the site's renamed fields, or the last of Memento's links.
func fitHead(header http.Header) {
	sizeOf := func(name string) (bytes int) {
		for _, value := range header[name] {
			bytes += len(name) + len(": \r\n") + len(value)
		}
		return bytes
	}
	excess := -proxiedHeadBytes
	for name := range header {
		excess += sizeOf(name)
	}
	for excess > 0 {
		spare := slices.DeleteFunc(slices.Collect(maps.Keys(header)), func(name string) bool {
			return name != "Link" && name != "X-Proxy-Set-Cookie" && !strings.HasPrefix(name, "X-Archive-Orig-")
		})
		if len(spare) == 0 {
			return
		}
		longest := slices.MaxFunc(spare, func(a, b string) int { return cmp.Or(sizeOf(a)-sizeOf(b), strings.Compare(a, b)) })
		excess -= sizeOf(longest)
		if last := strings.LastIndex(header.Get("Link"), ", <"); longest == "Link" && last > 0 {
			header.Set("Link", header.Get("Link")[:last])
		} else {
			delete(header, longest)
		}
		excess += sizeOf(longest)
	}
}
