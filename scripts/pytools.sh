#!/usr/bin/env bash
# Installs the Python tools that judge our outputs and our API, and prints their folder:
#   FAIRSHARE_PYTOOLS=$(scripts/pytools.sh) go test ./internal/archive/export/interop
set -euo pipefail
scripts=$(cd "$(dirname "$0")" && pwd)
venv=$(dirname "$scripts")/.cache/pytools
if ! cmp -s "$scripts/pytools.txt" "$venv/installed.txt"; then
	python3 -m venv --clear "$venv" >&2
	"$venv/bin/pip" install --quiet --disable-pip-version-check --requirement "$scripts/pytools.txt" >&2
	cp "$scripts/pytools.txt" "$venv/installed.txt"
fi
echo "$venv/bin"
