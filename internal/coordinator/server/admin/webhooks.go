package admin

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/wire"
)

func (s *Service) addWebhookRoutes(r *httpapi.Router) {
	httpapi.Add(r, httpapi.Route{ID: "create-webhook", Method: http.MethodPost, Path: "/v1/webhooks", Access: httpapi.Admin, Status: http.StatusCreated, Key: httpapi.KeptByHandler,
		Summary: "Have changes of your crawls' states, or of their pages, posted to a URL. Its secret is shown only now"}, s.createWebhook)
	httpapi.Add(r, httpapi.Route{ID: "list-webhooks", Method: http.MethodGet, Path: "/v1/webhooks", Access: httpapi.Reader,
		Summary: "List webhooks"}, s.listWebhooks)
	httpapi.Add(r, httpapi.Route{ID: "get-webhook", Method: http.MethodGet, Path: "/v1/webhooks/{id}", Access: httpapi.Reader,
		Summary: "Get a webhook, and how its deliveries are going"}, s.getWebhook)
	httpapi.Add(r, httpapi.Route{ID: "delete-webhook", Method: http.MethodDelete, Path: "/v1/webhooks/{id}", Access: httpapi.Admin,
		Summary: "Delete a webhook, and the events that wait for it"}, s.deleteWebhook)

	document := r.OpenAPI()
	event := &huma.MediaType{Schema: document.Components.Schemas.Schema(reflect.TypeFor[api.Event](), true, "")}
	document.Webhooks = map[string]*huma.PathItem{"state": {Post: &huma.Operation{
		Summary:     "A crawl's state has changed, or the crawl has found changed pages. The request is signed as Standard Webhooks says",
		RequestBody: &huma.RequestBody{Content: map[string]*huma.MediaType{"application/json": event}},
		Responses:   map[string]*huma.Response{"2XX": {Description: "Received. After any other answer the event is sent again."}},
	}}}
}

type createWebhookInput struct {
	Body api.WebhookRequest
	httpapi.Address
}

func (s *Service) createWebhook(ctx context.Context, caller httpapi.Caller, in *createWebhookInput) (*httpapi.Created[api.Webhook], error) {
	hook, err := s.CreateWebhook(ctx, caller, in.Body, in.Origin(), caller.Key)
	return &httpapi.Created[api.Webhook]{Location: "/v1/webhooks/" + hook.ID, Body: hook}, err
}

// CreateWebhook returns a webhook with its secret. The links in its events begin with the origin.
func (s *Service) CreateWebhook(ctx context.Context, caller httpapi.Caller, r api.WebhookRequest, origin, idempotencyKey string) (api.Webhook, error) {
	states := crawl.States()
	for i, event := range r.Events {
		if event != rules.PageChanged && !slices.Contains(states, crawl.State(strings.TrimPrefix(event, "crawl."))) {
			return api.Webhook{}, httpapi.Invalid(fmt.Sprintf("body.events[%d]", i), "%.100q is not page.changed, nor crawl.STATE for any of %v", event, states)
		}
	}
	target, err := s.checkReceiver(ctx, r.URL)
	if err != nil {
		return api.Webhook{}, httpapi.Invalid("body.url", "%v", err)
	}
	key := make([]byte, 32)
	rand.Read(key)
	hook, err := s.cfg.Ledger.CreateWebhook(ctx, caller.Call, caller.Tenant, &wire.Webhook{
		Url: target, Api: origin, Events: r.Events, Secret: "whsec_" + base64.StdEncoding.EncodeToString(key), Created: time.Now().UnixNano(),
	}, idempotencyKey)
	if err != nil {
		return api.Webhook{}, err
	}
	shown := s.describeWebhook(caller, hook)
	shown.Secret, err = s.cfg.Ledger.Cipher().Decrypt(hook.Secret)
	return shown, err
}

// checkReceiver returns a URL in its normal form. Refusing a private address here is only a
// courtesy: DNS may change its mind, so what counts is that the courier checks each connection.
func (s *Service) checkReceiver(ctx context.Context, raw string) (string, error) {
	target, err := crawl.ParseSeed(raw)
	if err == nil {
		_, err = url.Parse(target)
	}
	if err != nil || crawl.IsBareName(raw) {
		return "", fmt.Errorf("%.100q is not an absolute http or https URL, like https://example.org/hook", raw)
	}
	if s.cfg.Dialer.Refuses(ctx, target, time.Now().Add(time.Second)) {
		return "", fmt.Errorf("%.100q is not at a public address, or one that the operator has allowed", raw)
	}
	return target, nil
}

func (s *Service) describeWebhook(caller httpapi.Caller, hook ledger.Webhook) api.Webhook {
	shown := crawl.Redacted
	if plain, err := s.cfg.Ledger.Cipher().Decrypt(hook.Url); err == nil {
		target, _ := url.Parse(plain)                             // it was checked
		if shown = target.Redacted(); !caller.Is(httpapi.Admin) { // Many receivers take their path for a secret.
			shown = target.Scheme + "://" + target.Host + "/" + crawl.Redacted
		}
	}
	return api.Webhook{
		ID: hook.Id, Tenant: hook.Tenant, URL: shown, Events: httpapi.OrEmpty(hook.Events), CreatedAt: httpapi.TimeOf(hook.Created),
		Pending: hook.Pending, Dropped: hook.Status.GetDropped(), LastError: httpapi.Optional(hook.Status.GetError()),
	}
}

func (s *Service) listWebhooks(ctx context.Context, caller httpapi.Caller, _ *struct{}) (*httpapi.Reply[api.WebhookList], error) {
	hooks, err := ledger.Read(ctx, s.cfg.Ledger, caller.Consistency, func(state *rules.State) ([]ledger.Webhook, error) {
		return state.Webhooks.List(caller.ListsFor("")), nil
	})
	list := api.WebhookList{Webhooks: []api.Webhook{}}
	for _, hook := range hooks {
		list.Webhooks = append(list.Webhooks, s.describeWebhook(caller, hook))
	}
	return httpapi.ReplyWith(list, err)
}

func (s *Service) ownedWebhook(ctx context.Context, caller httpapi.Caller, id string) (ledger.Webhook, error) {
	hook, err := ledger.Read(ctx, s.cfg.Ledger, caller.Consistency, func(state *rules.State) (ledger.Webhook, error) { return state.Webhooks.Get(id) })
	if err != nil || !caller.Sees(hook.Tenant) {
		return ledger.Webhook{}, cmp.Or(err, ledger.ErrNoWebhook)
	}
	return hook, nil
}

func (s *Service) getWebhook(ctx context.Context, caller httpapi.Caller, in *httpapi.IDPath) (*httpapi.Reply[api.Webhook], error) {
	hook, err := s.ownedWebhook(ctx, caller, in.ID)
	if err != nil {
		return nil, err
	}
	return httpapi.ReplyWith(s.describeWebhook(caller, hook), nil)
}

func (s *Service) deleteWebhook(ctx context.Context, caller httpapi.Caller, in *httpapi.IDPath) (*struct{}, error) {
	hook, err := s.ownedWebhook(ctx, caller, in.ID)
	if err != nil {
		return nil, err
	}
	return nil, s.cfg.Ledger.Update(ctx, caller.Call, func(state *rules.State, t *rules.Tx) error {
		state.Webhooks.Delete(t, hook.Tenant, hook.Id)
		return nil
	})
}
