# A cluster on one machine, whose store is a volume. docs/containers.md says how to start it.
name: fairshare

x-node: &node
  image: fairshare
  pull_policy: never # Whatever a registry has under that name is not ours.
  restart: unless-stopped
  read_only: true
  tmpfs: [/tmp]
  cap_drop: [ALL]
  security_opt: [no-new-privileges:true]
  stop_grace_period: 30s # A worker takes up to 15 s to commit what it has fetched.
  ulimits:
    nofile: 131072
  healthcheck:
    test: [CMD, curl, --fail, --silent, --noproxy, "*", "http://127.0.0.1:7700/healthz"]
    interval: 10s
    timeout: 5s
    start_period: 5m
    start_interval: 1s

x-joining: &joining
  depends_on:
    coordinator: {condition: service_healthy}
  environment:
    FAIRSHARE_TOKEN: ${WORKER_TOKEN:?set it to what "fairshare token worker" prints}

services:
  coordinator:
    <<: *node
    command:
      - coordinator
      - --name=c1
      - --data=/var/lib/fairshare/data
      - --listen=:7700
      - --peers=c1=coordinator:7700
      - --store=file:///var/lib/fairshare/store
      - --public-listen=:7780
      - --public-url=${PUBLIC_URL:-http://localhost:7780}
    environment:
      FAIRSHARE_TOKEN: ${SECRET:?set it to what "openssl rand -hex 24" prints}
    # Tokens cross these ports unencrypted, so only this machine reaches them. Put a proxy with TLS in front.
    ports: ["127.0.0.1:7700:7700", "127.0.0.1:7780:7780"]
    volumes: ["ledger:/var/lib/fairshare/data", "store:/var/lib/fairshare/store"]

  worker:
    <<: [*node, *joining]
    command:
      - worker
      - --name=w1
      - --data=/var/lib/fairshare/data
      - --join=coordinator:7700
      - --store=file:///var/lib/fairshare/store
      - --contact=${CONTACT:?set it to the address of your page for site owners}
      - --health-listen=:7700
    volumes: ["cache:/var/lib/fairshare/data", "store:/var/lib/fairshare/store"]

  renderer:
    <<: [*node, *joining]
    command:
      - renderer
      - --name=r1
      - --join=coordinator:7700
      - --store=file:///var/lib/fairshare/store
      - --health-listen=:7700
    # The renderer contains its browsers in namespaces of their own, which an engine's defaults forbid. See docs/browser.md.
    security_opt: [no-new-privileges:true, seccomp=unconfined, apparmor=unconfined, systempaths=unconfined]
    volumes: ["store:/var/lib/fairshare/store:ro"]

volumes:
  store: # the archives. "docker compose down --volumes" deletes them
  ledger:
  cache:
