package public

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/harborlight/fairshare/internal/archive/cdx"
	"github.com/harborlight/fairshare/internal/archive/collection"
	"github.com/harborlight/fairshare/internal/archive/export"
)

// placesFor allows for URLs of the greatest length, unless the request names one.
func placesFor(l link, target *url.URL) int64 {
	switch l.view {
	case lines:
		asked, lineBytes := parametersOf(target), 16<<10
		if url := asked.Get("url"); cmp.Or(asked.Get("matchType"), "exact") == "exact" && !strings.Contains(url, "*") {
			lineBytes = 800 + 4*len(url)
		}
		if asked.Has("collapse") { // The limit then says nothing of how many lines are held.
			asked.Del("limit")
		}
		return int64(1 + min(min(max(cmp.Or(limitOf(asked), 1000), 0), 1<<20)*lineBytes, 3*cdx.MaxBytes)>>20)
	case hits, hitsPage, changeList, changesPage, diffData, diffPage:
		return 32
	case front, dates:
		return 4
	}
	return 1
}

func parametersOf(target *url.URL) url.Values {
	return (&url.URL{RawQuery: cdx.WithRequest(target.RawQuery)}).Query()
}

func limitOf(query url.Values) int {
	limit, _ := strconv.Atoi(query.Get("limit"))
	return limit
}

// serveLines is pywb's CDX server. Its lines name no file, so pywb asks for each capture by its time and URL.
func (r *request) serveLines() error {
	asked := parametersOf(r.URL)
	params := cdx.Params{
		URL: asked.Get("url"), Match: asked.Get("matchType"), From: asked.Get("from"), To: asked.Get("to"), Closest: asked.Get("closest"),
		Sort: asked.Get("sort"), Filters: asked["filter"], Collapse: asked.Get("collapse"), Fields: asked.Get("fl"), Output: asked.Get("output"), Limit: limitOf(asked),
	}
	choices := map[string][]string{
		"matchType": {"", "exact", "prefix", "host", "domain"}, "sort": {"", "closest", "reverse"}, "output": {"", "cdxj", "json"},
		"url": nil, "from": nil, "to": nil, "closest": nil, "filter": nil, "collapse": nil, "fl": nil, "limit": nil,
	}
	for name, values := range asked {
		if allowed, known := choices[name]; !known || len(values) > 16 || allowed != nil && !slices.Contains(allowed, values[0]) || name == "limit" && params.Limit < 1 || name == "collapse" && len(values) > 1 {
			return badRequest(fmt.Sprintf("This index does not take %.40s=%.40s.", name, values[0]))
		}
	}
	query, err := params.Query()
	if err != nil {
		return badRequest(err.Error())
	}
	r.reply.Header().Set("Content-Type", cmp.Or(map[string]string{"json": "text/x-ndjson"}[params.Output], "text/x-cdxj"))
	r.reply.Header().Set("X-Content-Type-Options", "nosniff")
	for rest := &query; rest != nil && err == nil; {
		rest, err = r.servePart(*rest)
	}
	return err
}

func (r *request) servePart(query cdx.Query) (*cdx.Query, error) {
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	text, rest, err := r.captures.Lookup(ctx, query, r.isListed, func(c *collection.Capture) string {
		resolved := c.Entry
		resolved.Original, resolved.Kind = "", ""
		return export.CDXJLine(c.Key, &resolved, "")
	})
	if err == nil {
		_, err = r.reply.Write(text)
	}
	return rest, err
}
