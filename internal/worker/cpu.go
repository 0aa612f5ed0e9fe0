package worker

import (
	"context"
	"fmt"
	"math/big"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/harborlight/fairshare/internal/sys/wait"
	"github.com/harborlight/fairshare/internal/wire"
	"github.com/harborlight/fairshare/internal/wire/timing"
)

// A Nap sleeps for d, or until ctx ends, and returns how long other processes then kept this one from a CPU.
type Nap func(ctx context.Context, d time.Duration) (late time.Duration)

// napper tells a wait for the CPU by how late a goroutine gets its turn, after the calls that have queued meanwhile.
// That does not count as far as the worker keeps a core busy itself, since it divides its own time fairly.
func napper(poller *wait.Poller) Nap {
	return func(ctx context.Context, d time.Duration) time.Duration {
		began, cpuBefore := time.Now(), cpuTime()
		wait.Sleep(ctx, d)
		poller.Yield()
		took := time.Since(began)
		busy := min(1, float64(cpuTime()-cpuBefore)/float64(took))
		return time.Duration(float64(max(0, took-d)) * (1 - busy))
	}
}

// Cores are those that a worker may use, and the time that they have spent since the machine started.
type Cores struct {
	Name        string // the same for all workers that share them
	Idle, Total time.Duration
	Own         time.Duration // since the worker started
}

// statTick is the unit of /proc/stat, which is USER_HZ in proc(5).
const statTick = time.Second / 100

// readCores returns the zero value on a system without Linux's /proc.
func readCores() (c Cores) {
	status, _ := os.ReadFile("/proc/self/status")
	stat, _ := os.ReadFile("/proc/stat")
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id")
	_, mask, _ := strings.Cut(string(status), "Cpus_allowed:\t")
	mask, _, _ = strings.Cut(mask, "\n")
	allowed, ok := new(big.Int).SetString(strings.ReplaceAll(mask, ",", ""), 16)
	if !ok {
		return c
	}
	c.Name, c.Own = fmt.Sprintf("%.8s/%x", boot, allowed), cpuTime()
	for line := range strings.Lines(string(stat)) {
		if !strings.HasPrefix(line, "cpu") {
			break
		}
		fields := strings.Fields(line)
		if core, err := strconv.Atoi(fields[0][len("cpu"):]); err != nil || allowed.Bit(core) == 0 {
			continue
		}
		for i, field := range fields[1:min(len(fields), 9)] { // The further ones are part of these.
			ticks, _ := strconv.ParseInt(field, 10, 64)
			spent := time.Duration(ticks) * statTick
			if c.Total += spent; i == 3 || i == 4 { // idle, or waiting for a disk
				c.Idle += spent
			}
		}
	}
	return c
}

// A cpuMeter measures how short of CPU a worker is. The leader decides what follows from that.
type cpuMeter struct {
	mu    sync.Mutex
	wait  time.Duration // the mean of the last few
	idle  float64       // the part of the cores' time, lately
	part  float64       // of that time, what the worker used itself
	cores Cores
}

// run measures until ctx ends. Where the cores are unknown, they count as idle whenever the worker need not wait.
func (m *cpuMeter) run(ctx context.Context, nap Nap, read func() Cores) {
	const napsPerReading = 4
	const idleSwing = 0.04 // by chance. A larger fall is believed at once
	var last Cores
	for ctx.Err() == nil {
		prompt := 0
		for range napsPerReading {
			late := min(nap(ctx, timing.RenewEvery), timing.RenewEvery) // One long freeze says little about the time after it.
			if late < 2*time.Millisecond {
				prompt++
			}
			m.mu.Lock()
			m.wait += (late - m.wait) / 4
			m.mu.Unlock()
		}
		idle, now := float64(prompt)/napsPerReading, Cores{}
		if read != nil {
			now = read()
		}
		var part float64
		if now.Name == last.Name && now.Total > last.Total {
			part = float64(now.Own-last.Own) / float64(now.Total-last.Total)
			idle = float64(now.Idle-last.Idle) / float64(now.Total-last.Total)
		} else if now.Name != last.Name {
			idle = 0
		}
		m.mu.Lock()
		m.idle, m.part, m.cores, last = min((m.idle+idle)/2, idle+idleSwing), part, now, now
		m.mu.Unlock()
	}
}

func (m *cpuMeter) report(usage *wire.Usage) {
	m.mu.Lock()
	defer m.mu.Unlock()
	usage.CpuWaitS, usage.CpuIdle, usage.CpuPart, usage.Cores = m.wait.Seconds(), m.idle, m.part, m.cores.Name
}
