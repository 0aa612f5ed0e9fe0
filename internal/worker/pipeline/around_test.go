package pipeline

import (
	"testing"

	"github.com/harborlight/fairshare/internal/archive/index"
)

func TestAFeedOfCommentaryIsNoFeedOfComments(t *testing.T) {
	feed := &index.Entry{URL: "http://a.test/s/feed", Via: "http://a.test/s/"}
	for rest, around := range map[string]bool{"#comment-1": true, "#Comment12": true, "comments": true, "commentary/1": false} {
		if isAround(feed, feed.Via+rest) != around {
			t.Errorf("%s is around its page: %t", rest, !around)
		}
	}
}
