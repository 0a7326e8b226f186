# Scrapes a Kedge ledger. Put the ledger's authority.pem beside this file, and a token:
#
#     kedge token read > token
#
# Copy authority.pem again after each `kedge replace`, so that the old machine is not believed.

global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: kedge
    scheme: https
    tls_config: { ca_file: authority.pem, server_name: kedge.internal }
    authorization: { credentials_file: token }
    static_configs:
      # Every address under [nodes] in cluster.toml.
      - targets: ["10.0.0.1:7101", "10.0.0.2:7101"]
