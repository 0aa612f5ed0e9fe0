package client

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/harborlight/fairshare/internal/api"
)

// tableTime is how long a coordinator may work on a table of sites.
const tableTime = 5 * time.Minute

func sitesPath(collection string) string    { return collectionPath(collection) + "/sites" }
func sitePath(collection, id string) string { return sitesPath(collection) + "/" + url.PathEscape(id) }

// AddSite adds one site, however many tries that takes.
func (c *Client) AddSite(ctx context.Context, collection string, r api.SiteRequest) (api.Site, error) {
	return call[api.Site](ctx, c, request{method: http.MethodPost, path: sitesPath(collection), header: newKey(), body: r})
}

// Site returns a site, and what became of its last crawl.
func (c *Client) Site(ctx context.Context, collection, id string) (api.Site, error) {
	return get[api.Site](ctx, c, sitePath(collection, id))
}

// Sites returns a page of a collection's sites.
func (c *Client) Sites(ctx context.Context, collection string, q api.SiteQuery) (api.SitePage, error) {
	query := given(map[string]string{"q": q.Words, "url": q.URL, "cursor": q.Cursor})
	if q.Limit != 0 {
		query.Set("limit", strconv.Itoa(q.Limit))
	}
	return get[api.SitePage](ctx, c, sitesPath(collection)+"?"+query.Encode())
}

// UpdateSite changes a site.
func (c *Client) UpdateSite(ctx context.Context, collection, id string, patch api.SitePatch) (api.Site, error) {
	return call[api.Site](ctx, c, request{method: http.MethodPatch, path: sitePath(collection, id), header: newKey(), body: patch})
}

// RemoveSite removes a site, but none of its crawls.
func (c *Client) RemoveSite(ctx context.Context, collection, id string) error {
	return c.remove(ctx, sitePath(collection, id))
}

// CrawlSite makes one crawl of a site now, however many tries that takes.
func (c *Client) CrawlSite(ctx context.Context, collection, id string) (api.Crawl, error) {
	return call[api.Crawl](ctx, c, request{method: http.MethodPost, path: sitePath(collection, id) + "/crawl", header: newKey()})
}

// ImportSites sends a table. It asks one coordinator at a time, since two imports at once would get in each other's way.
func (c *Client) ImportSites(ctx context.Context, collection string, q api.SiteImportQuery, table []byte) (api.SiteImport, error) {
	query := given(map[string]string{"preview": strconv.FormatBool(q.Preview), "others": q.Others})
	return callFrom[api.SiteImport](ctx, c, c.responsive(ctx), request{
		method: http.MethodPut, path: sitesPath(collection) + "?" + query.Encode(), header: newKey(), body: seedText(table), extraTime: tableTime,
	})
}

// ExportSites returns all of a collection's sites as a table.
func (c *Client) ExportSites(ctx context.Context, collection string) (table []byte, _ error) {
	err := c.persistFrom(ctx, c.responsive(ctx), func(base string) (bool, error) {
		ctx, cancel := context.WithTimeout(ctx, tableTime)
		defer cancel()
		resp, err := c.send(ctx, base, request{method: http.MethodGet, path: sitesPath(collection) + "?format=csv"})
		if err != nil {
			return false, err
		}
		defer resp.Body.Close()
		table, err = io.ReadAll(resp.Body)
		return false, err
	})
	return table, err
}
