package reading

// A walk is one client's way through the pages of WASAPI's list. Each link to a next page says which file
// came last, so nothing that is deleted or sealed meanwhile shifts the pages, and any coordinator can go on.

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/coordinator/server/httpapi"
	"github.com/harborlight/fairshare/internal/ledger"
	"github.com/harborlight/fairshare/internal/ledger/rules"
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// A cursor says how far a walk has got.
type cursor struct {
	ended  bool
	passed int               // files
	lacks  string            // one crawl whose files the walk has had to leave out
	late   bool              // no files are damaged: those of that crawl have only yet to appear
	after  *wire.CatalogFile // only its time and name
}

const (
	endOfWalk, lateMark = "end", "late-"
	// overlap is how much earlier than the last file of a list a new one may be dated.
	overlap = time.Minute
)

func (c cursor) String() string {
	walk := "on"
	if c.ended {
		walk = endOfWalk
	}
	if c.late {
		c.lacks = lateMark + c.lacks
	}
	return fmt.Sprintf("%s.%d.%s.%d.%s", walk, c.passed, c.lacks, c.after.GetSealedUnix(), c.after.GetName())
}

// parseCursor begins a walk if the text is empty.
func parseCursor(text string) (c cursor, ok bool) {
	fields := strings.SplitN(text, ".", 5)
	if len(fields) != 5 {
		return cursor{}, text == ""
	}
	passed, passedErr := strconv.ParseUint(fields[1], 10, 40)
	sealed, sealedErr := strconv.ParseUint(fields[3], 10, 36)
	lacks, late := strings.CutPrefix(fields[2], lateMark)
	c = cursor{fields[0] == endOfWalk, int(passed), lacks, late, &wire.CatalogFile{SealedUnix: int64(sealed), Name: fields[4]}}
	return c, passedErr == nil && sealedErr == nil && (c.lacks == "" || catalog.IsID(c.lacks))
}

// noteLacks takes what a page has left out. Damage counts before lateness, since it leaves holes behind the cursor.
func (c *cursor) noteLacks(page catalog.FilePage) {
	if len(page.Damaged) > 0 {
		c.lacks, c.late = page.Damaged[0], false
	} else if c.lacks == "" {
		c.lacks, c.late = page.Unshown, page.Unshown != ""
	}
}

func errLacksFiles(id string, damaged bool) error {
	why := "they have yet to be sealed, or the store cannot be written"
	if damaged {
		why = "its data in the store is damaged"
	}
	return fmt.Errorf("%w: this list lacks files of crawl %s: %s; ask again, and tell the operator if this lasts", httpapi.ErrIncomplete, id, why)
}

// resume returns where a walk goes on that has ended without some files. That lies before them, even if others are then listed twice.
func (s *Service) resume(ctx context.Context, caller httpapi.Caller, in webdataInput) (cursor, error) {
	ended := in.cursor
	if !ended.late {
		return cursor{}, s.checkMended(ctx, caller, in)
	}
	in.PageSize = 1
	earlier := &wire.CatalogFile{SealedUnix: max(0, ended.after.SealedUnix-int64(overlap.Seconds()))}
	var following [3]int
	for i, after := range []*wire.CatalogFile{nil, earlier, ended.after} {
		in.cursor.after = after
		found, _, err := s.findFiles(ctx, caller, &in)
		if following[i] = found.Count; err != nil {
			return ended, err
		} else if id := cmp.Or(cmp.Or(found.Damaged...), found.Unshown); id != "" || slices.Contains(found.Unsealed, ended.lacks) {
			return ended, errLacksFiles(cmp.Or(id, ended.lacks), len(found.Damaged) > 0)
		}
	}
	if following[0]-following[2] == ended.passed {
		return cursor{passed: ended.passed, after: ended.after}, nil
	}
	return cursor{passed: max(0, following[0]-following[1]), after: earlier}, nil
}

// checkMended fails while the crawl whose files a walk lacks is damaged.
func (s *Service) checkMended(ctx context.Context, caller httpapi.Caller, in webdataInput) error {
	id := in.cursor.lacks
	in.Crawl, in.cursor = id, cursor{}
	found, _, err := s.findFiles(ctx, caller, &in)
	if err == nil {
		_, err = s.addChecksums(ctx, caller, &found)
	}
	if pack.IsDamage(err) || len(found.Damaged) > 0 || found.Count > 0 && len(ledger.Ask(s.cfg.Ledger, (*rules.Checks).Damage, id)) > 0 {
		return errLacksFiles(id, true)
	}
	return err
}
