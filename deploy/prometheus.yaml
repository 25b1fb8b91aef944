# Replace the three hosts with control-only nodes in different racks. Prometheus discovers the others through them.
# viewer/ holds a certificate with the role viewer.
rule_files: [alerts.yaml]
scrape_configs:
  # Each scrape makes the target call every node, so list only a few, and none that serves data.
  - job_name: cellindex-region
    scrape_interval: 5s
    metrics_path: /region/metrics
    scheme: https
    tls_config: &viewer {ca_file: viewer/ca.crt, cert_file: viewer/tls.crt, key_file: viewer/tls.key}
    static_configs:
      - targets: [control-1.example.com:7002, control-2.example.com:7002, control-3.example.com:7002]

  - job_name: cellindex
    scrape_interval: 15s
    scheme: https
    tls_config: *viewer
    http_sd_configs:
      - {url: "https://control-1.example.com:7002/region/targets", tls_config: *viewer}
      - {url: "https://control-2.example.com:7002/region/targets", tls_config: *viewer}
      - {url: "https://control-3.example.com:7002/region/targets", tls_config: *viewer}

  # Routers do not register with the region.
  - job_name: cellindex-router
    scrape_interval: 15s
    scheme: https
    tls_config: *viewer
    static_configs:
      - targets: [router.example.com:7000]
