package browser

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAClockWhoseBudgetHasJustRunOutIsNotOrderedOn(t *testing.T) {
	advanceUntil(t, 2, 2)
}

// The first two commands are the looks after which a clock is ordered on. Word of the end may come after the next one's answer.
func TestAClockWhoseBudgetRunsOutAfterTheLastLookIsNotOrderedOn(t *testing.T) {
	advanceUntil(t, 3, 3)
	advanceUntil(t, 3, 4)
}

// advanceUntil runs the clock of an idle page. The commands after the one that gives it a budget are counted from 1.
// That budget runs out just before one of them is carried out, and we are told so just before the answer to one.
func advanceUntil(t *testing.T, runsOut, told int) {
	from, answers := io.Pipe()
	commands, to := io.Pipe()
	defer answers.Close()
	defer to.Close()
	var policy string // as Chromium would have it
	go func() {
		for reader, n := bufio.NewReader(commands), 0; ; n++ {
			text, err := reader.ReadBytes(0)
			if err != nil {
				return
			}
			var command struct {
				ID     int
				Params struct{ Policy string }
			}
			json.Unmarshal(text[:len(text)-1], &command)
			if n == runsOut {
				policy = "pause"
			}
			if n == told {
				io.WriteString(answers, `{"method": "Emulation.virtualTimeBudgetExpired"}`+"\x00")
			}
			if command.Params.Policy != "" {
				policy = command.Params.Policy
			}
			fmt.Fprintf(answers, `{"id": %d, "result": {}}`+"\x00", command.ID)
		}
	}()
	empty := &jail{first: &exec.Cmd{Process: &os.Process{Pid: os.Getpid()}}} // so it is never busy
	tab := &tab{Browser: &Browser{jail: empty, tools: newDevTools(from, to)}, window: &window{}, ctx: t.Context(), requests: &requests{}, expired: make(chan struct{}, 1)}
	tab.stop = func(err error) { t.Fatal(err) }
	tab.tools.listen(tab.onEvent)
	if tab.advance(stepTime); policy != "pause" {
		t.Errorf("the clock was left at %q, without a budget", policy)
	}
}

func TestABrowserThatHasLostItsZygotesIsNotThePagesFault(t *testing.T) {
	t.Parallel()
	b, killed := start(t, Config{}), 0
	for _, process := range b.jail.processes() {
		if folder, err := os.Open(process); err == nil {
			if command := read(process, "cmdline"); strings.Contains(command, "type=zygote") && unix.PidfdSendSignal(int(folder.Fd()), unix.SIGKILL, nil, 0) == nil {
				killed++
			}
			folder.Close()
		}
	}
	_, err := b.Render(t.Context(), Page{URL: home, Captured: captured}, scripted(""))
	if t.Log(err); killed == 0 || err != nil && !errors.Is(err, ErrDied) {
		t.Errorf("after %d were killed: %v", killed, err)
	}
}

func TestABrowserThatIsStoppedInPartIsNotThePagesFault(t *testing.T) {
	t.Parallel()
	b, stopped := start(t, Config{}), 0
	for _, process := range b.jail.processes() {
		if folder, err := os.Open(process); err == nil {
			if strings.Contains(read(process, "cmdline"), "type=zygote") && unix.PidfdSendSignal(int(folder.Fd()), unix.SIGSTOP, nil, 0) == nil {
				stopped++
			}
			folder.Close()
		}
	}
	_, err := b.Render(t.Context(), Page{URL: home, Captured: captured}, scripted("for (;;);"))
	if stopped == 0 || !errors.Is(err, ErrDied) || !strings.Contains(err.Error(), "processes is stopped") {
		t.Errorf("after %d were stopped: %v", stopped, err)
	}
}
