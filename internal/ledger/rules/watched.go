package rules

// Clocks that are all a year ahead look just like machines that were switched off for a year. So an age at which
// something is deleted counts only the time that a leader has seen pass.

import (
	"slices"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

// Clock knows how much time the cluster has seen pass. A gap is a time that no leader has seen, and it does not count towards an age.
type Clock struct {
	watched *wire.Watched
}

func (s *Clock) init(*State) {
	*s = Clock{}
}

// The keys that Clock owns, or what they begin with, and their values.
const (
	keyWatched = "watched/" // wire.Watched
)

var clockKinds = []kind{
	{
		prefix: keyWatched, value: message[wire.Watched],
		apply: func(s *State, c *change) { s.Clock.watched = as[wire.Watched](c) },
	},
}

const (
	// The leader notes the time this often. Over leastGap between two notes is not counted.
	noteTimeEvery, leastGap = 10 * time.Minute, time.Hour
	// maxGaps bounds the record. Beyond it the two oldest become one, which makes nothing older.
	maxGaps = 256
)

// NoteTime notes that a leader runs at that time, unless one has lately done so.
func (s *Clock) NoteTime(t *Tx, now time.Time) {
	if now.Sub(time.Unix(s.watched.GetUntilUnix(), 0)).Abs() >= noteTimeEvery {
		t.depend(keyWatched)
		t.put(keyWatched, &wire.Watched{UntilUnix: now.Unix(), Gaps: s.gapsAt(now)})
	}
}

// gapsAt includes the gap that has yet to be noted, and none that a clock has since gone back over.
func (s *Clock) gapsAt(now time.Time) (gaps []*wire.Watched_Gap) {
	for _, gap := range s.watched.GetGaps() {
		if undone := max(0, gap.EndUnix-now.Unix()); undone < gap.Seconds {
			gaps = append(gaps, &wire.Watched_Gap{EndUnix: gap.EndUnix - undone, Seconds: gap.Seconds - undone})
		}
	}
	if s.watched != nil && now.Sub(time.Unix(s.watched.UntilUnix, 0)) > leastGap {
		gaps = append(gaps, &wire.Watched_Gap{EndUnix: now.Unix(), Seconds: now.Unix() - s.watched.UntilUnix})
	}
	if len(gaps) > maxGaps {
		gaps[1].Seconds += gaps[0].Seconds
		return gaps[1:]
	}
	return gaps
}

// Ago returns the latest time since which the cluster has seen so much pass.
func (s *Clock) Ago(now time.Time, age time.Duration) time.Time {
	then := now.Add(-age)
	for _, gap := range slices.Backward(s.gapsAt(now)) {
		if then.Unix() <= gap.EndUnix {
			then = then.Add(-time.Duration(gap.Seconds) * time.Second)
		}
	}
	return then
}
