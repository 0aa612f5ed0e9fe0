package crawls

// This file has seed lists, and adding seeds to a crawl. All seeds but the few with which a small
// crawl begins take one way: into a list in the store, which the crawl's record then names.

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/crawl/seedfile"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store"
	"github.com/harborlight/fairshare/internal/store/seedlist"
	"github.com/harborlight/fairshare/internal/web/signin"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// seedListLife is for how long crawls can name a list that a user has uploaded.
	seedListLife = 7 * 24 * time.Hour
	// uploadTimeout bounds an upload. What is left of one that failed is deleted then at the latest.
	uploadTimeout = time.Hour
)

func (s *Service) addSeedRoutes(r *httpapi.Router) {
	const lines = "One URL or name a line, or a table with a column of them; perhaps gzipped; up to 50 million. Headings and notes are passed over."
	text := &huma.MediaType{Schema: &huma.Schema{Type: huma.TypeString, Description: lines}}
	object := &huma.MediaType{Schema: r.Schema(reflect.TypeFor[api.SeedsRequest]())}
	httpapi.Add(r, httpapi.Route{ID: "create-seed-list", Method: http.MethodPost, Path: "/v1/seed-lists", Access: httpapi.Curator, Status: http.StatusCreated, Key: httpapi.KeptByHandler,
		Upload:  &huma.RequestBody{Content: map[string]*huma.MediaType{"text/plain": text}},
		Summary: "Upload a list of seeds, which crawls can name for a week"}, s.createSeedList)
	httpapi.Add(r, httpapi.Route{ID: "preview-seed-list", Method: http.MethodPost, Path: "/v1/seed-lists/preview", Access: httpapi.Curator,
		ChangesNothing: true,
		Upload:         &huma.RequestBody{Content: map[string]*huma.MediaType{"text/plain": text}},
		Summary:        "See how a text of seeds is read, without storing it"}, s.previewSeedList)
	httpapi.Add(r, httpapi.Route{ID: "list-seed-lists", Method: http.MethodGet, Path: "/v1/seed-lists", Access: httpapi.Reader,
		Summary: "List your seed lists"}, s.listSeedLists)
	httpapi.Add(r, httpapi.Route{ID: "delete-seed-list", Method: http.MethodDelete, Path: "/v1/seed-lists/{id}", Access: httpapi.Curator,
		Summary: "Delete a seed list, which takes an admin unless you uploaded it. Crawls that have named it still get all its seeds"}, s.deleteSeedList)
	httpapi.Add(r, httpapi.Route{ID: "add-seeds", Method: http.MethodPost, Path: "/v1/crawls/{id}/seeds", Access: httpapi.Curator, Key: httpapi.KeptByHandler,
		Upload:  &huma.RequestBody{Content: map[string]*huma.MediaType{"text/plain": text, "application/json": object}},
		Summary: "Add seeds to a crawl that has not ended. It cannot finish without them once this has returned"}, s.addSeeds)
}

// SeedUpload is a text of seeds. Like Upload, it is exported for huma.
type SeedUpload struct {
	httpapi.Upload
	Format seedfile.Format `query:"format" enum:"list,table" doc:"Needed only for a text that can be read both ways. In a list, commas, semicolons and bars belong to the URLs. In a table, they part columns."`
}

var errKeyOfDeletedList = fmt.Errorf("%w: this Idempotency-Key made a list that has since been deleted; use a new key for a new one", ledger.ErrNoSeedList)

