package api

import "time"

// WebdataPage is a page of WASAPI's list.
type WebdataPage struct {
	Count         int           `json:"count" doc:"Of the files on all pages."`
	Next          *string       `json:"next"`
	Previous      *string       `json:"previous"`
	IncludesExtra bool          `json:"includes-extra"`
	RequestURL    string        `json:"request-url"`
	Files         []WebdataFile `json:"files"`
	Damaged       []string      `json:"damaged,omitzero" doc:"The ids of crawls whose files cannot be listed. The link after the last page then gives 503."`
}

// WebdataFile is a sealed WARC file, under WASAPI's field names.
type WebdataFile struct {
	Filename   string            `json:"filename"`
	Filetype   string            `json:"filetype"`
	Checksums  map[string]string `json:"checksums" doc:"md5 and sha1, in hexadecimal."`
	Size       int64             `json:"size"`
	Account    string            `json:"account" doc:"The tenant."`
	Collection string            `json:"collection" doc:"The crawl's name."`
	Crawl      string            `json:"crawl"`
	CrawlStart time.Time         `json:"crawl-start"`
	CrawlTime  time.Time         `json:"crawl-time" doc:"When the file joined this list."`
	Locations  []string          `json:"locations"`
	Redundant  bool              `json:"redundant,omitzero" doc:"An imported file as it came, whose captures are also in the crawl's sealed files. Keep it, but do not index it."`
}
