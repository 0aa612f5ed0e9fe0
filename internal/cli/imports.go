package cli

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/crawl"
)

// parallelUploads is half of what a coordinator takes from one tenant.
const parallelUploads = 2

type importJob struct {
	remote
	request api.ImportRequest
	detach  bool
}

func importCommand() *cobra.Command {
	var job importJob
	cmd := &cobra.Command{
		Use: "import FILE... --collection NAME", Short: "Import WARC, ARC and WACZ files, or those of a WASAPI list", Args: cobra.MinimumNArgs(1),
		Long: `Import WARC, ARC and WACZ files into a collection. They are kept byte for byte.
They may be packed with gzip, zstd, bzip2, xz, tar or ZIP.

Each file is an import of its own. If the command is repeated within a day, it passes over the files that have arrived.
A URL is that of a WASAPI list, whose files the workers fetch, apart from those that earlier imports of it have brought to the collection.
FAIRSHARE_WASAPI_USER may hold its USER:PASSWORD.`,
		Example: "  fairshare import *.warc.gz --collection state-news\n  fairshare import 'https://example.org/wasapi/v1/webdata?collection=7' --collection state-news",
		RunE:    func(cmd *cobra.Command, args []string) error { return job.run(cmd.Context(), args) },
	}
	job.addFlags(cmd)
	cmd.Flags().StringVar(&job.request.Collection, "collection", "", "the `name` of the collection")
	cmd.Flags().IntVar(&job.request.Parts, "parts", 1, "divide a list among so many imports, each with a worker and a connection")
	cmd.Flags().Var(optionalMillis(&job.request.DelayMS), "delay", "the rest between two requests for a list's files (default 1s)")
	cmd.Flags().BoolVar(&job.detach, "detach", false, "do not wait for the files to be indexed")
	required(cmd, "collection")

	list := &cobra.Command{Use: "list", Short: "List imports", Args: cobra.NoArgs}
	collection := list.Flags().String("collection", "", "only those of the collection with this `name`")
	files := &cobra.Command{Use: "files IMPORT", Short: "List an import's files, and what became of each", Args: cobra.ExactArgs(1)}
	remove := &cobra.Command{Use: "delete IMPORT", Short: "Delete an import, with its files and captures", Args: cobra.ExactArgs(1)}
	cmd.AddCommand(
		withCall(list, func(ctx context.Context, c *client.Client, _ []string) (api.ImportPage, error) {
			return c.ListImports(ctx, *collection)
		}, showImports),
		withCall(files, func(ctx context.Context, c *client.Client, args []string) (api.ImportFiles, error) {
			return c.ImportFiles(ctx, args[0])
		}, showImportFiles),
		importDownloadCommand(), removing(remove, (*client.Client).DeleteImport, "%s is deleted"))
	return cmd
}

func (j *importJob) run(ctx context.Context, sources []string) error {
	if j.request.Parts < 1 || j.request.Parts > crawl.MaxListImports {
		return usageError("--parts must be from 1 to %d", crawl.MaxListImports)
	}
	c, err := j.connect(followTimeout)
	if err != nil {
		return err
	}
	made, outcome := j.submit(ctx, c, sources)
	for i := 0; i < len(made) && !j.detach; i++ {
		meter := newMeter(os.Stderr)
		last, err := c.Await(ctx, made[i].ID, meter.showCrawl)
		if meter.clear(); err != nil {
			return err
		}
		if made[i] = last; last.Files.Known > 0 {
			fmt.Fprintf(os.Stderr, "%s passed over what earlier imports have of %s. Keep those imports.\n", last.ID, plural(last.Files.Known, "file"))
		}
		if printWarnings(os.Stderr, last.Warnings); last.State != crawl.Finished {
			outcome = cmp.Or[error](outcome, &failure{fmt.Errorf("the import %s is %s", last.ID, stateOf(last)), exitIncomplete, printable(last.LimitedBy)})
		} else if len(last.Warnings) > 0 {
			outcome = cmp.Or[error](outcome, &failure{errors.New("not every file could be imported whole"), exitIncomplete, "'fairshare import files IMPORT' says what became of each."})
		}
	}
	if len(made) == 0 {
		return outcome
	} else if err := noteWithheld(ctx, c, made); err != nil {
		return err
	}
	return cmp.Or(printResult(&j.remote, api.ImportPage{Imports: made}, showImports), outcome)
}

// noteWithheld reads each import of several again, since the parts of a list are withheld or shown together once the last has ended.
func noteWithheld(ctx context.Context, c *client.Client, made []api.Crawl) (err error) {
	for i := range made {
		if made[i].Import.Parts > 1 {
			if made[i], err = c.Crawl(ctx, made[i].ID); err != nil {
				return err
			}
		}
		if made[i].Withheld {
			fmt.Fprintf(os.Stderr, "%s is withheld from the public, since it may have pages of a signed-in crawl. An admin can run 'fairshare release %[1]s'.\n", made[i].ID)
		}
	}
	return nil
}

