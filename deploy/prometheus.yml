# Scrapes a cluster with TLS. Create the token with: quorate token create prometheus --role monitor
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: quorate
    scheme: https
    tls_config: {ca_file: ca.pem}
    authorization: {credentials_file: quorate-token}
    static_configs:
      - targets: ["10.0.0.1:7100", "10.0.0.2:7100", "10.0.0.3:7100"]
