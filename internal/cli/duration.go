package cli

import (
	"errors"
	"regexp"
	"strconv"
	"time"

	"github.com/spf13/pflag"
)

var (
	errNoDuration = errors.New("expected a duration like 500ms, 2s, 15m, 12h or 3d")
	inDays        = regexp.MustCompile(`[\d.]+d`)
)

// parseDuration is time.ParseDuration, but also takes days of 24 hours, as in 3d or 1d12h. Every flag that takes a duration uses it.
func parseDuration(text string) (time.Duration, error) {
	d, err := time.ParseDuration(inDays.ReplaceAllStringFunc(text, func(part string) string {
		days, err := strconv.ParseFloat(part[:len(part)-1], 64)
		if err != nil {
			return part
		}
		return strconv.FormatFloat(24*days, 'f', -1, 64) + "h"
	}))
	if err != nil {
		return 0, errNoDuration
	}
	return d, nil
}

type durationFlag struct{ value *time.Duration }

func durationVar(flags *pflag.FlagSet, value *time.Duration, name string, usual time.Duration, usage string) {
	*value = usual
	flags.Var(durationFlag{value}, name, usage)
}

func (durationFlag) Type() string { return "duration" }

func (f durationFlag) String() string {
	if *f.value == 0 {
		return "0" // so that the help shows no default
	}
	return f.value.String()
}

func (f durationFlag) Set(text string) (err error) {
	*f.value, err = parseDuration(text)
	return err
}
