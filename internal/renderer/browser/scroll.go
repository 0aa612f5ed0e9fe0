package browser

// This file takes each of a page's frames through its screens. scroll.js chooses what moves.

import (
	_ "embed"
	"fmt"
	"time"

	"github.com/chromedp/cdproto/dom"
)

const (
	maxScreens    = 50   // of one box in a row, that bring neither a new request nor a new link
	maxAllScreens = 1000 // of a render

	// restTime is the step of a box that a script listens to. A viewer may load a page only once the reader has stopped for a second.
	restTime = 1100 * time.Millisecond
)

//go:embed scroll.js
var scrollScript string

// scroll goes through the page's window, and through all that scrolls apart from the window.
func (t *tab) scroll() { t.scrollAll(true) }

// scrollAll reports whether anything has moved. It looks again after a rest, in which a list may have grown.
func (t *tab) scrollAll(withWindow bool) (moved bool) {
	for {
		before := t.screens
		t.scrollFrame(&frame{}, withWindow)
		for _, f := range t.currentFrames() {
			hasMore := false
			if t.evaluateIn(f.context, "__fairshare.mayScroll()", &hasMore); hasMore {
				t.bringIntoView(f)
				t.scrollFrame(f, true)
			}
		}
		if t.screens == before {
			return moved
		}
		moved = true
		t.run(4 * stepTime)
	}
}

func (t *tab) scrollFrame(f *frame, withWindow bool) {
	for asked := false; t.mayGoOn(); t.screens++ {
		var step struct{ Moved, CutShort, Heard bool }
		useful := t.requests.useful()
		if t.evaluateIn(f.context, fmt.Sprintf("__fairshare.scroll(%t, %t, %d)", withWindow, asked, maxScreens), &step); step.CutShort {
			t.requests.cut("%d screens in a row brought nothing, and it has more", maxScreens)
		}
		if !step.Moved {
			return
		} else if t.screens >= t.requests.list.bound(maxAllScreens, batchScreens) {
			t.requests.cut("it is longer than %d screens", t.screens)
			return
		}
		if step.Heard {
			t.run(restTime)
		} else {
			t.run(stepTime)
		}
		asked = t.requests.useful() > useful
		t.reportList()
	}
}

// bringIntoView is for a frame, whose lazy content loads only while the window shows it. A frame that is gone or hidden stays as it is.
func (t *tab) bringIntoView(f *frame) {
	var owner dom.GetFrameOwnerResult
	t.commands.Add(1)
	if t.tools.call(t.ctx, t.session, dom.GetFrameOwner.Method, dom.GetFrameOwnerParams{FrameID: f.id}, &owner) == nil &&
		t.tools.call(t.ctx, t.session, dom.ScrollIntoViewIfNeeded.Method, dom.ScrollIntoViewIfNeededParams{BackendNodeID: owner.BackendNodeID}, nil) == nil {
		t.run(stepTime)
	}
}
