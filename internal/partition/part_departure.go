package partition

import (
	"time"
)

// departure decides when the partition leaves its holder. An ending is the way of leaving: the crawl finishes, pauses
// or is released. A hand-over is a release to another worker while the crawl goes on.
// Invariant: a closed partition lends nothing and takes no result.
type departure struct {
	departureNeeds

	handOver handOver
	commits  commitTimes
	stopBy   time.Time // when visits must have stopped; zero while the crawl goes on
	closed   bool      // it takes no more results
}

// departureNeeds is all that departure may use of the rest of the partition.
type departureNeeds struct {
	*common
	durables  []durable
	changes   *changes         // owned by commitLog
	limits    *limits          // owned by budget
	loans     map[string]*loan // owned by lender
	local     *loan            // owned by lender
	queue     *queue           // owned by hosts
	redirects *redirects       // owned by chains

	budget interface {
		finishReason() string
		frontierRoom() int64
		hurryEmbeds() (waiting bool)
	}
	carryover interface {
		reviewWatchBacklog(now time.Time)
	}
	chains interface {
		onlyRedirectsAreLeft() bool
		reviewRedirects(now time.Time)
	}
	lender interface {
		recallAll()
	}
	results interface {
		saveNewcomers(now time.Time)
	}
}
