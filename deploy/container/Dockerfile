# One image for all roles. docs/containers.md says how to use it. Build it at the root of the repository:
#   docker build -f deploy/container/Dockerfile -t fairshare .
FROM golang:1.26-bookworm AS build
WORKDIR /src
COPY go.mod go.sum ./
RUN go mod download
COPY cmd cmd
COPY internal internal
COPY lab lab
RUN CGO_ENABLED=0 go build -trimpath -ldflags "-s -w" -o /out/fairshare ./cmd/fairshare

FROM debian:12-slim
# Chromium is for renderers, and curl for health checks. tini reaps the processes that a killed browser leaves.
RUN apt-get update \
    && apt-get install -y --no-install-recommends ca-certificates chromium-headless-shell curl tini \
    && rm -rf /var/lib/apt/lists/*
# A new volume takes its owner from the directory on which it is mounted.
RUN useradd --uid 10001 --user-group --no-create-home --shell /usr/sbin/nologin fairshare \
    && install -d -o 10001 -g 10001 -m 700 /var/lib/fairshare/data /var/lib/fairshare/store
COPY --from=build /out/fairshare /usr/local/bin/fairshare
COPY LICENSE /usr/share/doc/fairshare/copyright
USER 10001:10001
EXPOSE 7700 7780
# A coordinator answers at its API's port. Give a worker or a renderer --health-listen :7700.
HEALTHCHECK --interval=10s --timeout=5s --start-period=5m CMD ["curl", "--fail", "--silent", "--noproxy", "*", "http://127.0.0.1:7700/healthz"]
ENTRYPOINT ["tini", "--", "fairshare"]
CMD ["--help"]
