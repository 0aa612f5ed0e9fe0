//go:build linux

package main

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
)

const hookHost = "hooks.test"

// makeWebhooks gives one to each tenant whose crawls the ordinary clients follow.
func (r *run) makeWebhooks() error {
	for _, tenant := range append([]string{"narrow"}, libraries...) {
		var hook struct{ Secret string }
		r.insist(exchange{Call: Call{Op: "webhook", As: tenant, Method: "POST", Path: "/v1/webhooks", Key: "hook",
			Body: body(fields{"url": "http://" + hookHost + "/" + tenant})}}, false).decode(&hook)
		key, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(hook.Secret, "whsec_"))
		if err != nil || len(key) == 0 {
			return errors.New("cannot make a webhook for " + tenant)
		}
		r.hookKeys.Store(tenant, key)
	}
	return nil
}

// receive takes an event, but for one in fifty, and asks the API at once about a crawl that is said to have ended.
func (r *run) receive(request *http.Request) (response string) {
	d := &Delivery{T0: now(), Hook: request.URL.Path[1:], ID: request.Header.Get("webhook-id"), Status: 204}
	text, err := io.ReadAll(request.Body)
	if err != nil {
		return ""
	}
	var event struct {
		Data struct {
			ID, Tenant, State string
			Sequence          int64
		}
	}
	json.Unmarshal(text, &event) // the judge misses what is not there
	d.Crawl, d.Tenant, d.State, d.Sequence = event.Data.ID, event.Data.Tenant, event.Data.State, event.Data.Sequence
	if key, ok := r.hookKeys.Load(d.Hook); ok {
		mac := hmac.New(sha256.New, key.([]byte))
		fmt.Fprintf(mac, "%s.%s.%s", d.ID, request.Header.Get("webhook-timestamp"), text)
		d.Signed = slices.Contains(strings.Fields(request.Header.Get("webhook-signature")), "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil)))
	}
	r.mu.Lock()
	if c := r.crawls[d.Crawl]; c != nil && (View{State: d.State}).ended() {
		go r.get(c, rand.IntN(3))
	}
	r.mu.Unlock()
	if sleep(0.01); rand.IntN(50) == 0 {
		d.Status = 500
	}
	d.T1 = now()
	r.history.add(Event{Delivery: d})
	return fmt.Sprintf("HTTP/1.1 %d Answer\r\nContent-Length: 0\r\n\r\n", d.Status)
}

func (d *Delivery) String() string {
	return fmt.Sprintf("the event %s (%s, sequence %d) at %.3f", d.ID, d.State, d.Sequence, d.T0)
}

func (j *judge) judgeWebhooks() {
	if !slices.Contains(j.Setup.With, "webhooks") {
		return
	}
	first, latest, open := map[string]*Delivery{}, map[string]*Delivery{}, map[string]*Delivery{} // by event, crawl and webhook
	taken := map[[2]string]bool{}
	for _, d := range sortedBy(j.Deliveries, func(d *Delivery) float64 { return d.T0 }) {
		j.check(74, d.Signed, "%v is not rightly signed", d)
		if before := open[d.Hook]; before != nil && j.quiet(before.T0, d.T1) {
			j.check(75, before.T1 < d.T0, "%v came while %v was open", d, before)
		}
		open[d.Hook] = d
		if d.Status/100 == 2 {
			taken[[2]string{d.Crawl, d.State}] = true
		}
		if was := first[d.ID]; was != nil {
			j.check(74, was.Crawl == d.Crawl && was.State == d.State && was.Sequence == d.Sequence, "%v of crawl %s has the id of %v of crawl %s", d, d.Crawl, was, was.Crawl)
			continue
		}
		if before := latest[d.Crawl]; before != nil {
			j.check(74, d.Sequence > before.Sequence && !(View{State: before.State}).ended(), "crawl %s: %v came after %v", d.Crawl, d, before)
		}
		first[d.ID], latest[d.Crawl] = d, d
		c := j.lives[d.Crawl]
		if !j.check(75, c != nil && c.Tenant == d.Hook && d.Tenant == d.Hook, "%v went to %s, and is of crawl %s, which no answer to that tenant had", d, d.Hook, d.Crawl) || !(View{State: d.State}).ended() {
			continue
		}
		for _, r := range c.reads {
			if r.T0 > d.T0 && !j.check(75, r.State == d.State, "%v: %v was sent, and then %v has it %s", c, d, r.Call, r.State) {
				break
			}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(j.lives)) {
		c, seen := j.lives[id], map[string]bool{}
		for _, r := range c.reads {
			if !seen[r.State] && r.T1 < j.phases["end"]-30 && (c.Tenant == "narrow" || slices.Contains(libraries, c.Tenant)) {
				seen[r.State] = true
				j.check(74, taken[[2]string{id, r.State}], "%v was %s in %v, and its webhook never took that event", c, r.State, r.Call)
			}
		}
	}
}
