//go:build linux

package main

import (
	"archive/zip"
	"bufio"
	"bytes"
	"compress/gzip"
	"context"
	"crypto/sha1"
	"crypto/sha256"
	"encoding/base32"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"time"
)

var httpClient = &http.Client{Transport: &http.Transport{
	DialContext:         (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(clientIP)}, Timeout: 4 * time.Second}).DialContext,
	MaxIdleConnsPerHost: 64, IdleConnTimeout: 20 * time.Second, DisableCompression: true,
}}

// An exchange is a call, and what is needed to make it but is not recorded.
type exchange struct {
	Call
	bearer  string // in place of the tenant's first token; "none" sends no token
	raw     []byte // in place of Body, and not recorded
	headers map[string]string
	seconds float64
	pause   float64           // for this long after the first bytes, so that what is being read is sealed and collected meanwhile
	stopAt  int64             // hang up after this many bytes
	read    func(x *exchange) // fills in the call from a 2xx
	data    []byte
	header  http.Header
}

// send makes one call at one coordinator, and records it.
func (r *run) send(x exchange) *exchange {
	if x.seconds == 0 {
		x.seconds = 4
	}
	if x.Method == "" {
		x.Method = "GET"
	}
	if x.bearer == "" {
		x.bearer = r.tokens[x.As]
	}
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(x.seconds*float64(time.Second)))
	defer cancel()
	content := x.raw
	if content == nil {
		content = x.Body
	}
	address := r.apis()[x.At]
	if x.Public {
		address = strings.TrimSuffix(address, apiPort) + publicPort
	}
	request, err := http.NewRequestWithContext(ctx, x.Method, "http://"+address+x.Path, bytes.NewReader(content))
	if err != nil {
		r.history.note("no-verdict", "%v", err)
		return &x
	}
	set := func(name, value string, needed bool) {
		if needed {
			request.Header.Set(name, value)
		}
	}
	set("Authorization", "Bearer "+x.bearer, x.bearer != "none")
	set("Content-Type", "application/json", x.Body != nil)
	set("Content-Type", "text/plain", x.raw != nil)
	set("Idempotency-Key", x.Key, x.Key != "")
	for name, value := range x.headers {
		set(name, value, true)
	}
	x.T0 = now()
	response, err := httpClient.Do(request)
	if err == nil {
		var body io.Reader = response.Body
		if sleep(x.pause); x.stopAt > 0 {
			body = io.LimitReader(body, x.stopAt)
		}
		x.data, err = io.ReadAll(body)
		response.Body.Close()
		x.Status, x.header, x.RetryAfter = response.StatusCode, response.Header, response.Header.Get("Retry-After")
	}
	x.T1, x.Whole = now(), err == nil && (x.stopAt == 0 || int64(len(x.data)) < x.stopAt)
	if err != nil {
		x.Err = err.Error()[strings.LastIndex(err.Error(), ": ")+1:]
	}
	if x.Status >= 400 {
		x.Type, x.Text = x.header.Get("Content-Type"), fmt.Sprintf("%.300s", x.data)
		var problem struct{ Result json.RawMessage }
		if x.Op == "get" && x.unconfirmed() && x.read != nil && json.Unmarshal(x.data, &problem) == nil && problem.Result != nil {
			result := x
			result.data = problem.Result
			x.read(&result)
			x.Unsafe = result.Crawls
		}
	} else if x.Status/100 == 2 && x.read != nil {
		x.read(&x)
	}
	x.Partial = x.Status/100 == 2 && x.Method != "GET" && isPartial(x.data)
	call := x.Call
	r.history.add(Event{Call: &call})
	return &x
}

func (c *Call) ok() bool { return c.Status/100 == 2 && c.Whole }

// definite reports whether the answer says what became of the call.
func (c *Call) definite() bool { return c.Whole && c.Status < 500 }

// unconfirmed reports whether the answer says that a change is in force, but not yet safe.
func (c *Call) unconfirmed() bool {
	return c.Whole && c.Status == 503 && strings.Contains(c.Text, "urn:fairshare:problem:unconfirmed")
}

const hedgeAfter = 0.5 // seconds

// insist sends copies to one coordinator after another until one gives a definite answer. With hedge,
// the next copy goes out within half a second, as the documents advise, and the last stays in flight.
func (r *run) insist(x exchange, hedge bool) *exchange {
	x.Group = r.numbers.Add(1)
	answers := make(chan *exchange, 1024)
	for at, tries := rand.IntN(3), 0; tries < cap(answers) && !r.over.Load(); at, tries = (at+1)%3, tries+1 {
		x.At = at
		go func(x exchange) { answers <- r.send(x) }(x)
		due := now() + 3600
		if hedge {
			due = now() + hedgeAfter
		}
		select {
		case answer := <-answers:
			if answer.definite() && (answer.Status != 429 || x.Sets == nil) { // a resume waits for room in the queue
				return answer
			}
			sleep(min(1, 0.05*float64(tries*tries), due-now()))
		case <-time.After(time.Duration((due - now()) * float64(time.Second))):
		}
	}
	return &exchange{}
}

