# Scrapes a Kedge ledger. Put the ledger's authority.pem beside this file, and a token:
#
#     kedge token read > token
#
# Copy authority.pem again after each `kedge replace`, so that the old machine is not believed.

global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

# One job for each line under [nodes] in cluster.toml. A job asks for its node's own name, so that no
# other node can answer in its place.
scrape_configs:
  - job_name: main-0
    scheme: https
    tls_config: { ca_file: authority.pem, server_name: main-0 }
    authorization: { credentials_file: token }
    static_configs: [{ targets: ["10.0.0.1:7101"], labels: { job: kedge } }]
  - job_name: main-1
    scheme: https
    tls_config: { ca_file: authority.pem, server_name: main-1 }
    authorization: { credentials_file: token }
    static_configs: [{ targets: ["10.0.0.2:7101"], labels: { job: kedge } }]

  # Tellers have a certificate and tokens of their own: kedge teller token metrics > teller-token
  - job_name: kedge-teller
    scheme: https
    tls_config: { ca_file: teller.pem, server_name: pay.example.com }
    authorization: { credentials_file: teller-token }
    static_configs: [{ targets: ["10.0.1.1:7200", "10.0.1.2:7200"] }]
