package gate

// Nearly every host of a broad crawl has one claim for a few seconds. The gate's time then goes to reading memory that is in no cache,
// about 200 ns for each object that it comes to. So a host has room for its first claim, its first team and the first
// element of each of its lists, and warm.go reads them all at once. See journal/371-less-for-the-gate.md.
type room struct {
	location      location
	parts         [2]part
	busy, grouped [1]*claim
	asks          [len(boldness{})][1]slot[claim]
	resting       [1]slot[claim]
	teams         [1]*team[claim]
	ready, early  [1]slot[team[claim]]
	rests         [2]rest
	rotation      rotation
	team          team[claim]
	flows         [2][1]slot[flow[claim]] // of that team
	claim         claim
	ends          [2]end // of that claim
}

func (h *host) useRoom() {
	r := &h.room
	h.busy, h.groups.first.claims, h.resting, h.rests = r.busy[:0], r.grouped[:0], r.resting[:0], r.rests[:0]
	h.teams, h.ready, h.newcomers = r.teams[:0], r.ready[:0], r.early[:0]
	h.spare, r.team.ready, r.team.newcomers = &r.team, r.flows[0][:0], r.flows[1][:0]
	for i := range r.asks {
		h.asks.by[i] = r.asks[i][:0]
	}
}

// roomForClaim returns an empty claim. The host's own is used only once, since an outbox may still have it after its release.
func (h *host) roomForClaim() (*claim, ends) {
	if r := &h.room; r.claim.host == nil {
		return &r.claim, r.ends[:0]
	}
	return new(claim), nil
}
