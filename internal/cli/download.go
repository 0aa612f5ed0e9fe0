package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harborlight/fairshare/internal/api/client"
)

const outputUsage = "the `file` to write: a .warc.gz, .wacz, .cdxj, .log, .jsonl (the pages' text) or .json (the report), or - for a WARC on standard output (default ID.warc.gz)"

const originalsUsage = "add the records that its revisits refer to, the embeds that it has left to earlier runs, and the crawls that it retries, so that the download stands alone (default: only for a retry)"

const textUsage = "put the pages' text into a .wacz, so that a viewer can search it"

func downloadCommand() *cobra.Command {
	var job crawlJob
	var wait bool
	var originals *bool
	cmd := &cobra.Command{
		Use:               "download ID",
		Short:             "Download all that a crawl has saved so far. A broken download resumes",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: job.completeCrawls,
		RunE: func(cmd *cobra.Command, args []string) error {
			return job.download(cmd.Context(), args[0], wait, originals)
		},
	}
	cmd.Flags().StringVarP(&job.output, "output", "o", "", outputUsage)
	optionalBool(cmd.Flags(), &originals, "originals", originalsUsage)
	cmd.Flags().BoolVar(&job.text, "text", false, textUsage)
	cmd.Flags().BoolVar(&job.skipDamaged, "skip-damaged", false, "of a damaged crawl, download a WARC with all the records that are sound")
	cmd.Flags().BoolVar(&wait, "wait", false, "first wait for the crawl to end, and show its progress")
	job.addFlags(cmd)
	return cmd
}

func (j *crawlJob) download(ctx context.Context, id string, wait bool, originals *bool) error {
	if err := j.checkOutput(); err != nil {
		return err
	}
	c, err := j.connect(patience)
	if err != nil {
		return err
	}
	current, err := c.Crawl(ctx, id) // fail soon, and before making a file
	if err != nil {
		return err
	}
	j.originals = *cmp.Or(originals, new(current.IsRetry() && !j.skipDamaged))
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
	outcome := checkOutcome(current)
	if outcome != nil && (j.holdsEarlierPart(ctx, c, id) || !j.spareOutput(id)) {
		outcome = nil
	}
	saved, err := j.save(ctx, c, id)
	if err != nil {
		return err
	}
	if j.json {
		return cmp.Or(outcome, printJSON(saved))
	}
	return cmp.Or(outcome, saved.announce())
}

// setAside keeps --skip-damaged from replacing an archive, which may be the last whole copy.
func (j *crawlJob) setAside(ctx context.Context, c *client.Client, id string) error {
	if info, err := os.Stat(j.output); err != nil || !info.Mode().IsRegular() || isStdout(j.output) || j.holdsEarlierPart(ctx, c, id) {
		return nil
	}
	aside, err := os.CreateTemp(filepath.Dir(j.output), strings.TrimSuffix(filepath.Base(j.output), ".warc.gz")+".earlier-*.warc.gz")
	if err == nil {
		err = errors.Join(aside.Close(), os.Rename(j.output, aside.Name()))
	}
	if err == nil {
		fmt.Fprintf(os.Stderr, "The earlier %s is now %s, since it may have records that are damaged now.\n", j.output, aside.Name())
	}
	return err
}

// holdsEarlierPart reports whether the output is the beginning of the crawl's WARC, so that replacing it loses nothing.
func (j *crawlJob) holdsEarlierPart(ctx context.Context, c *client.Client, id string) bool {
	info, err := os.Stat(j.output)
	if err != nil || !info.Mode().IsRegular() || isStdout(j.output) || formatOf(j.output) != "warc" {
		return false
	}
	file, err := os.Open(j.output)
	if err != nil {
		return false
	}
	defer file.Close()
	rest := &comparer{file, info.Size()}
	_, _ = c.Download(ctx, client.Download{Crawl: id, Format: "warc", Originals: j.originals, SkipDamaged: j.skipDamaged, To: rest}) // The comparer ends it.
	return rest.unmatched == 0
}

// A comparer takes bytes for as long as they are the next ones of a file.
type comparer struct {
	file      io.Reader
	unmatched int64
}

