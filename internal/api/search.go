package api

import "time"

// The values of a collection's search.
const (
	SearchAuto   = "auto"
	SearchAlways = "always"
	SearchOff    = "off"
)

// DefaultHits and MostHits are how many hits an answer has.
const DefaultHits, MostHits = 20, 100

// SearchQuery asks for the versions of pages whose text has some words.
type SearchQuery struct {
	Words  string `query:"q" required:"true" maxLength:"1000" doc:"Words, \"phrases\", -word, OR and word*. Case and accents do not matter."`
	Site   string `query:"site" maxLength:"2000" doc:"A domain, which includes its subdomains, or the start of URLs, such as example.org/news/."`
	From   string `query:"from" maxLength:"64" doc:"Only what was saved from then on, such as 2027, 202701, 2027-01-31 or 2027-01-31T12:00:00Z."`
	To     string `query:"to" maxLength:"64" doc:"Only what was saved until then. It includes the whole year, month or day that it names."`
	Type   string `query:"type" maxLength:"64" doc:"html, pdf or text."`
	Sort   string `query:"sort" maxLength:"64" doc:"relevance (the default), newest or oldest. The last two go by each hit's first."`
	Limit  int    `query:"limit" minimum:"1" maximum:"100" default:"20"`
	Cursor string `query:"cursor" maxLength:"256"`
}

// Selection chooses the captures of a collection's download, as a SearchQuery does its hits.
type Selection struct {
	Site string `query:"site" maxLength:"2000" doc:"A domain, which includes its subdomains, or the start of URLs, such as example.org/news/."`
	From string `query:"from" maxLength:"64" doc:"Only what was saved from then on, such as 2027, 202701, 2027-01-31 or 2027-01-31T12:00:00Z."`
	To   string `query:"to" maxLength:"64" doc:"Only what was saved until then. It includes the whole year, month or day that it names."`
}

// SearchResults is a part of what a search has found.
type SearchResults struct {
	Total           int     `json:"total" doc:"Of all parts."`
	UnindexedCrawls int     `json:"unindexed_crawls" doc:"Crawls whose pages may be missing from the hits. The public is told only of ended ones."`
	UnreadPages     int     `json:"unread_pages,omitempty" doc:"Pages whose text is missing or cut short, since it was too costly to read. The public is not told."`
	IndexingStopped string  `json:"indexing_stopped,omitempty" doc:"Why some of those will stay missing, and what to do. The public is not told."`
	Hits            []Hit   `json:"hits" nullable:"false"`
	Next            *string `json:"next" doc:"The cursor of the next part, or null after the last."`
}

// Hit is one version of a page's text.
type Hit struct {
	URL        string    `json:"url"`
	Title      string    `json:"title"`
	Snippet    string    `json:"snippet" doc:"Plain text around the words, never HTML."`
	Marks      [][2]int  `json:"marks" nullable:"false" doc:"Where the words begin and end in the snippet, counted in Unicode code points."`
	Type       string    `json:"type" enum:"html,pdf,text"`
	First      time.Time `json:"first" doc:"When the URL was first saved with this text."`
	Last       time.Time `json:"last" doc:"When it last was."`
	Link       string    `json:"link" doc:"Replays its last capture within from and to. It expires unless the capture is public, and is empty if the cluster serves no public links."`
	Collection string    `json:"collection"`
	Tenant     string    `json:"tenant"`
	Crawl      string    `json:"crawl,omitempty" doc:"Of the capture that the link replays. The public is not told."`
}

// A Piece is a part of a snippet.
type Piece struct {
	Text   string
	Marked bool // it is a word that was searched for
}

// Pieces cuts the snippet at its marks.
func (h Hit) Pieces() (pieces []Piece) {
	letters, at := []rune(h.Snippet), 0
	cut := func(end int, marked bool) {
		if end = min(end, len(letters)); end > at {
			pieces, at = append(pieces, Piece{string(letters[at:end]), marked}), end
		}
	}
	for _, mark := range h.Marks {
		cut(mark[0], false)
		cut(mark[1], true)
	}
	cut(len(letters), false)
	return pieces
}
