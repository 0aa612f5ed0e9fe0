package browser

import "testing"

func TestAPagerThatShowsOnlyTextLetsOtherControlsGoFirst(t *testing.T) {
	var tour tour
	pager, _ := tour.meet(description{Key: "next", Family: "pager", Label: "Next", Peers: 1})
	tab, _ := tour.meet(description{Key: "tab", Family: "tabs", Label: "Minutes", Opens: true, Peers: 2})
	pager.batch = 1 // It goes first.
	for clicks := 0; tab.clicks == 0; clicks++ {
		c, _ := tour.next([]*control{pager, tab})
		if c == nil || clicks > textPatience+1 {
			t.Fatalf("after %d clicks the tab has had none", clicks)
		}
		tour.clicked(c, outcome{shows: true})
	}
	if c, _ := tour.next([]*control{pager, tab}); c != pager {
		t.Error("the pager does not go on")
	}
}
