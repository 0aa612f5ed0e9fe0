package partition

import (
	"time"

	"github.com/harborlight/fairshare/internal/crawl"
	"github.com/harborlight/fairshare/internal/partition/reread"
	"github.com/harborlight/fairshare/internal/web/cookies"
)

// tally counts the crawl's failures, skipped links and warnings, and writes the record of each failure.
// Invariant: a failure is counted in the step that adds its record, so a commit's counts match its records.
type tally struct {
	tallyNeeds

	failureBytes int64 // of the records of failures that are not committed yet
}

// tallyNeeds is all that tally may use of the rest of the partition.
type tallyNeeds struct {
	*common
	changes *changes      // owned by commitLog
	cookies *cookies.Jar  // owned by jars
	history *history      // owned by triage
	limits  *limits       // owned by budget
	rereads *reread.Queue // owned by intake

	budget interface {
		exemptAsEmbed(e crawl.Entry)
		isThirdParty(name string) bool
	}
	chains interface {
		settle(t *task)
	}
	hosts interface {
		servedByOtherScheme(e crawl.Entry) bool
	}
	jars interface {
		cookiesOf(now time.Time, t *task) cookies.List
		lackedIDs(now time.Time, t *task) cookies.List
		lacksHeaders(e crawl.Entry, status int32) bool
	}
	permits interface {
		abandonLookup(now time.Time, t *task, why crawl.Skip, detail string)
	}
}
