package partition

import (
	"bytes"
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/web/capture"
)

// recordOfDoubt returns a record and its entry for a saved URL whose connection has since brought a surplus answer.
// The saved record cannot be taken back, so this one tells the log and a retry that it may be another URL's.
func recordOfDoubt(from capture.Provenance, now time.Time) (record, entry []byte) {
	var written bytes.Buffer
	from.Charset = from.Entry.Details.Get(crawl.Charset)
	// A bytes.Buffer does not fail.
	e, _ := capture.Failure(&written, from, crawl.FailInDoubt, "the site sent a surplus answer, so the saved response may be another URL's", now)
	return written.Bytes(), e.Append(nil)
}
