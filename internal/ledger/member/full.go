package member

// etcd cannot go on after a write that failed, and cannot be stopped either, since it keeps its locks. So when the disk is
// full the process begins again in place. That is as safe as a crash, and a member without an identity waits for room.

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"time"

	"go.uber.org/zap/zapcore"
)

// RestartProcess replaces this process by a new run of its program. It returns only if that fails.
func RestartProcess() error {
	program, err := os.Executable()
	if err != nil {
		return err
	}
	return syscall.Exec(program, os.Args, os.Environ())
}

// isFull also goes by the text, which is all that bbolt passes on.
func isFull(err error) bool {
	for _, full := range []error{syscall.ENOSPC, syscall.EDQUOT, syscall.EFBIG} {
		if err != nil && (errors.Is(err, full) || strings.Contains(err.Error(), full.Error())) {
			return true
		}
	}
	return false
}

// restartIfFull takes an error with which the member cannot go on.
func (c Config) restartIfFull(err error) {
	if c.Restart != nil && isFull(err) {
		c.Log.Error("ledger: this disk is full; the coordinator starts again, and will rejoin when there is room", "error", err)
		time.Sleep(retryInterval) // in case there is room to join, but not to run
		c.Log.Error("ledger: cannot start again", "error", c.Restart())
	} else if isFull(err) && c.Advice != "" {
		c.Log.Error("the disk is full. " + c.Advice)
	}
}

// A lastResort is what etcd's logger does when etcd gives up.
type lastResort struct {
	cfg       Config
	otherwise zapcore.CheckWriteHook
}

func (l lastResort) OnWrite(entry *zapcore.CheckedEntry, fields []zapcore.Field) {
	for _, field := range fields {
		if err, ok := field.Interface.(error); ok {
			l.cfg.restartIfFull(err)
		}
	}
	l.otherwise.OnWrite(entry, fields)
}
