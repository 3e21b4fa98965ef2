# Example Prometheus alert rules. They assume one scrape job named "blobpool" for each pool, and
# the default lease TTL (20 s) and grace window (5 min). docs/monitoring.md lists the metrics.
groups:
  - name: blobpool
    rules:
      - alert: BlobpoolMemberDown
        expr: up{job="blobpool"} == 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: BlobpoolMemberNotLive
        expr: sum without (state) (blobpool_member_state{state=~"mounting|lapsed"}) == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} refuses requests. See mount_error in /v1/status."

      - alert: BlobpoolMountDown
        expr: blobpool_mount_up == 0 and ignoring (state) blobpool_member_state{state="live"} == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is live, but its directory is not mounted."

      - alert: BlobpoolMountCommitLag
        expr: blobpool_mount_commit_lag_seconds > 30
        labels: {severity: page}
        annotations:
          summary: "A change on the mount of {{ $labels.instance }} has waited {{ $value }} s for its commit."

      # Such as a ClickHouse that is down or cannot write, blocked calls, or a full state disk.
      - alert: BlobpoolStatementsFail
        expr: blobpool_problems{kind=~"(clickhouse|mount|state_disk)_.*", severity="critical"} > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} reports {{ $labels.kind }}. `blobpool status` shows the cause."

      - alert: BlobpoolHostDegraded
        expr: blobpool_problems{kind=~"(clickhouse|mount|state_disk)_.*", severity="warning"} > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} reports {{ $labels.kind }}. `blobpool status` shows the cause."

      - alert: BlobpoolLeaseLapsed
        expr: increase(blobpool_lease_lapses_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lost its lease."

      - alert: BlobpoolLeaseMarginLow
        expr: >
          min_over_time(blobpool_lease_margin_seconds[5m]) < 8
          and ignoring (state) min_over_time(blobpool_member_state{state="live"}[5m]) == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} came within {{ $value }} s of losing its lease."

      - alert: BlobpoolStoreThrottling
        expr: >
          sum by (job) (rate(blobpool_store_throttled_requests_total[5m]))
          / sum by (job) (rate(blobpool_store_requests_total[5m])) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The store throttles {{ $value | humanizePercentage }} of the requests."

      - alert: BlobpoolLaneBacklog
        expr: min_over_time(blobpool_lane_depth[2m]) > 5000
        labels: {severity: warning}
        annotations:
          summary: "Transactions queue on {{ $labels.instance }}."

      - alert: BlobpoolReplicaLag
        expr: blobpool_replica_lag_seconds > 30
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is {{ $value }} s behind {{ $labels.source }}."

      - alert: BlobpoolNameConflicts
        expr: blobpool_conflicted_parts > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} refuses reads of {{ $value }} parts. Run `blobpool status`."

      - alert: BlobpoolUnknownSource
        expr: blobpool_unknown_sources > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} follows a member that is not in the pool."

      - alert: BlobpoolUnprovenRelinks
        expr: >
          rate(blobpool_relink_unproven_total[10m]) / rate(blobpool_relink_proofs_total[10m]) > 0.01
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot prove relinks. Check its peer connections."

      - alert: BlobpoolCollectorMetDamage
        expr: max by (job) (blobpool_gc_last_round_failed) == 1
        labels: {severity: page}
        annotations:
          summary: "The collector has met damage. Run `blobpool repair`."

      - alert: BlobpoolCollectorStalled
        expr: >
          time() - max by (job) (blobpool_gc_last_round_timestamp_seconds) > 7200
          unless max by (job) (blobpool_gc_paused) == 1
        labels: {severity: warning}
        annotations:
          summary: "No round for two hours. `blobpool status` shows who holds it back."

      - alert: BlobpoolCollectorBacklog
        expr: max by (job) (min_over_time(blobpool_gc_backlog_keys[1h])) > 1000000
        labels: {severity: warning}
        annotations:
          summary: "Deletes do not keep up. Check the collector's rate limit."

      # A series begins with its first error, which increase() cannot see.
      - alert: BlobpoolServerErrors
        expr: >
          increase(blobpool_http_request_duration_seconds_count{status="500"}[10m]) > 0
          or (blobpool_http_request_duration_seconds_count{status="500"}
              unless blobpool_http_request_duration_seconds_count{status="500"} offset 10m)
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} met corrupt data or a defect. See request_failed in its log."
