# Scrape every coordinator, and nothing else: the workers' figures come through them.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: fairshare
    authorization:
      credentials_file: /etc/prometheus/fairshare-token
    static_configs:
      - targets: ["c1:7700", "c2:7700", "c3:7700"]
