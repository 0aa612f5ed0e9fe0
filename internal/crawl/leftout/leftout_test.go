package leftout

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/harborlight/fairshare/internal/wire"
)

func TestATallyIsBoundedAndItsSumsAreExact(t *testing.T) {
	var tally Tally
	for i := range 1000 {
		tally.Count(fmt.Appendf(nil, "h%d.test", i), fmt.Sprint(i%2), 1)
	}
	if len(tally) != MaxRows+2 || tally.Sum("0") != 500 || tally.Sum("1") != 500 {
		t.Errorf("it has %d rows, and the sums %d and %d", len(tally), tally.Sum("0"), tally.Sum("1"))
	}
}

func TestManyHostsCrowdOutNeitherARareReasonNorACommonHost(t *testing.T) {
	for seed := range uint64(20) {
		r, counts := rand.New(rand.NewPCG(seed, 0)), map[string]int64{"ftp.test": 1}
		list := Merge(nil, Tally{{Host: "ftp.test", Reason: "rare", Links: 1}})
		for range 5000 {
			host := "common.test"
			if r.IntN(10) > 0 {
				host = fmt.Sprint(r.IntN(2000), ".test")
			}
			counts[host]++
			list = Merge(list, Tally{{Host: host, Reason: "usual", Links: 1}})
		}
		isTooHigh := func(row *wire.LeftOut) bool { return row.Links > counts[row.Host] }
		rows := Rows(list)
		if len(rows) != MaxRows || rows[0].Host != "common.test" || !slices.Contains(rows, HostLinks{"ftp.test", "rare", 1}) || slices.ContainsFunc(list, isTooHigh) {
			t.Errorf("seed %d: the rows are %v", seed, rows)
		}
	}
}
