package rules

// An import is a crawl. One whose file is uploaded is paused until that is stored, so that its objects never lack a record.

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/wire"
)

// ErrImport is the ErrConflict of what only a crawl that fetches pages can do.
var ErrImport = fmt.Errorf("%w: the crawl is an import, and fetches no pages", ErrConflict)

var errNoFile = fmt.Errorf("%w: the import's file has not arrived; if its upload has ended, delete it and send the file again", ErrConflict)

func (c *crawlState) awaitsUpload() bool {
	return c.spec.Import.From == crawl.FromUpload && c.head.Position.GetImport().GetFiles() == 0
}

// unheededBy returns the settings of a crawl that can be changed, and would change nothing.
func unheededBy(spec crawl.Spec) string {
	if !spec.IsImport() {
		return ""
	}
	return string(compactJSON([]any{spec.Limits, spec.Scope.MaxDepth, append([]string{}, spec.Scope.Exclude...)}))
}

// enterNew is enter for a crawl that has just been submitted.
func (a *Admission) enterNew(s Submission, record *wire.CrawlRecord) error {
	head := &wire.Head{Partition: string(wire.FirstPartition(s.ID)), Token: s.token, Position: &wire.Position{}}
	if s.Spec.IsImport() {
		head.Position.Import = new(wire.Import)
	}
	if s.Spec.Import.From == crawl.FromWASAPI {
		return a.enterList(s, record, head)
	} else if s.Spec.Import.From != crawl.FromUpload {
		return a.enterInParts(s, record, head)
	}
	err := cmp.Or(a.storage.checkQuota(a.t, s.Tenant), a.webhooks.checkEvents(s.Tenant))
	if record.State, record.Reason = string(crawl.Paused), crawl.ReasonUpload; err == nil {
		a.crawls.putCrawl(a.t, s.ID, record, head)
	}
	return err
}

// ErrListImported is the ErrConflict of an import that was planned without knowing of another of its list.
var ErrListImported = fmt.Errorf("%w: another import of that list has just been made", ErrConflict)

func (a *Admission) enterList(s Submission, record *wire.CrawlRecord, head *wire.Head) error {
	acc := a.account(s.Tenant)
	isRival := func(other crawl.Spec) bool {
		return other.Collection == s.Spec.Collection && slices.Equal(other.Seeds, s.Spec.Seeds) && other.Import.Overlaps(s.Spec.Import)
	}
	if slices.ContainsFunc(slices.Concat(acc.lists, a.crawls.listsUnknownTo(s, record.Collection)), isRival) {
		return ErrListImported
	} else if a.crawls.listImports(s.Tenant)+len(acc.lists) >= crawl.MaxListImports {
		return fmt.Errorf("%w: the tenant has %d imports of lists that have not ended", ErrRefused, crawl.MaxListImports)
	}
	err := a.enter(s.ID, record, head, 1)
	if err == nil {
		acc.lists = append(acc.lists, s.Spec)
	}
	return err
}

// listsUnknownTo returns the specs of a collection's imports of lists whose sound captures a new one would not pass over.
func (s *Crawls) listsUnknownTo(next Submission, collection string) (specs []crawl.Spec) {
	for _, id := range s.lists[listKey{next.Tenant, ""}] {
		c := s.byID[id]
		if c.spec.Import.From != crawl.FromWASAPI || c.record.Collection != collection || slices.Contains(next.Spec.Import.After, id) {
			continue
		}
		if spec := c.spec; !c.state().Ended() || c.head.Position.GetSaved() > 0 && !s.checks.HasOwnDamage(id) {
			spec.Seeds = c.seeds
			specs = append(specs, spec)
		}
	}
	return specs
}

// listImports counts those of a tenant that have not ended.
func (s *Crawls) listImports(tenant string) (n int) {
	for _, state := range []crawl.State{crawl.Queued, crawl.Running, crawl.Suspended, crawl.Paused} {
		for _, id := range s.lists[listKey{tenant, state}] {
			if s.byID[id].spec.Import.From == crawl.FromWASAPI {
				n++
			}
		}
	}
	return n
}

// CompleteUpload admits an import whose file is stored. It returns its id, or that of an earlier one that the same request has made.
func (a *Admission) CompleteUpload(id, request string, file *wire.ImportFile) (string, error) {
	if earlier := a.requests.earlierRequest(a.t, request); earlier != "" {
		return earlier, nil
	}
	c, err := a.crawls.unended(a.t, id)
	if c != nil && !c.awaitsUpload() {
		return id, nil // an earlier try has landed
	} else if err != nil {
		return "", err
	}
	if limits := a.accounts.tenant(a.t, c.record.Tenant).GetLimits(); limits != nil && limits.MaxBytes != nil && a.storage.stored[c.record.Tenant]+file.Size >= *limits.MaxBytes {
		return "", fmt.Errorf("%w: the tenant's max_bytes no longer leaves room for the file; delete some crawls", ErrRefused)
	}
	record, head := proto.CloneOf(c.record), copyHead(c.head)
	head.Position = &wire.Position{Import: &wire.Import{Files: 1, Taken: 1, Open: []*wire.ImportFile{file}, Bytes: file.Size, StoredBytes: file.Size}}
	if a.moved[id] = true; c.state() == crawl.Suspended {
		a.crawls.putCrawl(a.t, id, record, head)
	} else if err := a.enter(id, record, head, 1); err != nil {
		return "", err
	}
	a.requests.noteRequest(a.t, request, record.Tenant, id)
	return id, nil
}

// UploadTime is how long a file may take to arrive.
const UploadTime = 24 * time.Hour

// AbandonedUploads returns the imports whose coordinator has failed while their file was arriving, or whose repeat has succeeded.
func (s *Crawls) AbandonedUploads(now time.Time) (ids []string) {
	for _, id := range slices.Concat(s.lists[listKey{"", crawl.Paused}], s.lists[listKey{"", crawl.Cancelled}]) {
		if c := s.byID[id]; c.awaitsUpload() && (now.Sub(time.Unix(0, c.record.Created)) > UploadTime+time.Hour || s.requests.MadeBy(c.record.Request) != "") {
			ids = append(ids, id)
		}
	}
	return ids
}
