package cli

import (
	"time"

	"github.com/spf13/pflag"

	"github.com/harborlight/fairshare/internal/sys/calendar"
)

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
	*f.value, err = calendar.ParseDuration(text)
	return err
}
