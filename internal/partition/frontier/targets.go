package frontier

import "github.com/harborlight/fairshare/internal/crawl"

// maxTargets wait for the caller. It must cope with hearing nothing of a target, as it does of one that is filed.
const maxTargets = 4096

// A Target is that of a redirect, of which Add could not yet say whether it was new.
type Target struct {
	URL string
	New bool
}

// Targets returns those that have been sieved since the last call, in the order in which they were added.
func (f *Frontier) Targets() (sieved []Target) {
	f.mu.Lock()
	defer f.mu.Unlock()
	sieved, f.targets = f.targets, nil
	return sieved
}

func (l link) isTarget() bool { return l.Details != "" && !l.own && l.Details.Get(crawl.Chain) != "" }
