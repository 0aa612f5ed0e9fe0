package trouble

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/wire"
)

const control = "http://a.test/"

type page struct {
	name     string
	failures Page
	script   *script
}

func (p *page) Page() *Page { return &p.failures }

func (p *page) Control() string { return p.script.control }

func (p *page) FreshControl() string { return "" }

// A script drives one host that has answered before, on one connection and without delay or latency. Its lines are:
//
//	new NAME...              these pages are pending
//	no-control               the host has served nothing for a HEAD to ask for
//	takeover                 only the records survive
//	TIME REQUEST ANSWER END  the next request must be that one, at that time
//	TIME overdue             the host's patience is used up by then
//
// A REQUEST is a page's name, HEAD or robots. An ANSWER is a status, reset, cached, or GOT+MISSING for a body that
// breaks off. END is saved, failed, or nothing if the page must wait again. At the end no page may be left.
type script struct {
	host    Host[*page]
	began   time.Time
	now     time.Time
	new     []*page
	control string
}

func TestScripts(t *testing.T) {
	files, _ := filepath.Glob("testdata/*.txt")
	if len(files) == 0 {
		t.Fatal("there are no scripts")
	}
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		for part := range strings.SplitSeq(strings.TrimSpace(string(text)), "\n\n") {
			title, _, _ := strings.Cut(part, "\n")
			t.Run(filepath.Base(file)+title[1:], func(t *testing.T) {
				s := &script{began: time.Unix(1e9, 0), now: time.Unix(1e9, 0), control: control}
				for line := range strings.SplitSeq(part, "\n") {
					if got := s.run(line); got != line {
						t.Fatalf("got %q, want %q", got, line)
					}
				}
				if left := len(s.new) + len(s.host.Retries); left > 0 && !s.host.Overdue() {
					t.Errorf("%d pages are left", left)
				}
			})
		}
	}
}

// run returns the line as it should have been.
func (s *script) run(line string) string {
	words := strings.Fields(line)
	switch words[0] {
	case "#":
	case "new":
		for _, name := range words[1:] {
			s.new = append(s.new, &page{name: name, script: s})
		}
	case "no-control":
		s.control = ""
	case "takeover":
		old := s.host
		s.host = Host[*page]{Retries: old.Retries}
		s.host.Restore(s.now, old.Record(s.now), terms())
		for _, p := range old.Retries {
			p.failures = RestorePage(s.now, p.failures.Record())
		}
	default:
		if words[1] == "overdue" && s.host.Overdue() {
			return fmt.Sprint(s.now.Sub(s.began), " overdue")
		}
		return s.request(words[min(2, len(words)-1)])
	}
	return line
}

func terms() Terms { return Terms{Patience: 10 * time.Second} }

func (s *script) plan() Plan {
	supply := Supply{New: len(s.new), Busy: len(s.new) > 0 || s.host.HasEarlyTries()}
	if len(s.new) == 1 && s.host.NeedsSpare(s.now) {
		supply.New, supply.Spare = 0, true
	}
	return s.host.Plan(s.now, supply)
}

func (s *script) request(answer string) string {
	plan := s.plan()
	for ; plan.Requests == 0; plan = s.plan() {
		if plan.Change.IsZero() || plan.Change.Sub(s.began) > time.Hour {
			return "nothing"
		}
		s.now = plan.Change
	}
	var name, end string
	switch {
	case plan.Test != NoTest:
		name = s.test(plan.Test, answer)
	case plan.Retry >= 0:
		p := s.host.Retries[plan.Retry]
		s.host.Retries = slices.Delete(s.host.Retries, plan.Retry, plan.Retry+1)
		name, end = p.name, s.get(p, answer)
	default:
		p := s.new[0]
		s.new = s.new[1:]
		name, end = p.name, s.get(p, answer)
	}
	return strings.TrimSpace(fmt.Sprintln(s.now.Sub(s.began), name, answer, end))
}

// failure returns nil for a good answer.
func (s *script) failure(answer string) *Failure {
	status, _ := strconv.Atoi(answer)
	f, broke := &wire.Failure{Status: int32(status)}, &wire.Break{}
	switch _, err := fmt.Sscanf(answer, "%d+%d", &broke.Got, &broke.Missing); {
	case err == nil:
		f.Status, f.Broke = 200, broke
	case status == 429, status == 503:
		f.Kind = wire.Failure_OVERLOADED
	case status < 500 && answer != "reset":
		return nil
	}
	return &Failure{Failure: f, Terms: terms(), Origin: "http://a.test", Standing: wire.HostStanding_ANSWERED, OneLeft: len(s.new) == 1}
}

func (s *script) test(kind Test, answer string) (name string) {
	v, f := s.host.BeginTest(s.now, kind, 0), s.failure(answer)
	s.host.End(v)
	switch {
	case kind == RobotsTest && f != nil:
		s.host.RobotsTestFailed(s.now, f)
	case kind == RobotsTest:
		s.host.RobotsTestPassed()
	case f != nil:
		s.host.HeadFailed(s.now, f)
	case answer == "200":
		s.host.HeadServed(s.now, v, control)
	default:
		s.host.HeadShowedNothing()
	}
	return map[Test]string{HeadTest: "HEAD", RobotsTest: "robots"}[kind]
}

// get decides as a worker does which responses are saved.
func (s *script) get(p *page, answer string) (end string) {
	v, f := s.host.Begin(s.now, 0), s.failure(answer)
	var task wire.Task
	s.host.Brief(v, p.Page(), &task)
	s.host.End(v)
	switch {
	case f == nil || task.Broke != nil && task.Broke.Got == f.Broke.GetGot():
		shown := wire.Answer_PAGE
		if answer == "cached" {
			shown = wire.Answer_CACHED
		}
		s.host.Served(s.now, v, p.Page(), []wire.Answer{shown})
		if f == nil && p.failures.Failed() {
			s.host.Passed(p.Page())
		}
		return "saved"
	case task.LastTry && f.Status != 0 && f.Status != 429:
		return "saved"
	case s.host.Failed(s.now, v, p.Page(), f) == Fail:
		return "failed"
	}
	s.host.Retries = append(s.host.Retries, p)
	return ""
}

func TestVisitsThatBeganBeforeAFailureCallForNoFurtherTests(t *testing.T) {
	s := &script{began: time.Unix(1e9, 0), now: time.Unix(1e9, 0), control: control}
	older := s.host.Begin(s.now.Add(-time.Second), 0)
	for _, line := range []string{"new a", "0s a 502", "50ms HEAD 200", "served", "2s a 200 saved"} {
		if line == "served" {
			s.host.Served(s.now, older, new(Page), []wire.Answer{wire.Answer_PAGE})
		} else if got := s.run(line); got != line {
			t.Fatalf("got %q, want %q", got, line)
		}
	}
}
