package api

import (
	"cmp"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
)

// ScheduleRequest asks for a crawl to be made again and again.
type ScheduleRequest struct {
	Cron     string       `json:"cron" maxLength:"256" example:"0 3 * * MON" doc:"Minute, hour, day of the month, month and day of the week; or @hourly, @daily, @weekly, @monthly, @quarterly or @yearly."`
	Timezone string       `json:"timezone,omitzero" maxLength:"256" example:"Europe/Berlin" doc:"An IANA name. Default UTC."`
	Crawl    CrawlRequest `json:"crawl"`
	Dedup    bool         `json:"dedup,omitzero" doc:"Deduplicate each run against the last that finished with a seed saved. The first uses the crawl's dedup_against, if any."`
	Paused   bool         `json:"paused,omitzero" doc:"Make no runs, and delete none."`
	KeepDays *float64     `json:"keep_days,omitzero" exclusiveMinimum:"0" maximum:"36500" nullable:"true" doc:"Take older runs off the lists. In a collection all their captures stay. If neither a run nor its schedule has had one, the run is deleted. Null, the default: keep all."`
}

// SchedulePatch changes the runs that are yet to be made. What it leaves out stays.
type SchedulePatch struct {
	Cron     *string           `json:"cron,omitzero" maxLength:"256" nullable:"false"`
	CronWas  *string           `json:"cron_was,omitzero" maxLength:"256" nullable:"false" doc:"The cron line as you read it. If it has changed since, the PATCH gets 409 and changes nothing."`
	Timezone *string           `json:"timezone,omitzero" minLength:"1" maxLength:"256" nullable:"false"`
	Crawl    *CrawlChange      `json:"crawl,omitzero" doc:"Here too, what is left out stays."`
	CrawlWas *CrawlWas         `json:"crawl_was,omitzero" doc:"Parts of the crawl as you read them. If one has changed since, the PATCH gets 409 and changes nothing."`
	Dedup    *bool             `json:"dedup,omitzero" nullable:"false" doc:"False also removes the crawl's dedup_against."`
	Paused   *bool             `json:"paused,omitzero" nullable:"false"`
	KeepDays Nullable[float64] `json:"keep_days,omitzero" exclusiveMinimum:"0" maximum:"36500"`
}

// CrawlChange is a CrawlRequest that can also take away what a new crawl would just leave out.
type CrawlChange struct {
	CrawlRequest
	Collection   Nullable[string] `json:"collection,omitzero" maxLength:"100" doc:"Null or empty: later runs are in no collection."`
	DedupAgainst Nullable[string] `json:"dedup_against,omitzero" maxLength:"256" doc:"Null or empty: none."`
}

// Request returns what the change sets.
func (c CrawlChange) Request() CrawlRequest {
	r := c.CrawlRequest
	r.Collection, r.DedupAgainst = *cmp.Or(c.Collection.Value, new("")), *cmp.Or(c.DedupAgainst.Value, new(""))
	return r
}

// ApplyTo sets the fields that were sent, apart from the session.
func (c CrawlChange) ApplyTo(spec *crawl.Spec) {
	r := c.Request()
	if c.Collection.Sent {
		spec.Collection = r.Collection
	}
	if c.DedupAgainst.Sent || spec.Collection == "" && spec.DedupAgainst == crawl.DedupCollection {
		spec.DedupAgainst = r.DedupAgainst
	}
	r.ApplyTo(spec)
}

// CrawlWas has those parts of a schedule's crawl that a change replaces as a whole.
type CrawlWas struct {
	Seeds        []string       `json:"seeds,omitzero"`
	SeedsVersion string         `json:"seeds_version,omitzero" maxLength:"256" doc:"Unlike seeds, this covers the whole of a long list."`
	Include      []string       `json:"include,omitzero" maxItems:"1000"`
	Exclude      []string       `json:"exclude,omitzero" maxItems:"1000"`
	Metadata     crawl.Metadata `json:"metadata,omitzero"`
}

// Schedule is a schedule's request and what has become of it.
type Schedule struct {
	ID           string     `json:"id"`
	Tenant       string     `json:"tenant"`
	Site         string     `json:"site,omitzero" doc:"The id of the site for which it was made, or the word pages if single pages share it. It can only be paused, resumed and run."`
	Cron         string     `json:"cron"`
	Timezone     string     `json:"timezone"`
	Crawl        crawl.Spec `json:"crawl" doc:"What the next run will be, within the tenant's present limits."`
	SeedCount    int        `json:"seed_count" doc:"Of a list of seeds, crawl shows only the first."`
	SeedsVersion string     `json:"seeds_version" doc:"Changes whenever the seeds do."`
	Dedup        bool       `json:"dedup"`
	Paused       bool       `json:"paused"`
	KeepDays     *float64   `json:"keep_days"`
	Advice       string     `json:"advice,omitzero" doc:"Says so if the settings may not do what you expect."`
	CreatedAt    time.Time  `json:"created_at"`
	CreatedBy    string     `json:"created_by" doc:"The name of the token that made it."`
	NextRunAt    *time.Time `json:"next_run_at" doc:"Null while it is paused."`
	LastRun      *Run       `json:"last_run,omitzero" doc:"The latest that was due. Absent before the first."`
	LastCrawl    *string    `json:"last_crawl" doc:"The id of the latest crawl that it made."`
}

// ScheduleSeeds is one page of a schedule's seeds, in their order.
type ScheduleSeeds struct {
	Seeds   []string `json:"seeds" nullable:"false"`
	Version string   `json:"seeds_version" doc:"Send it in crawl_was when you replace the seeds."`
	Next    *string  `json:"next" doc:"The cursor of the next page, or null after the last. It gets 409 if the seeds have changed."`
}

// Run says what happened when a schedule was due.
type Run struct {
	DueAt   time.Time `json:"due_at"`
	Outcome string    `json:"outcome" enum:"made,skipped,refused" doc:"A run that is refused is tried again every minute."`
	Detail  string    `json:"detail" doc:"Why it was skipped or refused."`
}

// ScheduleQuery selects a page of the schedules that a caller owns.
type ScheduleQuery struct {
	Tenant string `query:"tenant" doc:"For the operator: only this tenant's schedules."`
	Limit  int    `query:"limit" minimum:"1" maximum:"1000" default:"100"`
	Cursor string `query:"cursor" maxLength:"256"`
}

// SchedulePage is one page of a list of schedules, newest first.
type SchedulePage struct {
	Schedules []Schedule `json:"schedules" nullable:"false"`
	Next      *string    `json:"next" doc:"The cursor of the next page, or null after the last."`
}
