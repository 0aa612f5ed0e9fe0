package crash

import (
	"testing"
)

func TestNoCrawlIsSuspectedOfMemoryThatOtherWorkTakes(t *testing.T) {
	a := alarm{seen: map[string]int{}}
	a.count([]byte(header("runnable", "bystander")+"goroutine 9 [running]:\nexample.test/x.preview(0x1)\n"), "example.test/x.preview")
	if got := a.suspects(); len(got) > 0 {
		t.Errorf("suspects %q", got)
	}
}
