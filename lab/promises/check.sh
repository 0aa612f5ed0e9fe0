#!/bin/sh
# Builds the checker, and fairshare too unless --bin names another, and runs the check. See README.md.
# `go run` would turn every exit status into 1.
root=$(cd "$(dirname "$0")/../.." && pwd)
built=$(mktemp -d) || exit 2
trap 'rm -rf "$built"' EXIT
(cd "$root" && go build -o "$built/" ./lab/promises ./cmd/fairshare) || exit 2
"$built/promises" --bin "$built/fairshare" "$@"
