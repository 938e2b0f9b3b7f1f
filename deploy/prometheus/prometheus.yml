# Scrapes nodes that run with --metrics HOST:PORT. The rules and the dashboard expect this job's name.
global:
  evaluation_interval: 10s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: quorate
    scrape_interval: 10s
    static_configs:
      - targets: ["127.0.0.1:9464", "127.0.0.1:9465"]
      # quorate status --election election --metrics 127.0.0.1:9466
      - targets: ["127.0.0.1:9466"]
