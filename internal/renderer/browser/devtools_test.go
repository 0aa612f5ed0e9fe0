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

type marshalFunc func()

func (f marshalFunc) MarshalJSON() ([]byte, error) { f(); return []byte("{}"), nil }

// A large answer can take longer to encode than maxHang, and that time is not the browser's. The time that it leaves its pipe unread is.
func TestOnlyTheEncodingOfACommandIsOurOwnTime(t *testing.T) {
	from, replies := io.Pipe()
	defer replies.Close()
	commands, to := io.Pipe()
	tools, whileEncoding, sent := newDevTools(from, to), false, make(chan error)
	go func() {
		sent <- tools.send(t.Context(), &cdproto.Message{ID: 1}, marshalFunc(func() { whileEncoding = tools.encoding.Load() }))
	}()
	commands.Read(make([]byte, 1))
	if whileUnread := tools.encoding.Load(); !whileEncoding || whileUnread {
		t.Errorf("the time is ours while we encode: %t, and while the pipe is unread: %t", whileEncoding, whileUnread)
	}
	commands.Close()
	<-sent
}
