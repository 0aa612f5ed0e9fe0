package calendar

import (
	"errors"
	"slices"
	"testing"
	"time"
)

func parse(t *testing.T, line, zone string) Calendar {
	c, err := Parse(line, zone)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestDailyRunIsMadeOnceOnEveryDayOfEveryZone(t *testing.T) {
	// Among these are changes at midnight, of half an hour and of two hours, and several in a year.
	for _, zone := range []string{"UTC", "Europe/Berlin", "America/New_York", "America/Santiago", "America/Havana", "Australia/Lord_Howe", "Antarctica/Troll", "Africa/Casablanca"} {
		for _, line := range []string{"@daily", "30 0 * * *", "45 1 * * *", "0 2 * * *", "15 2 * * *", "0 3 * * *", "30 23 * * *"} {
			c := parse(t, line, zone)
			for _, year := range []int{2027, 2040} {
				run := time.Date(year, 1, 1, 0, 0, 0, 0, c.zone).Add(-time.Second)
				for day := 1; day < 370; day++ {
					run = c.Next(run)
					if want := time.Date(year, 1, day, 12, 0, 0, 0, time.UTC).Format(time.DateOnly); run.In(c.zone).Format(time.DateOnly) != want {
						t.Fatalf("%q in %s: the run of %s is at %v", line, zone, want, run.In(c.zone))
					}
				}
			}
		}
	}
}

func TestRunsAroundAChangeOfTheClocks(t *testing.T) {
	const layout = "01-02 15:04 MST"
	for _, test := range []struct {
		line, after string
		want        []string
	}{
		{"30 2 * * *", "2027-03-27T12:00:00Z", []string{"03-28 03:00 CEST", "03-29 02:30 CEST"}},
		{"30 2 * * *", "2027-10-30T12:00:00Z", []string{"10-31 02:30 CEST", "11-01 02:30 CET"}},
		{"30 2 * * *", "2027-10-31T01:10:00Z", []string{"11-01 02:30 CET"}}, // the run was made late, in the repeated hour
		{"30 2 28 3 *", "2026-04-01T00:00:00Z", []string{"03-28 03:00 CEST", "03-28 02:30 CEST"}},
		{"30 * * * *", "2027-03-28T00:00:00Z", []string{"03-28 01:30 CET", "03-28 03:30 CEST"}},
		{"30 * * * *", "2027-10-31T00:00:00Z", []string{"10-31 02:30 CEST", "10-31 02:30 CET", "10-31 03:30 CET"}},
	} {
		c := parse(t, test.line, "Europe/Berlin")
		run, _ := time.Parse(time.RFC3339, test.after)
		var got []string
		for range test.want {
			run = c.Next(run)
			got = append(got, run.In(c.zone).Format(layout))
		}
		if !slices.Equal(got, test.want) {
			t.Errorf("%q after %s: %v, want %v", test.line, test.after, got, test.want)
		}
	}
}

func TestBadLinesAndZonesAreToldApart(t *testing.T) {
	for _, line := range []string{"", "* * * *", "* * * * * *", "61 * * * *", "TZ=UTC", "CRON_TZ=UTC 0 0 * * *", "@every 1s", "@often"} {
		if _, err := Parse(line, "UTC"); err == nil || errors.Is(err, ErrZone) {
			t.Errorf("%q: %v", line, err)
		}
	}
	for _, zone := range []string{"Local", "localtime", "Mars/Olympus", "../../etc/passwd", "Europe"} {
		if _, err := Parse("@daily", zone); !errors.Is(err, ErrZone) {
			t.Errorf("%q: %v", zone, err)
		}
	}
	if next := parse(t, "0 0 30 2 *", "Europe/Berlin").Next(time.Now()); !next.IsZero() {
		t.Errorf("30 February is on %v", next)
	}
}