func (x *exchange) decode(into any) bool {
	if !x.Whole {
		return false
	}
	if err := json.Unmarshal(x.data, into); err != nil {
		x.Flaw = err.Error()
	}
	return x.Flaw == ""
}

func body(value any) json.RawMessage {
	data, _ := json.Marshal(value)
	return data
}

type crawlJSON struct {
	ID, Tenant, State, Reason, Name string
	Partial                         bool // it says only which crawl a confirmed change is about
	Seeds                           []string
	Weight                          int
	Position                        int       `json:"queue_position"`
	Created                         time.Time `json:"created_at"`
	Scope                           struct{ Exclude []string }
	Standing                        struct{ Limit string }
	Progress                        struct{ Saved, Failed, Discovered, Bytes int64 }
	Politeness                      struct {
		Delay       int `json:"delay_ms"`
		Connections int
	}
	Limits struct {
		Slots    int `json:"max_slots"`
		Frontier int `json:"max_frontier"`
		Pages    int `json:"max_pages"`
	}
}

func (c crawlJSON) view() View {
	v := View{ID: c.ID, Tenant: c.Tenant, State: c.State, Reason: c.Reason, Position: c.Position, Limit: c.Standing.Limit, Created: c.Created.UnixMilli(),
		Saved: c.Progress.Saved, Failed: c.Progress.Failed, Discovered: c.Progress.Discovered, Bytes: c.Progress.Bytes,
		Fields: map[string]string{"name": c.Name, "weight": strconv.Itoa(c.Weight), "delay": strconv.Itoa(c.Politeness.Delay), "conns": strconv.Itoa(c.Politeness.Connections),
			"pages": strconv.Itoa(c.Limits.Pages), "slots": strconv.Itoa(c.Limits.Slots), "frontier": strconv.Itoa(c.Limits.Frontier), "exclude": strings.Join(c.Scope.Exclude, " ")}}
	if len(c.Seeds) > 0 {
		v.Site, _, _ = split(c.Seeds[0])
	}
	return v
}

func readCrawl(x *exchange) {
	if c := (crawlJSON{}); x.decode(&c) {
		if x.Crawl = c.ID; !c.Partial || x.Method == "GET" || c.State != "" || c.Progress.Saved > 0 {
			x.Crawls = []View{c.view()} // Whatever state an answer shows is judged.
		}
	}
}

func readParts(x *exchange) {
	var answer struct {
		Partitions []struct {
			ID     json.RawMessage
			Worker string
			Token  int64
		}
	}
	if x.decode(&answer) {
		for _, p := range answer.Partitions {
			x.Parts = append(x.Parts, Part{strings.Trim(string(p.ID), `"`), p.Worker, p.Token})
		}
	}
}

var (
	nonceHeader = regexp.MustCompile(`(?i)\r\nx-nonce: *(\d+)`)
	logOffset   = regexp.MustCompile(`warc:(\d+)\+`)
)

// readWARC notes the records of data, which has a gzip member for each.
func (r *run) readWARC(x *exchange, data []byte, sealed bool) {
	source := bytes.NewReader(data)
	var z gzip.Reader
	var text bytes.Buffer
	for source.Len() > 0 {
		offset := int64(len(data) - source.Len())
		err := z.Reset(source)
		if text.Reset(); err == nil {
			z.Multistream(false)
			_, err = text.ReadFrom(&z)
		}
		if err != nil {
			if x.Whole || err != io.ErrUnexpectedEOF {
				x.Flaw = fmt.Sprintf("at byte %d of %d: %v", offset, len(data), err)
			}
			return
		}
		if sealed {
			offset = -1
		}
		id := r.record(x.Crawl, offset, text.Bytes())
		if last := len(x.Recs) - 1; last >= 0 && x.Recs[last][1] == id-1 {
			x.Recs[last][1] = id
		} else {
			x.Recs = append(x.Recs, [2]int{id, id})
		}
	}
	if x.Whole && len(data) == 0 {
		x.Flaw = "it is empty"
	}
}

type recKey struct {
	crawl, hash string
	offset      int64
}

