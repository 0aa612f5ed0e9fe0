package web

import (
	"math"
	"slices"
	"time"
)

// A Trouble is a way in which a whole site fails, for a while or for good.
type Trouble int

// The troubles. The last four need a Resolver.
const (
	Well          Trouble = iota
	Answers500            // to every request, robots.txt included
	Answers503            // likewise
	Resets                // every connection, once it has read the request
	Hangs                 // never answers a request
	DropsPackets          // no connection can be made
	NameFails             // DNS answers SERVFAIL
	NameTimesOut          // DNS does not answer
	NameIsMissing         // DNS answers NXDOMAIN
)

// forGood is the end of trouble that has none.
const forGood time.Duration = math.MaxInt64 / 2

// ParseTrouble reads the word that a workload uses. The empty word means Well.
func ParseTrouble(word string) (Trouble, bool) {
	i := slices.Index([]string{"", "500", "503", "resets", "hangs", "drops-packets", "name-fails", "name-times-out", "name-is-missing"}, word)
	return Trouble(i), i >= 0
}

// Outage is when the site's trouble begins and ends, counted from the first time that it or
// its name was asked for. A site without trouble has an empty outage.
func (s Site) Outage() (from, until time.Duration) {
	from = time.Duration(s.TroubleAfterS) * time.Second
	switch {
	case s.Trouble == Well:
		return 0, 0
	case s.Dead():
		return from, forGood
	}
	return from, from + time.Duration(s.TroubleForS)*time.Second
}

// Dead reports whether the site's trouble never ends.
func (s Site) Dead() bool { return s.Trouble != Well && s.TroubleForS == 0 }

// trouble returns what ails one of the site's hosts now, and for how much longer.
func (s *liveSite) trouble(host int, now time.Duration) (Trouble, time.Duration) {
	if s.isDeadHost(host) {
		return Resets, forGood
	}
	if trouble, until := s.ailment(host); now-s.born < until {
		return trouble, until
	}
	from, until := s.Outage()
	if age := max(0, now-s.born); from <= age && age < until {
		return s.Trouble, until - age
	}
	return Well, 0
}

// fail answers as the trouble dictates.
func (x *exchange) fail(trouble Trouble, remaining time.Duration) bool {
	x.Troubled = true
	switch trouble {
	case Answers500:
		return x.respond(500, textType, []byte("Something went wrong.\n"))
	case Answers503:
		return x.respond(503, textType, []byte("Down for maintenance.\n"))
	case Hangs:
		x.Aborted = !x.conn.linger(remaining)
	}
	x.finish(nil)
	x.conn.socket.SetLinger(0)
	return false
}

// failureOf is how a URL of class Failing fails.
func failureOf(r Ref) Trouble { return []Trouble{Answers500, Answers503, Resets}[r.Number()%3] }
