# One job per cluster. The rules expect job names that start with "cedartx".
global:
  scrape_interval: 15s
  evaluation_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: cedartx
    # Without TLS and tokens, remove scheme, tls_config and authorization.
    scheme: https
    tls_config: {ca_file: /etc/prometheus/cedartx/ca.crt}
    authorization: {credentials_file: /etc/prometheus/cedartx/token}
    static_configs:
      - targets: ["10.0.0.1:7400", "10.0.0.2:7400", "10.0.0.3:7400"]
  # The --metrics-address of a continuous backup. Its job name must not start with "cedartx".
  # - job_name: backup
  #   static_configs:
  #     - targets: ["10.0.0.9:7490"]
