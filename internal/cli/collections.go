package cli

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/api/client"
	"github.com/harborlight/fairshare/internal/archive/cdx"
	"github.com/harborlight/fairshare/internal/archive/index"
	"github.com/harborlight/fairshare/internal/crawl"
)

func collectionCommand() *cobra.Command {
	var made api.CollectionRequest
	var patch api.CollectionPatch
	create := &cobra.Command{
		Use: "create NAME", Short: "Make a collection. Its name never changes", Args: cobra.ExactArgs(1),
		Example: "  fairshare collection create state-news --title 'State news' --metadata subject=Elections",
	}
	set := &cobra.Command{Use: "set NAME", Short: "Change a collection's title, access, search or metadata, or what counts as a change", Args: cobra.ExactArgs(1)}
	addCollectionFlags(create, &made.CollectionPatch)
	addCollectionFlags(set, &patch)
	var watch watchFlags
	var sites []string
	watch.add(set)
	set.Flags().StringArrayVar(&watch.unignore, "unignore", nil, "remove this `pattern` from the lines to ignore (repeatable)")
	set.Flags().StringArrayVar(&sites, "for-site", nil, "apply --within and the flags that ignore only to this `domain`, or to URLs that begin so (repeatable)")
	list := &cobra.Command{Use: "list", Short: "List collections", Args: cobra.NoArgs}
	show := &cobra.Command{Use: "show NAME", Short: "Show a collection, and how much it holds", Args: cobra.ExactArgs(1)}
	return parent("collection", "Keep crawls together, and find their captures",
		withCall(create, func(ctx context.Context, c *client.Client, args []string) (api.Collection, error) {
			if err := checkCollectionName(args[0]); err != nil {
				return api.Collection{}, err
			}
			made.Name, made.Metadata = args[0], withMetadata(nil, made.Metadata)
			return c.CreateCollection(ctx, made)
		}, showCollection),
		withCall(set, func(ctx context.Context, c *client.Client, args []string) (api.Collection, error) {
			if len(sites) > 0 && !watch.areGiven() {
				return api.Collection{}, usageError("--for-site needs --within, --ignore, --ignore-line or --unignore")
			}
			return amendCollection(ctx, c, args[0], patch, watch, sites)
		}, showCollection),
		withCall(list, func(ctx context.Context, c *client.Client, _ []string) (api.CollectionPage, error) {
			all, err := c.ListCollections(ctx)
			return api.CollectionPage{Collections: all}, err
		}, func(w io.Writer, page api.CollectionPage) {
			row(w, "NAME", "TENANT", "ACCESS", "CRAWLS", "SIZE", "TITLE")
			for _, c := range page.Collections {
				row(w, c.Name, c.Tenant, c.Access, humanize.Comma(c.Crawls), size(c.Bytes), clip(c.Title, 50))
			}
		}),
		withCall(show, func(ctx context.Context, c *client.Client, args []string) (api.Collection, error) {
			return c.Collection(ctx, args[0])
		}, showCollection),
		capturesCommand(), pagesCommand(), collectionDownloadCommand(), replayLinkCommand(), collectionDeleteCommand())
}

func collectionDeleteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use: "delete NAME", Short: "Delete a collection and its sites. Its listed crawls stay", Args: cobra.ExactArgs(1),
		Long: `Delete a collection and its sites. Its listed crawls stay, in no collection.

The runs that keep_days has pruned cannot stay without a collection. So move them
first, or give --erase-pruned. 'fairshare list --collection NAME --pruned' lists them.`,
	}
	erase := cmd.Flags().Bool("erase-pruned", false, "erase the runs that keep_days has pruned, with their captures")
	return removing(cmd, func(c *client.Client, ctx context.Context, name string) error {
		if *erase {
			return c.DeleteCollectionAndPruned(ctx, name)
		}
		return c.DeleteCollection(ctx, name)
	}, "%s is deleted")
}

