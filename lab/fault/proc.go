package fault

import (
	"bytes"
	"fmt"
	"os"
	"strconv"
	"syscall"
	"time"
)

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
	const userTime, systemTime, tick = 11, 12, 10 * time.Millisecond
	fields := stat(pid)
	if len(fields) <= systemTime {
		return 0, 0, false
	}
	for _, field := range fields[userTime : systemTime+1] {
		ticks, _ := strconv.ParseInt(string(field), 10, 64)
		cpu += time.Duration(ticks) * tick
	}
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	if _, rest, found := bytes.Cut(status, []byte("VmHWM:")); found {
		peakKiB, _ := strconv.ParseInt(string(bytes.Fields(rest)[0]), 10, 64)
		peakBytes = peakKiB << 10
	}
	return cpu, peakBytes, true
}
