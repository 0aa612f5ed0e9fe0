// Package calendar says when a cron line is next due in a time zone.
//
// robfig/cron parses the line and searches, but only ever at a fixed offset from UTC. Given the zone itself, it
// would drop a time that daylight saving time skips, and return twice one that it repeats.
package calendar

import (
	"errors"
	"fmt"
	"math/bits"
	"strings"
	"time"
	_ "time/tzdata" // for machines that have none

	"github.com/robfig/cron/v3"
)

// ErrZone is wrapped by the error for an unknown time zone.
var ErrZone = errors.New("is not a time zone, like UTC or Europe/Berlin")

// A Calendar is a cron line in a time zone.
type Calendar struct {
	line *cron.SpecSchedule
	zone *time.Location
}

// Parse takes five fields or a word like @weekly, and an IANA name. Its errors are for the user.
func Parse(line, zone string) (Calendar, error) {
	location, err := time.LoadLocation(zone)
	if err != nil || strings.HasPrefix(strings.ToLower(zone), "local") { // which differs between machines
		return Calendar{}, fmt.Errorf("%q %w", zone, ErrZone)
	}
	if strings.Contains(line, "=") || strings.HasPrefix(line, "@every") { // The library panics at a bare "TZ=".
		return Calendar{}, fmt.Errorf("%q is not a cron line, like \"0 3 * * MON\": TZ= and @every are not supported", line)
	}
	if line == "@quarterly" {
		line = "0 0 1 */3 *"
	}
	parsed, err := cron.ParseStandard(line)
	if err != nil {
		return Calendar{}, fmt.Errorf("%q is not a cron line, like \"0 3 * * MON\": %w", line, err)
	}
	return Calendar{parsed.(*cron.SpecSchedule), location}, nil
}

// Next returns the first time after t that is due, or zero if there is none within five years. A time that the
// clocks skip is due at the moment when they do, and one that they repeat is due the first time. But
// a line that names every hour just goes on through the change.
func (c Calendar) Next(t time.Time) time.Time {
	everyHour := bits.OnesCount32(uint32(c.line.Hour)) == 24
	for from := t.Truncate(time.Second).Add(time.Second); ; {
		start, end := from.In(c.zone).ZoneBounds()
		if !end.IsZero() && !end.After(from) { // After 2037, Go ends a leap year a day early.
			end = from.Add(time.Hour)
		}
		_, offset := from.In(c.zone).Zone()
		_, before := start.Add(-time.Second).Zone()
		// At this offset, the clock shows at resume what it showed when it was changed.
		resume := start.Add(time.Duration(before-offset) * time.Second)
		if !everyHour && (from.Equal(start) || from.Before(resume)) {
			from = resume
		}
		next := c.line.Next(from.Add(-time.Second).In(time.FixedZone("", offset)))
		switch {
		case !next.IsZero() && next.Before(start):
			return start.UTC()
		case end.IsZero() || next.Before(end):
			return next.UTC()
		}
		from = end
	}
}

// LineEvery returns the cron line for minutes that divide an hour, or for hours that divide a day.
func LineEvery(every time.Duration) (line string, ok bool) {
	switch {
	case every <= 0 || every%time.Minute != 0:
	case every < time.Hour && time.Hour%every == 0:
		return fmt.Sprintf("*/%d * * * *", every/time.Minute), true
	case every%time.Hour == 0 && 24*time.Hour%every == 0:
		return fmt.Sprintf("0 */%d * * *", every/time.Hour), true
	}
	return "", false
}