func amendCollection(ctx context.Context, c *client.Client, name string, patch api.CollectionPatch, watch watchFlags, sites []string) (api.Collection, error) {
	return amend(ctx, name, c.Collection, c.UpdateCollection, func(old api.Collection) (p api.CollectionPatch, err error) {
		p = patch
		p.MetadataWas, p.Metadata = metadataWas(old.Metadata, p.Metadata), withMetadata(old.Metadata, p.Metadata)
		if p.Watch, err = watch.applyTo(old.Watch, sites); p.Watch != nil {
			p.WatchWas = &old.Watch
		}
		return p, err
	})
}

func addCollectionFlags(cmd *cobra.Command, patch *api.CollectionPatch) {
	cmd.Flags().Var(optionalString(&patch.Title), "title", "a title for people")
	cmd.Flags().Var(optionalString(&patch.Access), "access", "private, or unlisted or public, which anyone can read (a new collection's: private)")
	choices(cmd, "access", api.AccessPrivate, api.AccessUnlisted, api.AccessPublic)
	cmd.Flags().Var(optionalString(&patch.Search), "search", "whether its pages' text is indexed: auto, which leaves out a crawl of over ten million URLs, always or off (a new collection's: auto)")
	choices(cmd, "search", api.SearchAuto, api.SearchAlways, api.SearchOff)
	addMetadataFlag(cmd, &patch.Metadata)
}

func addMetadataFlag(cmd *cobra.Command, m *crawl.Metadata) {
	cmd.Flags().Func("metadata", "a Dublin Core `element=text`, such as subject=Elections (repeatable); without a text, it has none", func(value string) error {
		element, text, ok := strings.Cut(value, "=")
		if !ok {
			return errors.New("expected element=text")
		}
		texts, _ := m.Texts(element)
		if *m == nil {
			*m = crawl.Metadata{}
		}
		(*m)[element] = slices.DeleteFunc(append(texts, text), func(text string) bool { return text == "" })
		return m.Check()
	})
}

// withMetadata returns what to send so that only the elements which flags have named change.
func withMetadata(old, named crawl.Metadata) crawl.Metadata {
	if named == nil {
		return nil
	}
	all := crawl.Metadata{}
	maps.Copy(all, old)
	for element := range named {
		if texts, _ := named.Texts(element); len(texts) > 0 {
			all[element] = texts
		} else {
			delete(all, element)
		}
	}
	return all
}

func showMetadata(w io.Writer, m crawl.Metadata) {
	for _, element := range slices.Sorted(maps.Keys(m)) {
		texts, _ := m.Texts(element)
		row(w, element, strings.Join(texts, "; "))
	}
}

func showCollection(w io.Writer, c api.Collection) {
	row(w, "collection", c.Name)
	if c.Title != "" {
		row(w, "title", c.Title)
	}
	row(w, "access", c.Access)
	row(w, "search", c.Search)
	if c.PublicURL != nil {
		row(w, "link", *c.PublicURL)
	}
	row(w, "holds", plural(int(c.Crawls), "crawl")+", "+size(c.Bytes))
	if c.First != nil && c.Last != nil {
		row(w, "captured", c.First.Local().Format(time.DateTime)+" to "+c.Last.Local().Format(time.DateTime))
	}
	for _, s := range append([]api.SiteWatch{{Site: "all sites", Within: c.Watch.Within, Ignore: c.Watch.Ignore}}, c.Watch.Sites...) {
		if s.Match == api.MatchExact {
			s.Site = "the page " + s.Site
		}
		if s.Within != "" {
			row(w, "within", s.Within+"  (for "+s.Site+")")
		}
		for _, pattern := range s.Ignore {
			row(w, "ignore", pattern+"  (for "+s.Site+")")
		}
	}
	showMetadata(w, c.Metadata)
}

// A linker shows the links to cite in place of URLs, if a collection has any.
type linker struct{ publicURL *string }

