//go:build linux

package main

import (
	"encoding/json"
	"slices"
	"strings"
)

// partialAfter is for how many seconds a change waits for the store to have later ones: see docs/api.md, Partial answers.
const partialAfter = 4.0

func isPartial(body []byte) bool {
	var answer struct{ Partial bool }
	return json.Unmarshal(body, &answer) == nil && answer.Partial
}

// judgePartial allows an answer that leaves the state out only while the store is in trouble. Only
// coordinators write the ledger there, so a fault of theirs counts too, if the call has waited its full time.
func (j *judge) judgePartial(call *Call) {
	hitsCoordinators := func(f *Fault) bool {
		sparesThem := strings.Contains(f.Name, "worker") || f.Name == "kill-rack" || f.Name == "site-outage"
		return !sparesThem && f.T0 < call.T1 && f.T1 > call.T0
	}
	waited := call.T1-call.T0 >= partialAfter && slices.ContainsFunc(j.Faults, hitsCoordinators)
	j.check(78, j.storeTroubled(call) || waited, "%v of %s got a partial answer, although the store was well", call, call.Path)
}
