package api

import (
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
)

// The values of a collection's access.
const (
	AccessPrivate  = "private"
	AccessUnlisted = "unlisted"
	AccessPublic   = "public"
)

// CollectionRequest asks for a new collection.
type CollectionRequest struct {
	Name string `json:"name" maxLength:"100" pattern:"^[A-Za-z0-9][A-Za-z0-9._-]*$" patternDescription:"a name for links, such as student-life: only ASCII letters, digits, hyphens, dots and underscores, with a letter or digit first. Give any other text as the title" example:"state-news" doc:"It never changes, since links contain it."`
	CollectionPatch
}

// CollectionPatch changes a collection. What it leaves out stays.
type CollectionPatch struct {
	Title       *string        `json:"title,omitzero" maxLength:"1000"`
	Access      *string        `json:"access,omitzero" enum:"private,unlisted,public" nullable:"false" doc:"Default private. Anyone who has the link can read the others."`
	Search      *string        `json:"search,omitzero" enum:"auto,always,off" nullable:"false" doc:"Whether the text of its pages is indexed. The default, auto, leaves out a crawl of over ten million URLs."`
	Watch       *Watch         `json:"watch,omitzero" doc:"Which text of its pages counts as a change. It replaces all of these settings."`
	WatchWas    *Watch         `json:"watch_was,omitzero" doc:"The watch as you read it. If it has changed since, a PATCH gets 409 and changes nothing."`
	Metadata    crawl.Metadata `json:"metadata,omitzero" doc:"Dublin Core's elements, each a text or a list of texts. It replaces all of them."`
	MetadataWas crawl.Metadata `json:"metadata_was,omitzero" doc:"The metadata as you read it. If it has changed since, a PATCH gets 409 and changes nothing."`
}

// Collection is a set of crawls whose captures can be looked up together.
type Collection struct {
	Name      string         `json:"name"`
	Tenant    string         `json:"tenant"`
	Title     string         `json:"title"`
	Access    string         `json:"access" enum:"private,unlisted,public"`
	Search    string         `json:"search" enum:"auto,always,off"`
	Watch     Watch          `json:"watch"`
	Metadata  crawl.Metadata `json:"metadata"`
	CreatedAt time.Time      `json:"created_at"`
	Crawls    int64          `json:"crawls" doc:"Those that have not ended count too, but their captures are not found yet."`
	Bytes     int64          `json:"bytes" doc:"Of their archives."`
	First     *time.Time     `json:"first" doc:"When the earliest crawl with captures started."`
	Last      *time.Time     `json:"last" doc:"When the latest ended."`
	PublicURL *string        `json:"public_url" doc:"Null while it is private, or if the cluster serves no public links."`
}

// ReplayLink stands for a collection's public_url for a while, also if the collection is private.
type ReplayLink struct {
	URL         string    `json:"url" doc:"Open it, or add /TIME/URL or any other path that a public_url takes."`
	ExpiresAt   time.Time `json:"expires_at"`
	SignedInURL string    `json:"signed_in_url,omitempty" doc:"For your own browser. Opened within a minute, it leads to url, and that browser is then shown withheld crawls too."`
}

// CollectionQuery selects a page of the collections that a caller owns.
type CollectionQuery struct {
	Tenant string `query:"tenant" doc:"For the operator: only this tenant's collections."`
	Limit  int    `query:"limit" minimum:"1" maximum:"1000" default:"100"`
	Cursor string `query:"cursor" maxLength:"1000"`
}

// CollectionPage is one page of a list of collections, in the order of their tenants and names.
type CollectionPage struct {
	Collections []Collection `json:"collections" nullable:"false"`
	Next        *string      `json:"next" doc:"The cursor of the next page, or null after the last."`
}

// PageQuery searches a collection's pages.
type PageQuery struct {
	Words  string `query:"q" maxLength:"256" doc:"Each of these words must be in the title or the URL, in upper or lower case."`
	Limit  int    `query:"limit" minimum:"1" maximum:"1000" default:"100"`
	Cursor string `query:"cursor" maxLength:"256"`
}

// Page is a capture that a reader would open.
type Page struct {
	URL            string    `json:"url"`
	Time           time.Time `json:"ts"`
	Timestamp      string    `json:"timestamp" doc:"The same time, as links and /cdx write it."`
	ExactTimestamp string    `json:"exact_timestamp" doc:"In a link, it always gives this very capture."`
	Title          string    `json:"title"`
	Crawl          string    `json:"crawl"`
}

// PageList is a part of the pages that a search has found, newest first.
type PageList struct {
	Pages []Page  `json:"pages" nullable:"false"`
	Next  *string `json:"next" doc:"The cursor with which the search goes on, or null at its end."`
}

// Capture is a line that /cdx gives with output=json.
type Capture struct {
	Timestamp string `json:"timestamp"`
	URL       string `json:"url"`
	MIME      string `json:"mime"`
	Status    string `json:"status"`
	Digest    string `json:"digest"`
	Length    string `json:"length"`
	Offset    string `json:"offset"`
	Filename  string `json:"filename"`

	// Method and RequestBody are empty for a GET.
	Method      string `json:"method,omitempty"`
	RequestBody string `json:"requestBody,omitempty"`

	ExactTimestamp string `json:"exact_timestamp"`
}
