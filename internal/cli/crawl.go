package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/cli/local"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/renderer"
	"github.com/harborlight/fairshare/internal/renderer/browser"
	"github.com/harborlight/fairshare/internal/worker"
)

// crawlJob is one run of the crawl command, or of download, which is its second half.
type crawlJob struct {
	remote
	request     api.CrawlRequest
	seedsFile   seedsFile
	seedText    []byte // see seedsFile.read
	headers     []string
	sessionFile string
	secretNames []string // of values in the session
	publicNames []string // likewise
	onlyNew     onlyNewFlags
	output      string
	originals   bool
	text        bool
	skipDamaged bool
	detach      bool
	worker      worker.Config // of the embedded cluster
	browser     browserFlags  // likewise
}

func crawlCommand() *cobra.Command {
	var job crawlJob
	cmd := &cobra.Command{
		Use:   "crawl URL...",
		Short: "Submit a crawl, show its progress, and download it",
		Long: `Submit a crawl, show its progress, and download it.

A URL without a scheme, such as example.org, is tried by https and then by http.

It runs on the cluster at FAIRSHARE_URL, --url or --cluster, where it carries on
if you press Ctrl-C. Otherwise it runs on a cluster inside this process, which
takes --slots, --memory, --contact, --browser, --ad-server, --allow-net, --connect-to
and --resolver; Ctrl-C then ends the crawl and writes what it has saved.`,
		Example: `  fairshare crawl https://example.org/ -o example.warc.gz
  fairshare crawl --seeds seeds.txt --scope page --detach
  fairshare crawl http://localhost:8000/ --allow-net 127.0.0.0/8 --delay 0s --connections 8`,
		ValidArgsFunction: cobra.NoFileCompletions,
		RunE:              func(cmd *cobra.Command, args []string) error { return job.run(cmd.Context(), args) },
	}
	flags := cmd.Flags()
	flags.SortFlags = false
	flags.StringVarP(&job.output, "output", "o", "", outputUsage)
	flags.BoolVar(&job.originals, "originals", false, originalsUsage)
	flags.BoolVar(&job.text, "text", false, textUsage)
	flags.BoolVarP(&job.detach, "detach", "d", false, "print the crawl's id, and do not wait for it")
	job.addRequestFlags(cmd)
	job.addFlags(cmd)
	addFetchFlags(flags, &job.worker, "memory")
	job.browser.add(flags, localBrowsers())
	cmd.MarkFlagsMutuallyExclusive("detach", "output")
	return cmd
}

const maxDepthUsage = "follow links only so many away from a seed, or none"

