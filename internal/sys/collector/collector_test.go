package collector

import "testing"

func TestBytesWithoutPointersBringLittleRoomForGarbage(t *testing.T) {
	pace := Pace{PercentOfScanned: 500, MostPercentOfLive: 300}
	for _, c := range []struct{ scannedMiB, liveMiB, want uint64 }{{0, 0, 300}, {5, 20, 300}, {600, 1000, 300}, {6, 300, 50}, {6, 3000, 25}} {
		if got := pace.percent(c.scannedMiB<<20, c.liveMiB<<20); got != int(c.want) {
			t.Errorf("%+v: got %d", c, got)
		}
	}
}
