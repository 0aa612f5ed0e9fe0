package api

import (
	"bytes"
	"encoding/csv"
	"slices"
	"strconv"
	"time"

	"github.com/harborlight/fairshare/internal/sys/sheet"
)

// What a row of usage can stand for.
const ByTenant, ByCollection = "tenant", "collection"

// MostUsage and MostAuditEvents are how many rows one answer can have.
const MostUsage, MostAuditEvents = 10_000, 1000

// UsageQuery selects some months of usage.
type UsageQuery struct {
	From   string `query:"from" maxLength:"64" doc:"The first month, such as 2027-01. Months are those of UTC. A day stands for its whole month."`
	To     string `query:"to" maxLength:"64" doc:"The last month, which is included."`
	By     string `query:"by" enum:"tenant,collection" default:"tenant" doc:"What each month has a row for."`
	Tenant string `query:"tenant" doc:"For the operator: only this tenant's usage."`
	Cursor string `query:"cursor" maxLength:"2048"`
}

// Usage is what one tenant has used in one month, in all or for one collection.
type Usage struct {
	Month          string  `json:"month" example:"2027-01"`
	Tenant         string  `json:"tenant"`
	Collection     *string `json:"collection,omitzero" doc:"Only with by=collection. It is empty for what was in no collection."`
	Pages          int64   `json:"pages" doc:"By how much progress.saved of its crawls and imports has grown. It never falls."`
	NewBytes       int64   `json:"new_bytes" doc:"Likewise, progress.bytes."`
	StoredByteDays float64 `json:"stored_byte_days" doc:"The bytes that count against max_bytes, times the days for which they were stored."`
	SlotSeconds    float64 `json:"slot_seconds" doc:"For how long its requests were open, summed."`
	BrowserSeconds float64 `json:"browser_seconds" doc:"For how long browsers worked on its pages, summed."`
}

// UsageList is in the order of months, tenants and collections. It has no row for a month in which nothing was used.
type UsageList struct {
	Usage []Usage `json:"usage"`
	Next  *string `json:"next" doc:"The cursor of the next 10,000 rows, or null after the last."`
}

// CSV returns the rows for a spreadsheet. It takes what they stand for.
func (l UsageList) CSV(by string) []byte {
	var file bytes.Buffer
	w := csv.NewWriter(&file)
	write := func(collection string, cells ...string) {
		if by == ByCollection {
			cells = slices.Insert(cells, 2, collection)
		}
		_ = w.Write(cells) // A buffer takes all.
	}
	number := func(n float64) string { return strconv.FormatFloat(n, 'f', -1, 64) }
	write("collection", "month", "tenant", "pages", "new_bytes", "stored_byte_days", "slot_seconds", "browser_seconds")
	for _, u := range l.Usage {
		write(sheet.AsText(u.CollectionName()), u.Month, sheet.AsText(u.Tenant), strconv.FormatInt(u.Pages, 10), strconv.FormatInt(u.NewBytes, 10),
			number(u.StoredByteDays), number(u.SlotSeconds), number(u.BrowserSeconds))
	}
	w.Flush()
	return file.Bytes()
}

// CollectionName is empty if the row is no collection's.
func (u Usage) CollectionName() string {
	if u.Collection == nil {
		return ""
	}
	return *u.Collection
}

// AuditQuery selects a part of the audit trail.
type AuditQuery struct {
	Since  string `query:"since" maxLength:"64" doc:"Only the changes from then on, such as 2027-01-31 or 2027-01-31T12:00:00Z, or so long ago, such as 36h or 7d."`
	Who    string `query:"who" maxLength:"1000" doc:"Only the changes by tokens with exactly this name."`
	Tenant string `query:"tenant" doc:"For the operator: only this tenant's trail."`
	Limit  int    `query:"limit" minimum:"1" maximum:"1000" default:"1000"`
	Cursor string `query:"cursor" maxLength:"32" pattern:"^[0-7][0-9a-f]{15,31}$" patternDescription:"the next of an earlier list"`
}

// An AuditEvent is one call that has changed something.
type AuditEvent struct {
	ID      string    `json:"id"`
	At      time.Time `json:"at"`
	Tenant  string    `json:"tenant" doc:"Whose thing was changed."`
	Who     string    `json:"who" doc:"The name of the call's token. A tenant's own token has the tenant's name, and the operator's is named operator."`
	TokenID string    `json:"token_id,omitzero" doc:"Of a named token. It tells two with the same name apart."`
	Method  string    `json:"method"`
	Path    string    `json:"path" doc:"Without its query."`
	Status  int       `json:"status" doc:"With which the call succeeds. The change was made even if that answer never reached its client."`
	Subject string    `json:"subject,omitzero" example:"collections/student-life" doc:"What was made or changed, if that is a crawl, a schedule, a collection, a block or a tenant."`
	Fields  []string  `json:"fields,omitzero" doc:"The names of the fields that a PATCH has set. A field that chooses among fixed words has its value too, as in access=public, also in other calls."`
}

// AuditList has the newest event first.
type AuditList struct {
	Events  []AuditEvent `json:"events"`
	Next    *string      `json:"next" doc:"The cursor of the next part, or null after the last. A part may be short or empty, and still have one."`
	Damaged []string     `json:"damaged,omitzero" doc:"Objects in the store whose events this part may lack, since both of their copies are damaged."`
}