func (s *Service) createSeedList(ctx context.Context, caller httpapi.Caller, in *SeedUpload) (*httpapi.Reply[api.SeedList], error) {
	defer in.Drain()
	digest := sha256.New()
	digest.Write([]byte(in.Format))
	stored := func() {}
	if caller.Key != "" { // The list may turn out to repeat an earlier one.
		stored = caller.Call.Prepare()
	}
	list, err := s.CreateSeedList(ctx, caller, in.Format.Mark(io.TeeReader(&in.Upload, digest)))
	stored()
	if err != nil && caller.Key != "" { // The first try may have taken the room, or have found the store well.
		_, _ = io.Copy(digest, &in.Upload) // A text that breaks off has another digest.
		if id, record := s.cfg.Ledger.SeedLists.OfKey(caller.Call, caller.Tenant, caller.Key+string(digest.Sum(nil))); record != nil {
			return httpapi.ReplyWith(describeSeedList(id, record), nil)
		} else if id != "" {
			err = errKeyOfDeletedList
		}
	}
	if err != nil || caller.Key == "" {
		return httpapi.ReplyWith(list, err)
	}
	caller.Call.GoOnUnattended() // A client that has gone will ask again.
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), httpapi.CallTimeout)
	defer cancel()
	id, record, err := s.cfg.Ledger.SeedLists.First(ctx, caller.Call, caller.Tenant, list.ID, caller.Key+string(digest.Sum(nil)))
	if err == nil && record.GetExpires() == 0 {
		err = errKeyOfDeletedList
	}
	list.ID, list.ExpiresAt = id, httpapi.TimeOf(record.GetExpires())
	return httpapi.ReplyWith(list, err)
}

// CreateSeedList stores a text of seeds for the caller's crawls to name.
func (s *Service) CreateSeedList(ctx context.Context, caller httpapi.Caller, text io.Reader) (api.SeedList, error) {
	return s.storeSeedsOf(ctx, caller.Call, caller.Tenant, caller.Token, text, seedListLife)
}

// storeSeeds makes a list whose id no user gets.
func (s *Service) storeSeeds(ctx context.Context, call *ledger.Call, tenant string, text io.Reader, life time.Duration) (api.SeedList, error) {
	defer call.Prepare()()
	return s.storeSeedsOf(ctx, call, tenant, nil, text, life)
}

// storeSeedsOf makes a list that crawls can name for so long.
func (s *Service) storeSeedsOf(ctx context.Context, call *ledger.Call, tenant string, by *wire.TokenRecord, text io.Reader, life time.Duration) (api.SeedList, error) {
	ctx, cancel := context.WithTimeout(ctx, uploadTimeout)
	defer cancel()
	id, err := s.cfg.Ledger.SeedLists.Begin(ctx, call, tenant, time.Now().Add(uploadTimeout))
	if err != nil {
		return api.SeedList{}, err
	}
	room := &boundedStore{Store: s.cfg.Store, check: func(bytes int64) error { return s.cfg.Ledger.SeedLists.Check(id, tenant, bytes) }}
	pacer := &seedlist.Pacer{Poller: s.cfg.Poller, Waited: httpapi.NoWork(ctx)}
	stored, err := seedlist.Write(ctx, room, id, text, httpapi.CallTimeout, pacer)
	record := &wire.SeedListRecord{
		Tenant: tenant, Expires: time.Now().Add(life).UnixNano(), Seeds: stored.Seeds, Bytes: stored.Bytes, First: stored.First, Distinct: stored.Distinct,
		Domains: stored.Domains, CreatedBy: by.GetName(), Owner: rules.OwnerOf(by),
	}
	if err = blameText(stored.Seeds, err); err == nil {
		err = s.cfg.Ledger.Update(ctx, call, func(state *rules.State, t *rules.Tx) error { return state.SeedLists.Complete(t, id, record) })
	}
	if err != nil {
		s.closeSeedList(ctx, id)
		return api.SeedList{}, err
	}
	list := describeSeedList(id, record)
	list.Notes = stored.Notes
	return list, nil
}

// A boundedStore refuses an object unless there is room for it, and for all that came before.
type boundedStore struct {
	store.Store
	check func(bytes int64) error
	bytes atomic.Int64
}

func (b *boundedStore) Put(ctx context.Context, name string, data io.ReaderAt, size int64) error {
	if err := b.check(b.bytes.Add(size)); err != nil {
		return err
	}
	return b.Store.Put(ctx, name, data, size)
}

// blameText makes a problem of what is wrong with a text that gave so many seeds, and then err.
func blameText(seeds int64, err error) error {
	if bad, ok := errors.AsType[*seedfile.LineError](err); ok {
		return httpapi.Invalid("body", "%v", bad)
	} else if err == nil && seeds == 0 {
		return httpapi.Invalid("body", "it has no seeds")
	}
	return err
}

