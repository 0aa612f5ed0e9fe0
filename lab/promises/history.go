//go:build linux

package main

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"sync"
	"time"
)

// An Event is one line of a history. Exactly one field is set. All times are
// seconds on the checker's one monotonic clock.
type Event struct {
	Setup *Setup `json:",omitempty"`
	Plan  *Plan  `json:",omitempty"`
	Call  *Call  `json:",omitempty"`
	Hit   *Hit   `json:",omitempty"`
	Rec   *Rec   `json:",omitempty"`
	Fault *Fault `json:",omitempty"`
	Note  *Note  `json:",omitempty"`

	Change   *Change   `json:",omitempty"`
	Test     *Test     `json:",omitempty"`
	Span     *Span     `json:",omitempty"`
	Delivery *Delivery `json:",omitempty"`
}

// A Test is a comparison that a scene or a fault made on the spot. Text says what was wrong.
type Test struct {
	T       float64
	Promise int
	Held    bool
	Text    string `json:",omitempty"`
}

// A Span is a time in which one crawl of a scene may have counted against max_running.
type Span struct {
	Tenant string
	T0, T1 float64
}

// A Delivery is one request at a tenant's webhook.
type Delivery struct {
	T0, T1               float64
	Hook, ID             string
	Crawl, Tenant, State string
	Sequence             int64
	Signed               bool
	Status               int
}

// Setup is the shape of the cluster.
type Setup struct {
	Seed                                uint64
	Workers, Slots, MaxRunning, MemoryM int
	Tenants                             map[string]Limits
	With                                []string
	CoordinatorIPs, WorkerIPs           []string
}

// Limits are a tenant's. Zero is no bound.
type Limits struct{ Running, Queued, TotalWeight int }

// A Call is one request to a coordinator, and its answer. Status 0 is no answer.
type Call struct {
	Op           string
	Group        int64 `json:",omitempty"` // shared by the copies of an order, and by the pages of a list
	Replay       bool  `json:",omitempty"` // a copy that is sent on purpose after the order was answered
	As           string
	Token        int  `json:",omitempty"` // which of the tenant's tokens
	At           int  // the coordinator
	Public       bool `json:",omitempty"` // at its origin for readers
	Method, Path string
	Key          string            `json:",omitempty"`
	Body         json.RawMessage   `json:",omitempty"`
	Site         int               `json:",omitempty"`
	Crawl        string            `json:",omitempty"`
	Sets         map[string]string `json:",omitempty"` // what an order changes
	T0, T1       float64
	Status       int
	Err          string   `json:",omitempty"` // a transport error, also in the body
	RetryAfter   string   `json:",omitempty"`
	Type, Text   string   `json:",omitempty"` // of an error's body
	Crawls       []View   `json:",omitempty"`
	Unsafe       []View   `json:",omitempty"` // the result of a status that shows a change which the store lacks
	Partial      bool     `json:",omitempty"` // the answer to a change says only what that is about
	Last         bool     `json:",omitempty"` // the last page of a list
	Parts        []Part   `json:",omitempty"`
	Recs         [][2]int `json:",omitempty"` // a download's records, as runs of Rec.ID
	Whole        bool     `json:",omitempty"` // the output ended without a transport error
	Flaw         string   `json:",omitempty"` // why a whole output cannot be read
	Want, Got    string   `json:",omitempty"` // digests of a range or a file
	Lines        []Line   `json:",omitempty"`
	Files        []File   `json:",omitempty"`
	Value        int      `json:",omitempty"` // a report's total, a tenant's max_queued, or a new token's number
}

// A View is a crawl as one answer showed it.
type View struct {
	ID, Tenant, State                string
	Site                             int
	Reason                           string `json:",omitempty"`
	Position                         int    `json:",omitempty"`
	Limit                            string `json:",omitempty"`
	Created                          int64
	Fields                           map[string]string
	Saved, Failed, Discovered, Bytes int64
}

func (v View) ended() bool { return v.State == "finished" || v.State == "cancelled" }

// A Part is a partition and its holder.
type Part struct {
	ID, Worker string
	Token      int64
}

// A Line of an index or a log names a response record.
type Line struct {
	URL    string
	Offset int64
}

// A File is a sealed file that WASAPI lists.
type File struct {
	Name, Crawl, SHA1, Path string
	Size                    int64
}

// A Hit is one request at a site. The client had it open for at least [T0, T1], unless it went away.
type Hit struct {
	Nonce       int64
	Crawl, From string
	URL         string
	T0, T1      float64
	Status      int
	Sum         string `json:",omitempty"` // of every byte of the response
	Gone        bool   `json:",omitempty"` // the client went away before the answer
	RetryAfter  int    `json:",omitempty"`
	Head        bool   `json:",omitempty"`
	Method      string `json:",omitempty"` // unless it is GET or HEAD
	Follows     int64  `json:",omitempty"` // the nonce of the request before it on its connection

	Payload, Agent, Cookie, Password string `json:",omitempty"` // at a scene's site; the first is of the body alone
}

