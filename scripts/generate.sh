#!/usr/bin/env bash
# Regenerates the Go code of the .proto files. Needs protoc, protoc-gen-go and
# protoc-gen-go-grpc.
set -euo pipefail
cd "$(dirname "$0")/.."
PATH=$PATH:$(go env GOPATH)/bin
module=$(go list -m)
protoc -I internal/wire -I internal/wire/rpc \
	--go_out=. --go_opt=module="$module" \
	--go-grpc_out=. --go-grpc_opt=module="$module",require_unimplemented_servers=false \
	internal/wire/*.proto internal/wire/rpc/*.proto
