#!/usr/bin/env bash
# Searches for bugs with seeds that CI does not use, until a test fails or the rounds are over:
#   scripts/soak.sh 20
# A failure prints the variables that repeat it.
set -euo pipefail
cd "$(dirname "$0")/.."

properties=$(go list -f '{{.ImportPath}} {{.TestImports}} {{.XTestImports}}' ./... | awk '/pgregory.net\/rapid/ {print $1}')
for ((round = 1; round <= ${1:-10}; round++)); do
	seed=$((SRANDOM % 1000000000 + 2))
	variables=(RAPID_SEED=$seed RAPID_CHECKS=1000 FAIRSHARE_FIRST=$seed FAIRSHARE_TEST_LONG=1)
	echo "== round $round: ${variables[*]}"
	env "${variables[@]}" go test -count 1 -timeout 2h $properties ./internal/faulttest
done
