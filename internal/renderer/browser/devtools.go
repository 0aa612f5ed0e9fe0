package browser

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/chromedp/cdproto"
	"github.com/chromedp/cdproto/cdp/jsonv2"
	"github.com/chromedp/cdproto/target"
	"github.com/chromedp/chromedp"
)

// devTools speaks the DevTools protocol over a pipe. It stands in for chromedp's Browser, which queues
// events without a bound, and has every tab report its DOM and its traffic.
type devTools struct {
	conn    *chromedp.PipeConn
	lost    context.Context // done once the pipe is closed
	lastID  atomic.Int64
	sending sync.Mutex // One command at a time is encoded, which takes several times its size.
	waiting sync.Map   // from a call's ID to a channel for its reply

	encoding atomic.Bool // A command is being encoded, so the browser may be idle because it waits for us.

	hearing sync.Mutex // held while onEvent runs
	onEvent func(event *cdproto.Message)
}

// A commandPipe notes that a command has been encoded. From then on it is the browser's turn to read.
type commandPipe struct {
	io.WriteCloser
	encoding *atomic.Bool
}

func (p commandPipe) Write(command []byte) (int, error) {
	p.encoding.Store(false)
	return p.WriteCloser.Write(command)
}

func newDevTools(from io.Reader, to io.WriteCloser) *devTools {
	limited := &io.LimitedReader{R: from}
	lost, lose := context.WithCancel(context.Background())
	d := &devTools{lost: lost}
	d.conn = chromedp.NewPipeConn(io.NopCloser(limited), commandPipe{to, &d.encoding})
	go func() {
		defer lose()
		for {
			limited.N = maxHeardBytes // A page decides how large some messages are.
			message := new(cdproto.Message)
			if d.conn.Read(lost, message) != nil {
				return
			}
			if reply, ok := d.waiting.LoadAndDelete(message.ID); ok {
				reply.(chan *cdproto.Message) <- message
			} else {
				d.hear(message)
			}
		}
	}()
	return d
}

// listen has events go to onEvent, which must not block, or to nobody if that is nil. When it returns, the last listener has too.
func (d *devTools) listen(onEvent func(event *cdproto.Message)) {
	d.hearing.Lock()
	defer d.hearing.Unlock()
	d.onEvent = onEvent
}

func (d *devTools) hear(event *cdproto.Message) {
	d.hearing.Lock()
	defer d.hearing.Unlock()
	if d.onEvent != nil {
		d.onEvent(event)
	}
}

func (d *devTools) send(ctx context.Context, command *cdproto.Message, params any) (err error) {
	d.sending.Lock()
	defer d.sending.Unlock()
	if ctx.Err() != nil {
		return ctx.Err()
	}
	d.encoding.Store(true)
	defer d.encoding.Store(false)
	if command.Params, err = jsonv2.Marshal(params, chromedp.DefaultMarshalOptions); err != nil {
		return err
	}
	return d.conn.Write(ctx, command)
}

// call sends a command to a tab's session, or to the browser if that is empty, and waits for the result.
func (d *devTools) call(ctx context.Context, session target.SessionID, method string, params, result any) error {
	id, reply := d.lastID.Add(1), make(chan *cdproto.Message, 1)
	d.waiting.Store(id, reply)
	defer d.waiting.Delete(id)
	if err := d.send(ctx, &cdproto.Message{ID: id, SessionID: session, Method: cdproto.MethodType(method)}, params); err != nil {
		return err
	}
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-d.lost.Done():
		return errors.New("the browser died")
	case message := <-reply:
		if message.Error != nil {
			return fmt.Errorf("%s: %w", method, message.Error)
		}
		return json.Unmarshal(message.Result, &result)
	}
}
