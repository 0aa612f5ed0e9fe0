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

// meter shows progress: as one line that is redrawn on a terminal, and as a plain
// line now and then anywhere else.
type meter struct {
	out     *os.File
	shown   time.Time
	drawn   bool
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
	done, total := c.Progress.Saved+c.Progress.Failed, c.Progress.Discovered
	if c.Limits.MaxPages != nil {
		total = min(total, *c.Limits.MaxPages+c.Progress.Failed)
	}
	text := counts(c)
	if rate := m.rate(time.Now(), done); c.State != crawl.Running {
		text = stateOf(c) + ": " + text
	} else if rate > 0 {
		// "At least", because pending pages will find more.
		text += fmt.Sprintf(", %.1f/s, at least %v left", rate, timeLeft(total-done, rate))
	}
	m.show(done, total, text)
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
	m.show(done, total, text)
}

func timeLeft(work int64, rate float64) time.Duration {
	const longest = 1e9 // seconds; well within what a Duration holds
	return time.Duration(min(float64(work)/rate, longest)) * time.Second
}

func (m *meter) show(done, total int64, text string) {
	since := time.Since(m.shown)
	if since < redrawEvery {
		return
	}
	if columns := m.columns(); columns > 0 {
		filled := 0
		if total > 0 {
			filled = int(min(done, total) * barWidth / total)
		}
		bar := strings.Repeat("█", filled) + strings.Repeat("░", barWidth-filled)
		fmt.Fprintf(m.out, "\r%s\x1b[K", clip(bar+" "+text, columns-1))
		m.shown, m.drawn = time.Now(), true
	} else if since >= newLineEvery {
		fmt.Fprintln(m.out, text)
		m.shown = time.Now()
	}
}

// clear makes room for ordinary output.
func (m *meter) clear() {
	if m.drawn {
		fmt.Fprint(m.out, "\r\x1b[K")
		m.drawn = false
	}
}
