#!/usr/bin/env bash
# Fetches jwarc, an independent WARC validator, and prints the path of its jar:
#   FAIRSHARE_JWARC=$(scripts/jwarc.sh) go test ./...
set -euo pipefail
version=0.37.0
cache=$(cd "$(dirname "$0")/.." && pwd)/.cache
jar=$cache/jwarc-$version.jar
if [[ ! -f $jar ]]; then
	mkdir -p "$cache"
	(cd "$cache" && mvn --batch-mode --quiet dependency:copy \
		-Dartifact=org.netpreserve:jwarc:$version -DoutputDirectory="$cache") >&2
fi
echo "$jar"
