# For `promtool test rules`. In each case one site is well and another is not, and no alert may
# fire but those listed.
rule_files:
  - ../../../../../../deploy/alerts.yml
evaluation_interval: 10s

tests:
  - name: one partition lags
    interval: 10s
    input_series:
      # In front of a quiet PostgreSQL, watermarks rise by a few bytes a second.
      - { series: 'tidemark_partition_watermark{site="ap", partition="0"}', values: 0+20000x12 }
      - { series: 'tidemark_partition_watermark{site="ap", partition="7"}', values: 0+0x12 }
      - { series: 'tidemark_partition_lag_seconds{site="ap", partition="0"}', values: 0.01+0x12 }
      - { series: 'tidemark_partition_lag_seconds{site="ap", partition="7"}', values: 0+10x12 }
      - { series: 'tidemark_watermark{site="ap"}', values: 0+0x12 }
      - { series: 'tidemark_watermark_lag_seconds{site="ap"}', values: 0+10x12 }
      - { series: 'tidemark_partition_lag_seconds{site="eu", partition="7"}', values: 0.01+0x12 }
    promql_expr_test:
      - expr: count by (alertname, site, partition) (ALERTS)
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="TidemarkPartitionLagging", site="ap", partition="7"}', value: 1 }

  - name: a bulk write leaves a backlog
    interval: 10s
    input_series:
      - { series: 'tidemark_partition_watermark{site="ap", partition="0"}', values: 0+9000000x12 }
      - { series: 'tidemark_watermark{site="ap"}', values: 0+9000000x12 }
      - { series: 'tidemark_watermark_lag_seconds{site="ap"}', values: 0+1x12 }
      - { series: 'tidemark_partition_lag_seconds{site="ap", partition="0"}', values: 0+1x12 }
      - { series: 'tidemark_partition_lag_seconds{site="eu", partition="0"}', values: 0.01+0x12 }
      - { series: 'tidemark_partition_watermark{site="eu", partition="0"}', values: 0+10000000x12 }
      - { series: 'tidemark_watermark{site="eu"}', values: 0+10000000x12 }
      - { series: 'tidemark_watermark_lag_seconds{site="eu"}', values: 0.01+0x12 }
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS)
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="TidemarkLogBacklog", site="ap"}', value: 1 }

  - name: an audit finds a wrong answer
    interval: 10s
    input_series:
      - { series: 'tidemark_audits_total{site="ap", outcome="different"}', values: 0+0x5 1+0x6 }
      - { series: 'tidemark_audits_total{site="eu", outcome="different"}', values: 0+0x12 }
      - { series: 'tidemark_audits_total{site="eu", outcome="same"}', values: 0+5x12 }
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS)
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="TidemarkAuditDiffered", site="ap"}', value: 1 }

  - name: a table outruns a link, and home tries its rows again
    interval: 10s
    input_series:
      - { series: 'tidemark_log_summarized_tables{site="ap"}', values: 1+0x20 0 1+0x20 }
      - { series: 'tidemark_log_summarized_tables{site="eu"}', values: 0+0x20 1 0+0x20 }
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - { labels: '{alertname="TidemarkLinkTooSmall", site="ap"}', value: 1 }

  - name: nodes run short of cores and of memory for clients
    interval: 10s
    input_series:
      - { series: 'tidemark_db_reads_shed_total{instance="db-1"}', values: 0+500x18 }
      - { series: 'tidemark_db_reads_shed_total{instance="db-2"}', values: 9+0x18 }
      - { series: 'tidemark_client_evictions_total{instance="ap-1"}', values: 0+0x9 3+0x8 }
      - { series: 'tidemark_client_evictions_total{instance="eu-1"}', values: 3+0x18 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS)
        eval_time: 3m
        exp_samples:
          - { labels: '{alertname="TidemarkQueriesShed", instance="db-1"}', value: 1 }
          - { labels: '{alertname="TidemarkClientsEvicted", instance="ap-1"}', value: 1 }

  - name: refills flood home
    interval: 10s
    input_series:
      - { series: 'tidemark_reads_total{site="ap", source="node"}', values: 0+10000x42 }
      - { series: 'tidemark_reads_total{site="ap", source="home"}', values: 0+10000x42 }
      - { series: 'tidemark_reads_total{site="eu", source="node"}', values: 0+10000x42 }
      - { series: 'tidemark_reads_total{site="eu", source="home"}', values: 0+10x42 }
      - { series: 'tidemark_home_shed_total{site="ap"}', values: 0+500x42 }
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples:
          - { labels: '{alertname="TidemarkReadsGoingHome", site="ap"}', value: 1 }
          - { labels: '{alertname="TidemarkHomeOverloaded", site="ap"}', value: 1 }

  - name: one site passes its reads through, and another has kept their answers
    interval: 10s
    input_series:
      - { series: 'tidemark_reads_total{site="ap", source="node"}', values: 0+10000x42 }
      - { series: 'tidemark_passed_through_total{site="ap", kind="read"}', values: 0+5000x42 }
      - { series: 'tidemark_kept_answer_reads_total{site="eu"}', values: 0+90000x42 }
      - { series: 'tidemark_passed_through_total{site="eu", kind="read"}', values: 0+5000x42 }
      - { series: 'tidemark_passed_through_total{site="eu", kind="other"}', values: 0+90000x42 }
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 7m
        exp_samples:
          - { labels: '{alertname="TidemarkReadsGoingHome", site="ap"}', value: 1 }

  - name: a site keeps to its budget by refusing reads itself
    interval: 10s
    input_series:
      - { series: 'tidemark_home_rationed_total{site="ap"}', values: 0+80000x18 }
      - { series: 'tidemark_home_shed_total{site="ap"}', values: 0+0x18 }
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - { labels: '{alertname="TidemarkHomeOverloaded", site="ap"}', value: 1 }

  - name: a site is cut off and a node is down
    interval: 10s
    input_series:
      - { series: 'tidemark_reads_refused_total{site="ap"}', values: 0+100x18 }
      - { series: 'tidemark_reads_refused_total{site="eu"}', values: 5+0x18 }
      - { series: 'up{job="tidemark", site="eu"}', values: 0+0x18 }
      - { series: 'up{job="tidemark", site="ap"}', values: 1+0x18 }
      - { series: 'tidemark_db_leader{instance="db-1"}', values: 1+0x18 }
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - { labels: '{alertname="TidemarkReadsRefused", site="ap"}', value: 1 }
          - { labels: '{alertname="TidemarkNodeDown", site="eu"}', value: 1 }

  - name: a site stays missing through an election, and a node of another restarts
    interval: 10s
    input_series:
      - { series: 'tidemark_nodes_missing{site="ap", instance="db-1"}', values: 2+0x6 0+0x11 }
      - { series: 'tidemark_nodes_missing{site="ap", instance="db-2"}', values: 0+0x7 2+0x10 }
      - { series: 'tidemark_nodes_missing{site="eu", instance="db-2"}', values: 0+0x9 1 1 0+0x6 }
      - { series: 'tidemark_db_leader{instance="db-1"}', values: 1+0x6 0+0x11 }
      - { series: 'tidemark_db_leader{instance="db-2"}', values: 0+0x7 1+0x10 }
    promql_expr_test:
      - expr: count by (alertname, site) (max_over_time(ALERTS{alertstate="firing"}[3m]))
        eval_time: 3m
        exp_samples:
          - { labels: '{alertname="TidemarkNodesMissing", site="ap"}', value: 1 }

  - name: no replica leads, and one is out of disk
    interval: 10s
    input_series:
      - { series: 'tidemark_db_leader{instance="db-1"}', values: 0+0x12 }
      - { series: 'tidemark_db_disk_free_bytes{instance="db-1"}', values: 1000000+0x12 }
      - { series: 'tidemark_db_disk_free_bytes{instance="db-2"}', values: 9000000000+0x12 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="TidemarkNoLeader"}', value: 1 }
          - { labels: '{alertname="TidemarkDatabaseDiskLow", instance="db-1"}', value: 1 }

  - name: every home node is dead
    interval: 10s
    input_series:
      - { series: 'up{job="tidemark", instance="db-1"}', values: 0+0x12 }
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 1m
        exp_samples:
          - { labels: '{alertname="TidemarkNoLeader"}', value: 1 }

  - name: a cache's disk fails, one stays cold, one warms, and one plans no rows
    interval: 1m
    input_series:
      - { series: 'tidemark_disk_failures_total{instance="ap-1"}', values: 0+0x29 1+0x5 }
      - { series: 'tidemark_disk_failures_total{instance="eu-1"}', values: 0 1+0x34 }
      - { series: 'tidemark_warmth{instance="ap-2"}', values: 0.4+0x35 }
      - { series: 'tidemark_planned_indexes{instance="ap-2"}', values: 3+0x35 }
      - { series: 'tidemark_warmth{instance="eu-1"}', values: 0+0.1x10 1+0x24 }
      - { series: 'tidemark_planned_indexes{instance="eu-1"}', values: 3+0x35 }
      - { series: 'tidemark_warmth{instance="eu-2"}', values: 0+0x35 }
      - { series: 'tidemark_planned_indexes{instance="eu-2"}', values: 0+0x35 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS)
        eval_time: 35m
        exp_samples:
          - { labels: '{alertname="TidemarkCacheDiskFailed", instance="ap-1"}', value: 1 }
          - { labels: '{alertname="TidemarkCacheCold", instance="ap-2"}', value: 1 }

  - name: home stops following PostgreSQL, whose slot grows
    interval: 10s
    input_series:
      - { series: 'tidemark_postgres_lag_seconds{instance="db-1"}', values: 0+0x12 0+10x24 }
      - { series: 'tidemark_postgres_slot_lag_bytes{instance="db-1"}', values: 0+0x12 0+300000000x24 }
      - { series: 'tidemark_postgres_slot_retained_bytes{instance="db-1"}', values: 9+0x12 0+300000000x24 }
      - { series: 'tidemark_postgres_slot_limit_bytes{instance="db-1"}', values: 8000000000+0x37 }
      - { series: 'tidemark_postgres_slot_retained_bytes{instance="db-2"}', values: 0+0x37 }
      - { series: 'tidemark_postgres_slot_limit_bytes{instance="db-2"}', values: 0+0x37 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 2m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - { labels: '{alertname="TidemarkMirrorBehind"}', value: 1 }
          - { labels: '{alertname="TidemarkSlotLagging"}', value: 1 }
          - { labels: '{alertname="TidemarkSlotRetainsWal"}', value: 1 }

  - name: a slot grows towards its limit
    interval: 1m
    input_series:
      - { series: tidemark_postgres_slot_retained_bytes, values: 0+1000000000x12 }
      - { series: tidemark_postgres_slot_limit_bytes, values: 16000000000+0x12 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 8m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - { labels: '{alertname="TidemarkSlotRetainsWal"}', value: 1 }

  - name: a copy drags on, and a table comes to be passed through
    interval: 1m
    input_series:
      - { series: 'tidemark_postgres_tables{state="copying"}', values: 0+0x19 1+0x70 }
      - { series: 'tidemark_postgres_tables{state="passed_through"}', values: 2+0x79 3+0x10 }
    promql_expr_test:
      - { expr: 'ALERTS{alertstate="firing"}', eval_time: 75m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 90m
        exp_samples:
          - { labels: '{alertname="TidemarkCopySlow"}', value: 1 }
          - { labels: '{alertname="TidemarkMoreTablesPassedThrough"}', value: 1 }

  - name: the mirror is found to differ
    interval: 1m
    input_series:
      - { series: tidemark_postgres_wrong_rows_total, values: 0+0x69 3+0x80 }
    promql_expr_test:
      - { expr: ALERTS, eval_time: 65m, exp_samples: [] }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 72m
        exp_samples:
          - { labels: '{alertname="TidemarkMirrorWasWrong"}', value: 1 }
      - { expr: ALERTS, eval_time: 140m, exp_samples: [] }

  - name: a certificate has a week left, and another cannot be used
    interval: 1m
    input_series:
      - { series: 'tidemark_certificate_expiry_timestamp_seconds{site="ap"}', values: 604800+0x6 }
      - { series: 'tidemark_certificate_expiry_timestamp_seconds{site="eu"}', values: 9000000+0x6 }
      - { series: 'tidemark_certificates_unusable{site="ap"}', values: 0+0x6 }
      - { series: 'tidemark_certificates_unusable{site="eu"}', values: 1+0x6 }
    promql_expr_test:
      - expr: count by (alertname, site) (ALERTS{alertstate="firing"})
        eval_time: 6m
        exp_samples:
          - { labels: '{alertname="TidemarkCertificateExpiring", site="ap"}', value: 1 }
          - { labels: '{alertname="TidemarkCertificateUnusable", site="eu"}', value: 1 }

  - name: saves to one table keep failing, and another site has a rare conflict
    interval: 1m
    input_series:
      - { series: 'tidemark_stale_overwrites_total{site="ap", table="public.cart"}', values: 0+30x12 }
      - { series: 'tidemark_stale_overwrites_total{site="ap"}', values: 0+0x12 }
      - { series: 'tidemark_stale_overwrites_total{site="eu", table="public.cart"}', values: 0+1x12 }
    promql_expr_test:
      - expr: count by (alertname, site, table) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - { labels: '{alertname="TidemarkSavesRefused", site="ap", table="public.cart"}', value: 1 }
