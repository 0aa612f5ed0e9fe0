package client

// This file has the calls about the cluster, its tenants, and limits for hosts.

import (
	"context"
	"net/http"
	"net/url"

	"github.com/harborlight/fairshare/internal/api"
)

func tenantPath(name string) string { return "/v1/tenants/" + url.PathEscape(name) }

func hostPath(host string) string { return "/v1/hosts/" + url.PathEscape(host) }

// Health returns nil once a coordinator can serve.
func (c *Client) Health(ctx context.Context) error {
	_, err := get[api.Health](ctx, c, "/healthz")
	return err
}

// Cluster describes the live workers.
func (c *Client) Cluster(ctx context.Context) (api.Cluster, error) {
	return get[api.Cluster](ctx, c, "/v1/cluster")
}

// CreateTenant adds a tenant. If the answer to one try was lost, the next
// reports a 409, and RotateToken yields a token.
func (c *Client) CreateTenant(ctx context.Context, r api.TenantRequest) (api.Credentials, error) {
	return call[api.Credentials](ctx, c, request{method: http.MethodPost, path: "/v1/tenants", header: newKey(), body: r})
}

// ListTenants returns every tenant.
func (c *Client) ListTenants(ctx context.Context) ([]api.Tenant, error) {
	list, err := get[api.TenantList](ctx, c, "/v1/tenants")
	return list.Tenants, err
}

// DeletedTenants returns those of which something is still stored.
func (c *Client) DeletedTenants(ctx context.Context) ([]api.DeletedTenant, error) {
	list, err := get[api.TenantList](ctx, c, "/v1/tenants")
	return list.Deleting, err
}

// DeleteTenant deletes a tenant with all that it stores, if confirm is its name too.
func (c *Client) DeleteTenant(ctx context.Context, name, confirm string) error {
	return c.remove(ctx, tenantPath(name)+"?confirm="+url.QueryEscape(confirm))
}

// UpdateTenant changes a tenant's limits.
func (c *Client) UpdateTenant(ctx context.Context, name string, patch api.TenantPatch) (api.Tenant, error) {
	return call[api.Tenant](ctx, c, request{method: http.MethodPatch, path: tenantPath(name), header: newKey(), body: patch})
}

// RotateToken replaces a tenant's token.
func (c *Client) RotateToken(ctx context.Context, name string) (api.Credentials, error) {
	for {
		// A 409 says that a try took effect, and that its answer was lost.
		fresh, err := call[api.Credentials](ctx, c, request{method: http.MethodPost, path: tenantPath(name) + "/token", header: newKey()})
		if StatusOf(err) != http.StatusConflict {
			return fresh, err
		}
	}
}

// RevokeToken leaves a tenant without a token.
func (c *Client) RevokeToken(ctx context.Context, name string) error {
	return c.remove(ctx, tenantPath(name)+"/token")
}

// SetHostPolicy sets the most that all crawls together may ask of a host.
func (c *Client) SetHostPolicy(ctx context.Context, host string, r api.HostRequest) (api.HostPolicy, error) {
	return call[api.HostPolicy](ctx, c, request{method: http.MethodPut, path: hostPath(host), header: newKey(), body: r})
}

// ListHostPolicies returns the hosts that have a politeness of their own.
func (c *Client) ListHostPolicies(ctx context.Context) ([]api.HostPolicy, error) {
	list, err := get[api.HostList](ctx, c, "/v1/hosts")
	return list.Hosts, err
}

// DeleteHostPolicy leaves a host's politeness to the crawls again.
func (c *Client) DeleteHostPolicy(ctx context.Context, host string) error {
	return c.remove(ctx, hostPath(host))
}
