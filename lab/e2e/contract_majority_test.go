package e2e

import (
	"os"
	"syscall"
	"testing"
)

// TestContractOfAMajority restarts two coordinators while the third is away.
func TestContractOfAMajority(t *testing.T) {
	long(t)
	t.Parallel()
	binary := program(t)
	together(t, func(t *testing.T) *installation { return plan(t, binary) }, map[string]func(*installation){
		"one missed a change, and one forgot it": missedAndForgotten, "the store is away too": storeAndCoordinatorAway,
	})
}

// answers repeats a call at one coordinator until it gets a status.
func (in *installation) answers(status, coordinator int, method, path, body string) (r reply) {
	in.Helper()
	eventually(in.T, method+" "+path+" is answered", func() bool {
		r = ask(in.API[coordinator], in.token, method, path, body)
		return r.status == status
	})
	return r
}

func missedAndForgotten(in *installation) {
	in.open()
	j, finish := in.lasting("forgotten.test")
	in.signal("c1", syscall.SIGKILL)
	in.answers(200, 1, "POST", "/v1/crawls/"+j.id+"/suspend", "")
	in.signal("c2 c3", syscall.SIGKILL)
	in.wipe("c2")
	in.start("c1 c2")
	in.answers(200, 0, "GET", "/v1/crawls/"+j.id, "").has(in.T, "state", "suspended")
	in.start("c3")
	in.awaitService()
	j.do("resume")
	finish()
}

func storeAndCoordinatorAway(in *installation) {
	in.open()
	j, finish := in.lasting("unconfirmed.test")
	suspend := "/v1/crawls/" + j.id + "/suspend"
	noError(in.T, os.Rename(in.path("store"), in.path("aside")))
	in.running["c3"].Process.Signal(syscall.SIGSTOP)
	eventually(in.T, "the crawl is suspended", func() bool {
		same(in.T, "the answer to a change", ask(in.API[0], in.token, "POST", suspend, "").status, 503)
		status := ask(in.API[0], in.token, "GET", "/v1/crawls/"+j.id, "")
		same(in.T, "it is shown as confirmed", status.text("state") == "suspended", false)
		return status.text("type") == "urn:fairshare:problem:unconfirmed" && status.text("result.state") == "suspended"
	})
	in.running["c3"].Process.Signal(syscall.SIGCONT)
	eventually(in.T, "the third coordinator has the change too", func() bool {
		again := ask(in.API[2], in.token, "POST", suspend, "")
		same(in.T, "the answer while every disk has the change, but not the store", again.status, 503)
		return again.text("type") == "urn:fairshare:problem:unconfirmed"
	})
	noError(in.T, os.Rename(in.path("aside"), in.path("store")))
	in.answers(200, 0, "POST", suspend, "")
	in.awaitService()
	j.do("resume")
	finish()
}