// addRequestFlags adds those that say what to crawl.
func (j *crawlJob) addRequestFlags(cmd *cobra.Command) {
	flags, r := cmd.Flags(), &j.request
	j.seedsFile.addFlags(cmd)
	addScopeFlags(cmd, &r.Scope)
	flags.Var(optionalString(&r.Render), "render", "run pages' scripts in a browser, to find what they load: auto, all or off (default auto)")
	flags.Var(optionalString(&r.Posts), "posts", "send scripts' POSTs that only read, all, which could change a site, or none: reads, all or none (default reads)")
	flags.Var(optionalString(&r.Clicks), "clicks", "follow controls that show content, all, which could change a site, or none: safe, all or none (default safe)")
	flags.Var(optionalString(&r.Ads), "ads", "save the advertising of the seeds and each site's first three pages, of all pages, or of none: sample, all or none (default sample)")
	flags.Var(optionalString(&r.Cookies), "cookies", "send a URL those of its seed and its own redirects, or all: seed or all (default seed)")
	flags.Var(optionalString(&r.UserAgent), "user-agent", "the start of the User-Agent header, which still ends in crawl/ID")
	flags.StringArrayVarP(&j.headers, "header", "H", nil, "send this `'Name: value'` to the seeds' hosts; @FILE reads such lines from a file (repeatable)")
	flags.StringVar(&j.sessionFile, "session", "", "be signed in, with the cookies and localStorage in this `file` from 'playwright open --save-storage'")
	flags.StringArrayVar(&j.secretNames, "session-secret", nil, "hide the session's cookie, item or JSON key of this `name` from pages' scripts; may be repeated")
	flags.StringArrayVar(&j.publicNames, "session-public", nil, "treat the session's cookie, item or JSON key of this `name` as no secret; may be repeated")
	addConnectionFlags(cmd, &r.VerifyTLS, &r.KeepAlive)
	flags.StringVar(&r.Collection, "collection", "", "put the crawl into the collection with this `name`")
	addMetadataFlag(cmd, &r.Metadata)
	flags.StringVar(&r.DedupAgainst, "dedup-against", "", "store as revisit records what the crawl with this `id` has already, or else the word collection")
	j.onlyNew.add(cmd)
	addPaceFlags(cmd, &r.Name, &r.Weight, &r.Limits, &r.Politeness)
	choices(cmd, "posts", crawl.PostsReads, crawl.PostsAll, crawl.PostsNone)
	choices(cmd, "clicks", crawl.ClicksSafe, crawl.ClicksAll, crawl.ClicksNone)
	choices(cmd, "ads", crawl.AdsSample, crawl.AdsAll, crawl.AdsNone)
	choices(cmd, "cookies", crawl.CookiesSeed, crawl.CookiesAll)
	choices(cmd, "render", crawl.RenderAuto, crawl.RenderAll, crawl.RenderOff)
}

func addScopeFlags(cmd *cobra.Command, scope *api.ScopeRequest) {
	flags := cmd.Flags()
	flags.Var(optionalString(&scope.Kind), "scope", "page, prefix, host, domain or any (default host)")
	flags.StringArrayVar(&scope.Include, "include", nil, "also follow URLs that match this RE2 `pattern` (repeatable)")
	flags.StringArrayVar(&scope.Exclude, "exclude", nil, "leave out URLs that match this RE2 `pattern` (repeatable)")
	flags.Var(countLimit(&scope.MaxDepth), "max-depth", maxDepthUsage)
	optionalBool(flags, &scope.Embeds, "embeds", "fetch images, styles and scripts from any host (default true)")
	optionalBool(flags, &scope.SkipTraps, "skip-traps", "leave out well-known traps, and stop where pages bring nothing new (default true)")
	optionalBool(flags, &scope.TrySitemap, "try-sitemap", "also ask each seed's site for /sitemap.xml")
	flags.Var(optionalString(&scope.LinkedFiles), "linked-files", "fetch the documents, pictures, sounds and films that pages link to from any_host, or only those in_scope (default any_host)")
	flags.Var(optionalString(&scope.WWW), "www", "together, the default, takes example.org and www.example.org for one site; apart does not")
	choices(cmd, "linked-files", crawl.FilesAnyHost, crawl.FilesInScope)
	choices(cmd, "scope", crawl.ScopePage, crawl.ScopePrefix, crawl.ScopeHost, crawl.ScopeDomain, crawl.ScopeAny)
}

// addPaceFlags adds the settings that a running crawl can change too.
func addPaceFlags(cmd *cobra.Command, name **string, weight **int, limits *api.LimitsRequest, politeness *api.PolitenessRequest) {
	addLimitFlags(cmd, limits, politeness)
	flags := cmd.Flags()
	flags.Var(optionalInt(weight), "weight", "its claim on a busy cluster, up to 1000 (a new crawl's: 1)")
	flags.Var(optionalString(name), "name", "a name for people")
}

