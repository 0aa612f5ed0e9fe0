#!/usr/bin/env bash
# Runs a command beside a MinIO of its own, which FAIRSHARE_TEST_S3 names with a prefix. It needs micromamba the first time.
#   scripts/minio.sh go test ./internal/store
set -euo pipefail
home=$(cd "$(dirname "$0")/.." && pwd)/.cache/minio
[[ -x $home/bin/minio ]] || micromamba create --quiet --yes --prefix "$home" --channel conda-forge minio-server >/dev/null

address=127.0.0.1:${MINIO_PORT:-6990} data=$(mktemp -d)
export AWS_ACCESS_KEY_ID=fairshare AWS_SECRET_ACCESS_KEY=fairshare-secret FAIRSHARE_TEST_S3="s3://fairshare/a/prefix?endpoint=http://$address"
MINIO_ROOT_USER=$AWS_ACCESS_KEY_ID MINIO_ROOT_PASSWORD=$AWS_SECRET_ACCESS_KEY MINIO_UPDATE=off MINIO_BROWSER=off \
	"$home/bin/minio" server --quiet --address "$address" "$data" >"$home/log" 2>&1 &
server=$!
trap 'kill $server; wait $server || true; rm -rf "$data"' EXIT
until wget --quiet --no-proxy --spider "http://$address/minio/health/cluster"; do
	kill -0 $server || { cat "$home/log" >&2; exit 1; }
	sleep 0.2
done
"$@"
