# Prometheus for one cluster. It finds all nodes by itself, joined replicas too.
# Put alerts.yml, the cluster's ca.pem and a file with the monitor's password beside this one.
# docs/guides/runbook.md has the steps.
global:
  # These are short, so that the alert on a mirror without its source comes within the default bound of 30 s.
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: relaychain
    scheme: https
    tls_config: {ca_file: ca.pem}
    basic_auth: {username: prometheus, password_file: password}
    http_sd_configs:
      # Any node gives the list. Ask through haproxy.cfg, and name no second address: Prometheus would keep the last
      # list of a node that is down, and with it replicas that have left since.
      - url: https://balancer.example.net:7400/v1/targets
        refresh_interval: 5s
        # Every primary's certificate has this name, so the balancer needs none.
        tls_config: {ca_file: ca.pem, server_name: primary.relaychain.invalid}
        basic_auth: {username: prometheus, password_file: password}
