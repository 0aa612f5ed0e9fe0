package cli

import (
	"bytes"
	"compress/gzip"
	"context"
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

// readSeeds checks the seeds among the arguments and in a file, if one is named. It returns
// them as gzipped text, and also one by one if they are few enough for a request.
func readSeeds(args []string, path string) (few []string, text []byte, err error) {
	var packed bytes.Buffer
	packer, _ := gzip.NewWriterLevel(&packed, gzip.BestSpeed) // the level is valid
	var found api.SeedPreview
	add := func(seed string) {
		fmt.Fprint(packer, seedfile.Line(seed))
		found.Add(seed)
	}
	for _, arg := range args {
		url, err := crawl.SpellSeed(arg)
		if err != nil {
			return nil, nil, usageError("%w", err)
		}
		add(url)
	}
	file, err := openSeeds(path)
	if err != nil {
		return nil, nil, usageError("%w", err)
	}
	defer file.Close()
	reader := seedfile.NewReader(file)
	for url, err := range reader.Seeds() {
		if err != nil {
			return nil, nil, usageError("%s: %w", path, err)
		}
		add(url)
	}
	for _, note := range reader.Notes() {
		fmt.Fprintf(os.Stderr, "%s: %s\n", path, note)
	}
	if found.Count == 0 {
		return nil, nil, usageError("give at least one URL, or a file of them with --seeds")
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
	var file string
	cmd := &cobra.Command{Use: "add-seeds ID URL...", Short: "Add seeds to a crawl that has not ended", Args: cobra.MinimumNArgs(1)}
	cmd.Flags().StringVar(&file, "seeds", "", seedsUsage)
	return withCall(cmd, func(ctx context.Context, c *client.Client, args []string) (api.Crawl, error) {
		_, text, err := readSeeds(args[1:], file)
		if err != nil {
			return api.Crawl{}, err
		}
		return c.AddSeeds(ctx, args[0], text)
	}, showCrawl)
}
