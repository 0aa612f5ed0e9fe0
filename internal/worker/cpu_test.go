package worker

import (
	"context"
	"runtime"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

func TestTheCPUMeterBelievesAShortageAtOnce(t *testing.T) {
	var m cpuMeter
	ctx, stop := context.WithCancel(t.Context())
	cores, late := Cores{Name: "a"}, time.Duration(0)
	m.run(ctx, func(context.Context, time.Duration) time.Duration { return late }, func() Cores {
		switch cores.Total += 100; {
		case cores.Total <= 1000:
			cores.Idle += 60
			if cores.Total == 1000 {
				late = time.Hour
			}
		default:
			stop()
		}
		return cores
	})
	var usage wire.Usage
	if m.report(&usage); usage.Cores != "a" || usage.CpuIdle > 0.05 || usage.CpuWaitS < 0.3 || usage.CpuWaitS > 0.5 {
		t.Errorf("one reading after the cores were taken, it reports %v", &usage)
	}
}

func TestAWorkerKnowsItsCores(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux tells")
	}
	if c := readCores(); c.Name == "" || c.Idle > c.Total {
		t.Errorf("got %+v", c)
	}
}
