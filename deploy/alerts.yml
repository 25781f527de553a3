# Prometheus alert rules for Tidemark. They expect the job `tidemark`, and a `site` label on each
# target, as docs/reference/metrics.md shows.
groups:
  - name: tidemark
    rules:
      - alert: TidemarkPartitionLagging
        expr: |
          max by (site, partition) (
            tidemark_partition_lag_seconds
            - ignoring (partition) group_left min without (partition) (tidemark_partition_lag_seconds)
          ) > 2
        for: 30s
        labels:
          severity: warning
        annotations:
          summary: Partition {{ $labels.partition }} is over 2 s behind the others at {{ $labels.site }}.
          description: No path brings its rows, so reads of the rows that it changes go home.

      - alert: TidemarkLogBacklog
        expr: max by (site) (min without (partition) (tidemark_partition_lag_seconds)) > 1
        for: 30s
        labels:
          severity: warning
        annotations:
          summary: All of the log is over 1 s behind at {{ $labels.site }}.
          description: Bulk writes are outrunning the site's link or its nodes, or the site is cut off.

      - alert: TidemarkLinkTooSmall
        # Home tries whole rows again now and then, so the gauge has brief gaps.
        expr: max by (site) (max_over_time(tidemark_log_summarized_tables[1m])) > 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: The link to {{ $labels.site }} cannot carry the log.
          description: Reads of the most written tables go home. The leader's log names those tables.

      - alert: TidemarkReadsGoingHome
        expr: |
          sum by (site) (
            rate(tidemark_reads_total{source="home"}[1m])
            or rate(tidemark_passed_through_total{kind="read"}[1m])
          ) > 0.2 * (
            sum by (site) (
              rate(tidemark_reads_total[1m])
              or rate(tidemark_passed_through_total{kind="read"}[1m])
              or rate(tidemark_kept_answer_reads_total[1m])
            ) > 100
          )
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: Over a fifth of the reads at {{ $labels.site }} wait for home or PostgreSQL.
          description: The status page says why each statement is not local.

      - alert: TidemarkHomeOverloaded
        expr: >
          sum by (site) (rate(tidemark_home_rationed_total[1m])) > 1
          or sum by (site) (rate(tidemark_home_shed_total[1m])) > 1
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: Home is turning away reads from {{ $labels.site }}.
          description: The site wants more reads than home can take or --site-reads allows, as a storm of refills would.

      - alert: TidemarkQueriesShed
        expr: rate(tidemark_db_reads_shed_total[1m]) > 1
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: "{{ $labels.instance }} has too few cores for its queries."
          description: It refuses the costliest ones, which would have waited too long.

      - alert: TidemarkClientsEvicted
        expr: increase(tidemark_client_evictions_total[5m]) > 0
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} is closing connections that hold too much memory."
          description: Its log names each of them. They send or leave unread more than its memory allows.

      - alert: TidemarkReadsRefused
        expr: sum by (site) (rate(tidemark_reads_refused_total[1m])) > 1
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: Reads are refused at {{ $labels.site }}.
          description: The site cannot reach home, is over its budget there, or is out of CPU.

      - alert: TidemarkSavesRefused
        expr: sum by (site, table) (rate(tidemark_stale_overwrites_total[5m])) > 0.1
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: Writes to {{ or $labels.table "some tables" }} keep getting 40001 at {{ $labels.site }}.
          description: They change rows that the site read stale. `refused_saves` in `tidemark.queries` names the statements.

      - alert: TidemarkNodeDown
        expr: up{job="tidemark"} == 0
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} does not answer."

      - alert: TidemarkNodesMissing
        # Only the leader counts them, so the gauge has a gap during an election.
        expr: max by (site) (max_over_time(tidemark_nodes_missing[30s])) > 0
        for: 2m
        labels:
          severity: warning
        annotations:
          summary: "{{ $value }} of the nodes at {{ $labels.site }} do not report to home."
          description: They are down or cut off. Remove one that is gone for good with `tidemark status --forget`.

      - alert: TidemarkNoLeader
        # A dead node publishes nothing, so with all of them dead there is no series to be 0.
        expr: >-
          max(tidemark_db_leader) == 0
          or (absent(tidemark_db_leader) and count(up{job="tidemark"} == 0))
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: No home node leads.
          description: No site answers reads by itself. Each home node's /readyz says what it waits for.

      - alert: TidemarkDatabaseDiskLow
        expr: tidemark_db_disk_free_bytes < 2 ^ 30
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} has under 1 GB of disk left."

      - alert: TidemarkCacheDiskFailed
        # A cache tries a failed disk again within ten minutes.
        expr: increase(tidemark_disk_failures_total[15m]) > 0
        labels:
          severity: warning
        annotations:
          summary: The disk of {{ $labels.instance }} has failed.
          description: The cache has emptied it, and serves from memory. Its log has the cause.

      - alert: TidemarkCacheCold
        expr: tidemark_warmth < 0.9 and tidemark_planned_indexes > 0
        for: 30m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} has only {{ $value | humanizePercentage }} of its rows."
          description: It has been cold for half an hour. Look at its link and its disk.

      - alert: TidemarkMirrorBehind
        expr: max(tidemark_postgres_lag_seconds) > 1
        for: 30s
        labels:
          severity: critical
        annotations:
          summary: Home is {{ $value | humanizeDuration }} behind PostgreSQL.
          description: From about 1.6 s, far sites pass every read through. `tidemark status` gives the cause.

      - alert: TidemarkSlotLagging
        expr: max(tidemark_postgres_slot_lag_bytes) > 2 ^ 30
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: The replication slot is {{ $value | humanize1024 }}B of WAL behind.
          description: PostgreSQL writes faster than home follows.

      - alert: TidemarkSlotRetainsWal
        expr: max(tidemark_postgres_slot_retained_bytes > (tidemark_postgres_slot_limit_bytes > 0) / 2)
        for: 1m
        labels:
          severity: warning
        annotations:
          summary: The replication slot retains {{ $value | humanize1024 }}B of WAL.
          description: At its limit every table is read again.

      - alert: TidemarkMirrorWasWrong
        # The second half is for rows that were found before the first scrape.
        expr: |
          increase(tidemark_postgres_wrong_rows_total[1h]) > 0
          or (tidemark_postgres_wrong_rows_total > 0 unless tidemark_postgres_wrong_rows_total offset 1h)
        labels:
          severity: critical
        annotations:
          summary: The mirror differed from PostgreSQL, and sites may have given wrong answers.
          description: It is being repaired. The leader's log names the table.

      - alert: TidemarkAuditDiffered
        expr: max by (site) (tidemark_audits_total{outcome="different"}) > 0
        labels:
          severity: critical
        annotations:
          summary: A cache at {{ $labels.site }} gave an answer that PostgreSQL did not.
          description: It passes that query through until it restarts. Its log names the query.

      - alert: TidemarkCopySlow
        expr: max(tidemark_postgres_tables{state="copying"}) > 0
        for: 1h
        labels:
          severity: warning
        annotations:
          summary: The copy of tables from PostgreSQL has lasted an hour.
          description: Their reads go to PostgreSQL. `tidemark status` shows how far each has got.

      - alert: TidemarkMoreTablesPassedThrough
        expr: |
          max(tidemark_postgres_tables{state="passed_through"})
            > max(max_over_time(tidemark_postgres_tables{state="passed_through"}[10m] offset 1h))
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: More tables are passed through than an hour ago.
          description: Their reads all go to PostgreSQL. `tidemark status` says why.

      - alert: TidemarkCertificateExpiring
        expr: tidemark_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.file }} on {{ $labels.instance }} expires within 30 days."
          description: Replace it, as with `tidemark init --renew`. The node needs no restart.

      - alert: TidemarkCertificateUnusable
        expr: tidemark_certificates_unusable > 0
        for: 5m
        labels:
          severity: warning
        annotations:
          summary: "{{ $labels.instance }} cannot use a certificate in its folder."
          description: It keeps the last good one, but would not start again. Its log says why.
