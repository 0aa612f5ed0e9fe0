package public

// This file has the pages on which a reader sees what has changed. They need no script.

import (
	"context"
	"net/http"
	"net/url"
	"time"

	"github.com/harborlight/fairshare/internal/api"
)

// A shownChange is a change as its list has it.
type shownChange struct {
	api.Change
	Compare string
}

func (r *request) showChanges(ctx context.Context) error {
	query, err := changeQueryOf(r.URL.Query())
	if err != nil {
		return err
	}
	data := fields{"Asked": r.URL.Query()}
	list, err := r.changes(ctx, query, r.path())
	if err != nil {
		return r.showWrong("changed", data, err)
	}
	var changes []shownChange
	for _, c := range list.Changes {
		two := url.Values{"url": {c.URL}, "to": {c.After.Format(time.RFC3339Nano)}}
		if c.Before != nil {
			two.Set("from", c.Before.Format(time.RFC3339Nano))
		}
		changes = append(changes, shownChange{c, r.path() + "/compare?" + two.Encode()})
	}
	data["List"], data["Changes"] = list, changes
	return r.showOfCollection(http.StatusOK, "changed", r.withPaging(data, "changed", list.Next))
}

func (r *request) showDiff(ctx context.Context) error {
	query, err := diffQueryOf(r.URL.Query())
	if err != nil {
		return err
	}
	diff, err := r.diff(ctx, query, r.path())
	if err != nil {
		return err
	}
	r.account.owed.Add(int64(listedCost) * int64(len(diff.Rows)))
	return r.showOfCollection(http.StatusOK, "compare", fields{"Diff": diff, "Blocks": diff.Blocks(1)})
}
