#!/usr/bin/env bash
# Builds archives and Debian packages in dist/, of the tag that is checked out. With --snapshot, it needs no tag.
set -euo pipefail
cd "$(dirname "$0")/.."
go run github.com/goreleaser/goreleaser/v2@v2.17.0 release --clean "$@"