func addLimitFlags(cmd *cobra.Command, limits *api.LimitsRequest, politeness *api.PolitenessRequest) {
	flags := cmd.Flags()
	flags.Var(optionalMillis(&politeness.DelayMS), "delay", "the least time between pages; without --embed-delay, between all requests (a new crawl's: 1s)")
	flags.Func("embed-delay", "the shortest rest after a quick response, as a `duration`; or keep, so that --delay leaves it alone (a new crawl's: 30ms)", func(text string) error {
		if politeness.KeepEmbedDelay = text == "keep"; politeness.KeepEmbedDelay {
			return nil
		}
		return optionalMillis(&politeness.EmbedDelayMS).Set(text)
	})
	flags.Var(optionalInt(&politeness.Connections), "connections", "requests open to one host, up to 64 (a new crawl's: 1)")
	flags.Var(optionalString(&politeness.Robots), "robots", "obey or ignore robots.txt, or links: obey it for all but embeds (a new crawl's: obey)")
	flags.Var(optionalString(&politeness.Nofollow), "nofollow", "obey or ignore pages that say nofollow (a new crawl's: obey)")
	flags.Var(countLimit(&limits.MaxPages), "max-pages", "finish with this many saved, or none")
	flags.Var(sizeLimit(&limits.MaxBytes), "max-bytes", "follow no further link once the archive is this large, or none")
	flags.Var(secondsLimit(&limits.MaxSeconds), "max-time", "follow no further link after running this long, or none")
	flags.Var(countLimit(&limits.MaxPagesPerHost), "max-pages-per-host", "save at most this many of each host, apart from embeds, or none")
	flags.Var(sizeLimit(&limits.MaxBytesPerHost), "max-bytes-per-host", "follow no further link to a host that has this much of the archive, or none")
	flags.Var(countLimit(&limits.MaxPagesPerDomain), "max-pages-per-domain", "save at most this many of each registered domain, apart from embeds, or none")
	flags.Var(sizeLimit(&limits.MaxBytesPerDomain), "max-bytes-per-domain", "follow no further link to a registered domain that has this much of the archive, or none")
	flags.Var(countLimit(&limits.MaxLinkedFiles), "max-linked-files", "ask for at most this many linked files outside the scope; none is the default: 10000, or 100 for each seed")
	flags.Var(countLimit(&limits.MaxFrontier), "max-frontier", "pause when more URLs are pending, or none")
	flags.Var(countLimit(&limits.MaxSlots), "max-slots", "requests open at once, or none")
	flags.Var(millisLimit(&limits.FetchTimeoutMS), "fetch-timeout", "cut a fetch short after this long, or none: only when the site stalls")
	flags.Var(optionalBytes(&limits.MaxBodyBytes), "max-body", "cut a body short at this size (a new crawl's: 1GiB)")
	flags.Var(optionalSeconds(&limits.HostPatienceS), "host-patience", "how long to wait for a host that is in trouble (a new crawl's: 1h)")
	flags.Var(secondsLimit(&limits.EmbedWaitS), "embed-wait", "how long to wait at the end for other sites' embeds, or none (a new crawl's: 10m)")
	choices(cmd, "nofollow", crawl.RobotsObey, crawl.RobotsLinks, crawl.RobotsIgnore)
	choices(cmd, "robots", crawl.RobotsObey, crawl.RobotsLinks, crawl.RobotsIgnore)
}

// readRequest completes the request with its seeds and secrets.
func (j *crawlJob) readRequest(seeds []string) (err error) {
	j.request.Seeds, j.seedText, err = j.seedsFile.read(seeds)
	if err != nil {
		return err
	}
	return j.readSettings()
}

// readSettings is readRequest without the seeds.
func (j *crawlJob) readSettings() error {
	j.request.OnlyNew = j.onlyNew.request()
	if err := j.readHeaders(); err != nil {
		return usageError("--header: %w", err)
	}
	if err := j.readSession(); err != nil {
		return usageError("--session: %w", err)
	}
	return nil
}

