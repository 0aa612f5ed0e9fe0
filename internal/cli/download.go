package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harborlight/fairshare/internal/api/client"
)

const outputUsage = "the `file` to write: a .warc.gz, .wacz, .cdxj, .log or .json (the report), or - for a WARC on standard output (default ID.warc.gz)"

const originalsUsage = "add to a deduplicated crawl's download the records that its revisits refer to, so that it stands alone"

func downloadCommand() *cobra.Command {
	var job crawlJob
	var wait bool
	cmd := &cobra.Command{
		Use:               "download ID",
		Short:             "Download all that a crawl has saved so far. A broken download resumes",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: job.completeCrawls,
		RunE: func(cmd *cobra.Command, args []string) error {
			return job.download(cmd.Context(), args[0], wait)
		},
	}
	cmd.Flags().StringVarP(&job.output, "output", "o", "", outputUsage)
	cmd.Flags().BoolVar(&job.originals, "originals", false, originalsUsage)
	cmd.Flags().BoolVar(&wait, "wait", false, "first wait for the crawl to end, and show its progress")
	job.addFlags(cmd)
	return cmd
}

func (j *crawlJob) download(ctx context.Context, id string, wait bool) error {
	if err := j.checkOutput(); err != nil {
		return err
	}
	c, err := j.connect(patience)
	if err != nil {
		return err
	}
	if _, err := c.Crawl(ctx, id); err != nil { // fail soon, and before making a file
		return err
	}
	c, err = j.connect(followTimeout)
	if err != nil {
		return err
	}
	if wait {
		last, err := follow(ctx, c, id)
		if err != nil {
			return err
		}
		return j.deliver(ctx, c, last)
	}
	saved, err := j.save(ctx, c, id)
	if err != nil {
		return err
	}
	if j.json {
		return printJSON(saved)
	}
	return saved.announce()
}

// checkOutput rejects an unusable --output before the crawl begins.
func (j *crawlJob) checkOutput() error {
	if j.output == "-" && j.json {
		return usageError("--json and --output - both need standard output")
	}
	if strings.HasSuffix(j.output, ".warc") {
		return usageError("the archive is compressed: name it %s.gz", j.output)
	}
	if info, err := os.Stat(j.output); err == nil && info.IsDir() {
		return usageError("--output %s is a directory; name a file", j.output)
	}
	if _, err := os.Stat(filepath.Dir(j.output)); err != nil {
		return usageError("--output: %w", err)
	}
	return nil
}

type savedFile struct {
	File  string `json:"file"`
	Bytes int64  `json:"file_bytes"`
}

func (f savedFile) announce() error {
	if f.File == "-" {
		return nil
	}
	_, err := fmt.Printf("%s (%s)\n", f.File, size(f.Bytes))
	return err
}

func formatOf(path string) string {
	switch ext := filepath.Ext(path); ext {
	case ".wacz", ".cdxj", ".log":
		return ext[1:]
	case ".json":
		return "report"
	}
	return "warc"
}

// save downloads a crawl. The file gets its name only when it is whole; until then
// it bears the crawl's id, so that a later run resumes the right download.
func (j *crawlJob) save(ctx context.Context, c *client.Client, id string) (savedFile, error) {
	path := cmp.Or(j.output, url.PathEscape(id)+".warc.gz")
	meter := newMeter(os.Stderr)
	defer meter.clear()
	d := client.Download{Crawl: id, Format: formatOf(path), Originals: j.originals, Progress: meter.showDownload, Preparing: meter.showPreparation}

	if d.Originals {
		id += "-originals" // or a later run without them would resume it
	}
	file, whole, err := openOutput(path, id)
	if err != nil {
		return savedFile{}, err
	}
	defer file.Close()
	d.To = file
	if whole == nil {
		n, err := c.Download(ctx, d)
		return savedFile{path, n}, err
	}
	if d.Format == "warc" && !d.Originals {
		d.Offset, err = file.Seek(0, io.SeekEnd)
	} else {
		err = file.Truncate(0)
	}
	if err != nil {
		return savedFile{}, err
	}
	n, err := c.Download(ctx, d)
	if err != nil {
		if n == 0 {
			err = errors.Join(err, os.Remove(file.Name()))
		}
		return savedFile{}, err
	}
	return savedFile{path, n}, whole()
}

// openOutput returns where to write, and for an ordinary file the step that gives
// it its name. A pipe or a device is written in place: renaming would replace it.
func openOutput(path, id string) (file *os.File, whole func() error, err error) {
	if path == "-" {
		return os.Stdout, nil, nil
	}
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		return file, nil, err
	}
	file, err = os.OpenFile(path+"."+url.PathEscape(id)+".part", os.O_WRONLY|os.O_CREATE, 0o666)
	return file, func() error {
		if err := file.Sync(); err != nil {
			return err
		}
		return os.Rename(file.Name(), path)
	}, err
}
