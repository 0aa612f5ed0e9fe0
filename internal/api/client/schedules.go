package client

import (
	"context"
	"net/http"
	"net/url"

	"github.com/harborlight/fairshare/internal/api"
)

// CreateSchedule makes one schedule, however many tries that takes.
func (c *Client) CreateSchedule(ctx context.Context, r api.ScheduleRequest) (api.Schedule, error) {
	return call[api.Schedule](ctx, c, request{method: http.MethodPost, path: "/v1/schedules", header: newKey(), body: r})
}

// UpdateSchedule changes a schedule.
func (c *Client) UpdateSchedule(ctx context.Context, id string, patch api.SchedulePatch) (api.Schedule, error) {
	return call[api.Schedule](ctx, c, request{method: http.MethodPatch, path: "/v1/schedules/" + url.PathEscape(id), header: newKey(), body: patch})
}

// RunSchedule makes one run of a schedule now, however many tries that takes.
func (c *Client) RunSchedule(ctx context.Context, id string) (api.Crawl, error) {
	return call[api.Crawl](ctx, c, request{method: http.MethodPost, path: "/v1/schedules/" + url.PathEscape(id) + "/run", header: newKey()})
}

// Schedule returns a schedule, and what became of its last run.
func (c *Client) Schedule(ctx context.Context, id string) (api.Schedule, error) {
	return get[api.Schedule](ctx, c, "/v1/schedules/"+url.PathEscape(id))
}

// ScheduleSeeds returns all of a schedule's seeds.
func (c *Client) ScheduleSeeds(ctx context.Context, id string) (all api.ScheduleSeeds, _ error) {
	for cursor := new(""); cursor != nil; {
		page, err := get[api.ScheduleSeeds](ctx, c, "/v1/schedules/"+url.PathEscape(id)+"/seeds?cursor="+url.QueryEscape(*cursor))
		if err != nil {
			return all, err
		}
		all.Seeds, all.Version, cursor = append(all.Seeds, page.Seeds...), page.Version, page.Next
	}
	return all, nil
}

// ListSchedules returns all of the caller's schedules, newest first.
func (c *Client) ListSchedules(ctx context.Context) ([]api.Schedule, error) {
	all := []api.Schedule{}
	for cursor := new(""); cursor != nil; {
		page, err := get[api.SchedulePage](ctx, c, "/v1/schedules?limit=1000&cursor="+url.QueryEscape(*cursor))
		if err != nil {
			return nil, err
		}
		all, cursor = append(all, page.Schedules...), page.Next
	}
	return all, nil
}

// DeleteSchedule deletes a schedule, but none of its crawls.
func (c *Client) DeleteSchedule(ctx context.Context, id string) error {
	return c.remove(ctx, "/v1/schedules/"+url.PathEscape(id))
}