// readSession puts into the request only what a crawl needs of the file, which may hold whole databases.
func (j *crawlJob) readSession() error {
	if j.sessionFile == "" && len(j.secretNames)+len(j.publicNames) > 0 {
		return errors.New("--session-secret and --session-public need the session's file")
	} else if j.sessionFile == "" {
		return nil
	}
	file, err := os.ReadFile(j.sessionFile)
	if err != nil {
		return err
	}
	session, err := crawl.ParseSession(file)
	if err == nil {
		session.Secret, session.Public = append(session.Secret, j.secretNames...), append(session.Public, j.publicNames...)
		j.request.Session, err = session.MarshalJSON()
	}
	return err
}

func (j *crawlJob) run(ctx context.Context, seeds []string) error {
	if err := j.readRequest(seeds); err != nil {
		return err
	}
	if err := j.checkOutput(); err != nil {
		return err
	}
	if j.hasCluster() && j.detach {
		return j.runDetached(ctx)
	} else if j.hasCluster() {
		return j.runRemote(ctx)
	}
	if j.detach {
		return usageError("--detach needs a cluster that outlives this command: set FAIRSHARE_URL, or use --cluster DIR")
	}
	if j.request.DedupAgainst != "" {
		return usageError("--dedup-against needs the cluster that has that crawl: set FAIRSHARE_URL, or use --cluster DIR")
	}
	if err := j.worker.Check(); err != nil {
		return usageError("%w", err)
	}
	return j.runEmbedded(ctx)
}

// readHeaders puts the --header flags into the request. A file keeps secrets out of the list of processes.
func (j *crawlJob) readHeaders() error {
	for _, text := range j.headers {
		if name, ok := strings.CutPrefix(text, "@"); ok {
			content, err := os.ReadFile(name)
			if err != nil {
				return err
			}
			content, _, _ = transform.Bytes(unicode.BOMOverride(transform.Nop), content) // Windows' tools write UTF-16.
			text = string(content)
		}
		for line := range strings.Lines(text) {
			name, value, ok := strings.Cut(strings.TrimSpace(line), ":")
			if name == "" && !ok {
				continue
			} else if !ok {
				return errors.New("write it as 'Name: value'")
			}
			for earlier := range j.request.Headers {
				if strings.EqualFold(earlier, name) {
					return fmt.Errorf("%s is given twice, and only one would be sent; join the values, as in 'Cookie: a=1; b=2'", name)
				}
			}
			if j.request.Headers == nil {
				j.request.Headers = crawl.Headers{}
			}
			j.request.Headers[name] = strings.TrimSpace(value)
		}
	}
	return nil
}

// withSeeds calls submit with the job's request, and first uploads its seeds if they are many.
func withSeeds[T any](ctx context.Context, c *client.Client, j *crawlJob, submit func(context.Context, api.CrawlRequest) (T, error)) (T, error) {
	if j.request.Seeds == nil {
		list, err := c.CreateSeedList(ctx, j.seedText)
		if err != nil && !client.HasResult(err) { // What confirms the crawl confirms its list.
			return *new(T), err
		}
		defer func() {
			ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), patience)
			defer cancel()
			_ = c.DeleteSeedList(ctx, list.ID) // if that fails, the list expires
		}()
		j.request.SeedList, j.seedText = list.ID, nil
	}
	return submit(ctx, j.request)
}

func (j *crawlJob) runDetached(ctx context.Context) error {
	c, err := j.connect(patience)
	if err != nil {
		return err
	}
	submitted, err := withSeeds(ctx, c, j, c.CreateCrawl)
	if err != nil && !client.HasResult(err) {
		return err
	}
	return cmp.Or(printResult(&j.remote, submitted, func(w io.Writer, c api.Crawl) { row(w, c.ID) }), err)
}

