package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/client"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/local"
	"github.com/harborlight/fairshare/internal/worker"
)

// crawlJob is one run of the crawl command, or of download, which is its second half.
type crawlJob struct {
	remote
	request   api.CrawlRequest
	seedsFile string
	output    string
	detach    bool
	worker    worker.Config // of the embedded cluster
}

func crawlCommand() *cobra.Command {
	var job crawlJob
	cmd := &cobra.Command{
		Use:   "crawl URL...",
		Short: "Submit a crawl, show its progress, and download it",
		Long: `Submit a crawl, show its progress, and download it.

It runs on the cluster at FAIRSHARE_URL, --url or --cluster, where it carries on
if you press Ctrl-C. Otherwise it runs on a cluster inside this process, which
takes --slots, --memory, --contact, --allow-net and --connect-to; Ctrl-C then
ends the crawl and writes what it has saved.`,
		Example: `  fairshare crawl https://example.org/ -o example.warc.gz
  fairshare crawl --seeds seeds.txt --scope page --detach
  fairshare crawl http://localhost:8000/ --allow-net 127.0.0.0/8 --delay 0s --connections 8`,
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE:              func(cmd *cobra.Command, args []string) error { return job.run(cmd.Context(), args) },
	}
	flags, r := cmd.Flags(), &job.request
	flags.SortFlags = false
	flags.StringVarP(&job.output, "output", "o", "", outputUsage)
	flags.StringVar(&job.seedsFile, "seeds", "", "read more URLs from this `file`, one a line; - is standard input")
	flags.BoolVarP(&job.detach, "detach", "d", false, "print the crawl's id, and do not wait for it")
	flags.Var(optionalString(&r.Scope.Kind), "scope", "page, prefix, host, domain or any (default host)")
	flags.StringArrayVar(&r.Scope.Include, "include", nil, "also follow URLs that match this RE2 `pattern` (repeatable)")
	flags.StringArrayVar(&r.Scope.Exclude, "exclude", nil, "leave out URLs that match this RE2 `pattern` (repeatable)")
	flags.Var(optionalInt(&r.Scope.MaxDepth), "max-depth", "links away from a seed (default 20)")
	optionalBool(flags, &r.Scope.Embeds, "embeds", "fetch images, styles and scripts from any host (default true)")
	addPaceFlags(cmd, &r.Name, &r.Weight, &r.Limits, &r.Politeness)
	job.addFlags(cmd)
	addFetchFlags(flags, &job.worker, "memory")
	choices(cmd, "scope", crawl.ScopePage, crawl.ScopePrefix, crawl.ScopeHost, crawl.ScopeDomain, crawl.ScopeAny)
	cmd.MarkFlagsMutuallyExclusive("detach", "output")
	return cmd
}

// addPaceFlags adds the settings that a running crawl can change too.
func addPaceFlags(cmd *cobra.Command, name **string, weight **int, limits *api.LimitsRequest, politeness *api.PolitenessRequest) {
	flags := cmd.Flags()
	flags.Var(optionalMillis(&politeness.DelayMS), "delay", "a connection's rest after each response (a new crawl's: 1s)")
	flags.Var(optionalInt(&politeness.Connections), "connections", "requests open to one host, up to 64 (a new crawl's: 1)")
	flags.Var(optionalString(&politeness.Robots), "robots", "obey or ignore robots.txt (a new crawl's: obey)")
	flags.Var(limit[int64]{&limits.MaxPages}, "max-pages", "finish with this many saved, or none")
	flags.Var(limit[int64]{&limits.MaxFrontier}, "max-frontier", "pause when more URLs are pending, or none")
	flags.Var(limit[int]{&limits.MaxSlots}, "max-slots", "requests open at once, or none")
	flags.Var(optionalMillis(&limits.FetchTimeoutMS), "fetch-timeout", "cut a fetch short after this long (a new crawl's: 1m)")
	flags.Var(optionalBytes(&limits.MaxBodyBytes), "max-body", "cut a body short at this size (a new crawl's: 1GiB)")
	flags.Var(optionalInt(weight), "weight", "its claim on a busy cluster, up to 1000 (a new crawl's: 1)")
	flags.Var(optionalString(name), "name", "a name for people")
	choices(cmd, "robots", crawl.RobotsObey, crawl.RobotsIgnore)
}

func (j *crawlJob) run(ctx context.Context, seeds []string) error {
	more, err := readSeeds(j.seedsFile)
	if err != nil {
		return usageError("%w", err)
	}
	if j.request.Seeds = append(seeds, more...); len(j.request.Seeds) == 0 {
		return usageError("give at least one URL, or a file of them with --seeds")
	}
	if err := j.checkOutput(); err != nil {
		return err
	}
	if j.named() {
		return j.runRemote(ctx)
	}
	if j.detach {
		return usageError("--detach needs a cluster that outlives this command: set FAIRSHARE_URL, or use --cluster DIR")
	}
	if err := j.worker.Check(); err != nil {
		return usageError("%w", err)
	}
	return j.runEmbedded(ctx)
}

func readSeeds(path string) ([]string, error) {
	if path == "" {
		return nil, nil
	}
	file := os.Stdin
	if path != "-" {
		var err error
		if file, err = os.Open(path); err != nil {
			return nil, err
		}
		defer file.Close()
	}
	var seeds []string
	lines := bufio.NewScanner(file)
	for lines.Scan() {
		// Spreadsheets begin their exports with a byte order mark.
		if line := strings.TrimSpace(strings.TrimPrefix(lines.Text(), "\ufeff")); line != "" && line[0] != '#' {
			seeds = append(seeds, line)
		}
	}
	return seeds, lines.Err()
}

