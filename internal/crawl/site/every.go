package site

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strings"
	"time"
	"unicode"

	"github.com/harborlight/fairshare/internal/sys/calendar"
)

// Never is the frequency of a site that is crawled only when someone asks.
const Never = "never"

// frequencies has the cron line of each word, and its other names as plain spells them. Most of those are Archive-It's.
// A line takes a minute, an hour, an hour before noon, a day of the month and a day of the week.
var frequencies = []struct{ word, line, others string }{
	{Never, "", "none onetime once manual"},
	{"hourly", "%[1]d * * * *", "1h 60m"},
	{"twice-daily", "%[1]d %[3]d/12 * * *", "12h"},
	{"daily", "%[1]d %[2]d * * *", "1d 24h"},
	{"weekly", "%[1]d %[2]d * * %[5]d", "1w 7d"},
	{"monthly", "%[1]d %[2]d %[4]d * *", ""},
	{"bimonthly", "%[1]d %[2]d %[4]d */2 *", ""},
	{"quarterly", "%[1]d %[2]d %[4]d */3 *", ""},
	{"semiannual", "%[1]d %[2]d %[4]d */6 *", "semiannually"},
	{"yearly", "%[1]d %[2]d %[4]d 1 *", "annual annually"},
}

// plain returns a word in lower case, with only its letters, digits and any plus.
func plain(word string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) || r == '+' {
			return unicode.ToLower(r)
		}
		return -1
	}, word)
}

// ParseEvery takes a word such as Quarterly, a time such as 15m, or a cron line in UTC. It returns the spelling that is kept.
func ParseEvery(text string) (string, error) {
	fields := strings.Fields(text)
	if text = strings.Join(fields, " "); text == "" {
		return Never, nil
	} else if len(fields) == 5 {
		times, err := calendar.Parse(text, "UTC")
		if err == nil && times.Next(time.Date(2024, 1, 1, 0, 0, 0, 0, time.UTC)).IsZero() {
			err = fmt.Errorf("%.100q names a time that never comes", text)
		} else if len(text) > 256 {
			err = fmt.Errorf("a cron line may have 256 characters")
		}
		return text, err
	}
	if every, err := time.ParseDuration(text); err == nil && every != time.Hour && every != 12*time.Hour && every != 24*time.Hour {
		if _, ok := calendar.LineEvery(every); ok && every < time.Hour {
			return fmt.Sprintf("%dm", every/time.Minute), nil
		} else if ok {
			return fmt.Sprintf("%dh", every/time.Hour), nil
		}
	} else if name := plain(text); name != "" {
		for _, f := range frequencies {
			if name == plain(f.word) || strings.Contains(" "+f.others+" ", " "+name+" ") {
				return f.word, nil
			}
		}
	}
	return "", fmt.Errorf("%.100q is no frequency; write never, hourly, twice-daily, daily, weekly, monthly, bimonthly, quarterly, semiannual or yearly, "+
		"or a time that divides an hour or a day, like 15m or 6h, or a cron line", text)
}

// Cron returns the line for what ParseEvery has returned, or "" for Never.
// A word leaves the time open. The name then chooses it, so that a collection's sites are not all due at once.
func Cron(every, name string) string {
	for _, f := range frequencies {
		if every == f.word && f.line == "" {
			return ""
		} else if every == f.word {
			digest := sha256.Sum256([]byte(name))
			n := binary.BigEndian.Uint32(digest[:])
			minute, hour, day := n%60, n/60%24, n/60/24
			return fmt.Sprintf(f.line, minute, hour, hour%12, 1+day%28, day%7)
		}
	}
	if period, err := time.ParseDuration(every); err == nil {
		every, _ = calendar.LineEvery(period)
	}
	return every
}