func (l *linker) learn(ctx context.Context, c *client.Client, name string) error {
	collection, err := c.Collection(ctx, name)
	l.publicURL = collection.PublicURL
	return err
}

func (l *linker) to(timestamp, url string) string {
	if l.publicURL == nil {
		return url
	}
	return *l.publicURL + "/" + timestamp + "/" + api.InLink(url)
}

func capturesCommand() *cobra.Command {
	var link linker
	params := cdx.Params{Sort: "reverse"}
	cmd := &cobra.Command{
		Use: "captures NAME URL", Short: "List the captures of a URL, newest first", Args: cobra.ExactArgs(2),
		Example: "  fairshare collection captures state-news 'example.org/news/*' --from 2027",
	}
	cmd.Flags().StringVar(&params.From, "from", "", "none before this `time`, such as 20270131120000 or the start of that")
	cmd.Flags().StringVar(&params.To, "to", "", "none after this `time`")
	cmd.Flags().IntVarP(&params.Limit, "limit", "n", 50, "the most to list, up to 10,000")
	return withCall(cmd, func(ctx context.Context, c *client.Client, args []string) ([]api.Capture, error) {
		if err := link.learn(ctx, c, args[0]); err != nil {
			return nil, err
		}
		params.URL = args[1]
		return c.Captures(ctx, args[0], params)
	}, func(w io.Writer, captures []api.Capture) {
		row(w, "TIME", "STATUS", "TYPE", "CRAWL", "URL")
		for _, c := range captures {
			id, _, _ := strings.Cut(c.Filename, ".")
			url := index.WithMethod(c.URL, c.Method) // A link to the URL alone would show what a GET has got there.
			if c.RequestBody != "" {
				url += "&" + c.RequestBody
			}
			row(w, c.Timestamp, c.Status, clip(cmp.Or(c.MIME, "-"), 30), id, link.to(c.ExactTimestamp, url))
		}
		if len(captures) == params.Limit {
			row(w, "There may be more; raise --limit.")
		}
	})
}

func pagesCommand() *cobra.Command {
	var link linker
	var most int
	cmd := &cobra.Command{Use: "pages NAME [WORD...]", Short: "Find pages by words in their titles and URLs, newest first", Args: cobra.MinimumNArgs(1)}
	cmd.Flags().IntVarP(&most, "limit", "n", 50, "the most to list; 0 for all")
	return withCall(cmd, func(ctx context.Context, c *client.Client, args []string) (all api.PageList, _ error) {
		if err := link.learn(ctx, c, args[0]); err != nil {
			return all, err
		}
		pages, err := inParts(most, 1000, func(cursor string, limit int) (_ []api.Page, _ *string, err error) {
			all, err = c.Pages(ctx, args[0], api.PageQuery{Words: strings.Join(args[1:], " "), Cursor: cursor, Limit: limit})
			return all.Pages, all.Next, err
		})
		all.Pages = pages
		return all, err
	}, func(w io.Writer, list api.PageList) {
		row(w, "TIME", "TITLE", "URL")
		for _, page := range list.Pages {
			row(w, page.Timestamp, clip(cmp.Or(page.Title, "-"), 60), link.to(page.ExactTimestamp, page.URL))
		}
		if list.Next != nil {
			row(w, "There may be more; --limit 0 lists all.")
		}
	})
}

var notForLinks = regexp.MustCompile(`^[^A-Za-z0-9]+|[^A-Za-z0-9._-]+`)

// checkCollectionName is for the user who gives a title as the name. The API has the last word.
func checkCollectionName(name string) error {
	if !notForLinks.MatchString(name) {
		return nil
	}
	plain := cmp.Or(strings.ToLower(strings.Trim(notForLinks.ReplaceAllString(name, "-"), "-")), "NAME")
	return usageError("a collection's name is part of its links, so it may have only ASCII letters, digits, hyphens, dots and underscores. "+
		"Give other text as its title: fairshare collection create %s --title '%s'", plain, strings.ReplaceAll(printable(name), "'", `'\''`))
}
