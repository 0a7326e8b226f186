# One rule for each way in which a ledger can be in trouble. `page` means that payments fail or wait
# now, or that one more fault would stop them. The rules are for one ledger, in a job named `kedge`.
# docs/operating/runbook.md says what to do about each.
groups:
  - name: kedge-members
    rules:
      - alert: KedgeNodeDown
        expr: up{job="kedge"} == 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.instance }} does not answer. Restart it, or replace its machine."

      # A shard whose members are all down has no series left, so this looks back for one.
      - alert: KedgeNoLeader
        expr: >
          max by (shard) (max_over_time(kedge_leading{shard!="none"}[1d]))
          unless max by (shard) (kedge_leading) == 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: Shard {{ $labels.shard }} has no leader. `kedge status` says whom it waits for.

      - alert: KedgeNoSpareMember
        expr: sum by (shard) (kedge_ready{shard!="none"}) <= 3
        for: 1m
        labels: { severity: page }
        annotations:
          summary: >
            Shard {{ $labels.shard }} has {{ $value }} members that are caught up. With fewer than
            three it stops, until all five are back. Restart no other member.

      - alert: KedgeMemberNotCatchingUp
        expr: kedge_healthy == 0
        for: 30m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} is still not whole. `kedge status` says what it lacks."

      - alert: KedgeMemberBehind
        expr: (max by (shard) (kedge_sealed_height) - on (shard) group_right kedge_sealed_height) > 200
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} is {{ $value }} blocks behind. Look at its disk and its links."

      - alert: KedgeLeadershipUnsteady
        expr: max by (shard) (changes(kedge_term[10m])) > 3
        labels: { severity: ticket }
        annotations:
          summary: Shard {{ $labels.shard }} keeps holding elections. Look for a slow disk or lost packets.

      - alert: KedgeAlarm
        expr: kedge_alarms > 0
        labels: { severity: page }
        annotations:
          summary: >
            {{ $labels.node }} has raised an alarm, such as a rejected proof, a header that breaks
            the supply, or two processes in one seat. `kedge status` says which.

      - alert: KedgeCertificateExpiring
        expr: kedge_certificate_expiry_timestamp_seconds - time() < 45 * 86400
        labels: { severity: ticket }
        annotations:
          summary: The certificate of {{ $labels.node }} expires in {{ $value | humanizeDuration }}. Run `kedge renew`.

  - name: kedge-payments
    rules:
      - alert: KedgeFinalityStopped
        expr: >
          max by (shard) (kedge_sealed_height offset 1m) > max by (shard) (kedge_final_height)
        labels: { severity: page }
        annotations:
          summary: >
            A block of shard {{ $labels.shard }} has waited a minute to be anchored. If other shards
            say the same, look at the main shard and the verifiers, and otherwise at its provers.

      - alert: KedgeFinalitySlow
        expr: >
          histogram_quantile(0.99, sum by (shard, le) (rate(kedge_wait_seconds_bucket{stage="final"}[2m]))) > 3
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: Payments on shard {{ $labels.shard }} take {{ $value | humanizeDuration }} to be final. Proving is behind.

      - alert: KedgeAcknowledgementsSlow
        expr: >
          histogram_quantile(0.99, sum by (shard, le) (rate(kedge_wait_seconds_bucket{stage="acknowledged"}[2m]))) > 0.2
        for: 5m
        labels: { severity: ticket }
        annotations:
          summary: Shard {{ $labels.shard }} takes {{ $value | humanizeDuration }} to acknowledge. Look at its disks and links.

      - alert: KedgeOrdersRefused
        expr: sum by (shard, event) (rate(kedge_events_total{event=~"refused_.*"}[1m])) > 0
        for: 2m
        labels: { severity: page }
        annotations:
          summary: Shard {{ $labels.shard }} turns orders away ({{ $labels.event }}). See docs/reference/limits.md.

      - alert: KedgeChannelFull
        expr: sum by (shard) (rate(kedge_events_total{event="declined_busy"}[1m])) > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: Shard {{ $labels.shard }} declines payments, because another shard does not credit them.

  - name: kedge-limits
    rules:
      - alert: KedgeLimitNear
        expr: kedge_limit_used{limit!="disk.reserve_bytes"} / kedge_limit_size > 0.8
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: >
            {{ $labels.limit }} is {{ $value | humanizePercentage }} full at {{ $labels.node }}.
            docs/reference/limits.md says what happens when it is reached.

      # The size of this limit is the free space, and its use is the reserve.
      - alert: KedgeDiskFilling
        expr: predict_linear(kedge_limit_size{limit="disk.reserve_bytes"}[1h], 12 * 3600) < kedge_limit_used
        for: 15m
        labels: { severity: ticket }
        annotations:
          summary: The disk of {{ $labels.node }} will be full within twelve hours. Give it more room.

      - alert: KedgeDiskFailing
        expr: increase(kedge_events_total{event="records_damaged"}[15m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: The disk of {{ $labels.node }} has damaged data. Plan to replace it.

      - alert: KedgeMachineSlow
        expr: increase(kedge_events_total{event="leads_passed_for_speed"}[15m]) > 0
        labels: { severity: ticket }
        annotations:
          summary: The disk, network or processor of {{ $labels.node }} was so slow that it gave up the lead.

      - alert: KedgeVerifiersOverloaded
        expr: rate(kedge_events_total{event="proofs_dropped"}[1m]) > 0
        for: 2m
        labels: { severity: ticket }
        annotations:
          summary: "{{ $labels.node }} is sent more proofs than it can check. The ledger needs more verifiers."

      - alert: KedgeTellerBehind
        expr: rate(kedge_teller_behind_seconds_total[1m]) > 0.2
        for: 1m
        labels: { severity: page }
        annotations:
          summary: The teller {{ $labels.instance }} cannot read its calls as fast as they come. Add tellers, or cores.
