// Package pdftext reads the text of PDFs with PDFium, the library that Chromium shows them with.
//
// PDFium runs as WebAssembly, without files or a network, in a child process that is this same program. Each PDF gets a fresh
// instance with its own limits of memory and time, and a tenant has one PDF read at a time. So a hostile PDF loses its own text,
// and delays its own tenant's next PDF. The child takes some seconds to start, so it stays until it has been idle for a while.
package pdftext

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/rpc"
	"os"
	"os/exec"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/harborlight/fairshare/internal/sys/contain"
)

const (
	// MaxBytes is the size of the largest PDF that is read.
	MaxBytes = 32 << 20

	// lanes is how many PDFs are read at once. Tenants that find all lanes taken get them in turn.
	lanes = 4
	// timeLimit is the CPU time for one PDF, which keeps the text of the pages that were read by then.
	timeLimit = 30 * time.Second
	// A child is ended if it has not answered after stuckTime, which includes its start, or has had no work for idleTime.
	stuckTime, idleTime = 5 * time.Minute, 10 * time.Minute
)

// IsPDF goes by the content, since sites send PDFs under many types.
func IsPDF(content []byte) bool {
	return bytes.HasPrefix(bytes.TrimLeft(content[:min(len(content), 1<<10)], "\ufeff\x00 \t\r\n"), []byte("%PDF-"))
}

// A Document is what a PDF says. Its lines and spaces are as PDFium gives them.
type Document struct {
	Title, Text string
	IsCut       bool          // Its time or its memory ran out.
	CPU         time.Duration // that it took
}

// A Reader starts its child with the first PDF, and another if that child has ended. It is safe for concurrent use.
type Reader struct {
	timeLimit   time.Duration
	memoryLimit int
	lanes       *semaphore.Weighted

	mu    sync.Mutex
	busy  map[string]chan struct{} // by tenant; closed when its PDF is done
	child *child                   // or nil
}

// NewReader returns a Reader, which must be closed. PDFium gets about so much memory for one PDF.
func NewReader(memoryBytes int64) *Reader {
	return &Reader{
		timeLimit: timeLimit, memoryLimit: int(min(max(memoryBytes, usualMemory), MostMemory)),
		lanes: semaphore.NewWeighted(lanes), busy: map[string]chan struct{}{},
	}
}

// Resident returns how much memory the child has now. It is zero if there is none, or if the system does not tell.
func (r *Reader) Resident() int64 {
	r.mu.Lock()
	c := r.child
	r.mu.Unlock()
	if c == nil {
		return 0
	}
	var size, resident, shared int64
	pages, _ := os.ReadFile(fmt.Sprintf("/proc/%d/statm", c.process.Process.Pid))
	_, _ = fmt.Sscan(string(pages), &size, &resident, &shared) // The shared ones are the program, which the parent has too.
	return (resident - shared) * int64(os.Getpagesize())
}

// Read finds nothing in a PDF that is broken, too large, or locked with a password. It fails only if the context or the child ends.
func (r *Reader) Read(ctx context.Context, tenant string, request Request) (Document, error) {
	if request.TimeLimit, request.MemoryLimit = r.timeLimit, r.memoryLimit; len(request.Content) > MaxBytes {
		return Document{}, nil
	}
	leave, err := r.enter(ctx, tenant)
	if err != nil {
		return Document{}, err
	}
	if err := r.lanes.Acquire(ctx, 1); err != nil {
		leave()
		return Document{}, err
	}
	var doc Document
	done := make(chan error, 1)
	contain.Go(func() { // The turn lasts as long as the work, even if nobody waits for that any more.
		defer leave()
		defer r.lanes.Release(1)
		done <- contain.Do(func() error { return r.ask(request, &doc) })
	})
	select {
	case <-ctx.Done():
		return Document{}, ctx.Err()
	case err := <-done:
		if err != nil {
			return Document{}, fmt.Errorf("the process that reads PDFs: %w", err)
		}
		return doc, nil
	}
}

// enter waits until the tenant has no other PDF in hand.
func (r *Reader) enter(ctx context.Context, tenant string) (leave func(), _ error) {
	own := make(chan struct{})
	for {
		r.mu.Lock()
		other, isBusy := r.busy[tenant]
		if !isBusy {
			r.busy[tenant] = own
		}
		r.mu.Unlock()
		if !isBusy {
			return func() {
				r.mu.Lock()
				defer r.mu.Unlock()
				delete(r.busy, tenant)
				close(own)
			}, nil
		}
		select {
		case <-other:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (r *Reader) ask(request Request, doc *Document) error {
	c, err := r.running()
	if err != nil {
		return err
	}
	defer time.AfterFunc(stuckTime, func() { r.end(c) }).Stop()
	if err = c.client.Call("Engine.Read", request, doc); err != nil {
		r.end(c)
	}
	return err
}

type child struct {
	process *exec.Cmd
	client  *rpc.Client
	idle    *time.Timer
}

// pipes are the child's standard input and output, from either end.
type pipes struct {
	io.Reader
	io.WriteCloser
}

func (r *Reader) running() (*child, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.child != nil {
		r.child.idle.Reset(idleTime)
		return r.child, nil
	}
	program, err := os.Executable()
	c := &child{process: &exec.Cmd{Path: program, Args: []string{childName}, Env: []string{"GOGC=25"}, Stderr: os.Stderr}}
	in, inErr := c.process.StdinPipe()
	out, outErr := c.process.StdoutPipe()
	if err = errors.Join(err, inErr, outErr); err == nil {
		err = c.process.Start()
	}
	if err != nil {
		return nil, err
	}
	c.client, c.idle = rpc.NewClient(pipes{out, in}), time.AfterFunc(idleTime, func() { r.end(c) })
	r.child = c
	return c, nil
}

// end does nothing unless c is the present child.
func (r *Reader) end(c *child) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if c != nil && c == r.child {
		r.child = nil
		c.idle.Stop()
		_ = c.process.Process.Kill() // It may have ended by itself.
		_ = c.process.Wait()
	}
}

// Close ends the child. A child also ends when its parent dies.
func (r *Reader) Close() {
	r.mu.Lock()
	c := r.child
	r.mu.Unlock()
	r.end(c)
}
