about: sites that scripts build, beside pages that attack the browser, while renderers and holders are killed
duration: 40s
drain: 5m
cluster: {workers: 3, renderers: 2, browsers: 2}
tenants: {count: 4, attacker: default}
watch: {status: 500ms, download: 2s}

groups:
  # Most of their pages can be reached only by running scripts, so a render that is lost shows as lost pages.
  - {name: built, count: 6, until: 30s, site: {pages: 8..20, built: 1..2, fresh: 2, links: 10, kb: 3, latency_ms: 20..100}, delay_ms: 10..200}
  - {name: scripted, count: 10, until: 35s, site: {pages: 10..60, scripts: 1, images: 3, kb: 8, latency_ms: 20..100}, delay_ms: 10..200}
  - {name: plain, per_minute: 120, site: {pages: 10..40, kb: 3, latency_ms: 20..100}, delay_ms: 10..200}
  - {name: spin, count: 1, attacker: true, site: {kind: spin, pages: 3}}
  - {name: hoard, count: 1, at: 5s, attacker: true, site: {kind: hoard, pages: 3}}
  - {name: scroll, count: 1, at: 10s, site: {kind: scroll, pages: 2}}
  # These also need POSTs and clicks, and offer others that would change something.
  - {name: asking, count: 4, until: 30s, site: {pages: 7..12, built: 1, posted: 1..2, clicked: 3, fresh: 2, links: 10, kb: 3, latency_ms: 20..100}, delay_ms: 10..200}

faults:
  - {at: 4s, do: kill, target: renderer, for: 2s}
  - {at: 8s, do: kill, target: holder, group: built, for: 2s}
  - {at: 14s, do: freeze, target: renderer, for: 8s}
  - {at: 17s, do: kill, target: holder, group: built, disk: wipe, for: 2s}
  - {at: 24s, do: kill, target: renderer, count: 2, disk: wipe, for: 4s}
  - {at: 26s, do: freeze, target: holder, group: built, for: 5s}
  - {at: 33s, do: kill, target: leader, for: 1s}