func (s *Service) previewSeedList(_ context.Context, _ httpapi.Caller, in *SeedUpload) (*httpapi.Reply[api.SeedPreview], error) {
	defer in.Drain()
	var preview api.SeedPreview
	file := seedfile.NewReader(in.Format.Mark(&in.Upload))
	for seed, err := range file.Seeds() {
		if err != nil {
			return nil, blameText(preview.Count, err)
		}
		s.cfg.Poller.Yield()
		preview.Add(seed)
	}
	preview.Notes = append([]string{}, file.Notes()...)
	return httpapi.ReplyWith(preview, blameText(preview.Count, nil))
}

// closeSeedList is for a list whose id no user has. If it fails, the list expires soon anyway.
func (s *Service) closeSeedList(ctx context.Context, id string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	_ = s.cfg.Ledger.Update(ctx, ledger.Tidying(), func(state *rules.State, t *rules.Tx) error {
		state.SeedLists.Close(t, id)
		return nil
	})
}

// linesOf returns the text of valid seeds. They are normalised first, as a URL may contain line breaks.
func linesOf(seeds []string) io.Reader {
	var text strings.Builder
	for _, seed := range seeds {
		spelt, _ := crawl.SpellSeed(seed)
		text.WriteString(seedfile.Line(spelt))
	}
	return strings.NewReader(text.String())
}

func describeSeedList(id string, record *wire.SeedListRecord) api.SeedList {
	return api.SeedList{ID: id, Seeds: record.Seeds, Bytes: record.Bytes, ExpiresAt: httpapi.TimeOf(record.Expires)}
}

func (s *Service) listSeedLists(ctx context.Context, caller httpapi.Caller, _ *struct{}) (*httpapi.Reply[api.SeedLists], error) {
	records, err := ledger.Read(ctx, s.cfg.Ledger, caller.Consistency, func(state *rules.State) (map[string]*wire.SeedListRecord, error) {
		return state.SeedLists.List(caller.Tenant), nil
	})
	lists := []api.SeedList{}
	for _, id := range slices.Sorted(maps.Keys(records)) {
		lists = append(lists, describeSeedList(id, records[id]))
	}
	return httpapi.ReplyWith(api.SeedLists{Lists: lists}, err)
}

func (s *Service) deleteSeedList(ctx context.Context, caller httpapi.Caller, in *httpapi.IDPath) (*struct{}, error) {
	return nil, s.DeleteSeedList(ctx, caller, in.ID)
}

// DeleteSeedList keeps further crawls from naming one of the caller's lists.
func (s *Service) DeleteSeedList(ctx context.Context, caller httpapi.Caller, id string) error {
	records, err := ledger.Read(ctx, s.cfg.Ledger, caller.Consistency, func(state *rules.State) (map[string]*wire.SeedListRecord, error) {
		return state.SeedLists.List(caller.Tenant), nil
	})
	if err != nil {
		return err
	}
	if records[id] == nil {
		return ledger.ErrNoSeedList
	}
	if !rules.HasUploaded(caller.Token, records[id]) {
		if err := caller.MustBe(httpapi.Admin, "delete a seed list that someone else has uploaded"); err != nil {
			return err
		}
	}
	return s.cfg.Ledger.Update(ctx, caller.Call, func(state *rules.State, t *rules.Tx) error {
		state.SeedLists.Close(t, id)
		return nil
	})
}

type addSeedsInput struct {
	httpapi.CrawlPath
	SeedUpload
}

