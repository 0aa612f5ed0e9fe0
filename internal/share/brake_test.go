package share

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/harborlight/fairshare/internal/sys/knownbug"
)

// drive gives a brake the same wait for a while, with a crawl that takes all that it may, and returns the last limit.
func drive(b *Brake, visits *int, wait, lasting time.Duration) (limit int) {
	const demand = 1000
	for range lasting / (500 * time.Millisecond) {
		limit = b.Read(wait, min(*visits, demand))
		*visits = min(limit, demand)
	}
	return limit
}

func TestBrakeLeavesABusyMachineAlone(t *testing.T) {
	if limit := drive(new(Brake), new(1000), 80*time.Millisecond, time.Hour); limit != math.MaxInt32 {
		t.Errorf("the limit is %d", limit)
	}
}

func TestBrakeNeverStopsACrawlAndLetsGoSoon(t *testing.T) {
	b, visits := new(Brake), new(1000)
	if limit := drive(b, visits, time.Minute, time.Hour); limit != leastVisits {
		t.Errorf("after an hour without CPU the limit is %d", limit)
	}
	if limit := drive(b, visits, time.Millisecond, 30*time.Second); limit != math.MaxInt32 {
		t.Errorf("half a minute later it is %d", limit)
	}
}

func TestOneFreezeCostsACrawlOnlySeconds(t *testing.T) {
	b, visits := new(Brake), new(1000)
	b.Read(time.Minute, *visits)
	lost := 0
	for range 60 {
		drive(b, visits, time.Millisecond, 500*time.Millisecond)
		lost += 1000 - *visits
	}
	if seconds := float64(lost) / 1000 / 2; seconds > 3 {
		t.Errorf("it lost %.1f s", seconds)
	}
}

// Others take the CPU, so the waits are the same however little the worker does. They are
// half of what TestBrakeLeavesABusyMachineAlone bears, but for one second at the start.
func TestBrakeLetsGoOfWaitsThatItCannotShorten(t *testing.T) {
	b, visits := new(Brake), new(1000)
	drive(b, visits, 400*time.Millisecond, time.Second)
	var breach error
	if drive(b, visits, 40*time.Millisecond, 5*time.Minute); *visits < 900 {
		breach = fmt.Errorf("five minutes after one bad second, a crawl has %d of its 1000 visits", *visits)
	}
	knownbug.Shows(t, "P1", breach)
}
