package pdftext

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/harborlight/fairshare/internal/sys/knownbug"
	"github.com/harborlight/fairshare/internal/sys/long"
)

func TestOnlyOneInstanceAtATimeIsLargeAndNonePassesItsLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := newMemories()
		instance := func() *instanceMemory {
			m, err := all.with(2*usualMemory, func() error { return nil })
			if err != nil {
				t.Fatal(err)
			}
			return m
		}
		first, second := instance(), instance()
		defer second.release()
		if small, large := first.Reallocate(1), first.Reallocate(2*usualMemory); &small[0] != &large[0] || first.isExhausted {
			t.Error("it has not grown in place")
		}
		if first.Reallocate(2*usualMemory+1) != nil || !first.isExhausted {
			t.Error("it has passed its limit")
		}
		second.Reallocate(usualMemory)
		grown := make(chan []byte, 1)
		go func() { grown <- second.Reallocate(usualMemory + 1) }()
		if synctest.Wait(); len(grown) > 0 {
			t.Error("two are large")
		}
		first.release()
		<-grown
	})
}

func TestTheChildFitsASmallWorker(t *testing.T) {
	long.Only(t)
	const workerBytes = 256 << 20
	r := NewReader(workerBytes / 4)
	defer r.Close()
	if _, err := r.Read(t.Context(), "library", Request{Content: pdfOf("")}); err != nil {
		t.Fatal(err)
	}
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", r.child.process.Process.Pid))
	_, peak, found := strings.Cut(string(status), "VmHWM:")
	if !found {
		t.Skip("the system does not tell a process's memory: ", err)
	} else if r.Resident() == 0 {
		t.Error("the child seems to have no memory")
	}
	var peakKiB int64
	if _, err := fmt.Sscan(peak, &peakKiB); err != nil {
		t.Fatal(err)
	}
	var breach error
	if peakKiB<<10 > workerBytes {
		breach = fmt.Errorf("compiling PDFium took %d MiB", peakKiB>>10)
	}
	knownbug.MayShow(t, "4704", breach)
}
