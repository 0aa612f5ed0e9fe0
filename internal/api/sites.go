package api

import (
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
)

// SiteRequest adds a site to a collection.
type SiteRequest struct {
	URL string `json:"url" maxLength:"8192" example:"https://example.org/" doc:"Its seed. No two sites of a collection have the same."`
	SiteFields
}

// SitePatch changes a site. What it leaves out stays.
type SitePatch struct {
	URL *string `json:"url,omitzero" maxLength:"8192" nullable:"false"`
	SiteFields
	MetadataWas crawl.Metadata `json:"metadata_was,omitzero" doc:"The metadata as you read it. If it has changed since, a PATCH gets 409 and changes nothing."`
	IncludeWas  []string       `json:"include_was,omitzero" maxItems:"1000" doc:"Likewise for scope.include."`
	ExcludeWas  []string       `json:"exclude_was,omitzero" maxItems:"1000" doc:"Likewise for scope.exclude."`
	WatchWas    *WatchRule     `json:"watch_was,omitzero" doc:"Likewise for watch."`
}

// SiteFields are what a site can have besides its URL.
type SiteFields struct {
	Metadata   crawl.Metadata    `json:"metadata,omitzero" doc:"Dublin Core's elements, each a text or a list of texts. It replaces all of them."`
	Scope      ScopeRequest      `json:"scope,omitzero"`
	Limits     LimitsRequest     `json:"limits,omitzero"`
	Politeness PolitenessRequest `json:"politeness,omitzero"`
	Every      *string           `json:"every,omitzero" maxLength:"256" nullable:"false" example:"quarterly" doc:"never, hourly, twice-daily, daily, weekly, monthly, bimonthly, quarterly, semiannual or yearly; a time such as 15m or 6h; or a cron line in UTC. Default never."`
	Listed     *bool             `json:"listed,omitzero" nullable:"false" doc:"Whether the collection's public pages list it. Its captures are public either way. Default true."`
	Paused     *bool             `json:"paused,omitzero" nullable:"false" doc:"Make no runs for now."`
	Watch      *WatchRule        `json:"watch,omitzero" doc:"Which text of its pages counts as a change. It is kept in the collection's watch, and {} takes it out. For a new site, or a new URL or scope, it adds to any rule that those pages have."`
}

// WatchRule is a site's part of its collection's Watch.
type WatchRule struct {
	Within string   `json:"within,omitzero" maxLength:"500" doc:"A CSS selector. It replaces the collection's."`
	Ignore []string `json:"ignore,omitzero" maxItems:"50" doc:"Regular expressions. They add to the collection's."`
}

// Site is a seed of a collection with its description, its settings, and what became of its last crawls.
type Site struct {
	ID         string           `json:"id"`
	URL        string           `json:"url"`
	Metadata   crawl.Metadata   `json:"metadata"`
	Scope      crawl.ScopeRules `json:"scope"`
	Limits     crawl.Limits     `json:"limits"`
	Politeness crawl.Politeness `json:"politeness" doc:"Within the tenant's present limits."`
	Every      string           `json:"every"`
	Listed     bool             `json:"listed"`
	Paused     bool             `json:"paused"`
	Watch      WatchRule        `json:"watch"`

	Schedule  *string    `json:"schedule" doc:"The id of the schedule that makes its runs, which single pages share. Null if it is never due."`
	NextRunAt *time.Time `json:"next_run_at" doc:"Null if it is never due, or paused."`
	LastRun   *Run       `json:"last_run,omitzero" doc:"The latest run that was due. Absent before the first."`

	LastCrawl   *string             `json:"last_crawl" doc:"The id of its latest crawl. The next six fields describe that one."`
	State       crawl.State         `json:"state,omitzero" enum:"queued,running,suspended,paused,finished,cancelled"`
	FinishedAt  *time.Time          `json:"finished_at"`
	Pages       int64               `json:"pages" doc:"The URLs that it has saved."`
	Bytes       int64               `json:"bytes" doc:"Of its archive."`
	Problems    []crawl.WarningCode `json:"problems" nullable:"false" doc:"The codes of its warnings."`
	SharedCrawl bool                `json:"shared_crawl" doc:"Other single pages were in it too, and count in these figures."`

	LastGoodCrawl *string    `json:"last_good_crawl" doc:"The id of the latest crawl that has ended with a seed saved. In a shared crawl, that may be another page's."`
	LastGoodAt    *time.Time `json:"last_good_at" doc:"When that ended."`
}

// SiteQuery selects a page of a collection's sites.
type SiteQuery struct {
	Words  string `query:"q" maxLength:"256" doc:"Each of these words must be in the URL or the metadata, in upper or lower case."`
	URL    string `query:"url" maxLength:"8192" doc:"Only the site that has this URL."`
	Limit  int    `query:"limit" minimum:"1" maximum:"1000" default:"100"`
	Cursor string `query:"cursor" maxLength:"8300"`
}

// SitePage is one page of a collection's sites, in the order of their URLs without scheme and www.
type SitePage struct {
	Sites []Site  `json:"sites" nullable:"false"`
	Total int     `json:"total" doc:"How many sites the collection has, whatever the query."`
	Next  *string `json:"next" doc:"The cursor of the next page, or null after the last."`
}

// SiteImportQuery says how a table of sites is imported.
type SiteImportQuery struct {
	Preview bool   `query:"preview" doc:"Say what would change, and change nothing."`
	Others  string `query:"others" enum:"remove,keep" default:"remove" doc:"What becomes of the collection's sites that the table lacks. No capture is deleted."`
}

// SiteImport says what a table has changed, or would change.
type SiteImport struct {
	Preview   bool         `json:"preview"`
	Added     int          `json:"added"`
	Changed   int          `json:"changed"`
	Removed   int          `json:"removed"`
	Unchanged int          `json:"unchanged" doc:"Of the table's sites."`
	Changes   []SiteChange `json:"changes" nullable:"false" doc:"The first 1,000: removals first, and then in the table's order."`
	Notes     []string     `json:"notes" nullable:"false" doc:"What was passed over, and what was taken for the nearest setting."`
}

// SiteChange is what a table does to one site.
type SiteChange struct {
	URL     string   `json:"url"`
	Kind    string   `json:"kind" enum:"added,changed,removed"`
	Line    int      `json:"line,omitzero" doc:"Of the table. Absent for a removal."`
	Title   string   `json:"title,omitzero"`
	Scope   string   `json:"scope" doc:"Its kind."`
	Every   string   `json:"every"`
	Columns []string `json:"columns,omitzero" doc:"Those that differ, for a change."`
}
