# What a release holds. scripts/release.sh builds it, and CONTRIBUTING.md says how to make one.
version: 2
project_name: fairshare

builds:
  - main: ./cmd/fairshare
    env: [CGO_ENABLED=0]
    goos: [linux, darwin]
    goarch: [amd64, arm64]
    flags: [-trimpath, -buildvcs=true]
    ldflags: [-s -w] # Go itself stamps the version, from the tag
    mod_timestamp: "{{ .CommitTimestamp }}"

archives:
  - wrap_in_directory: true
    files: [LICENSE, README.md, docs, deploy/systemd, deploy/apparmor, deploy/prometheus, deploy/container/compose.yaml, deploy/helm]

nfpms:
  - formats: [deb]
    file_name_template: "{{ .ConventionalFileName }}"
    maintainer: The fairshare maintainers <maintainers@users.noreply.fairshare-crawl-scheduler.example>
    description: |-
      web crawler that many institutions share fairly
      It runs thousands of crawls at once, and saves each in WARC. The package has
      systemd units for coordinators, workers and renderers, and enables none.
    license: Apache-2.0
    section: web
    priority: optional
    recommends: [ca-certificates]
    suggests: [chromium-headless-shell]
    contents:
      - src: deploy/systemd/*.service
        dst: /usr/lib/systemd/system/
      - src: deploy/apparmor/fairshare
        dst: /usr/share/fairshare/apparmor/fairshare
      - src: deploy/systemd/env
        dst: /etc/fairshare/env
        type: config|noreplace
        file_info: {mode: 0600}
      - src: LICENSE
        dst: /usr/share/doc/fairshare/copyright
      - src: docs
        dst: /usr/share/doc/fairshare/docs
        type: tree
    scripts:
      postinstall: deploy/debian/reload.sh
      preremove: deploy/debian/stop.sh
      postremove: deploy/debian/reload.sh

checksum:
  name_template: SHA256SUMS

changelog:
  disable: true

release:
  disable: true # Whoever makes a release uploads dist/.
