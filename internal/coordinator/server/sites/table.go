package sites

// This file imports and exports a table of sites. An import first reads the whole table and compares it with the sites.
// It then stores the differences in small transactions, and rests after each, so that other tenants' changes never wait long.

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/crawl/seedfile"
	"github.com/harborlight/fairshare/internal/crawl/site"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// mostShown bounds the changes that an answer lists.
	mostShown = 1000
	// longestRest follows a transaction that took as long or longer.
	longestRest = 10 * time.Millisecond
)

type listSitesInput struct {
	httpapi.CollectionPath
	api.SiteQuery
	Format string `query:"format" enum:"json,csv" doc:"Default json, or what the header Accept prefers. With csv the answer is a table of all the sites, whatever the limit."`
}

type listing struct {
	ContentType string `header:"Content-Type"`
	Body        []byte
}

// PathAndBody gives the page to an answer which says that a change is not yet safe.
func (l *listing) PathAndBody() (string, any) {
	if l.ContentType != "application/json" {
		return "", nil
	}
	return "", json.RawMessage(l.Body)
}

func (s *Service) listSites(ctx context.Context, caller httpapi.Caller, in *listSitesInput) (*listing, error) {
	answer := &listing{ContentType: "application/json"}
	list := func() error {
		page, err := s.Sites(ctx, caller, in.CollectionPath, in.SiteQuery)
		if err == nil {
			answer.Body, err = json.Marshal(page)
		}
		return err
	}
	switch {
	case in.Format == "csv" && in.Words+in.URL+in.Cursor != "": // Importing a part would remove the rest.
		return nil, httpapi.Invalid("query.format", "a table has all the sites, so it takes no q, url or cursor")
	case in.Format == "csv":
		return answer, s.cfg.Limiters.RunCharged(ctx, caller, httpapi.UploadWork, func() (err error) {
			answer.ContentType = "text/csv; charset=utf-8"
			answer.Body, err = s.export(ctx, caller, in.CollectionPath)
			return err
		})
	case in.Words != "":
		return answer, s.cfg.Limiters.RunCharged(ctx, caller, httpapi.Searches, list)
	}
	err := list()
	s.cfg.Limiters.Charge(caller.Tenant, httpapi.Reads, len(answer.Body)/httpapi.BytesPerCall)
	return answer, err
}

func (s *Service) export(ctx context.Context, caller httpapi.Caller, path httpapi.CollectionPath) ([]byte, error) {
	c, err := s.cfg.Owned.Collection(ctx, caller, path)
	if err != nil {
		return nil, err
	}
	all := slices.Collect(ledger.SiteRecords(s.cfg.Ledger, c.Record.Id, ""))
	var table bytes.Buffer
	var unread error
	err = site.WriteTable(&table, func(yield func(site.Site) bool) {
		for _, one := range all {
			s.cfg.Poller.Yield()
			var own site.Site
			if own, unread = site.Of(one.Record); unread != nil || !yield(own) {
				return
			}
		}
	})
	return table.Bytes(), errors.Join(err, unread)
}

// TableUpload is a table of sites. Like Upload, it is exported for huma.
type TableUpload struct {
	httpapi.CollectionPath
	api.SiteImportQuery
	httpapi.Upload
}

func (s *Service) importSites(ctx context.Context, caller httpapi.Caller, in *TableUpload) (*httpapi.Reply[api.SiteImport], error) {
	defer in.Drain()
	text, err := io.ReadAll(io.LimitReader(&in.Upload, site.MaxTableBytes+1))
	if err != nil {
		return nil, err
	} else if len(text) > site.MaxTableBytes {
		return nil, httpapi.Invalid("body", "%v", site.ErrTableTooLarge)
	}
	return httpapi.ReplyWith(s.Import(ctx, caller, in.CollectionPath, in.SiteImportQuery, text))
}