func (j *crawlJob) runRemote(ctx context.Context) error {
	c, err := j.connect(patience)
	if err != nil {
		return err
	}
	submitted, err := c.CreateCrawl(ctx, j.request)
	if err != nil {
		return err
	}
	if j.detach {
		if j.json {
			return printJSON(submitted)
		}
		_, err := fmt.Println(submitted.ID)
		return err
	}
	if c, err = j.connect(followPatience); err != nil {
		return err
	}
	last, err := follow(ctx, c, submitted.ID)
	if err == nil {
		err = j.deliver(ctx, c, last)
	}
	if errors.Is(err, context.Canceled) || errors.Is(err, client.ErrUnreachable) {
		f := explain(err)
		f.advice = fmt.Sprintf("The cluster still has the crawl: 'fairshare download%s --wait %s' takes it up again.", j.flags(), submitted.ID)
		return f
	}
	return err
}

func (j *crawlJob) runEmbedded(interrupt context.Context) error {
	// The store holds the whole crawl, so it goes where the user expects to have
	// room. The system's temporary directory is often memory.
	dir, err := os.MkdirTemp(filepath.Dir(j.output), ".fairshare-")
	if err != nil {
		if dir, err = os.MkdirTemp("", "fairshare-"); err != nil {
			return err
		}
	}
	id, err := j.crawlIn(interrupt, dir)
	if _, judged := errors.AsType[*failure](err); err == nil || judged || id == "" {
		_ = os.RemoveAll(dir) // the user has all that it holds
		return err
	}
	// A disk that fills at the very end must not cost the whole crawl.
	return &failure{err, exitFailure, fmt.Sprintf("What the crawl saved is kept. To get it, run 'fairshare up --data %[1]s', "+
		"and then 'fairshare download --cluster %[1]s %[2]s'.", dir, id)}
}

// crawlIn runs the crawl on a cluster in dir. It returns the crawl's id, if there is one by then.
func (j *crawlJob) crawlIn(interrupt context.Context, dir string) (id string, err error) {
	j.worker.Log = logFlags{level: slog.LevelError}.logger()
	cluster, err := local.Embed(interrupt, dir, j.worker)
	if err != nil {
		return "", err
	}
	defer cluster.Stop()
	ctx, cancel := cluster.Bind(context.WithoutCancel(interrupt))
	defer cancel()
	c, err := client.New(client.Config{URLs: []string{cluster.URL}, Token: cluster.Token})
	if err != nil {
		return "", err
	}
	submitted, err := c.CreateCrawl(ctx, j.request)
	if err == nil {
		err = j.seeThrough(ctx, interrupt, c, submitted.ID)
	}
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return submitted.ID, err
}

// seeThrough answers an interrupt by ending the crawl and downloading it, since the
// embedded cluster ends with this command.
func (j *crawlJob) seeThrough(ctx, interrupt context.Context, c *client.Client, id string) error {
	defer context.AfterFunc(interrupt, func() {
		_, _ = c.CancelCrawl(ctx, id) // it fails if the crawl has just finished, which is as good
	})()
	last, err := follow(ctx, c, id)
	if err != nil {
		return err
	}
	err = j.deliver(ctx, c, last)
	if f, ok := errors.AsType[*failure](err); ok && interrupt.Err() != nil {
		f.code = exitInterrupted
	}
	return err
}

// follow shows a crawl's progress until it has ended or is paused.
func follow(ctx context.Context, c *client.Client, id string) (api.Crawl, error) {
	fmt.Fprintf(os.Stderr, "crawl %s\n", id)
	meter := newMeter(os.Stderr)
	defer meter.clear()
	return c.Await(ctx, id, meter.showCrawl)
}

// deliver downloads a crawl that has stopped, and judges how it went.
func (j *crawlJob) deliver(ctx context.Context, c *client.Client, last api.Crawl) error {
	fmt.Fprintf(os.Stderr, "%s: %s\n", stateOf(last), counts(last))
	saved, err := save(ctx, c, last.ID, j.output)
	if err != nil {
		return err
	}
	if j.json {
		err = printJSON(struct {
			api.Crawl
			savedFile
		}{last, saved})
	} else {
		err = saved.announce()
	}
	return errors.Join(err, judge(last))
}

// judge returns an error unless a crawl has done what a script would assume.
func judge(c api.Crawl) error {
	if c.State != crawl.Finished {
		return &failure{fmt.Errorf("the crawl is %s, so the archive is incomplete", stateOf(c)), exitIncomplete, c.LimitedBy}
	}
	if c.Progress.Saved > 0 {
		return nil
	}
	advice := "Check the URLs, and that this machine or the cluster can reach them."
	switch {
	case c.Skips[crawl.FailRefused] > 0:
		advice = "Workers refuse loopback and private addresses unless they are started with --allow-net, such as --allow-net 127.0.0.0/8."
	case c.Skips[crawl.FailRobots] > 0:
		advice = "The site's robots.txt forbids it, or could not be fetched."
	}
	return &failure{errors.New("the crawl saved nothing"), exitIncomplete, advice}
}
