package catalog

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/harborlight/fairshare/internal/archive"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
)

// CheckRescuable is for a crawl whose record is damaged, and which therefore cannot be downloaded. It fails
// unless the WARC files of the crawl's own folder have all that its deletion would destroy, and says where the rest lies.
func (c Catalog) CheckRescuable(ctx context.Context, id string) error {
	var folders []string
	isImport := false
	for next, seen := []string{id}, map[string]bool{}; len(next) > 0; {
		entries, _, err := c.stored(ctx, next, nil)
		if next = nil; err != nil {
			return err
		}
		for found, e := range entries {
			folders, seen[found], isImport = append(folders, archive.Folder(found)), true, isImport || slices.Contains(e.Tags, importTag)
			if e.Segment == unknownSegment {
				folders = append(folders, archive.Prefix)
			}
			next = append(append(next, e.Parent), ledger.Ask(c.Ledger, (*rules.Catalog).Retried, found)...)
			next = slices.AppendSeq(next, maps.Keys(ledger.Ask(c.Ledger, (*rules.Collections).ReferencesFrom, found)))
			for _, need := range e.Needs {
				next = append(next, need.Crawl)
			}
		}
		next = slices.DeleteFunc(next, func(id string) bool { return id == "" || seen[id] })
	}
	if len(folders) == 0 { // Only the record of a format before 8 said which it needs.
		folders = []string{archive.Prefix}
	} else if len(folders) == 1 && !isImport {
		return nil
	}
	slices.Sort(folders)
	return fmt.Errorf("%w: the crawl's record is damaged, and its own WARC files do not have all its pages; have the operator restore the record, or copy every object under %s, and only then delete it with discard",
		ledger.ErrConflict, strings.Join(folders, " "))
}
