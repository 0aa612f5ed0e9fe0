package server_test

import (
	"bytes"
	"testing"
)

func TestOnlyTheOperatorCanProfileAWorker(t *testing.T) {
	cluster, operator := start(t)
	worker := operator.want(200, "GET /v1/cluster", "").json["workers"].([]any)[0].(map[string]any)["name"].(string)
	profiles := "GET /debug/workers/" + worker + "/pprof/"

	if stacks := operator.want(200, profiles+"goroutine?debug=1", "").raw; !bytes.Contains(stacks, []byte("worker.inspector.Profile")) {
		t.Errorf("these stacks were not taken by a worker:\n%.500s", stacks)
	}
	if cpu := operator.want(200, profiles+"profile?seconds=1", "").raw; !bytes.HasPrefix(cpu, []byte("\x1f\x8b")) {
		t.Errorf("not a profile: %.20q", cpu)
	}
	operator.want(404, profiles+"nothing", "")
	operator.want(422, profiles+"profile?seconds=86400", "")
	operator.want(404, "GET /debug/workers/nobody/pprof/heap", "")
	operator.as(cluster.Tenant(t, "library")).want(403, profiles+"heap", "")
	operator.as("").want(401, profiles+"heap", "")
}