// submit goes on after a file that cannot be read, but not after the cluster has refused one.
func (j *importJob) submit(ctx context.Context, c *client.Client, sources []string) ([]api.Crawl, error) {
	made, unread := make([][]api.Crawl, len(sources)), make([]error, len(sources))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(parallelUploads)
	var mu sync.Mutex
	meter := newMeter(os.Stderr)
	defer func() { mu.Lock(); meter.clear(); mu.Unlock() }()
	for i, source := range sources {
		group.Go(func() (err error) {
			if strings.HasPrefix(source, "http://") || strings.HasPrefix(source, "https://") {
				made[i], err = j.submitList(ctx, c, source)
				return err
			}
			file, info, err := openArchive(source)
			if unread[i] = err; err != nil {
				return nil
			}
			defer file.Close()
			one, err := j.upload(ctx, c, file, info, func(done int64) {
				mu.Lock()
				defer mu.Unlock()
				meter.show(gauge{int64(i), int64(len(sources)), fmt.Sprintf("sending %s: %s of %s", printable(info.Name()), size(done), size(info.Size()))})
			})
			if err != nil {
				return fmt.Errorf("%s: %w", source, err)
			}
			made[i] = []api.Crawl{one}
			return nil
		})
	}
	err := group.Wait()
	return slices.Concat(made...), cmp.Or(err, errors.Join(unread...))
}

func openArchive(path string) (*os.File, os.FileInfo, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, nil, err
	} else if !info.Mode().IsRegular() || info.Size() == 0 {
		return nil, nil, fmt.Errorf("%s is empty, or no ordinary file", path)
	}
	file, err := os.Open(path)
	return file, info, err
}

func (j *importJob) upload(ctx context.Context, c *client.Client, file *os.File, info os.FileInfo, progress func(done int64)) (api.Crawl, error) {
	digest, content := sha256.New(), io.NewSectionReader(file, 0, info.Size())
	for done := int64(0); done < info.Size(); done += 16 << 20 {
		if _, err := io.CopyN(digest, content, min(16<<20, info.Size()-done)); err != nil || ctx.Err() != nil {
			return api.Crawl{}, cmp.Or(err, ctx.Err())
		}
	}
	key := fmt.Sprintf("%x", digest.Sum(nil))
	name := clip(printable(strings.ToValidUTF8(info.Name(), "?")), 240)
	for left := 0; ; left++ { // Each import of the file that has been deleted or cancelled, or has left the collection, has used up a key.
		made, err := c.ImportFile(ctx, j.request.Collection, name, fmt.Sprint(key, "-", left), content, progress)
		deleted := client.StatusOf(err) == http.StatusNotFound && strings.Contains(err.Error(), "Idempotency-Key")
		if spent := err == nil && (made.Collection != j.request.Collection || made.State == crawl.Cancelled); !deleted && !spent {
			return made, err
		}
	}
}

func (j *importJob) submitList(ctx context.Context, c *client.Client, url string) (made []api.Crawl, _ error) {
	r := j.request
	if user := os.Getenv("FAIRSHARE_WASAPI_USER"); user != "" {
		r.Headers = crawl.Headers{"Authorization": "Basic " + base64.StdEncoding.EncodeToString([]byte(user))}
	}
	for r.WASAPI, r.Part = url, 1; r.Part <= r.Parts; r.Part++ {
		one, err := c.ImportList(ctx, r)
		if err != nil {
			return made, err
		}
		made = append(made, one)
	}
	return made, nil
}

func importDownloadCommand() *cobra.Command {
	var r remote
	cmd := &cobra.Command{Use: "download IMPORT -o FILE", Short: "Download an imported file, byte for byte as it came", Args: cobra.ExactArgs(1)}
	r.addFlags(cmd)
	number := cmd.Flags().Int64("file", 0, "its `number` among the import's files")
	output := cmd.Flags().StringP("output", "o", "", "the `file` to write, or - for standard output")
	required(cmd, "output")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := r.connect(followTimeout)
		if err != nil {
			return err
		}
		_, err = fetchInto(cmd.Context(), c, client.ImportedFile(args[0], *number), *output, fmt.Sprint(args[0], "-", *number))
		return err
	}
	return cmd
}

func importCounts(c api.Crawl) string {
	return fmt.Sprintf("%s of %s, %s, %s", humanize.Comma(c.Files.Done), plural(c.Files.Total, "file"), plural(c.Progress.Saved, "capture"), size(c.Files.Bytes))
}

func showImports(w io.Writer, page api.ImportPage) {
	row(w, "ID", "COLLECTION", "STATE", "PROGRESS", "WARNINGS", "NAME")
	for _, c := range page.Imports {
		row(w, c.ID, cmp.Or(c.Collection, "-"), stateOf(c), counts(c), len(c.Warnings), clip(title(c), 60))
	}
	for _, id := range page.Damaged {
		fmt.Fprintf(w, "The record of %s is damaged. Tell the operator.\n", id)
	}
}

func showImportFiles(w io.Writer, list api.ImportFiles) {
	row(w, "FILE", "STATE", "SIZE", "CAPTURES", "NAME", "PROBLEM")
	for _, f := range list.Files {
		row(w, f.Number, f.State, size(f.Bytes), humanize.Comma(f.Captures), f.Name, f.Problem)
	}
}
