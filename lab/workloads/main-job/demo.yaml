about: a giant, a stream of small crawls and a killed worker, light enough for a laptop
duration: 18s
drain: 60s
cluster: {workers: 3, slots: 16}
tenants: {count: 4}
watch: {download: 2s}

groups:
  # It could keep every slot busy by itself, and is cancelled at the end.
  - name: giant
    count: 1
    background: true
    site: {hosts: 40, latency_ms: 250}
    connections: 4
    weight: 4
  - name: news
    count: 3
    until: 3s
    site: {pages: 200..300, latency_ms: 60, images: 10, sitemap: 50, redirects: 15, private: 25}
    connections: 2
    delay_ms: 20
    weight: 2
  - name: library
    count: 14
    at: 2s
    until: 17s
    site: {pages: zipf 5..40, latency_ms: 20..60}
    delay_ms: 20

faults:
  - {at: 7s, do: kill, target: holder, group: news, disk: wipe, for: 6s}
