package cli

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/seedfile"
)

const seedsUsage = "read more URLs from this `file`: a list or a table, perhaps gzipped, of up to 50 million; - is standard input"

// A seedsFile is what the flags say about a file of seeds.
type seedsFile struct {
	path   string
	format seedfile.Format
}

func (f *seedsFile) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.path, "seeds", "", seedsUsage)
	cmd.Flags().Func("seeds-format", "the `format` of a file that reads both ways: list if its commas, semicolons and bars belong to the URLs, or table", func(text string) error {
		if f.format = seedfile.Format(text); f.format != seedfile.List && f.format != seedfile.Table {
			return errors.New("expected list or table")
		}
		return nil
	})
	choices(cmd, "seeds-format", string(seedfile.List), string(seedfile.Table))
}

// each checks the seeds among the arguments and then in the file, if one is named, and passes them on.
func (f seedsFile) each(args []string, add func(seed string)) error {
	count := len(args)
	for _, arg := range args {
		url, err := crawl.SpellSeed(arg)
		if err != nil {
			return usageError("%w", err)
		}
		add(url)
	}
	file, err := openSeeds(f.path)
	if err != nil {
		return usageError("%w", err)
	}
	defer file.Close()
	reader := seedfile.NewReader(f.format.Mark(file))
	for url, err := range reader.Seeds() {
		if err != nil {
			return usageError("%s: %w", f.path, err)
		}
		add(url)
		count++
	}
	for _, note := range reader.Notes() {
		fmt.Fprintf(os.Stderr, "%s: %s\n", f.path, note)
	}
	if count == 0 {
		return usageError("give at least one URL, or a file of them with --seeds")
	}
	return nil
}

// read returns the seeds as gzipped text, and also one by one if they are few enough for a request.
func (f seedsFile) read(args []string) (few []string, text []byte, err error) {
	var packed bytes.Buffer
	packer, _ := gzip.NewWriterLevel(&packed, gzip.BestSpeed) // the level is valid
	var found api.SeedPreview
	err = f.each(args, func(seed string) {
		fmt.Fprint(packer, seedfile.Line(seed))
		found.Add(seed)
	})
	if err != nil {
		return nil, nil, err
	}
	if int64(len(found.Seeds)) == found.Count {
		few = found.Seeds
	}
	err = packer.Close()
	return few, packed.Bytes(), err
}

func openSeeds(path string) (io.ReadCloser, error) {
	switch path {
	case "":
		return io.NopCloser(strings.NewReader("")), nil
	case "-":
		return os.Stdin, nil
	}
	return os.Open(path)
}

func addSeedsCommand() *cobra.Command {
	var file seedsFile
	cmd := &cobra.Command{Use: "add-seeds ID URL...", Short: "Add seeds to a crawl that has not ended", Args: cobra.MinimumNArgs(1)}
	file.addFlags(cmd)
	return withCall(cmd, func(ctx context.Context, c *client.Client, args []string) (api.Crawl, error) {
		_, text, err := file.read(args[1:])
		if err != nil {
			return api.Crawl{}, err
		}
		return c.AddSeeds(ctx, args[0], text)
	}, showCrawl)
}
