package load

import (
	"archive/zip"
	"bytes"
	"context"
	"crypto/sha1"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/harborlight/fairshare/lab/internal/wait"
	"github.com/harborlight/fairshare/lab/record"
	"github.com/harborlight/fairshare/lab/workload"
)

// readOutputs reads an ended crawl in the other ways that archivists do. Each way yields a WARC.
func (c *crawl) readOutputs(ctx context.Context) {
	ways := map[string]func(context.Context) ([]byte, error){}
	last := c.last()
	if !last.Ended() || last.Saved >= mostPages {
		return
	}
	if c.Base != "" {
		ways[record.WithOriginals] = c.readWithOriginals
	}
	if rand.Float64() < c.driver.Workload.Watch.Outputs {
		ways["WACZ"], ways["CDXJ"], ways["WASAPI"] = c.readWACZ, c.readByIndex, c.readSealed
	}
	c.Outputs = map[string]*record.Archive{}
	for name, read := range ways {
		c.readOutput(ctx, name, read)
	}
}

func (c *crawl) readOutput(ctx context.Context, name string, read func(context.Context) ([]byte, error)) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	warc, err := read(ctx)
	if c.Outputs[name] = digestArchive(bytes.NewReader(warc), c.Plan.Site.Graph()); err != nil {
		c.Outputs[name].Flaws = []string{err.Error()}
	}
}

func (c *crawl) readWithOriginals(ctx context.Context) ([]byte, error) {
	return c.output(ctx, "/warc?originals=true")
}

func (c *crawl) output(ctx context.Context, suffix string) ([]byte, error) {
	return c.fetch(ctx, "/v1/crawls/"+c.ID+suffix)
}

// fetch makes one attempt, since the cluster is healthy by now.
func (c *crawl) fetch(ctx context.Context, path string) ([]byte, error) {
	d := c.driver
	response, err := d.open(ctx, d.others, d.pick(), request{method: http.MethodGet, path: path, token: c.token})
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != 200 {
		return nil, fmt.Errorf("%s answered %d: %.300s", path, response.StatusCode, body)
	}
	return body, err
}

func (c *crawl) readWACZ(ctx context.Context) (warc []byte, err error) {
	suffix := "/wacz"
	if c.Plan.How == workload.Retry { // or it has the pages of the crawl that it retries too
		suffix += "?originals=false"
	}
	data, err := c.output(ctx, suffix)
	if err != nil {
		return nil, err
	}
	wacz, err := zip.NewReader(bytes.NewReader(data), int64(len(data)))
	if err != nil {
		return nil, err
	}
	for _, file := range wacz.File {
		member, err := file.Open()
		if err == nil {
			data, err = io.ReadAll(member) // which verifies its checksum
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", file.Name, err)
		}
		if strings.HasPrefix(file.Name, "archive/") {
			warc = append(warc, data...)
		}
	}
	return warc, nil
}

// readByIndex cuts out of the WARC each record that the index names, as a replay tool would.
func (c *crawl) readByIndex(ctx context.Context) (records []byte, err error) {
	index, err := c.output(ctx, "/cdxj")
	if err != nil {
		return nil, err
	}
	warc, err := c.output(ctx, "/warc")
	if err != nil {
		return nil, err
	}
	site := c.Plan.Site.Graph()
	for line := range bytes.Lines(index) {
		var entry struct {
			URL    string
			Offset int `json:",string"`
			Length int `json:",string"`
		}
		_, fields, _ := bytes.Cut(line, []byte(" {"))
		if err := json.Unmarshal(append([]byte("{"), fields...), &entry); err != nil || entry.Offset+entry.Length > len(warc) {
			return nil, fmt.Errorf("has the line %s", line)
		}
		member := warc[entry.Offset:][:entry.Length]
		if pages := digestArchive(bytes.NewReader(member), site).Pages; len(pages) > 0 && pages[0].Ref != site.Locate(entry.URL) {
			return nil, fmt.Errorf("has a line that leads to another URL: %s", line)
		}
		records = append(records, member...)
	}
	return records, nil
}

// readSealed collects the crawl's files through WASAPI. They are due soon after it has ended.
func (c *crawl) readSealed(ctx context.Context) (warc []byte, err error) {
	for {
		var list struct {
			Files []struct {
				Checksums struct{ SHA1 string }
				Locations []string
			}
		}
		data, err := c.fetch(ctx, "/wasapi/v1/webdata?page_size=1000&crawl="+c.ID)
		if err != nil {
			return nil, err
		}
		if err := json.Unmarshal(data, &list); err != nil {
			return nil, err
		}
		warc = nil
		for _, file := range list.Files {
			location, err := url.Parse(file.Locations[0])
			if err == nil {
				data, err = c.fetch(ctx, location.RequestURI())
			}
			if err != nil || fmt.Sprintf("%x", sha1.Sum(data)) != file.Checksums.SHA1 {
				return nil, fmt.Errorf("%s does not have its checksum (%v)", file.Locations[0], err)
			}
			warc = append(warc, data...)
		}
		if pages := digestArchive(bytes.NewReader(warc), c.Plan.Site.Graph()).Pages; int64(len(pages)) >= c.last().Saved || !wait.Sleep(ctx, time.Second) {
			return warc, nil
		}
	}
}
