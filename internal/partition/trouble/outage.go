package trouble

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
)

const (
	// A host in trouble rests for three quarters of the time that the trouble has lasted, within
	// these bounds. So a crawl resumes within as long again, and probes 15 times in five minutes.
	MinRest = time.Second
	MaxRest = 5 * time.Minute
	// An outage on our side lengthens the rests only as if it had lasted this long. The
	// probes reach nobody meanwhile, and the host has done nothing to deserve a long wait afterwards.
	maxExcused = 40 * time.Second
	// At a site that has answered, a failure is more likely one bad page than an outage.
	// Its rests therefore begin far below MinRest, and double with each failure.
	firstRest = 50 * time.Millisecond

	// The most patience that a crawl has with a site that has never answered it.
	SeedPatience     = 2 * time.Minute
	StrangerPatience = 10 * time.Second
)

// An outage is a host's failures since it was last well. The zero value has none.
type outage struct {
	failures  int
	failedAt  time.Time
	lasted    time.Duration     // from the first failure to the latest
	charged   time.Duration     // the part of that during which we reached the web
	excused   bool              // the web was down at the latest failure
	inherited bool              // excused was restored from an earlier holder
	standing  wire.HostStanding // the best among the sites that have failed

	resumed bool // its host has been postponed
	// found says that a new holder met the trouble before it saved a page. The last one may have made the quick probes, and not lived to commit them.
	found bool

	// These are known only of this holder's failures.
	firstAt   time.Time
	origins   []string  // whose URLs are given up if the host is
	detail    string    // of the latest
	robots    bool      // the latest was of a request for robots.txt
	silent    bool      // its connection was made, and then had no answer for the whole of StrangerPatience
	deadline  time.Time // when its patience ends; zero while that is not being used up
	lastProbe time.Time // when it was granted the probe after which it may be given up
}

func (o *outage) add(now time.Time, f *Failure) {
	elapsed := time.Duration(f.ElapsedNs)
	switch {
	case !o.failedAt.IsZero():
		elapsed = now.Sub(o.failedAt)
	case f.Standing == wire.HostStanding_ANSWERED:
		elapsed = 0 // One page that hangs must not look like a long outage.
	}
	if f.Excused || o.excused {
		o.lasted = max(o.lasted, min(o.lasted+elapsed, maxExcused))
	} else {
		o.lasted += elapsed
		o.charged += elapsed
	}
	o.failures++
	// A new holder learns only from this very failure whether the web is still down.
	o.excused, o.inherited = f.Excused || o.inherited, false
	o.failedAt, o.standing = now, max(o.standing, f.Standing)
	o.detail, o.robots = f.Error, f.Robots
	o.silent = f.Kind == wire.Failure_TROUBLE && f.Status == 0 && time.Duration(f.ElapsedNs) > StrangerPatience-MinRest
	o.firstAt = cmp.Or(o.firstAt, now)
	if !slices.Contains(o.origins, f.Origin) {
		o.origins = append(o.origins, strings.Clone(f.Origin))
	}
}

func (o *outage) hasAnswered() bool { return o.standing == wire.HostStanding_ANSWERED }

// isBeyondBadPages reports whether a few bad pages could hardly explain the trouble.
func (o *outage) isBeyondBadPages(refuses bool) bool {
	return o.lasted > maxSpared || refuses && o.failures > fewPages
}

// patienceLeft is for how much longer the trouble may last, given the crawl's host_patience_s.
func (o *outage) patienceLeft(limit time.Duration) time.Duration {
	switch o.standing {
	case wire.HostStanding_STRANGER:
		limit = min(limit, StrangerPatience)
	case wire.HostStanding_SILENT_SEED:
		limit = min(limit, SeedPatience)
	}
	return limit - o.charged
}

// rest is how long after its latest failure the host is left alone.
func (o *outage) rest() time.Duration {
	rest := min(max(o.lasted*3/4, MinRest), MaxRest)
	if o.hasAnswered() && !o.found {
		return wait.Backoff(max(o.failures-1, 0), firstRest, rest)
	}
	return rest
}
