package renderer

import (
	"io"
	"net/http"
	"strings"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/weburl"
	"github.com/harborlight/fairshare/internal/web/fetch"
)

// followLinked reports whether the document of a linked route is a page. If it redirects, the route goes on to the target, as in a browser.
func (j *task) followLinked(document record) (isPage bool, _ error) {
	response, err := document.response()
	if err != nil {
		return false, err
	}
	saved, err := io.ReadAll(io.LimitReader(response, http.DefaultMaxHeaderBytes))
	status, header, _ := fetch.ParseSaved(saved, 0)
	if err != nil || status/100 != 3 {
		return err == nil && status/100 == 2 && strings.Contains(strings.ToLower(header.Get("Content-Type")), "html"), err
	}
	_, route := crawl.SplitRoute(j.page.Url)
	if target, err := weburl.Resolve(j.from.URL, header.Get("Location")); err == nil && j.inScope(target, crawl.HopRedirect) {
		j.LinkedRoutes = append(j.LinkedRoutes, target+route)
	}
	return false, nil
}
