package api

import (
	"regexp"
	"time"
)

// The kinds of Change, and of DiffRow.
const (
	ChangeAdded   = "added"
	ChangeChanged = "changed"
	ChangeGone    = "gone"
	ChangeBack    = "back"

	RowSame    = "same"
	RowChanged = "changed"
)

// DefaultChanges and MostChanges are how many changes an answer has.
const DefaultChanges, MostChanges = 100, 1000

// Watch says which text of a collection's pages counts as a change. It applies to what was saved earlier too.
type Watch struct {
	Within string      `json:"within,omitzero" maxLength:"500" example:"main" doc:"A CSS selector. Only the text of these elements counts. Two captures are compared whole unless both have one."`
	Ignore []string    `json:"ignore,omitzero" maxItems:"50" doc:"Regular expressions. A line of text in which one of them is found does not count."`
	Sites  []SiteWatch `json:"sites,omitzero" maxItems:"200" doc:"Further settings for some sites or pages."`
}

// MatchExact is the Match of a SiteWatch for one page.
const MatchExact = "exact"

// SiteWatch adds to a Watch for some pages.
type SiteWatch struct {
	Site   string   `json:"site" maxLength:"2000" doc:"A domain, which includes its subdomains, or the start of URLs. Only the narrowest that fits a page applies."`
	Match  string   `json:"match,omitzero" enum:"exact" doc:"With exact, site is the URL of one page."`
	Within string   `json:"within,omitzero" maxLength:"500" doc:"It replaces the collection's."`
	Ignore []string `json:"ignore,omitzero" maxItems:"50" doc:"They add to the collection's."`
}

// IgnoreLike returns an entry for Watch.Ignore that finds a line, whatever numbers it has. It does not find the line once any word of it is edited.
func IgnoreLike(line string) string {
	return "^" + regexp.MustCompile(`\d+`).ReplaceAllLiteralString(regexp.QuoteMeta(line), `\d+`) + "$"
}

// ChangeQuery selects a part of a collection's changes.
type ChangeQuery struct {
	Since  string `query:"since" maxLength:"64" doc:"Only what was noticed from then on, such as 2027-01-31 or 2027-01-31T12:00:00Z, or so long ago, such as 36h or 7d."`
	Site   string `query:"site" maxLength:"2000" doc:"A domain, which includes its subdomains, or the start of URLs, such as example.org/news/."`
	Kind   string `query:"kind" maxLength:"64" doc:"Some of added, changed, gone and back, with commas between them."`
	Crawl  string `query:"crawl" maxLength:"64" doc:"Only what this crawl noticed."`
	Limit  int    `query:"limit" minimum:"1" maximum:"1000" default:"100"`
	Cursor string `query:"cursor" maxLength:"256"`
}

// ChangeList is a part of a collection's changes, newest first.
type ChangeList struct {
	Changes         []Change `json:"changes" nullable:"false"`
	UnindexedCrawls int      `json:"unindexed_crawls" doc:"Crawls whose changes may be missing. The public is told only of ended ones."`
	IndexingStopped string   `json:"indexing_stopped,omitempty" doc:"Why some of those will stay missing, and what to do. The public is not told."`
	Next            *string  `json:"next" doc:"The cursor of the next part, or null after the last. A part that took long may be short or empty, and still have one."`
}

// Change is a capture whose text differs from that of the page's capture before.
type Change struct {
	URL          string     `json:"url"`
	Title        string     `json:"title"`
	Kind         string     `json:"kind" enum:"added,changed,gone,back"`
	Before       *time.Time `json:"before" doc:"When the earlier text was last saved. It is null for added. Give it to /diff as from."`
	After        time.Time  `json:"after" doc:"When the change was noticed. Give it to /diff as to."`
	WordsAdded   int        `json:"words_added"`
	WordsRemoved int        `json:"words_removed"`
	BeforeLink   string     `json:"before_link" doc:"Replays the earlier capture, as a hit's link does."`
	AfterLink    string     `json:"after_link" doc:"Replays the later."`
	Crawl        string     `json:"crawl,omitempty" doc:"Of the later capture. The public is not told."`
}

// DiffQuery names two captures of a page.
type DiffQuery struct {
	URL   string `query:"url" required:"true" maxLength:"16384"`
	From  string `query:"from" maxLength:"64" doc:"The earlier text is the last that was saved until then, or else the first. Without it, the answer shows the last change until to."`
	To    string `query:"to" maxLength:"64" doc:"The later text is the last that was saved until then. It includes the whole year, month or day that it names. Default now."`
	Whole bool   `query:"whole" doc:"Compare all the text, whatever the collection's watch says."`
}

// Diff is two texts of a page, side by side. It lacks what the collection's watch leaves out.
type Diff struct {
	URL          string    `json:"url"`
	Before       *DiffSide `json:"before,omitempty" doc:"Absent if the page had not been saved before."`
	After        DiffSide  `json:"after"`
	WordsAdded   int       `json:"words_added"`
	WordsRemoved int       `json:"words_removed"`
	Rows         []DiffRow `json:"rows" nullable:"false" doc:"All lines of both texts, in order."`
}

// DiffSide is one capture in a Diff.
type DiffSide struct {
	Time  time.Time `json:"ts"`
	Title string    `json:"title"`
	Text  string    `json:"text" doc:"Plain text with a line for each paragraph, never HTML."`
	Gone  bool      `json:"gone" doc:"The site answered 404 or 410."`
	Link  string    `json:"link" doc:"Replays the capture, as a hit's link does."`
}

// DiffRow is a line of each text. One of the two may be empty.
type DiffRow struct {
	Kind   string     `json:"kind" enum:"same,changed"`
	Before []DiffSpan `json:"before" nullable:"false" doc:"The pieces of the earlier line. Joined, they are that line."`
	After  []DiffSpan `json:"after" nullable:"false"`
}

// DiffSpan is a piece of a line.
type DiffSpan struct {
	Text    string `json:"text" doc:"Plain text, never HTML."`
	Differs bool   `json:"differs,omitempty" doc:"The other text lacks these words here."`
}