func (c *comparer) Write(p []byte) (int, error) {
	next := make([]byte, min(int64(len(p)), c.unmatched))
	if _, err := io.ReadFull(c.file, next); err != nil || c.unmatched == 0 || !bytes.HasPrefix(p, next) {
		return 0, io.ErrShortWrite
	}
	c.unmatched -= int64(len(next))
	return len(p), nil
}

// spareOutput is for a crawl that has gone wrong. If that would replace an archive, which may be
// the only copy of a good one, it chooses a name beside that, and returns true.
func (j *crawlJob) spareOutput(id string) bool {
	info, err := os.Stat(j.output)
	format := formatOf(j.output)
	if err != nil || !info.Mode().IsRegular() || info.Size() == 0 || isStdout(j.output) || format != "warc" && format != "wacz" {
		return false
	}
	fmt.Fprintf(os.Stderr, "%s is left as it was, since it may be better than this crawl's archive.\n", j.output)
	ext := filepath.Ext(j.output)
	if strings.HasSuffix(j.output, ".warc.gz") {
		ext = ".warc.gz"
	}
	j.output = strings.TrimSuffix(j.output, ext) + "." + url.PathEscape(id) + ext
	return true
}

// checkOutput rejects an unusable --output before the crawl begins.
func (j *crawlJob) checkOutput() error {
	if isStdout(j.output) && j.json {
		return usageError("--json and --output - both need standard output")
	}
	if j.skipDamaged && (j.originals || formatOf(j.output) != "warc") {
		return usageError("--skip-damaged gives only a .warc.gz, without --originals")
	}
	if j.text && formatOf(j.output) != "wacz" && formatOf(j.output) != "text" {
		return usageError("--text needs an --output that ends in .wacz or .jsonl")
	}
	if strings.EqualFold(filepath.Ext(j.output), ".warc") {
		return usageError("the archive is compressed: name it %s.gz", j.output)
	}
	if info, err := os.Stat(j.output); err == nil && info.IsDir() {
		return usageError("--output %s is a directory; name a file", j.output)
	}
	if formatOf(j.output) == "" {
		return usageError("--output %s: its ending names no format that fairshare writes. Use .warc.gz or .wacz for the archive, .json for the report, "+
			".log for a line about each URL, .jsonl for the pages' text, or .cdxj for the index", j.output)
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
	if isStdout(f.File) {
		return nil
	}
	_, err := fmt.Printf("%s (%s)\n", f.File, size(f.Bytes))
	return err
}

// ending matches how a name ends that promises a format. The end of a date or of a version promises none.
var ending = regexp.MustCompile(`\.\d*[a-z][a-z\d]{0,7}$`)

// formatOf returns "" for a name that promises a format which no download has.
func formatOf(path string) string {
	name := strings.ToLower(filepath.Base(path))
	if strings.HasSuffix(name, ".warc.gz") {
		return "warc"
	}
	switch ext := ending.FindString(name); ext {
	case "":
		return "warc"
	case ".gz": // So x.gz is a WARC, but neither x.csv.gz nor x.json.gz is.
		if !ending.MatchString(strings.TrimSuffix(name, ext)) {
			return "warc"
		}
	case ".wacz", ".cdxj", ".log":
		return ext[1:]
	case ".jsonl":
		return "text"
	case ".json":
		return "report"
	}
	return ""
}

// save downloads a crawl. The file gets its name only when it is whole; until then
// it bears the crawl's id, so that a later run resumes the right download.
func (j *crawlJob) save(ctx context.Context, c *client.Client, id string) (savedFile, error) {
	path := cmp.Or(j.output, url.PathEscape(id)+".warc.gz")
	d := client.Download{Crawl: id, Format: formatOf(path), Originals: j.originals, Text: j.text, SkipDamaged: j.skipDamaged}
	if d.Originals {
		id += "-originals" // or a later run without them would resume it
	}
	if d.SkipDamaged {
		j.output = path
		if err := j.setAside(ctx, c, d.Crawl); err != nil {
			return savedFile{}, err
		}
		id += "-sound"
	}
	n, err := fetchInto(ctx, c, d, path, id)
	return savedFile{path, n}, err
}
