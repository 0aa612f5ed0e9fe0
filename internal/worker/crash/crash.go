// Package crash keeps one crawl's defects from taking a worker down again and again.
//
// [Recover] confines an ordinary panic to the crawl whose work caused it. For what cannot be
// recovered from, [Record] keeps the evidence of why the process died, and [Examine] tells
// the next process in the directory which crawls that evidence points at.
//
// A death by itself accuses no crawl, since most are caused by an operator or a machine. There
// are two kinds of evidence, and a process that is killed from outside leaves neither.
//
//   - What the Go runtime prints as it gives up. It begins with the goroutine at
//     fault, and goroutines are labelled with their crawl.
//   - The process's own note that its memory was running away, and of who was at
//     work meanwhile. The kernel's OOM killer leaves no time to write anything, so the
//     note is written as the limit is neared, and withdrawn if the danger passes.
//
// Evidence can mislead, so it only makes suspects. See worker/cell.go for the trial.
package crash

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"runtime/pprof"
	"strings"
	"time"
)

const (
	outputFile = "crash"
	noteFile   = "crash-memory"
	// The files of the latest death stay under these names, for people to read.
	keptSuffix = ".last"

	// Older evidence is from a disk that was restored, or a worker long out of service.
	freshFor = time.Hour

	// The default lets a recursion take a gigabyte before it is stopped.
	maxStackBytes = 32 << 20
)

// Label returns a context that names a crawl. A goroutine that takes it on with
// pprof.SetGoroutineLabels answers for that crawl, and so do those that it starts.
func Label(ctx context.Context, crawl string) context.Context {
	return pprof.WithLabels(ctx, pprof.Labels("crawl", crawl))
}

// Record makes this process leave evidence in dir, and ends it if its memory runs
// far beyond limitBytes. It changes settings of the whole process.
func Record(ctx context.Context, dir string, limitBytes int64) error {
	// The runtime reads this variable again whenever it is set.
	if err := os.Setenv("GODEBUG", strings.TrimPrefix(os.Getenv("GODEBUG")+",tracebacklabels=1", ",")); err != nil {
		return err
	}
	debug.SetMaxStack(maxStackBytes)
	output, err := os.Create(filepath.Join(dir, outputFile))
	if err != nil {
		return err
	}
	defer output.Close()
	if err := debug.SetCrashOutput(output, debug.CrashOptions{}); err != nil {
		return err
	}
	go watchMemory(ctx, filepath.Join(dir, noteFile), limitBytes)
	return nil
}

// Evidence is what a dead process left behind.
type Evidence struct {
	Cause    string   // empty if nothing shows that it died of its own work
	Suspects []string // crawls; there may be none even so
}

// Examine returns the evidence in dir, once.
func Examine(dir string) Evidence {
	output, note := take(filepath.Join(dir, outputFile)), take(filepath.Join(dir, noteFile))
	e := readOutput(output)
	// The allocation that finally fails may be anyone's.
	if len(note) > 0 && (e.Cause == "" || bytes.Contains(output, []byte("\nruntime.sysMap"))) {
		return Evidence{Cause: "its memory ran away", Suspects: strings.Fields(string(note))}
	}
	return e
}

// take returns the beginning of a file, and moves it out of the way.
func take(path string) []byte {
	file, err := os.Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() == 0 || os.Rename(path, path+keptSuffix) != nil || time.Since(info.ModTime()) > freshFor {
		return nil
	}
	data, _ := io.ReadAll(io.LimitReader(file, 1<<20)) // any part is worth reading
	return data
}

// readOutput finds the goroutine that ended the process.
func readOutput(output []byte) Evidence {
	first, _, _ := strings.Cut(strings.TrimSpace(string(output)), "\n")
	if first == "" || sentPattern.Match(output) {
		return Evidence{}
	}
	e := Evidence{Cause: first}
	if strings.HasPrefix(first, "goroutine ") || strings.HasPrefix(first, "runtime stack") {
		e.Cause = "a fatal error" // the runtime prints which only on standard error
	}
	if all := goroutines(output); len(all) > 0 && all[0].crawl != "" {
		e.Suspects = []string{all[0].crawl}
	}
	return e
}

// A goroutine is one part of a traceback.
type goroutine struct {
	state, crawl string
	functions    []string
}

var (
	headerPattern = regexp.MustCompile(`^goroutine [1-9]\d* [^\[]*\[(.*)\]:$`)
	// The kernel gives a signal that a process sent a code of zero or less.
	sentPattern  = regexp.MustCompile(`^\s*SIG.*\nPC=.* sigcode=(0|-\d+|\d{10,})\b`)
	labelPattern = regexp.MustCompile(`"crawl": "([^"]+)"`)
)

func goroutines(traceback []byte) (all []goroutine) {
	for lines := bufio.NewScanner(bytes.NewReader(traceback)); lines.Scan(); {
		header := headerPattern.FindSubmatch(lines.Bytes())
		if header == nil {
			if call := bytes.LastIndexByte(lines.Bytes(), '('); call > 0 && len(all) > 0 {
				all[len(all)-1].functions = append(all[len(all)-1].functions, string(lines.Bytes()[:call]))
			}
			continue
		}
		g := goroutine{state: string(header[1])}
		if label := labelPattern.FindSubmatch(header[1]); label != nil {
			g.crawl = string(label[1])
		}
		all = append(all, g)
	}
	return all
}
