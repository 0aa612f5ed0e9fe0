package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"sync"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/cli/local"
)

const (
	defaultURL = "http://127.0.0.1:7700"

	// patience outlasts an election or a coordinator's restart, and is about as long
	// as a person waits for a command. Following a crawl or a download is worth more.
	patience      = 8 * time.Second
	followTimeout = 2 * time.Minute
)

// remote is the flags of every command that calls a cluster.
type remote struct {
	url  string
	dir  string
	json bool

	anonymous bool // its command needs no token
}

func (r *remote) addFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&r.url, "url", "", "the coordinators' `URLs`, separated by commas (default $FAIRSHARE_URL)")
	cmd.Flags().StringVar(&r.dir, "cluster", "", "call the cluster that 'fairshare up' runs in this `directory`, as its operator")
	cmd.Flags().BoolVar(&r.json, "json", false, "print JSON")
	cmd.MarkFlagsMutuallyExclusive("url", "cluster")
	must(cmd.MarkFlagDirname("cluster"))
}

// hasCluster reports whether the user has said where a cluster is.
func (r *remote) hasCluster() bool { return cmp.Or(r.url, r.dir, os.Getenv("FAIRSHARE_URL")) != "" }

// flags returns what a later command needs in order to reach the same cluster.
func (r *remote) flags() string {
	switch {
	case r.dir != "":
		return " --cluster " + r.dir
	case r.url != "":
		return " --url " + r.url
	}
	return ""
}

func (r *remote) connect(patience time.Duration) (*client.Client, error) {
	return r.connectWith(client.Config{Patience: patience})
}

// connectToWait is for a change whose work the command will wait for. That needs the store too, so its outage is no reason to give up.
func (r *remote) connectToWait() (*client.Client, error) {
	var once sync.Once
	return r.connectWith(client.Config{Patience: patience, Unconfirmed: func(err error) {
		once.Do(func() { fmt.Fprintf(os.Stderr, "Waiting for the cluster's store: %s\n", printable(err.Error())) })
	}})
}

func (r *remote) connectWith(cfg client.Config) (*client.Client, error) {
	cfg.URLs = strings.Split(cmp.Or(r.url, os.Getenv("FAIRSHARE_URL"), defaultURL), ",")
	cfg.Token, cfg.Tenant = strings.TrimSpace(os.Getenv("FAIRSHARE_TOKEN")), os.Getenv("FAIRSHARE_TENANT")
	if r.dir != "" {
		info, err := local.ReadInfo(r.dir)
		if err != nil {
			return nil, &failure{err, exitTryLater, fmt.Sprintf("Start the cluster with 'fairshare up --data %s'.", r.dir)}
		}
		cfg.URLs, cfg.Token = info.API, info.Token
	}
	if cfg.Token == "" && !r.anonymous {
		return nil, &failure{errors.New("FAIRSHARE_TOKEN is not set"), exitDenied,
			"Set it to the token that the operator gave you, or name a cluster on this machine with --cluster DIR."}
	}
	c, err := client.New(cfg)
	if err != nil {
		return nil, usageError("%w", err)
	}
	return c, nil
}

// withCall completes a command that makes a call and prints its result: with show
// for people, or as JSON.
func withCall[T any](cmd *cobra.Command, call func(context.Context, *client.Client, []string) (T, error), show func(io.Writer, T)) *cobra.Command {
	r := new(remote)
	r.addFlags(cmd)
	if strings.Contains(cmd.Use, " ID") {
		cmd.ValidArgsFunction = r.completeCrawls
	}
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		c, err := r.connect(patience)
		if err != nil {
			return err
		}
		result, err := call(cmd.Context(), c, args)
		if err != nil && !client.HasResult(err) { // What has been made may have a secret that no other call shows.
			return err
		}
		return cmp.Or(printResult(r, result, show), err)
	}
	return cmd
}

func printResult[T any](r *remote, result T, show func(io.Writer, T)) error {
	if r.json {
		return printJSON(result)
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	show(table, result)
	return table.Flush()
}

func (r *remote) completeCrawls(cmd *cobra.Command, _ []string, _ string) ([]cobra.Completion, cobra.ShellCompDirective) {
	ctx, cancel := context.WithTimeout(cmd.Context(), time.Second)
	defer cancel()
	var ids []cobra.Completion
	if c, err := r.connect(patience); err == nil {
		page, _ := c.ListCrawls(ctx, api.CrawlQuery{Limit: 100}) // a shell has no place for errors
		for _, found := range page.Crawls {
			ids = append(ids, cobra.CompletionWithDesc(found.ID, fmt.Sprintf("%s: %s", found.State, printable(title(found)))))
		}
	}
	return ids, cobra.ShellCompDirectiveNoFileComp
}

func printJSON(v any) error {
	var encoded, safe strings.Builder
	encoder := json.NewEncoder(&encoded)
	encoder.SetEscapeHTML(false)
	encoder.SetIndent("", "  ")
	if err := encoder.Encode(v); err != nil {
		return err
	}
	for _, r := range encoded.String() {
		if r != '\n' && steersTerminal(r) { // the encoder escapes only some of them
			fmt.Fprintf(&safe, `\u%04x`, r)
		} else {
			safe.WriteRune(r)
		}
	}
	_, err := os.Stdout.WriteString(safe.String())
	return err
}

// row writes one line of a table.
func row(w io.Writer, cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = printable(fmt.Sprint(cell))
	}
	fmt.Fprintln(w, strings.Join(texts, "\t"))
}

// printable keeps a name that a tenant chose from steering the operator's terminal.
func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if steersTerminal(r) {
			return unicode.ReplacementChar
		}
		return r
	}, text)
}

func steersTerminal(r rune) bool { return unicode.IsControl(r) || unicode.Is(unicode.Bidi_Control, r) }

func clip(text string, width int) string {
	if runes := []rune(text); len(runes) > width {
		return string(runes[:max(width-1, 0)]) + "…"
	}
	return text
}

func plural[T int | int64](n T, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return humanize.Comma(int64(n)) + " " + noun + "s"
}

func size(bytes int64) string { return humanize.IBytes(uint64(bytes)) }

func orNone[T int | int64](limit *T) string {
	if limit == nil {
		return "none"
	}
	return humanize.Comma(int64(*limit))
}

func millis(ms int64) time.Duration { return time.Duration(ms) * time.Millisecond }
