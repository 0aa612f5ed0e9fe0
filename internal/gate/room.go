package gate

// Nearly every host of a broad crawl has one claim for a few seconds. The gate's time then goes to reading memory that is in no cache,
// about 200 ns for each object that it comes to. So a host has room for the first element of each of its lists. See journal/371-less-for-the-gate.md.
type room struct {
	location      location
	parts         [2]part
	busy, grouped [1]*claim
	asks          [len(boldness{})][1]slot[claim]
	resting       [1]slot[claim]
	teams         [1]*team[claim]
	ready, early  [1]slot[team[claim]]
	rests         [2]rest
}

func (h *host) useRoom() {
	r := &h.room
	h.busy, h.groups.first.claims, h.resting, h.rests = r.busy[:0], r.grouped[:0], r.resting[:0], r.rests[:0]
	h.teams, h.ready, h.newcomers = r.teams[:0], r.ready[:0], r.early[:0]
	for i := range r.asks {
		h.asks.by[i] = r.asks[i][:0]
	}
}
