#!/usr/bin/env bash
# Times how long workers that start together take to join, on a bucket that has been well used.
#
#   eval "$(scripts/ceph.sh start)"; lab/restart-workers.sh PROGRAM [WORKERS [DELETED_OBJECTS]]
#
# Listings are slow while the bucket's index still holds the marks of deleted objects.
set -euo pipefail
program=$1 workers=${2:-300} deleted=${3:-100000}
endpoint=${FAIRSHARE_TEST_S3#*endpoint=} bucket=restart-$RANDOM dir=$(mktemp -d)
trap 'kill -9 $(jobs -p) 2>/dev/null; wait 2>/dev/null; rm -rf "$dir"' EXIT
export FAIRSHARE_TOKEN=restart-workers-$RANDOM$RANDOM$RANDOM
address=127.0.0.1:${PORT:-7700} store="s3://$bucket?endpoint=$endpoint"

s3() {
	curl --silent --no-progress-meter --parallel --parallel-max 32 --aws-sigv4 aws:amz:us-east-1:s3 -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' \
		--user "$AWS_ACCESS_KEY_ID:$AWS_SECRET_ACCESS_KEY" -X "$1" -H 'Content-Length: 0' "$endpoint/$bucket/data/[1-$deleted]"
}
joined() {
	curl --silent --max-time 5 -H "Authorization: Bearer $FAIRSHARE_TOKEN" "http://$address/v1/cluster" | grep -o '"rack"' | wc -l
}

"$program" coordinator --name c --data "$dir/c" --listen "$address" --peers "c=$address" --store "$store" 2>"$dir/c.log" &
until curl --silent --fail "http://$address/healthz" >/dev/null; do sleep 0.2; done
s3 PUT
s3 DELETE

for round in 1 2 3; do
	pids=() began=$(date +%s%3N)
	for i in $(seq "$workers"); do
		GOMAXPROCS=1 "$program" worker --name "w$i" --data "$dir/w$i" --join "$address" --store "$store" 2>"$dir/w$i.log" &
		pids+=($!)
	done
	while (($(joined) < workers && $(date +%s%3N) - began < 60000)); do sleep 0.1; done
	echo "round $round: $(joined) of $workers workers had joined after $(($(date +%s%3N) - began)) ms"
	kill -9 "${pids[@]}"
	wait "${pids[@]}" 2>/dev/null || true
	while (($(joined) > 0)); do sleep 0.5; done
done
