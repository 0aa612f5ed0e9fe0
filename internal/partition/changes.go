package partition

import (
	"github.com/harborlight/fairshare/internal/store/pack"
	"github.com/harborlight/fairshare/internal/wire"
)

// urgentBytes of records are worth a commit of their own.
const urgentBytes = maxUncommittedBytes * 5 / 8

// changes are what the next commit holds, apart from the frontier's own.
type changes struct {
	records []pack.Run   // to be stored
	spans   []*wire.Span // records that are stored already
	moved   []*wire.Span // copies of committed spans
	seeds   []string

	bytes        int64 // of records
	failureBytes int64 // the part of that for failures
	results      int
}

func (c *changes) addRecords(records pack.Run) {
	if records.Size() > 0 {
		c.records = append(c.records, records)
		c.bytes += records.Size()
	}
}
