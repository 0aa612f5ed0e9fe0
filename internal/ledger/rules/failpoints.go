package rules

// This file has bugs that tests plant. No ordinary build runs them.

import "github.com/harborlight/fairshare/internal/wire"

// commitUnfenced takes the commits of a lease that has expired.
func (s *Workers) commitUnfenced(t *Tx, commits []*wire.Commit, results []*wire.CommitResult) {
	for i, commit := range commits {
		head := copyHead(s.crawls.crawl(t, commit.Crawl).head)
		head.Position, results[i] = commit.Position, &wire.CommitResult{}
		t.put(keyHead+commit.Crawl, head)
	}
}
