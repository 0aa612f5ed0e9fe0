package cli

import (
	"bytes"
	"compress/gzip"
	"context"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/store/seedlist"
)

const (
	seedsUsage = "read more URLs from this `file`, one a line and perhaps gzipped, up to 10 million; - is standard input"

	// maxInlineBytes of seeds leave room in a request for the rest of it.
	maxInlineBytes = 512 << 10
)

// readSeeds checks the seeds among the arguments and in a file, if one is named. It returns
// them as gzipped text, and also one by one if they are few enough for a request.
func readSeeds(args []string, path string) (few []string, text []byte, err error) {
	var packed bytes.Buffer
	packer, _ := gzip.NewWriterLevel(&packed, gzip.BestSpeed) // the level is valid
	count, size := 0, 0
	add := func(url string) {
		fmt.Fprintln(packer, url)
		count, size, few = count+1, size+len(url), append(few, url)
		if count > crawl.MaxInlineSeeds || size > maxInlineBytes {
			few = nil
		}
	}
	for _, arg := range args {
		url, err := parseTypedSeed(arg)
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
	for url, err := range seedlist.Parse(file, parseTypedSeed) {
		if err != nil {
			return nil, nil, usageError("%s: %w", path, err)
		}
		add(url)
	}
	if count == 0 {
		return nil, nil, usageError("give at least one URL, or a file of them with --seeds")
	}
	err = packer.Close()
	return few, packed.Bytes(), err
}

// parseTypedSeed keeps a route, and takes example.org for https://example.org/. A name without a dot or a port is more likely a slip than a host.
func parseTypedSeed(seed string) (string, error) {
	start, _, _ := strings.Cut(seed, "/")
	host, port, hasPort := strings.Cut(start, ":")
	if _, err := strconv.Atoi(port); !strings.ContainsAny(host, " @") && (err == nil || !hasPort && strings.Index(host, ".") > 0) {
		seed = "https://" + seed
	}
	url, err := crawl.ParseSeed(seed)
	_, route := crawl.SplitRoute(seed)
	return url + route, err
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