// Import makes a collection's sites those of a table. Once it has succeeded, a call with the same Caller.Key and table changes nothing.
func (s *Service) Import(ctx context.Context, caller httpapi.Caller, path httpapi.CollectionPath, q api.SiteImportQuery, text []byte) (api.SiteImport, error) {
	key := caller.Asking(fmt.Sprintf("%s %x", q.Others, sha256.Sum256(text))).Key
	first, err := s.planImport(ctx, caller, path, q, text, key)
	if err != nil {
		return api.SiteImport{}, err
	} else if first == nil {
		return api.SiteImport{Changes: []api.SiteChange{}, Notes: []string{"An earlier try with this Idempotency-Key has imported the table."}}, nil
	} else if q.Preview {
		return first.answer, nil
	}
	// After a bootstrap the ledger may lack some of the steps so far. Comparing the table anew finds them.
	for err = first.store(ctx, key); errors.Is(err, ledger.ErrBootstrapped); {
		if err := s.cfg.Ledger.Begin(ctx, caller.Call); err != nil {
			return first.answer, err
		}
		rest, failure := s.planImport(ctx, caller, path, q, text, key)
		if failure == nil && rest == nil {
			return first.answer, nil
		} else if failure != nil || !rest.isPartOf(first) { // Someone else has changed the sites, and the answer would not say what this call did.
			break
		}
		err = rest.store(ctx, key)
	}
	return first.answer, err
}

// planImport returns nil if an earlier try with the key has imported the table.
func (s *Service) planImport(ctx context.Context, caller httpapi.Caller, path httpapi.CollectionPath, q api.SiteImportQuery, text []byte, key string) (*importPlan, error) {
	c, err := s.cfg.Owned.Collection(ctx, caller, path)
	if err != nil {
		return nil, err
	}
	if !q.Preview {
		if ledger.SitesOfKey(s.cfg.Ledger, caller.Call, c.Record, key) != "" {
			return nil, nil
		} else if c.Record, err = s.changeable(ctx, caller, path); err != nil {
			return nil, err
		}
	}
	p := &importPlan{Service: s, caller: caller, in: c.Record, listed: map[string]bool{}, checked: map[string]bool{}, paid: time.Now(), watch: editWatch(c.Record)}
	p.answer = api.SiteImport{Preview: q.Preview, Changes: []api.SiteChange{}}
	if err = p.read(ctx, site.NewTable(text)); err == nil && q.Others != "keep" {
		err = p.removeOthers()
	}
	if err == nil && !q.Preview && p.answer.Removed > 0 {
		err = caller.MustBe(httpapi.Admin, fmt.Sprintf("remove the %d sites that the table lacks; with others=keep they stay", p.answer.Removed))
	}
	if err == nil {
		err = p.watch.check("body")
	}
	if err == nil {
		growth := rules.GrowthOf(p.changes)
		err = ledger.View(s.cfg.Ledger, func(sites *rules.Sites) error { return sites.CheckRoom(c.Record, growth) })
	}
	return p, err
}

// An importPlan has the differences between a table and a collection's sites.
type importPlan struct {
	*Service
	caller  httpapi.Caller
	in      *wire.CollectionRecord
	listed  map[string]bool // the table's URLs
	checked map[string]bool // settings whose patterns are valid
	paid    time.Time       // until when its tenant has paid for its work

	changes []rules.SiteChange
	watch   *watchEdit // A site whose scope changes takes its rule along.
	answer  api.SiteImport
}

// isPartOf reports whether another plan has all of this one's changes.
func (p *importPlan) isPartOf(other *importPlan) bool {
	urlOf := func(c rules.SiteChange) string { return cmp.Or(c.New.GetUrl(), c.Old.GetUrl()) }
	planned := make(map[string]rules.SiteChange, len(other.changes))
	for _, c := range other.changes {
		planned[urlOf(c)] = c
	}
	return !slices.ContainsFunc(p.changes, func(c rules.SiteChange) bool {
		same := planned[urlOf(c)]
		return !proto.Equal(c.Old, same.Old) || !proto.Equal(c.New, same.New)
	})
}

// pay has the tenant pay for the work so far, and waits if it has had more than its part.
func (p *importPlan) pay(ctx context.Context) error {
	p.cfg.Poller.Yield()
	work := time.Since(p.paid)
	if p.caller.Operator || work < 10*time.Millisecond {
		return ctx.Err()
	}
	p.cfg.Limiters.ChargeTime(p.caller.Tenant, httpapi.UploadWork, work)
	err := p.cfg.Limiters.AwaitTurn(ctx, p.caller.Tenant, httpapi.UploadWork)
	p.paid = time.Now()
	return err
}