// addSeeds tells JSON from text by its first byte, as no URL begins with a brace.
func (s *Service) addSeeds(ctx context.Context, caller httpapi.Caller, in *addSeedsInput) (*httpapi.Reply[api.Crawl], error) {
	defer in.Drain()
	if _, err := s.cfg.Owned.Crawl(ctx, caller, in.ID); err != nil {
		return nil, err
	}
	caller = caller.Asking("seeds")
	body := bufio.NewReader(&in.Upload)
	if start, _ := body.Peek(body.Size()); !strings.HasPrefix(strings.TrimSpace(string(start)), "{") {
		return httpapi.ReplyWith(s.AddSeeds(ctx, caller, in.ID, in.Format.Mark(body), ""))
	}
	var request api.SeedsRequest
	decoder := json.NewDecoder(io.LimitReader(body, httpapi.MaxBodyBytes))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&request); err != nil {
		return nil, httpapi.Invalid("body", "%v; as JSON it may have %d bytes", err, httpapi.MaxBodyBytes)
	}
	if _, err := decoder.Token(); err != io.EOF {
		return nil, httpapi.Invalid("body", "something follows its JSON object")
	}
	in.Drain()
	if err := s.cfg.Limiters.RunCheck(ctx, caller, func() error { return checkSeeds(request.Seeds, request.SeedList) }); err != nil {
		return nil, err
	}
	return httpapi.ReplyWith(s.AddSeeds(ctx, caller, in.ID, linesOf(request.Seeds), request.SeedList))
}

// AddSeeds adds a list to a crawl that has not ended: the one named, or else a new one of the seeds in text.
func (s *Service) AddSeeds(ctx context.Context, caller httpapi.Caller, id string, text io.Reader, list string) (api.Crawl, error) {
	c, err := s.cfg.Owned.Crawl(ctx, caller, id)
	if err == nil {
		err = s.cfg.AdminRules.CheckFeeding(ctx, caller, id)
	}
	if err != nil {
		return api.Crawl{}, err
	}
	content := sha256.New()
	short := shortText{format: seedfile.FormatOf(text)}
	content.Write([]byte(short.format))
	text = short.format.Mark(io.TeeReader(io.MultiReader(strings.NewReader(list), text), io.MultiWriter(content, &short)))
	named := list
	ended := crawl.State(c.Record.State).Ended()
	var notes []string
	var refusal error // The first try may have taken the room, or have found the store well.
	if list == "" && !ended {
		stored, err := s.storeSeeds(ctx, caller.Call, c.Record.Tenant, text, uploadTimeout)
		if refusal = err; err == nil {
			defer s.closeSeedList(ctx, stored.ID)
		} else if caller.Key == "" {
			return api.Crawl{}, err
		}
		list, notes = stored.ID, stored.Notes
	}
	if _, err := io.Copy(io.Discard, text); err != nil {
		return api.Crawl{}, cmp.Or(refusal, err)
	}
	if caller.Key != "" { // See Caller.asking.
		caller.Key = string(content.Sum([]byte(caller.Key)))
	}
	switch {
	case c.HasChangeKey(caller.Key):
		s.cfg.Ledger.RestOnCrawl(caller.Call, id)
		return s.describe(c), nil
	case refusal != nil:
		return api.Crawl{}, refusal
	case ended:
		return api.Crawl{}, fmt.Errorf("%w: the crawl is %s", ledger.ErrConflict, c.Record.State)
	}
	origins, sessionNotes := signedInOrigins(c, caller, &short, named)
	reach := rules.SessionReach{Origins: origins}
	if len(origins) > 0 {
		err = s.cfg.Limiters.RunCheck(ctx, caller, func() error {
			spec := s.cfg.Ledger.Cipher().DecryptSpec(c.Spec)
			spec.SessionAlsoAt = slices.Concat(spec.SessionAlsoAt, origins)
			reach.InClear = signin.InClear(&spec)
			return nil
		})
		if err != nil {
			return api.Crawl{}, err
		}
	}
	c, err = s.cfg.Ledger.SeedLists.AddSeeds(ctx, caller.Call, id, caller.Key, list, reach)
	if errors.Is(err, ledger.ErrNoCrawl) { // It has ended during the upload, and has left the ledger.
		if _, ended := s.unended(ctx, caller, id); ended != nil {
			err = ended
		}
	}
	s.cfg.Limiters.ChargeRewrite(caller, httpapi.Uploads, c.Record)
	answer, err := s.Answer(c, err)
	answer.SeedNotes = append(notes, sessionNotes...)
	return answer, err
}