// A Rec is a WARC record, written down when a download first has it.
type Rec struct {
	ID          int
	Crawl, Type string
	URL         string `json:",omitempty"`
	Offset      int64
	Hash        string // of the whole record
	Sum         string `json:",omitempty"` // of a response's block
	Nonce       int64  `json:",omitempty"`
	Status      int    `json:",omitempty"`
	Lease       string `json:",omitempty"`
	Flaw        string `json:",omitempty"`
	Truncated   bool   `json:",omitempty"`
	Date        string `json:",omitempty"`
	RefersTo    string `json:",omitempty"` // the URL and date of a revisit's original
}

// A Fault lasted from T0 to T1.
type Fault struct {
	Name, What string
	T0, T1     float64
	Late       []string `json:",omitempty"` // workers whose requests may reach a site late,
	LateFor    float64  `json:",omitempty"` // by up to this long after T1
}

// A Change is one thing that the checker did to a process, the network or the store. Faults overlap and
// undo each other, so it is these, and not the Faults, that say what could work at a moment.
type Change struct {
	T        float64
	Kind     string   // start, stop, freeze, thaw; drop, refuse, lose, heal; store
	Node     string   `json:",omitempty"` // its address
	Cut      int64    `json:",omitempty"` // shared by a cut's rules and its heal
	From, To []string `json:",omitempty"`
	Mode     string   `json:",omitempty"` // the store's from now on
}

// A Note is a phase's start, or something seen of the processes.
type Note struct {
	T          float64
	Kind, Text string
	Value      int `json:",omitempty"`
}

var began = time.Now()

func now() float64 { return time.Since(began).Seconds() }

func sleep(seconds float64) { time.Sleep(time.Duration(seconds * float64(time.Second))) }

type recorder struct {
	mu     sync.Mutex
	file   *os.File
	buffer *bufio.Writer
	closed bool
}

func newRecorder(path string) (*recorder, error) {
	file, err := os.Create(path)
	return &recorder{file: file, buffer: bufio.NewWriterSize(file, 1<<16)}, err
}

func (r *recorder) add(e Event) {
	line, err := json.Marshal(e)
	if err != nil {
		panic(err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.closed {
		r.buffer.Write(append(line, '\n')) // close reports any error
	}
}

func (r *recorder) note(kind, format string, args ...any) {
	n := &Note{T: now(), Kind: kind, Text: fmt.Sprintf(format, args...)}
	fmt.Fprintf(os.Stderr, "%7.1f %s: %s\n", n.T, kind, n.Text)
	r.add(Event{Note: n})
}

func (r *recorder) test(promise int, held bool, format string, args ...any) {
	test := &Test{T: now(), Promise: promise, Held: held}
	if !held {
		test.Text = fmt.Sprintf(format, args...)
		fmt.Fprintf(os.Stderr, "%7.1f breach of %d: %s\n", test.T, promise, test.Text)
	}
	r.add(Event{Test: test})
}

func (r *recorder) change(c Change) {
	c.T = now()
	r.add(Event{Change: &c})
}

func (r *recorder) close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.closed = true
	if err := r.buffer.Flush(); err != nil {
		return err
	}
	return r.file.Close()
}

// History is a whole record, in the order in which things ended.
type History struct {
	Setup  *Setup
	Plans  map[int]*Plan
	Calls  []*Call
	Hits   []*Hit
	Recs   map[int]*Rec
	Faults []*Fault
	Notes  []*Note

	Changes    []*Change
	Tests      []*Test
	Spans      []*Span
	Deliveries []*Delivery
}

func readHistory(path string) (*History, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	h := &History{Plans: map[int]*Plan{}, Recs: map[int]*Rec{}}
	for decoder := json.NewDecoder(bufio.NewReaderSize(file, 1<<20)); ; {
		var e Event
		switch err := decoder.Decode(&e); {
		case err == io.EOF && h.Setup != nil:
			return h, nil
		case err != nil:
			return nil, fmt.Errorf("%s: %w", path, err)
		case e.Setup != nil:
			h.Setup = e.Setup
		case e.Plan != nil:
			h.Plans[e.Plan.Site] = e.Plan
		case e.Call != nil:
			h.Calls = append(h.Calls, e.Call)
		case e.Hit != nil:
			h.Hits = append(h.Hits, e.Hit)
		case e.Rec != nil:
			h.Recs[e.Rec.ID] = e.Rec
		case e.Fault != nil:
			h.Faults = append(h.Faults, e.Fault)
		case e.Note != nil:
			h.Notes = append(h.Notes, e.Note)
		case e.Change != nil:
			h.Changes = append(h.Changes, e.Change)
		case e.Test != nil:
			h.Tests = append(h.Tests, e.Test)
		case e.Span != nil:
			h.Spans = append(h.Spans, e.Span)
		case e.Delivery != nil:
			h.Deliveries = append(h.Deliveries, e.Delivery)
		}
	}
}
