package web

import (
	"context"
	"time"

	"github.com/harborlight/fairshare/lab/internal/wait"
)

// This file has what a server notes about itself, so that its own delays are not put down to the crawlers.

// A Stall is a time in which a server's process did not run.
type Stall struct {
	Server      string
	From, Until time.Duration
}

func (s *Server) watchStalls(ctx context.Context) {
	const step, longEnough = 50 * time.Millisecond, 200 * time.Millisecond
	for before := s.now(); wait.Sleep(ctx, step); {
		now := s.now()
		if due := before + step; now-due >= longEnough {
			s.journal.addStall(due, now)
		}
		before = now
	}
}

func (j *journal) addStall(from, until time.Duration) {
	j.mu.Lock()
	defer j.mu.Unlock()
	j.stalls = append(j.stalls, Stall{From: from, Until: until})
}

// Pause has the sites act as if their process stood still for so long: they neither see a request nor end an answer.
func (s *Server) Pause(d time.Duration) {
	now := s.now()
	s.pausedUntil.Store(int64(now + d))
	s.journal.addStall(now, now+d)
}

func (s *Server) sitOutPause() {
	if until := s.pausedUntil.Load(); until > 0 {
		time.Sleep(time.Duration(until) - s.now())
	}
}

// A Lookup is how long the resolvers took to give the address of a site's first host.
type Lookup struct {
	Domain string
	// Asked is the first question, and Given the first answer with an address, or Never.
	Asked, Given time.Duration
}

// Never is later than the end of any run.
const Never = forGood

func (l Lookup) merge(other Lookup) Lookup {
	if l.Domain == "" {
		return other
	}
	return Lookup{l.Domain, min(l.Asked, other.Asked), min(l.Given, other.Given)}
}

func (j *journal) addLookup(l Lookup) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.lookups == nil {
		j.lookups = map[string]Lookup{}
	}
	j.lookups[l.Domain] = j.lookups[l.Domain].merge(l)
}
