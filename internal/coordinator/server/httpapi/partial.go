package httpapi

// A change that the store has must succeed, or a tenant that keeps changing things would never be confirmed by a slow store.
// Its answer describes a thing as it is now, though, and that may show a later change which the store lacks.

import (
	"cmp"
	"encoding/json"
	"net/http"
	"net/url"
	"reflect"

	"github.com/harborlight/fairshare/internal/api"
)

// A partial is a success that has only the members which no change alters.
// It is an error only because huma lets nothing else replace a handler's body.
type partial struct {
	status  int
	header  http.Header
	members map[string]any
}

func (p *partial) Error() string                { return "the answer leaves out changes that the store lacks" }
func (p *partial) GetStatus() int               { return p.status }
func (p *partial) MarshalJSON() ([]byte, error) { return json.Marshal(p.members) }

// lastingMembers returns those of a body that stay as they were made.
func lastingMembers(body any) []string {
	names := []string{"id", "tenant", "created_at", "created_by"}
	switch body.(type) {
	case api.Collection: // Another may have taken its name.
		return []string{"name", "tenant"}
	case api.Tenant:
		return append(names, "name")
	case api.HostPolicy:
		return append(names, "host")
	case api.Block:
		return append(names, "url", "match", "from", "to", "reason")
	case api.Webhook:
		return append(names, "url", "events", "secret")
	}
	return names
}

// newPartial takes the URL of the call, and the status of its route's success, which an answer may override.
func newPartial(answer result, called *url.URL, status int) error {
	path, body := answer.PathAndBody()
	var all map[string]json.RawMessage
	encoded, err := json.Marshal(body)
	if err != nil {
		return err
	} else if err := json.Unmarshal(encoded, &all); err != nil {
		return err
	}
	p := &partial{status: status, header: http.Header{}, members: map[string]any{"partial": true, "location": locationOf(answer, called)}}
	for _, name := range lastingMembers(body) {
		if value, ok := all[name]; ok {
			p.members[name] = value
		}
	}
	if own := reflect.ValueOf(answer).Elem().FieldByName("Status"); own.IsValid() {
		p.status = int(own.Int())
	}
	if path != "" {
		p.header.Set("Location", path)
	}
	return p
}

// locationOf returns the path at which the thing that an answer describes can be read.
func locationOf(answer result, called *url.URL) string {
	made, body := answer.PathAndBody()
	if c, ok := body.(api.Crawl); ok {
		return "/v1/crawls/" + c.ID
	} else if tenant := called.Query().Get("tenant"); tenant != "" {
		return cmp.Or(made, called.EscapedPath()) + "?tenant=" + url.QueryEscape(tenant)
	}
	return cmp.Or(made, called.EscapedPath())
}
