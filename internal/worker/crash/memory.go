package crash

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"runtime"
	"runtime/metrics"
	"slices"
	"strings"
	"time"

	"github.com/harborlight/fairshare/internal/sys/wait"
)

const (
	// Memory is checked when it could have reached the alarm at fastestGrowth bytes a second, but at most
	// every checkInterval. Waking up is the largest cost of a worker that has little to do.
	checkInterval = 50 * time.Millisecond
	fastestGrowth = 2 << 30
	// Taking tracebacks stops the world. So a process that stays near its limit without dying takes them
	// ever more rarely, and after each it waits restRatio times as long as that took.
	maxSampleGap   = 5 * time.Second
	restRatio      = 20
	tracebackBytes = 2 << 20

	// alarmPercent lies above what the garbage collector aims for.
	alarmPercent = 92
	// Where no kernel enforces the limit, a process that is this far beyond it
	// ends itself, before it takes the machine's other processes with it.
	fatalExcessBytes = 512 << 20

	maxSuspects = 3
	// A crawl that is running scores 1 in a sample, and allocatorScore if it is in the function that holds most memory.
	allocatorScore = 8
)

// watchMemory keeps a note at path for as long as memory is near its limit.
func watchMemory(ctx context.Context, path string, limitBytes int64) {
	defer os.Remove(path)
	var current *alarm
	var rested time.Time
	for pause := checkInterval; wait.Sleep(ctx, pause); {
		used := usedBytes()
		room := limitBytes/100*alarmPercent - used
		pause = max(checkInterval, time.Duration(room/(fastestGrowth/1000))*time.Millisecond)
		if room > 0 {
			if current != nil {
				os.Remove(path)
			}
			current = nil
			continue
		}
		if current == nil {
			current = &alarm{began: time.Now(), seen: map[string]int{}}
		}
		fatal := used > limitBytes+max(limitBytes, fatalExcessBytes)
		if now := time.Now(); fatal || now.After(current.next) && now.After(rested) {
			current.sample()
			rested = now.Add(restRatio * min(time.Since(now), checkInterval))
			_ = os.WriteFile(path, []byte(strings.Join(current.suspects(), "\n")+"\n"), 0o600) // without it nobody is accused
		}
		if fatal {
			fmt.Fprintf(os.Stderr, "fatal error: %d MiB of memory in use, with a limit of %d\n", used>>20, limitBytes>>20)
			os.Exit(2)
		}
	}
}

func usedBytes() int64 {
	samples := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64() - samples[1].Value.Uint64())
}

// An alarm finds out whose work is taking the memory. Go's heap profile has no
// labels, and tracebacks have no sizes, so it joins the two by function: a crawl
// scores for being at work, and far more for being in the function that holds most.
type alarm struct {
	began, next time.Time
	seen        map[string]int // scores, by crawl. The empty name has that of the work which is no crawl's
}

func (a *alarm) sample() {
	a.next = time.Now().Add(min(time.Since(a.began)/4, maxSampleGap))
	traceback := make([]byte, tracebackBytes)
	a.count(traceback[:runtime.Stack(traceback, true)], largestAllocator())
}

func (a *alarm) count(traceback []byte, allocator string) {
	scores := map[string]int{}
	for _, g := range goroutines(traceback) {
		waitsFor := func(what string) bool { return strings.HasPrefix(g.state, what) }
		if slices.Contains(g.functions, allocator) {
			scores[g.crawl] = allocatorScore
		} else if g.crawl != "" && !slices.ContainsFunc([]string{"select", "chan ", "IO wait", "sync."}, waitsFor) {
			scores[g.crawl] = max(scores[g.crawl], 1)
		}
	}
	for crawl, score := range scores {
		a.seen[crawl] += score
	}
}

// largestAllocator returns the function, outside the standard library, whose
// allocations held the most memory at the last collection.
func largestAllocator() string {
	n, _ := runtime.MemProfile(nil, false)
	records := make([]runtime.MemProfileRecord, n+64)
	n, ok := runtime.MemProfile(records, false)
	if !ok || n == 0 {
		return ""
	}
	// The profile has one sample for every MemProfileRate bytes of small objects.
	held := func(r runtime.MemProfileRecord) int64 {
		return max(r.InUseBytes(), r.InUseObjects()*int64(runtime.MemProfileRate))
	}
	largest := slices.MaxFunc(records[:n], func(x, y runtime.MemProfileRecord) int { return cmp.Compare(held(x), held(y)) })
	for frames := runtime.CallersFrames(largest.Stack()); ; {
		frame, more := frames.Next()
		if domain, _, found := strings.Cut(frame.Function, "/"); !more || found && strings.Contains(domain, ".") {
			return frame.Function
		}
	}
}

// suspects returns the crawls with the highest score, or nearly. There are none if other work has taken the memory.
func (a *alarm) suspects() []string {
	crawls := slices.SortedFunc(maps.Keys(a.seen), func(x, y string) int {
		return cmp.Or(cmp.Compare(a.seen[y], a.seen[x]), cmp.Compare(x, y))
	})
	for i, crawl := range crawls {
		if i == maxSuspects || 4*a.seen[crawl] < 3*a.seen[crawls[0]] {
			crawls = crawls[:i]
			break
		}
	}
	return slices.DeleteFunc(crawls, func(crawl string) bool { return crawl == "" })
}
