package browser

import (
	"testing"

	"github.com/harborlight/fairshare/internal/crawl/lessons"
)

func TestOnlyAMenusButtonThatHasNeverFoundAnythingIsSpared(t *testing.T) {
	var book lessons.Book
	presses := map[string]int{}
	const pages = 10
	for page := range pages {
		notes := notebook{given: book.All()}
		all := []*control{
			{description: description{Key: "menu", Unfolds: true}},
			{description: description{Key: "menu that has loaded something", Unfolds: true}, stirred: page == 1},
			{description: description{Key: "comments"}},
		}
		for _, c := range all {
			if !notes.knows(c) {
				c.clicks++
				presses[c.Key]++
			}
		}
		notes.learnOfMenus(all)
		book.Learn(notes.learnt)
	}
	if presses["menu"] != dullPages || presses["menu that has loaded something"] != pages || presses["comments"] != pages {
		t.Errorf("it pressed %v", presses)
	}
}
