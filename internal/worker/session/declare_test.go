package session

import (
	"testing"
	"time"
)

func TestNothingIsLentUntilTheLedgerKnows(t *testing.T) {
	var l declaration
	now := time.Now()
	for range 2 {
		before := l.declare(now)
		if known, news := l.need(now); before%2 == 1 || known || !news {
			t.Fatalf("count %d; at the first call, known is %v and news %v", before, known, news)
		}
		l.acknowledge(before)
		if known, _ := l.need(now); known {
			t.Fatal("an earlier renewal let it lend")
		}
		l.acknowledge(l.declare(now.Add(linger)))
		if known, news := l.need(now); !known || news {
			t.Fatal("it may not lend, although the ledger knows")
		}
		now = now.Add(2 * linger)
	}
}
