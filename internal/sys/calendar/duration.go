package calendar

import (
	"errors"
	"regexp"
	"strconv"
	"time"
)

var (
	// ErrNoDuration is for the user.
	ErrNoDuration = errors.New("expected a duration like 500ms, 2s, 15m, 12h or 3d")
	inDays        = regexp.MustCompile(`[\d.]+d`)
)

// ParseDuration is time.ParseDuration, but also takes days of 24 hours, as in 3d or 1d12h. Every flag and table that takes a duration uses it.
func ParseDuration(text string) (time.Duration, error) {
	d, err := time.ParseDuration(inDays.ReplaceAllStringFunc(text, func(part string) string {
		days, err := strconv.ParseFloat(part[:len(part)-1], 64)
		if err != nil {
			return part
		}
		return strconv.FormatFloat(24*days, 'f', -1, 64) + "h"
	}))
	if err != nil {
		return 0, ErrNoDuration
	}
	return d, nil
}
