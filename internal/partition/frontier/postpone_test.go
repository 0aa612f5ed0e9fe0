package frontier

import (
	"maps"
	"testing"
	"testing/synctest"
	"time"

	"github.com/harborlight/fairshare/internal/store/storetest"
)

// postponeAll has a frontier with so many hosts postpone each of them, with its name for a note.
func postponeAll(t *testing.T, hosts int, p Postponement) *holder {
	pool := newPool(t, t.TempDir(), 1<<20)
	h := newHolder(t, pool, storetest.New())
	t.Cleanup(func() {
		h.Close()
		pool.Close()
	})
	h.grow(0, 2*hosts, hosts)
	h.Recall(Recall{Now: time.Now(), Places: map[Line]int{1: 0}})
	for range hosts {
		for _, host := range h.hosts() {
			if !h.Postpone(host, h.take(host, 1), p, []byte(host)) {
				t.Fatalf("%s cannot be postponed", host)
			}
		}
		if rest(); h.Stats().Postponed[p.Class] == int64(hosts) {
			break
		}
	}
	h.commit()
	return h
}

func TestPostponedHostsLeaveMemoryAndComeBackWithTheirNotesUnderTheNextHolder(t *testing.T) {
	const hosts = 5000
	synctest.Test(t, func(t *testing.T) {
		due := time.Now().Add(time.Hour)
		h := postponeAll(t, hosts, Postponement{Class: 2, Wait: time.Hour})
		if used := h.memoryUsed(); used > hosts*hostBytes/2 {
			t.Errorf("it uses %d bytes", used)
		}
		h.reopen()
		h.grow(2*hosts, 3*hosts, hosts) // These come while the hosts are away.
		h.Recall(Recall{Now: time.Now()})
		if rest(); len(h.hosts()) > 0 || h.Stats().Postponed[2] != hosts || !h.AllReported() {
			t.Fatalf("%d hosts are back too soon: %+v", len(h.hosts()), h.Stats())
		}
		time.Sleep(time.Until(due))
		urls := 0
		h.drain(func(Item) { urls++ })
		maps.DeleteFunc(h.notes, func(host, note string) bool { return host != note })
		if urls != 3*hosts || len(h.notes) != hosts {
			t.Errorf("%d URLs and %d notes came back", urls, len(h.notes))
		}
	})
}

func TestOnlyThoseComeBackThatAreRecalled(t *testing.T) {
	const hosts = 3000
	for name, c := range map[string]struct {
		Postponement
		Recall
		least, most int
	}{
		"a line with places":  {Postponement{Line: 1}, Recall{Places: map[Line]int{1: 7}}, 7, 7},
		"a line that is new":  {Postponement{Line: 1}, Recall{Places: map[Line]int{}}, LinePlaces, LinePlaces},
		"their class":         {Postponement{Class: 1, Wait: time.Hour}, Recall{All: [Classes]bool{1: true}}, 20, hosts},
		"another class":       {Postponement{Wait: time.Hour}, Recall{All: [Classes]bool{1: true}}, 0, 0},
		"under altered terms": {Postponement{Wait: time.Hour}, Recall{Terms: 1}, 20, hosts},
	} {
		synctest.Test(t, func(t *testing.T) {
			h := postponeAll(t, hosts, c.Postponement)
			c.Now = time.Now().Add(time.Second)
			h.Recall(c.Recall)
			if rest(); len(h.hosts()) < c.least || len(h.hosts()) > c.most {
				t.Errorf("%s: %d hosts came back", name, len(h.hosts()))
			}
		})
	}
}
