package browser

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"testing"
)

func TestAClockWhoseBudgetHasJustRunOutIsNotOrderedOn(t *testing.T) {
	from, answers := io.Pipe()
	commands, to := io.Pipe()
	defer answers.Close()
	defer to.Close()
	var policy string // as Chromium would have it
	go func() {
		for reader, looks := bufio.NewReader(commands), 0; ; {
			text, err := reader.ReadBytes(0)
			if err != nil {
				return
			}
			var command struct {
				ID     int
				Method string
				Params struct{ Policy string }
			}
			json.Unmarshal(text[:len(text)-1], &command)
			if command.Method == "Browser.getVersion" {
				if looks++; looks == 2 {
					policy = "pause"
					io.WriteString(answers, `{"method": "Emulation.virtualTimeBudgetExpired"}`+"\x00")
				}
			}
			if command.Params.Policy != "" {
				policy = command.Params.Policy
			}
			fmt.Fprintf(answers, `{"id": %d, "result": {}}`+"\x00", command.ID)
		}
	}()
	empty := &jail{first: &exec.Cmd{Process: &os.Process{Pid: os.Getpid()}}} // so it is never busy
	tab := &tab{Browser: &Browser{jail: empty, tools: newDevTools(from, to)}, ctx: t.Context(), requests: &requests{}, expired: make(chan struct{}, 1)}
	tab.stop = func(err error) { t.Fatal(err) }
	tab.tools.listen(tab.onEvent)
	if tab.advance(stepTime); policy != "pause" {
		t.Errorf("the clock was left at %q, without a budget", policy)
	}
}
