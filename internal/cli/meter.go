package cli

import (
	"fmt"
	"os"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/harborlight/fairshare/internal/api"
	"github.com/harborlight/fairshare/internal/crawl"
)

const (
	barWidth     = 20
	redrawEvery  = 100 * time.Millisecond // on a terminal
	newLineEvery = 5 * time.Second        // elsewhere
	// Counts move in steps, one for each commit, so a rate needs several of them.
	rateWindow = 20 * time.Second
)

// meter shows progress: as bars that are redrawn on a terminal, and as a plain
// line now and then anywhere else.
type meter struct {
	out     *os.File
	shown   time.Time
	drawn   int      // lines on the terminal
	samples []sample // at most one a second, and about rateWindow of them
}

type sample struct {
	at   time.Time
	done int64
}

func newMeter(out *os.File) *meter { return &meter{out: out, shown: time.Now()} }

// columns returns the terminal's width, or zero if there is none.
func (m *meter) columns() int {
	window, err := unix.IoctlGetWinsize(int(m.out.Fd()), unix.TIOCGWINSZ)
	if err != nil || os.Getenv("TERM") == "dumb" {
		return 0
	}
	return int(window.Col)
}

// rate records a count, and returns how fast it has grown lately, each second.
func (m *meter) rate(now time.Time, done int64) float64 {
	if len(m.samples) == 0 || now.Sub(m.samples[len(m.samples)-1].at) >= time.Second {
		m.samples = append(m.samples, sample{now, done})
	}
	for len(m.samples) > 1 && now.Sub(m.samples[1].at) >= rateWindow {
		m.samples = m.samples[1:]
	}
	oldest := m.samples[0]
	if elapsed := now.Sub(oldest.at); elapsed >= time.Second {
		return float64(done-oldest.done) / elapsed.Seconds()
	}
	return 0
}

func (m *meter) showCrawl(c api.Crawl) {
	if c.Files != nil {
		m.show(gauge{c.Files.DoneBytes, c.Files.Bytes, fmt.Sprintf("import %s is %s: %s", c.ID, stateOf(c), counts(c))})
		return
	}
	done, total := c.Progress.Saved+c.Progress.Failed, c.Progress.Discovered
	if c.Limits.MaxPages != nil {
		total = min(total, *c.Limits.MaxPages+c.Progress.Failed)
	}
	text := counts(c)
	if rate := m.rate(time.Now(), done); c.State != crawl.Running {
		text = stateOf(c) + ": " + text
	} else if c.Standing.Limit == crawl.ByHost {
		text += ", waiting for a host"
		if url := c.Standing.WaitingFor; url != "" {
			text += " to serve " + url
		}
	} else if c.Standing.Limit == crawl.ByStoreFull || c.Standing.Limit == crawl.ByDiskFull {
		text += ", waiting for room on a full disk"
	} else if c.Standing.Limit == crawl.ByStore {
		text += ", waiting for a store that is slow, away or full"
	} else if rate > 0 {
		// "At least", because pending pages will find more.
		text += fmt.Sprintf(", %.1f/s, at least %v left", rate, timeLeft(total-done, rate))
	}
	m.show(gauge{done, total, text})
}

func (m *meter) showDownload(done, total int64) {
	text := "downloading: " + size(done)
	if total > 0 {
		text += " of " + size(total)
	}
	if rate := m.rate(time.Now(), done); rate > 0 {
		text += ", " + size(int64(rate)) + "/s"
		if total > 0 {
			text += fmt.Sprintf(", %v left", timeLeft(total-done, rate))
		}
	}
	m.show(gauge{done, total, text})
}

func (m *meter) showPreparation(done, total int64) {
	text := fmt.Sprintf("preparing: %s of %s read", size(done), size(total))
	if done == total {
		text = "preparing: sorting"
	}
	m.show(gauge{done, total, text})
}

func timeLeft(work int64, rate float64) time.Duration {
	const longest = 1e9 // seconds; well within what a Duration holds
	return time.Duration(min(float64(work)/rate, longest)) * time.Second
}

// A gauge is one line of progress.
type gauge struct {
	done, total int64
	text        string
}

func (g gauge) String() string {
	filled := 0
	if g.total > 0 {
		filled = int(min(g.done, g.total) * barWidth / g.total)
	}
	return strings.Repeat("█", filled) + strings.Repeat("░", barWidth-filled) + " " + g.text
}

// show draws the details only on a terminal.
func (m *meter) show(summary gauge, details ...gauge) {
	since := time.Since(m.shown)
	if since < redrawEvery {
		return
	}
	columns := m.columns()
	if columns == 0 {
		if since >= newLineEvery {
			fmt.Fprintln(m.out, summary.text)
			m.shown = time.Now()
		}
		return
	}
	frame := m.eraseSequence() // in the same write, or it flickers
	for _, g := range append([]gauge{summary}, details...) {
		frame += clip(g.String(), columns-1) + "\n" // a line that wrapped would not be erased
		m.drawn++
	}
	fmt.Fprint(m.out, frame)
	m.shown = time.Now()
}

// clear makes room for ordinary output.
func (m *meter) clear() { fmt.Fprint(m.out, m.eraseSequence()) }

func (m *meter) eraseSequence() string {
	if m.drawn == 0 {
		return ""
	}
	defer func() { m.drawn = 0 }()
	return fmt.Sprintf("\r\x1b[%dA\x1b[J", m.drawn)
}