// record gives a record its number. Each crawl has a range of them, so that a download is a few runs.
func (r *run) record(crawl string, offset int64, text []byte) int {
	key := recKey{crawl, digest(text), offset}
	r.mu.Lock()
	defer r.mu.Unlock()
	id, known := r.recs[key]
	if !known {
		if r.lastRec[crawl] == 0 {
			r.lastRec[crawl] = (len(r.lastRec) + 1) * 10_000_000
		}
		r.lastRec[crawl]++
		id = r.lastRec[crawl]
		r.recs[key] = id
	}
	if known {
		return id
	}
	head, block, _ := bytes.Cut(text, []byte("\r\n\r\n"))
	fields := map[string]string{}
	for line := range strings.SplitSeq(string(head), "\r\n") {
		name, value, _ := strings.Cut(line, ": ")
		fields[name] = value
	}
	rec := &Rec{ID: id, Crawl: crawl, Offset: offset, Hash: key.hash, Type: fields["WARC-Type"], URL: strings.Trim(fields["WARC-Target-URI"], "<>")}
	if length, _ := strconv.Atoi(fields["Content-Length"]); length != len(block)-4 {
		rec.Flaw = fmt.Sprintf("Content-Length is %d, and the block has %d bytes", length, len(block)-4)
	} else {
		block = block[:length]
	}
	sum := sha1.Sum(block)
	if stated, ok := strings.CutPrefix(fields["WARC-Block-Digest"], "sha1:"); ok && stated != base32.StdEncoding.EncodeToString(sum[:]) {
		rec.Flaw = "its WARC-Block-Digest is wrong"
	}
	if rec.Type == "metadata" {
		rec.Lease = fields["Fairshare-Failure"]
	}
	if rec.Type == "revisit" {
		rec.RefersTo = strings.Trim(fields["WARC-Refers-To-Target-URI"], "<>") + " " + fields["WARC-Refers-To-Date"]
	}
	if rec.Type == "response" || rec.Type == "revisit" {
		wholeMark := map[string]string{"revisit": "length"} // A revisit lacks its payload, and must say so.
		rec.Date, rec.Truncated = fields["WARC-Date"], fields["WARC-Truncated"] != wholeMark[rec.Type]
		rec.Sum, rec.Lease = digest(block), fields["Fairshare-Lease"]
		fmt.Sscanf(string(block[:min(20, len(block))]), "HTTP/1.1 %d", &rec.Status)
		if m := nonceHeader.FindSubmatch(block[:min(200, len(block))]); m != nil {
			rec.Nonce, _ = strconv.ParseInt(string(m[1]), 10, 64)
		}
	}
	if r.crawls[crawl] == nil { // a scene's
		r.parsed[id] = rec
	}
	r.history.add(Event{Rec: rec})
	return id
}

func (r *run) readWACZ(x *exchange) {
	if !x.Whole {
		return
	}
	archive, err := zip.NewReader(bytes.NewReader(x.data), int64(len(x.data)))
	if err != nil {
		x.Flaw = err.Error()
		return
	}
	sums := map[string]string{}
	var manifest struct{ Resources []struct{ Path, Hash string } }
	for _, file := range archive.File {
		var data []byte
		reader, err := file.Open()
		if err == nil {
			data, err = io.ReadAll(reader)
		}
		if err == nil && file.Name == "datapackage.json" {
			err = json.Unmarshal(data, &manifest)
		}
		if err != nil {
			x.Flaw = file.Name + ": " + err.Error()
			return
		}
		if sums[file.Name] = fmt.Sprintf("sha256:%x", sha256.Sum256(data)); strings.HasPrefix(file.Name, "archive/") {
			r.readWARC(x, data, false)
		}
	}
	for _, resource := range manifest.Resources {
		if strings.HasPrefix(resource.Hash, "sha256:") && sums[resource.Path] != resource.Hash {
			x.Flaw = resource.Path + " does not have the hash that datapackage.json gives"
		}
	}
	if len(manifest.Resources) == 0 {
		x.Flaw = "datapackage.json names nothing"
	}
}

// readLines takes the pages out of a CDXJ index or a crawl log.
func readLines(x *exchange) {
	for lines, previous := bufio.NewScanner(bytes.NewReader(x.data)), ""; x.Whole && lines.Scan(); previous = lines.Text() {
		var line Line
		if fields := strings.Fields(lines.Text()); x.Op == "log" {
			m := logOffset.FindStringSubmatch(lines.Text())
			if len(fields) != 12 || m == nil {
				x.Flaw = "not a line of a crawl log: " + lines.Text()
				return
			} else if fields[1][0] == '-' {
				continue
			}
			line.URL = fields[3]
			line.Offset, _ = strconv.ParseInt(m[1], 10, 64)
		} else {
			var entry struct {
				URL, Status string
				Offset      json.Number
			}
			if err := json.Unmarshal([]byte(lines.Text()[max(0, strings.Index(lines.Text(), "{")):]), &entry); err != nil || lines.Text() < previous {
				x.Flaw = "not the next line of a sorted index: " + lines.Text()
				return
			} else if entry.Status == "" {
				continue
			}
			line.URL = entry.URL
			line.Offset, _ = entry.Offset.Int64()
		}
		if !isRobots(line.URL) {
			x.Lines = append(x.Lines, line)
		}
	}
}

func readReport(x *exchange) {
	var report struct{ Total struct{ Saved int } }
	if x.decode(&report) {
		x.Value = report.Total.Saved
	}
}

func readFiles(x *exchange) {
	var page struct {
		Next  *string
		Files []struct {
			Filename, Crawl string
			Size            int64
			Checksums       map[string]string
			Locations       []string
		}
	}
	if x.decode(&page) {
		x.Last = page.Next == nil
		for _, f := range page.Files {
			file := File{Name: f.Filename, Crawl: f.Crawl, SHA1: f.Checksums["sha1"], Size: f.Size}
			for _, location := range f.Locations {
				if u, err := url.Parse(location); err == nil {
					file.Path = u.RequestURI()
				}
			}
			x.Files = append(x.Files, file)
		}
	}
}
