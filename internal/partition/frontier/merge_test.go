package frontier

import "testing"

// Ten billion URLs are about 700,000 flushes. Each merge here ends as soon as it begins.
func TestMergesRewriteARecordSeldomHoweverLargeItsTree(t *testing.T) {
	if testing.Short() {
		t.Skip("it has nothing for the race detector")
	}
	pool := newPool(t, t.TempDir(), 1<<30)
	defer pool.Close()
	for k, c := range map[kind]struct{ flushBytes, mostRewrites int64 }{seenTree: {220 << 10, 12}, queueTree: {1400 << 10, 8}} {
		const flushes = 700_000
		var runs tree
		var rewritten int64
		for range flushes {
			runs = append(runs, run{tables: []table{{bytes: c.flushBytes}}})
			for m, due := pool.nextMerge(k, runs); due; m, due = pool.nextMerge(k, runs) {
				rewritten += m.inputs.bytes()
				runs = append(runs[:m.at], run{tables: []table{{bytes: m.inputs.bytes()}}})
			}
			if len(runs) > maxInputs {
				t.Fatalf("tree %d has %d runs", k, len(runs))
			}
		}
		if times := float64(rewritten) / float64(flushes*c.flushBytes); times > float64(c.mostRewrites) {
			t.Errorf("a record of tree %d is rewritten %.1f times", k, times)
		} else {
			t.Logf("a record of tree %d is rewritten %.1f times", k, times)
		}
	}
}

func TestACleaningDropsWhatIsDoneUntilItsEnd(t *testing.T) {
	var queue run
	for i := range uint64(4) {
		queue.tables = append(queue.tables, table{first: key{hi: 10 * i}, last: key{hi: 10*i + 9}, bytes: 100, records: 10})
	}
	ts := &trees{queueTree: {queue}, hostsTree: {{tables: []table{{bytes: 350}}}}}
	m, ok := ts.cleaning(5)
	if !ok {
		t.Fatal("the queue is not cleaned")
	}
	ts = ts.replace(queueTree, 0, 1, m.after([]table{{bytes: 10, records: 2}}, &cursor{key: key{hi: 20}})...)
	pool := newPool(t, t.TempDir(), 1<<20)
	defer pool.Close()
	if m, ok = pool.nextMerge(queueTree, ts[queueTree]); !ok || !m.dropsDone(ts) {
		t.Errorf("its second half keeps all: %+v", m)
	}
}