func (j *crawlJob) runRemote(ctx context.Context) error {
	c, err := j.connectToWait()
	if err != nil {
		return err
	}
	submitted, err := withSeeds(ctx, c, j, c.CreateCrawl)
	if err != nil {
		return err
	}
	c, err = j.connect(followTimeout)
	if err != nil {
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
		dir, err = os.MkdirTemp("", "fairshare-")
		if err != nil {
			return err
		}
	}
	id, err := j.crawlIn(interrupt, dir)
	if _, explained := errors.AsType[*failure](err); err == nil || explained || id == "" {
		_ = os.RemoveAll(dir) // the user has all that it holds
		return err
	}
	// A disk that fills at the very end must not cost the whole crawl.
	return &failure{err, exitFailure, fmt.Sprintf("What the crawl saved is kept. To get it, run 'fairshare up --data %[1]s', "+
		"and then 'fairshare download --cluster %[1]s %[2]s'.", dir, id)}
}

// crawlIn runs the crawl on a cluster in dir. It returns the crawl's id, if there is one by then.
func (j *crawlJob) crawlIn(interrupt context.Context, dir string) (id string, err error) {
	cluster, err := j.embed(interrupt, dir)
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
	submitted, err := withSeeds(ctx, c, j, c.CreateCrawl)
	if err == nil {
		err = j.finishEmbedded(ctx, interrupt, c, submitted.ID)
	}
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return submitted.ID, err
}

// embed starts a cluster in dir, with a renderer if the crawl wants one and it works.
func (j *crawlJob) embed(ctx context.Context, dir string) (*local.Embedded, error) {
	j.worker.Log = logFlags{level: slog.LevelError}.logger()
	if j.request.Spec().Render != crawl.RenderOff {
		program, err := j.browser.find()
		if err == nil {
			var cluster *local.Embedded
			cluster, err = local.Embed(ctx, dir, j.worker, renderer.Config{Program: program, Browsers: j.browser.count, SpareBytes: thisMachine().spareOfRenderer(j.browser.count)})
			if !errors.Is(err, browser.ErrBroken) {
				return cluster, err
			}
		}
		if err := cmp.Or(j.browser.doWithout(ctx, err), os.RemoveAll(dir), os.Mkdir(dir, 0o700)); err != nil {
			return nil, err
		}
	}
	return local.Embed(ctx, dir, j.worker, renderer.Config{})
}

// finishEmbedded waits for the crawl and downloads it. An interrupt cancels the crawl but not
// the download, since the embedded cluster ends with this command.
func (j *crawlJob) finishEmbedded(ctx, interrupt context.Context, c *client.Client, id string) error {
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

// deliver downloads a crawl that has stopped, and returns an error unless it went well.
func (j *crawlJob) deliver(ctx context.Context, c *client.Client, last api.Crawl) error {
	fmt.Fprintf(os.Stderr, "%s: %s\n", stateOf(last), counts(last))
	printWarnings(os.Stderr, last.Warnings)
	outcome := checkOutcome(last)
	if outcome != nil {
		j.spareOutput(last.ID)
	}
	saved, err := j.save(ctx, c, last.ID)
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
	if outcome == nil && err != nil {
		return &failure{err, exitFailure, ""} // the archive is written all the same
	}
	return outcome
}

// checkOutcome returns an error unless a crawl has done what a script would assume.
func checkOutcome(c api.Crawl) error {
	if c.State != crawl.Finished {
		return &failure{fmt.Errorf("the crawl is %s, so the archive is incomplete", stateOf(c)), exitIncomplete, c.LimitedBy}
	}
	if !c.SeedSaved {
		return &failure{errors.New("no seed was saved with a 2xx status"), exitIncomplete, "The warnings above say why."}
	}
	return nil
}

func printWarnings(w io.Writer, warnings []api.Warning) {
	for _, warning := range warnings {
		fmt.Fprintf(w, "warning: %s\n  %s\n", printable(summary(warning)), warning.Advice)
	}
}

func summary(w api.Warning) string {
	if w.Count == 1 {
		return fmt.Sprintf("%s: %s", w.Code, w.Example)
	}
	return fmt.Sprintf("%s: %s and %s more", w.Code, w.Example, humanize.Comma(w.Count-1))
}
