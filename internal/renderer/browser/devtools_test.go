package browser

import (
	"io"
	"runtime"
	"testing"

	"github.com/chromedp/cdproto"
)

// A tab's listener uses its browser and its result, which are others' once it has closed.
func TestNoEventIsStillBeingHeardOnceListeningHasEnded(t *testing.T) {
	from, browser := io.Pipe()
	defer browser.Close()
	tools, began, heard := newDevTools(from, browser), make(chan struct{}), false
	tools.listen(func(*cdproto.Message) {
		close(began)
		for range 10_000 {
			runtime.Gosched()
		}
		heard = true
	})
	io.WriteString(browser, `{"method": "Fetch.requestPaused"}`+"\x00")
	<-began
	if tools.listen(nil); !heard {
		t.Error("the listener is still running")
	}
}
