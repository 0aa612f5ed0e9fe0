package courier

// Any tenant can name any site as its receiver, and Standard Webhooks has no step in which a receiver consents.
// A real one acknowledges an event in a few words, or none. So this file treats one that has more to say as a site.

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/harborlight/fairshare/internal/web/robots"
)

const (
	// An answer of over pageBytes is a page, and no acknowledgement.
	pageBytes = 4 << 10
	// After trustedAnswers that are not empty, a receiver's robots.txt is read. What was learnt is kept for verdictLife.
	trustedAnswers = 5
	verdictLife    = time.Hour
	// A site gets a tenant's events no more often than it would get a crawl's requests by default.
	// A Crawl-delay counts up to longestDelay, since no event is ever given up.
	siteDelay, longestDelay = time.Second, time.Minute
	// receiversBytes is for what is remembered of all tenants' receivers.
	receiversBytes = 16 << 20
)

// A receiver is what one tenant's events have shown of a host.
type receiver struct {
	pace  *rate.Limiter
	known time.Time

	mu      sync.Mutex
	answers int // that were not empty
}

func (c *courier) receiverAt(tenant string, target *url.URL) *receiver {
	key := [2]string{tenant, target.Hostname()}
	r, _ := c.receivers.Get(key).(*receiver)
	if r == nil || time.Since(r.known) > verdictLife {
		r = &receiver{pace: rate.NewLimiter(rate.Inf, 1), known: time.Now()}
		c.receivers.Put(key, r, int64(len(tenant)+len(key[1])))
	}
	return r
}

// judge takes in the size of the answer to an event, and slows the events if they seem to go to a site that does not want them.
func (r *receiver) judge(ctx context.Context, client *http.Client, event *http.Request, answerBytes int64) {
	if answerBytes == 0 {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.answers++; r.answers != trustedAnswers {
		return
	}
	rules := readRobots(ctx, client, event)
	if answerBytes > pageBytes || !rules.Allows(event.URL.RequestURI()) {
		r.pace.SetLimit(rate.Every(max(min(rules.CrawlDelay(), longestDelay), siteDelay)))
	}
}

// readRobots takes a site that shows no rules to have none.
func readRobots(ctx context.Context, client *http.Client, event *http.Request) *robots.Rules {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, (&url.URL{Scheme: event.URL.Scheme, Host: event.URL.Host, Path: "/robots.txt"}).String(), nil)
	if err != nil {
		return robots.AllowAll()
	}
	request.Header.Set("User-Agent", event.UserAgent())
	response, err := client.Do(request)
	if err != nil {
		return robots.AllowAll()
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(io.LimitReader(response.Body, maxReplyBytes)) // what has come of it counts
	if response.StatusCode != http.StatusOK {
		return robots.AllowAll()
	}
	return robots.Parse(text)
}
