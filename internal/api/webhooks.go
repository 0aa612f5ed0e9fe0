package api

import (
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
)

// WebhookRequest asks to be told when the caller's crawls change their state, or find that pages have changed.
type WebhookRequest struct {
	URL    string   `json:"url" maxLength:"2048" example:"https://example.org/hook" doc:"An http or https URL at a public address."`
	Events []string `json:"events,omitzero" maxItems:"13" doc:"Any of crawl.queued, crawl.running, crawl.suspended, crawl.paused, crawl.finished and crawl.cancelled, or just the states, and page.changed. Default all but page.changed."`
}

// Webhook is a webhook, and how its deliveries are going.
type Webhook struct {
	ID        string    `json:"id"`
	Tenant    string    `json:"tenant"`
	URL       string    `json:"url"`
	Events    []string  `json:"events" nullable:"false" doc:"Empty for all but page.changed."`
	Secret    string    `json:"secret,omitzero" doc:"Verifies signatures, with any Standard Webhooks library. It is shown only when the webhook is made."`
	CreatedAt time.Time `json:"created_at"`
	Pending   int       `json:"pending" doc:"Events that it has yet to receive."`
	Dropped   int64     `json:"dropped" doc:"Events that an older release gave up, since the tenant had too many pending."`
	LastError *string   `json:"last_error" doc:"Why the last try failed, or null if it did not."`
}

// WebhookList is all of a caller's webhooks, oldest first.
type WebhookList struct {
	Webhooks []Webhook `json:"webhooks" nullable:"false"`
}

// Event is what a webhook receives.
type Event struct {
	Type      string    `json:"type" example:"crawl.finished"`
	Timestamp time.Time `json:"timestamp" doc:"When the state changed, or the pages were counted."`
	Data      EventData `json:"data"`
}

// EventData names a crawl and its new state.
type EventData struct {
	ID       string      `json:"id"`
	Tenant   string      `json:"tenant"`
	State    crawl.State `json:"state"`
	Reason   string      `json:"reason,omitzero"`
	Schedule string      `json:"schedule,omitzero"`
	Sequence int64       `json:"sequence" doc:"Larger for each later event of the same crawl."`

	Collection string `json:"collection,omitzero" doc:"For page.changed."`
	Pages      int64  `json:"pages,omitzero" doc:"For page.changed: how many changes the crawl has noticed."`
	Link       string `json:"link,omitzero" doc:"For page.changed: lists them. It needs a token."`
}
