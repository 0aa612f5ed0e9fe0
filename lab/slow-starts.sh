#!/usr/bin/env bash
# Measures starts with the delays of a large cluster: 20 ms for a round of raft, 15 ms for a request to the store, and
# 4 ms for a call to the leader. Run it in a network namespace that has only loopback.
#
#   slow-starts.sh [FLAG...]    the flags are those of `lab run`
#
# The lab's meter delays the store. The other two delays are sleeps that the compiler's -overlay adds to a
# build of its own, so the program has no switch for them. SOURCE names another checkout to measure.
set -euo pipefail

root=$(cd "$(dirname "$0")/.." && pwd)
source=${SOURCE:-$root} built=$(mktemp -d)
trap 'rm -rf "$built"' EXIT

# delay FILE PATTERN CODE adds the code after the first line of the functions that match, and prints the overlay's entry.
delay() {
	local copy=$built/$(basename "$1")
	grep -Eq "$2" "$source/$1" || { echo "$1 has no $2" >&2 && exit 2; }
	sed -E -e '/^package /a import delayed "time"' -e "/$2/a $3" "$source/$1" >"$copy"
	printf '"%s": "%s"' "$source/$1" "$copy"
}
raft=$(delay internal/ledger/kv/etcd.go '^func \(e \*Etcd\) (Apply|Revision)\(' 'delayed.Sleep(20 * delayed.Millisecond)')
leader=$(delay internal/wire/rpc/rpc.go '^func containPanic\(' \
	'if name := info.FullMethod; len(name) > 18 \&\& name[:18] == "/fairshare.Leader/" { delayed.Sleep(2 * delayed.Millisecond); defer delayed.Sleep(2 * delayed.Millisecond) }')
echo "{\"Replace\": {$raft, $leader}}" >"$built/overlay.json"
(cd "$source" && go build -overlay "$built/overlay.json" -o "$built/fairshare" ./cmd/fairshare)
(cd "$root" && go build -o "$built/lab" ./lab/cmd/lab)
"$built/lab" run "$root/lab/workloads/main-job/idle-starts.yaml" --set store.latency=15ms --binary "$built/fairshare" --out "$built/out" "$@"