func (p *importPlan) read(ctx context.Context, table *site.Table) error {
	var old ledger.Site
	table.Pay = func() error { return p.pay(ctx) }
	known := func(url string) (_ site.Site, err error) {
		if old, err = p.at(p.in, url); err != nil {
			return site.New(url), p.pay(ctx)
		}
		own, err := site.Of(old.Record)
		return own, errors.Join(err, p.pay(ctx))
	}
	for row, err := range table.Sites(known) {
		if err == nil {
			err = p.take(row, old)
		}
		if bad, ok := errors.AsType[*seedfile.LineError](err); ok {
			return httpapi.Invalid("body", "%v", bad)
		} else if err != nil {
			return err
		}
	}
	p.answer.Notes = table.Notes()
	return nil
}

func (p *importPlan) take(row site.Row, old ledger.Site) error {
	record := row.Site.Record(p.in.Id)
	if p.listed[record.Url] = true; proto.Equal(record, old.Record) {
		p.answer.Unchanged++
		return nil
	}
	if !p.checked[string(record.Settings)] {
		if wrong := httpapi.BlamedField(p.cfg.Crawls.CheckScope(row.Site.Scope.Include, row.Site.Scope.Exclude)); wrong != nil {
			column, _, _ := strings.Cut(strings.TrimPrefix(wrong.Location, "body.scope."), "[")
			return &seedfile.LineError{Line: row.Line, Err: fmt.Errorf("%s: %s", column, wrong.Message)}
		}
		p.checked[string(record.Settings)] = true
	}
	shown := shownChange(row.Site, "changed")
	if shown.Line = row.Line; old.Record == nil {
		p.answer.Added, shown.Kind, old.ID = p.answer.Added+1, "added", ledger.NewSiteID()
	} else {
		before, _ := site.Of(old.Record) // It has been decoded before.
		if p.answer.Changed++; len(p.answer.Changes) < mostShown {
			shown.Columns = site.Differences(before, row.Site)
		}
		if err := p.watch.change(before.Pages(), row.Site.Pages(), nil); err != nil {
			return err
		}
	}
	if len(p.answer.Changes) < mostShown {
		p.answer.Changes = append(p.answer.Changes, shown)
	}
	p.changes = append(p.changes, rules.SiteChange{ID: old.ID, Old: old.Record, New: record, Shares: row.Site.SharesRuns()})
	return nil
}

func shownChange(s site.Site, kind string) api.SiteChange {
	shown := api.SiteChange{URL: s.URL, Kind: kind, Scope: s.Scope.Kind, Every: s.Every}
	if title := s.Title(); title != s.URL {
		shown.Title = fmt.Sprintf("%.200s", title)
	}
	return shown
}

// removeOthers puts its changes first, since they make room, and since a preview must show them.
func (p *importPlan) removeOthers() error {
	var removals []rules.SiteChange
	shown := []api.SiteChange{}
	for other := range ledger.SiteRecords(p.cfg.Ledger, p.in.Id, "") {
		if p.listed[other.Record.Url] {
			continue
		}
		if removals = append(removals, rules.SiteChange{ID: other.ID, Old: other.Record}); len(shown) < mostShown {
			own, err := site.Of(other.Record)
			if err != nil {
				return err
			}
			shown = append(shown, shownChange(own, "removed"))
		}
	}
	p.changes, p.answer.Removed = append(removals, p.changes...), len(removals)
	p.answer.Changes = append(shown, p.answer.Changes[:min(len(p.answer.Changes), mostShown-len(shown))]...)
	return nil
}

// store notes the key with its last step, so that a repeat finishes an import that has broken off.
func (p *importPlan) store(ctx context.Context, key string) error {
	if key != "" {
		p.caller.Call.InSteps(p.in.Id + key)
	}
	for done := 0; ; {
		began, step := time.Now(), p.changes[done:done+rules.FitInTxn(p.changes[done:])]
		edit := ledger.SiteEdit{Collection: p.in, By: p.caller.Name, Changes: step}
		if done == 0 { // The rules go first, since a repeat no longer sees the scopes that sites had.
			edit.First = p.watch.put
		}
		last := done+len(step) == len(p.changes)
		if last {
			edit.Key, edit.Made = key, ledger.NewSiteID()
		}
		bounded, cancel := context.WithTimeout(ctx, httpapi.CallTimeout)
		err := ledger.EditSites(bounded, p.cfg.Ledger, p.caller.Call, edit)
		cancel()
		if err != nil && done > 0 {
			return fmt.Errorf("%w; %d of the table's %d changes have been made, and sending it again makes the rest", err, done, len(p.changes))
		} else if done += len(step); err != nil || last {
			return err
		}
		wait.Sleep(ctx, min(time.Since(began), longestRest))
	}
}
