package main

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"regexp"

	"github.com/harborlight/fairshare/lab/workload"
)

// slotsPerSiteProcess keeps a server within 20,000 descriptors, which is all that some systems
// allow a process. For each slot there are several connections that wait to be used again.
const slotsPerSiteProcess = 2000

// siteProcesses are the `lab web` children of a run whose cluster is too large for one server.
type siteProcesses struct {
	children  []*exec.Cmd
	addresses []string
}

// start starts none for a cluster that the lab's own process can serve.
func (s *siteProcesses) start(w *workload.Workload) error {
	needed := 1 + w.Cluster.Workers*w.Cluster.Slots/slotsPerSiteProcess
	if needed == 1 || w.DNS {
		return nil
	}
	program, err := os.Executable()
	if err != nil {
		return err
	}
	for range needed {
		if err := s.add(exec.Command(program, "web", "--listen", "127.0.0.1:0", "--folder", w.Folder)); err != nil {
			return fmt.Errorf("start the sites: %w", err)
		}
	}
	return nil
}

func (s *siteProcesses) add(child *exec.Cmd) error {
	child.Env, child.Stderr = append(os.Environ(), "GOMAXPROCS=2"), os.Stderr
	output, err := child.StdoutPipe()
	if err != nil {
		return err
	}
	if err := child.Start(); err != nil {
		return err
	}
	s.children = append(s.children, child)
	greeting, err := bufio.NewReader(output).ReadString('\n')
	s.addresses = append(s.addresses, regexp.MustCompile(`127\.0\.0\.1:\d+`).FindString(greeting))
	return err
}

func (s *siteProcesses) stop() {
	for _, child := range s.children {
		child.Process.Kill() // an error means that it has ended already
		child.Wait()
	}
}
