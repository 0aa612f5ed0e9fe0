#!/usr/bin/env bash
# Builds every earlier release from the repository's history, and prints the programs, oldest first:
#   FAIRSHARE_TEST_OLD=$(scripts/releases.sh) FAIRSHARE_TEST_LONG=1 go test ./lab/e2e -run Upgrading
set -euo pipefail
cd "$(dirname "$0")/.."

releases=(f72ae09 2d4cedb a22cef2 059d430 c80f78e bdb5ec7 76ead24 6782130 b210c05 ecf4331f) # formats 2 and 6 to 14

if [[ $(git rev-parse --is-shallow-repository) == true ]]; then
	git fetch --quiet --unshallow
fi
programs=()
for commit in "${releases[@]}"; do
	program=$PWD/.cache/releases/$commit
	if [[ ! -x $program ]]; then
		mkdir -p "$program.source"
		git archive "$commit" | tar -x -C "$program.source"
		go build -C "$program.source" -buildvcs=false -o "$program" ./cmd/fairshare
		rm -r "$program.source"
	fi
	programs+=("$program")
done
(IFS=: && echo "${programs[*]}")
