package web

import (
	"bufio"
	"context"
	"encoding/gob"
	"fmt"
	"io"
	"maps"
	"math"
	"net/http"
	"slices"
	"sync"
	"time"
)

// A Request is one line of a log, in 48 bytes.
//
// Start is taken after the request has arrived, and End before the last byte is
// written. So a client's own view of the request contains this one, and a slow
// server cannot make a polite client look rude. The exception is a request that the
// client gave up: its End is when the server noticed.
type Request struct {
	Start, End  time.Duration
	Ref         Ref
	Crawl, Site uint32 // indexes into the Log's names
	Serial      uint32
	RoundTripUS uint32 // of its connection, in microseconds
	Status      uint16 // zero if no valid response was begun
	Aborted     bool
	Troubled    bool // it met the site's Trouble, or its LimitPerSecond
	Head        bool
}

// A Log is the requests that have ended, in no particular order.
type Log struct {
	Crawls   []string        // ids from User-Agent; empty for a request without one
	Sites    []string        // domains
	Born     []time.Duration // by site: when it or its name was first asked for
	ServedBy []string        // by site: the server that logged it first
	Requests []Request
	Lookups  map[string]Lookup // by domain
	Stalls   []Stall
	// ClockError bounds how far the times may be from the reader's clock.
	ClockError time.Duration
}

// names gives each string a small number.
type names struct {
	list  []string
	index map[string]uint32
}

func (n *names) number(name string) uint32 {
	i, ok := n.index[name]
	if !ok {
		if n.index == nil {
			n.index = map[string]uint32{}
		}
		i = uint32(len(n.list))
		n.index[name], n.list = i, append(n.list, name)
	}
	return i
}

// journal is a server's growing log. Requests lie in chunks, so that growing never
// copies them while other requests wait.
type journal struct {
	mu            sync.Mutex
	crawls, sites names
	born          []time.Duration
	chunks        [][]Request
	lookups       map[string]Lookup
	stalls        []Stall
}

const chunkRequests = 1 << 14

func (j *journal) add(r Request, crawl string, site *liveSite) {
	j.mu.Lock()
	defer j.mu.Unlock()
	r.Crawl, r.Site = j.crawls.number(crawl), j.sites.number(site.domain)
	if int(r.Site) == len(j.born) {
		j.born = append(j.born, site.born)
	}
	if n := len(j.chunks); n == 0 || len(j.chunks[n-1]) == chunkRequests {
		j.chunks = append(j.chunks, make([]Request, 0, chunkRequests))
	}
	last := &j.chunks[len(j.chunks)-1]
	*last = append(*last, r)
}

type logHeader struct {
	Crawls, Sites []string
	Born          []time.Duration
	Lookups       map[string]Lookup
	Stalls        []Stall
	Chunks        int
}

func (j *journal) encode(w io.Writer) error {
	j.mu.Lock()
	header := logHeader{j.crawls.list, j.sites.list, j.born, maps.Clone(j.lookups), j.stalls, len(j.chunks)}
	chunks := slices.Clone(j.chunks)
	j.mu.Unlock()
	encoder := gob.NewEncoder(w)
	if err := encoder.Encode(header); err != nil {
		return err
	}
	for _, chunk := range chunks {
		if err := encoder.Encode(chunk); err != nil {
			return err
		}
	}
	return nil
}

// The paths at which a server tells its clock and its log, under any host name but a site's.
const (
	clockPath = "/lab/clock"
	logPath   = "/lab/log"
)

// FetchLogs merges the logs of the servers at the given addresses. Times are counted from
// epoch on the caller's clock, and earlier requests are left out. Only monotonic clocks are
// compared, so the machines need not agree on the time of day.
func FetchLogs(ctx context.Context, addresses []string, epoch time.Time) (*Log, error) {
	client := &http.Client{Transport: &http.Transport{}}
	defer client.CloseIdleConnections()
	var (
		log           = Log{Lookups: map[string]Lookup{}}
		crawls, sites names
	)
	for _, address := range addresses {
		offset, doubt, err := clockOffset(ctx, client, address, epoch)
		if err != nil {
			return nil, fmt.Errorf("read the clock of %s: %w", address, err)
		}
		log.ClockError = max(log.ClockError, doubt)
		err = get(ctx, client, address+logPath, func(body io.Reader) error {
			var header logHeader
			err := decodeLog(body, &header, func(r Request) {
				r.Start, r.End = r.Start+offset, r.End+offset
				if r.Start < 0 {
					return
				}
				born := header.Born[r.Site] + offset
				r.Crawl, r.Site = crawls.number(header.Crawls[r.Crawl]), sites.number(header.Sites[r.Site])
				if int(r.Site) == len(log.Born) {
					log.Born, log.ServedBy = append(log.Born, born), append(log.ServedBy, address)
				}
				log.Born[r.Site] = min(log.Born[r.Site], born)
				log.Requests = append(log.Requests, r)
			})
			log.addHealth(&header, address, offset)
			return err
		})
		if err != nil {
			return nil, fmt.Errorf("read the log of %s: %w", address, err)
		}
	}
	log.Crawls, log.Sites = crawls.list, sites.list
	return &log, nil
}

func (log *Log) addHealth(header *logHeader, server string, offset time.Duration) {
	for domain, l := range header.Lookups {
		if l.Asked+offset >= 0 {
			log.Lookups[domain] = log.Lookups[domain].merge(Lookup{domain, l.Asked + offset, l.Given + offset})
		}
	}
	for _, s := range header.Stalls {
		if s.From+offset >= 0 {
			log.Stalls = append(log.Stalls, Stall{server, s.From + offset, s.Until + offset})
		}
	}
}

func decodeLog(body io.Reader, header *logHeader, each func(Request)) error {
	decoder := gob.NewDecoder(bufio.NewReaderSize(body, 1<<20))
	if err := decoder.Decode(header); err != nil {
		return err
	}
	for range header.Chunks {
		var chunk []Request
		if err := decoder.Decode(&chunk); err != nil {
			return err
		}
		for _, r := range chunk {
			each(r)
		}
	}
	return nil
}

// clockOffset trusts the quickest of several round trips.
func clockOffset(ctx context.Context, client *http.Client, address string, epoch time.Time) (offset, doubt time.Duration, err error) {
	doubt = math.MaxInt64
	for range 20 {
		var theirs time.Duration
		sent := time.Since(epoch)
		err := get(ctx, client, address+clockPath, func(body io.Reader) error {
			_, err := fmt.Fscan(body, (*int64)(&theirs))
			return err
		})
		if err != nil {
			return 0, 0, err
		}
		if half := (time.Since(epoch) - sent) / 2; half < doubt {
			offset, doubt = sent+half-theirs, half
		}
	}
	return offset, doubt, nil
}

func get(ctx context.Context, client *http.Client, target string, read func(io.Reader) error) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+target, nil)
	if err != nil {
		return err
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return read(response.Body)
}
