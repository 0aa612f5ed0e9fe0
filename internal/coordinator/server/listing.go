package server

// A walk is one client's way through the pages of WASAPI's list. Each link to a next page says which file
// came last, so nothing that is deleted or sealed meanwhile shifts the pages, and any coordinator can go on.

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/harborlight/fairshare/internal/coordinator/catalog"
	"github.com/harborlight/fairshare/internal/wire"
)

// A cursor says how far a walk has got.
type cursor struct {
	ended  bool
	passed int               // files
	lacks  string            // one crawl whose files the walk has had to leave out
	after  *wire.CatalogFile // only its time and name
}

const endOfWalk = "end"

func (c cursor) String() string {
	walk := "on"
	if c.ended {
		walk = endOfWalk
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
	c = cursor{fields[0] == endOfWalk, int(passed), fields[2], &wire.CatalogFile{SealedUnix: int64(sealed), Name: fields[4]}}
	return c, passedErr == nil && sealedErr == nil && (c.lacks == "" || catalog.IsID(c.lacks))
}
