package api

// A MissingFile is one that pages need, and that their crawl has failed to save.
type MissingFile struct {
	URL      string   `json:"url"`
	Role     string   `json:"role" enum:"style,script,picture,font,frame,media,other"`
	Why      string   `json:"why" doc:"The status, such as 404, or the log's word for the failure. Otherwise truncated, bot_filter, or not_the_file for a page that came in the file's place."`
	Pages    int64    `json:"pages" doc:"How many pages need it, directly or through their style sheets, frames and redirects."`
	Examples []string `json:"examples" nullable:"false" doc:"The first three of those pages."`
}

// A MissingFileList has some of a crawl's problems.
type MissingFileList struct {
	Problems []MissingFile `json:"problems" nullable:"false" doc:"The file that spoils most pages comes first."`
	Total    int           `json:"total" doc:"The number of problems in all parts of the list."`
	Sampled  bool          `json:"sampled" doc:"The crawl is too large to be read whole. So more pages may be spoiled, and more files missing."`
	Next     *string       `json:"next" doc:"The cursor for the rest, or null."`
}

// A RetryRequest changes the settings of the crawl that is retried, and may choose the URLs.
type RetryRequest struct {
	CrawlPatch
	URLs []string `json:"urls,omitzero" minItems:"1" maxItems:"1000" nullable:"false" doc:"Retry just these, whatever answer they got. The crawl must have come to each of them."`
}
