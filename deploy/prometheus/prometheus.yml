# Beside this file go the cluster's keys/viewer.token and keys/authority.pem, and targets.json from `quayside targets`.
global:
  scrape_interval: 5s
  scrape_timeout: 3s
  evaluation_interval: 5s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: quayside
    scheme: https
    tls_config: { ca_file: authority.pem, server_name: monitor.quayside.internal }
    authorization: { credentials_file: viewer.token }
    file_sd_configs: [{ files: [targets.json] }]

  # Run: quayside probe --config FILE --listen 127.0.0.1:7402
  - job_name: quayside-probe
    static_configs: [{ targets: ["127.0.0.1:7402"] }]
