package fetch

// Thousands of names can lead to one address that drops all packets, as those of a closed hosting company do. Politeness allows it a
// few connections, so their time-outs would take hours. But the opening of a connection carries no name, and so is the same for all of
// them. Once an address has long been silent, one dial at a time goes on trying it, and the others fail with that one's predecessor.

import (
	"errors"
	"fmt"
	"maps"
	"net"
	"sync"
	"syscall"
	"time"
)

const (
	// longSilence is three time-outs in a row.
	longSilence = 3 * ConnectTimeout
	// leastUnanswered is how long a dial must have waited to show silence. A crawl may allow less, and must not speak for others.
	leastUnanswered = 3 * time.Second
	// silenceLapses after the latest dial that has shown it.
	silenceLapses = ConnectTimeout + leastUnanswered
)

// ErrSilent marks a failure for which nothing was sent, since another dial is waiting for the same address.
var ErrSilent = errors.New("the address has long been silent")

// silentAddresses knows those that take no connections, by ADDRESS:PORT. The zero value knows none.
type silentAddresses struct {
	mu      sync.Mutex
	known   map[string]*silence
	sweptAt time.Time
}

type silence struct {
	since, latest time.Time
	failure       error
	trying        bool
}

func (s *silence) hasLapsed(now time.Time) bool { return s == nil || now.Sub(s.latest) > silenceLapses }

// dial calls open, unless its failure is known.
func (a *silentAddresses) dial(target string, open func() (net.Conn, error)) (net.Conn, error) {
	began := time.Now()
	tried, err := a.begin(began, target)
	if err != nil {
		return nil, err
	}
	socket, err := open()
	a.end(began, time.Now(), target, tried, err)
	return socket, err
}

// begin returns the long silence that the dial is to test, if there is one.
func (a *silentAddresses) begin(now time.Time, target string) (*silence, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	s := a.known[target]
	switch {
	case s.hasLapsed(now) || s.latest.Sub(s.since) < longSilence:
		return nil, nil
	case s.trying:
		return nil, fmt.Errorf("%w: %w", ErrSilent, s.failure)
	}
	s.trying = true
	return s, nil
}

func (a *silentAddresses) end(began, now time.Time, target string, tried *silence, err error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if tried != nil {
		tried.trying = false
	}
	switch {
	case err == nil, errors.Is(err, syscall.ECONNREFUSED):
		delete(a.known, target)
	case now.Sub(began) >= leastUnanswered && (isTimeout(err) || errors.Is(err, syscall.EHOSTUNREACH)):
		if a.known[target].hasLapsed(now) {
			a.add(now, target, &silence{since: began})
		}
		a.known[target].latest, a.known[target].failure = now, err
	}
}

// add also forgets what has lapsed, so that there are at most a few silences for each of the worker's slots.
func (a *silentAddresses) add(now time.Time, target string, s *silence) {
	if a.known == nil {
		a.known = map[string]*silence{}
	}
	if now.Sub(a.sweptAt) > silenceLapses {
		maps.DeleteFunc(a.known, func(_ string, s *silence) bool { return s.hasLapsed(now) })
		a.sweptAt = now
	}
	a.known[target] = s
}
