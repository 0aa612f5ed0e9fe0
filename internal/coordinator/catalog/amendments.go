package catalog

// A record that replaces another also leaves an amendment in the index, with all that can have changed since its crawl
// retired and that its entry does not say. So any earlier version of a record is enough to make the present one again.

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/harborlight/fairshare/internal/coordinator/catalog/tree"
	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/wire"
)

const amendmentsPrefix = "r/"

// An amendedSpec is the part of a spec that an amendment has.
type amendedSpec struct {
	Metadata  crawl.Metadata `json:"metadata,omitempty"`
	Encrypted string         `json:"encrypted,omitempty"`
}

// putAmendment takes a spec as it is stored. Only a hidden crawl's files can change.
func (c *change) putAmendment(id string, spec crawl.Spec, files []*wire.SealedFile) error {
	text, err := json.Marshal(amendedSpec{spec.Metadata, spec.Encrypted})
	if err != nil {
		return err
	}
	amendment := &wire.RetiredCrawl{Record: &wire.CrawlRecord{Spec: text}}
	if c.after[id].Hidden {
		amendment.Files = files
	}
	c.amendments[id], err = proto.Marshal(amendment)
	return err
}

// changedAmendments also takes out that of a crawl which is hidden while its record is damaged, since it may have secrets.
func (c *change) changedAmendments() (remove []string, add []*tree.Row) {
	for id, before := range c.before {
		value, amended := c.amendments[id]
		if amended {
			add = append(add, &tree.Row{Key: amendmentsPrefix + id, Value: value})
		}
		if amended || c.after[id] == nil || c.after[id].Hidden != before.GetHidden() {
			remove = append(remove, amendmentsPrefix+id)
		}
	}
	return remove, add
}

// amend brings earlier versions of crawls up to date, and says which of them have an amendment.
func (x index) amend(ctx context.Context, crawls map[string]ledger.Crawl) (map[string]bool, error) {
	var keys []string
	for _, id := range slices.Sorted(maps.Keys(crawls)) {
		keys = append(keys, amendmentsPrefix+id)
	}
	rows, err := x.Get(ctx, keys)
	amended := map[string]bool{}
	for _, row := range rows {
		if row == nil || err != nil {
			continue
		}
		var amendment wire.RetiredCrawl
		var spec amendedSpec
		err = errors.Join(proto.Unmarshal(row.Value, &amendment), json.Unmarshal(amendment.GetRecord().GetSpec(), &spec))
		c := crawls[lastPart(row.Key)]
		if c.Spec.Metadata, c.Spec.Encrypted = spec.Metadata, spec.Encrypted; len(amendment.Files) > 0 {
			c.Files = amendment.Files
		}
		crawls[c.ID], amended[c.ID] = c, true
	}
	return amended, err
}
