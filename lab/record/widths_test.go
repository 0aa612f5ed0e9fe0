package record

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func TestWidthsAreReadFromALog(t *testing.T) {
	run := Run{Epoch: time.Date(2027, 1, 10, 12, 0, 0, 0, time.UTC)}
	err := run.ReadWidths(strings.NewReader(`time=2027-01-10T11:59:00.000Z level=INFO msg="width changed" node=c0 server=a.test from=4 to=2 reason=slow tenant="" slowdown=2
time=2027-01-10T12:00:01.000Z level=INFO msg="ledger: caught up and voting" node=c0
time=2027-01-10T12:00:02.000Z level=INFO msg="width changed" node=c0 server=address/127.1.0.1 from=40 to=20 reason=slow tenant="" slowdown=2.9
c1.log:time=2027-01-10T12:00:03.000Z level=INFO msg="width changed" node=c1 server=a.test from=9 to=4 reason=refused tenant=library slowdown=0
`))
	want := []WidthChange{{2 * time.Second, "address/127.1.0.1", "slow", "", 40, 20}, {3 * time.Second, "a.test", "refused", "library", 9, 4}}
	if err != nil || !slices.Equal(run.Widths, want) {
		t.Errorf("%+v, %v", run.Widths, err)
	}
}
