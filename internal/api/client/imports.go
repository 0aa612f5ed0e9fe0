package client

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/harborlight/fairshare/internal/api"
)

func importPath(id string) string { return "/v1/imports/" + url.PathEscape(id) }

// A fileBody is sent as it is. It tells how many of its bytes have been read.
type fileBody struct {
	*io.SectionReader
	progress func(done int64)
	done     int64
}

func (f *fileBody) Read(p []byte) (int, error) {
	n, err := f.SectionReader.Read(p)
	f.done += int64(n)
	f.progress(f.done)
	return n, err
}

// ImportFile uploads a WARC or a WACZ, and returns once that is durable. For a day, a
// repeat with the same key, collection and name returns the same import without taking the whole file.
func (c *Client) ImportFile(ctx context.Context, collection, name, key string, content *io.SectionReader, progress func(done int64)) (made api.Crawl, _ error) {
	path := "/v1/imports?" + url.Values{"collection": {collection}, "name": {name}}.Encode()
	var furthest int64
	err := c.persist(ctx, func(base string) (bool, error) {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		watchdog := time.AfterFunc(2*stallTimeout, func() { cancel(errStalled) })
		defer watchdog.Stop()
		var sent atomic.Int64
		body := &fileBody{SectionReader: io.NewSectionReader(content, 0, content.Size()), progress: func(done int64) {
			watchdog.Reset(2 * stallTimeout)
			sent.Store(done)
			progress(done)
		}}
		resp, err := c.send(ctx, base, request{method: http.MethodPost, path: path, header: http.Header{"Idempotency-Key": {key}}, body: body})
		if err != nil {
			progressed := sent.Load() > furthest
			furthest = max(furthest, sent.Load())
			return progressed, err
		}
		defer resp.Body.Close()
		return false, json.NewDecoder(resp.Body).Decode(&made)
	})
	return made, err
}

// ImportList begins one import of the files of a WASAPI list, however many tries that takes.
func (c *Client) ImportList(ctx context.Context, r api.ImportRequest) (api.Crawl, error) {
	return call[api.Crawl](ctx, c, request{method: http.MethodPost, path: "/v1/imports", header: newKey(), body: r})
}

// ListImports returns all imports, or those of one collection, newest first.
func (c *Client) ListImports(ctx context.Context, collection string) (api.ImportPage, error) {
	all, query := api.ImportPage{Imports: []api.Crawl{}}, url.Values{"limit": {"1000"}, "collection": {collection}}
	for {
		page, err := get[api.ImportPage](ctx, c, "/v1/imports?"+query.Encode())
		all.Imports, all.Damaged = append(all.Imports, page.Imports...), append(all.Damaged, page.Damaged...)
		if err != nil || page.Next == nil {
			return all, err
		}
		query.Set("cursor", *page.Next)
	}
}

// ImportFiles returns all of an import's files.
func (c *Client) ImportFiles(ctx context.Context, id string) (api.ImportFiles, error) {
	all := api.ImportFiles{Files: []api.ImportFile{}}
	for cursor := new(int64); cursor != nil; {
		page, err := get[api.ImportFiles](ctx, c, fmt.Sprintf("%s/files?cursor=%d", importPath(id), *cursor))
		if err != nil {
			return all, err
		}
		all.Files, cursor = append(all.Files, page.Files...), page.Next
	}
	return all, nil
}

// ImportedFile describes the download of one of an import's files.
func ImportedFile(id string, number int64) Download {
	return Download{path: fmt.Sprintf("%s/files/%d", importPath(id), number)}
}

// DeleteImport deletes an import, also while it runs.
func (c *Client) DeleteImport(ctx context.Context, id string) error {
	return c.remove(ctx, importPath(id))
}
