package fault

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"time"
)

// Some of the fields of stat.
const userTime, systemTime, childrensSystemTime = 11, 12, 14

// stat returns the fields of /proc/PID/stat from the state on. It is nil where there is no /proc.
func stat(pid int) [][]byte {
	data, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if err != nil {
		return nil
	}
	return bytes.Fields(data[bytes.LastIndexByte(data, ')')+1:])
}

// alive does not count a process that has ended and waits for its parent to notice.
func alive(pid int) bool {
	const state, threads = 0, 17
	if fields := stat(pid); len(fields) > threads {
		return string(fields[state]) != "Z" || string(fields[threads]) != "1"
	}
	return syscall.Kill(pid, 0) == nil
}

// cost returns a process's user and system time, and the most memory that it has had resident.
func cost(pid int) (cpu time.Duration, peakBytes int64, ok bool) {
	fields := stat(pid)
	if len(fields) <= systemTime {
		return 0, 0, false
	}
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if _, rest, found := bytes.Cut(status, []byte("VmHWM:")); found {
		peakKiB, _ := strconv.ParseInt(string(bytes.Fields(rest)[0]), 10, 64)
		peakBytes = peakKiB << 10
	}
	return sumTicks(fields[userTime : systemTime+1]), peakBytes, true
}

// familyCPU returns the time of a process and of all its descendants, living or ended.
func familyCPU(pid int) (cpu time.Duration) {
	if fields := stat(pid); len(fields) > childrensSystemTime {
		cpu = sumTicks(fields[userTime : childrensSystemTime+1])
	}
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", pid))
	for _, list := range lists {
		children, _ := os.ReadFile(list)
		for field := range bytes.FieldsSeq(children) {
			child, _ := strconv.Atoi(string(field))
			cpu += familyCPU(child)
		}
	}
	return cpu
}

func sumTicks(fields [][]byte) (sum time.Duration) {
	for _, field := range fields {
		ticks, _ := strconv.ParseInt(string(field), 10, 64)
		sum += time.Duration(ticks) * 10 * time.Millisecond
	}
	return sum
}
