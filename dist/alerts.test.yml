# promtool test rules dist/alerts.test.yml
rule_files: [alerts.yml]
tests:
  - name: one gateway's word is enough for a fork
    interval: 1m
    input_series:
      - {series: 'sectionstore_forks{instance="a"}', values: 0 0 1}
      - {series: 'sectionstore_forks{instance="b"}', values: 0 0 0}
    alert_rule_test:
      - {eval_time: 1m, alertname: SectionstoreFork}
      - eval_time: 2m
        alertname: SectionstoreFork
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations:
              summary: A section has two certified histories. Stop publishing, and run `sectionstore audit`.

  - name: a lost quorum needs every gateway's word, and three minutes
    interval: 1m
    input_series:
      - {series: 'sectionstore_sections{instance="a", condition="no_quorum"}', values: 400x20}
      - {series: 'sectionstore_sections{instance="b", condition="no_quorum"}', values: 0x9 1x10}
    alert_rule_test:
      - {eval_time: 12m, alertname: SectionstoreQuorumLost}
      - eval_time: 13m
        alertname: SectionstoreQuorumLost
        exp_alerts:
          - exp_labels: {severity: critical}
            exp_annotations: {summary: "Sections without a quorum of elders, which take no writes: 1."}

  - name: repair that ends in time raises nothing
    interval: 1m
    input_series:
      - {series: sectionstore_short_copies, values: 90x9 0 7x20}
    alert_rule_test:
      - {eval_time: 20m, alertname: SectionstoreChunksShort}
      - eval_time: 26m
        alertname: SectionstoreChunksShort
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "Chunks have fewer than five copies. Copies missing: 7."}

  - name: failing reads are counted for each gateway
    interval: 1m
    input_series:
      - {series: 'sectionstore_requests_total{instance="a", route="/a/{*path}", status="200"}', values: 0+100x20}
      - {series: 'sectionstore_requests_total{instance="a", route="/a/{*path}", status="503"}', values: 0+5x20}
      - {series: 'sectionstore_requests_total{instance="b", route="/a/{*path}", status="200"}', values: 0+9000x20}
    alert_rule_test:
      - eval_time: 10m
        alertname: SectionstoreReadsFailing
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: a answers over 1% of reads with 503.}

  - name: a short crawl is no alert, and one that lasts is
    interval: 1m
    input_series:
      - {series: 'sectionstore_held_back_addresses{instance="a"}', values: 64x400}
    alert_rule_test:
      - {eval_time: 300m, alertname: SectionstoreHoldingBack}
      - eval_time: 380m
        alertname: SectionstoreHoldingBack
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: a has held heavy readers back for six hours. Its log names them.}

  - name: failing reads of a named collection count too
    interval: 1m
    input_series:
      - {series: 'sectionstore_requests_total{instance="a", route="/c/{*path}", status="503"}', values: 0+5x20}
    alert_rule_test:
      - eval_time: 10m
        alertname: SectionstoreReadsFailing
        exp_alerts:
          - exp_labels: {severity: warning, instance: a}
            exp_annotations: {summary: a answers over 1% of reads with 503.}

  - name: a section that fills up is reported before it refuses publishers
    interval: 1m
    input_series:
      - {series: sectionstore_tightest_section_percent, values: 79x19 85x40}
    alert_rule_test:
      - {eval_time: 40m, alertname: SectionstoreRoomLow}
      - eval_time: 60m
        alertname: SectionstoreRoomLow
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: "The tightest section is 85% full. At 100% it refuses publishers."}

  - name: the month's traffic and the reserve are reported before they are gone, and so is a gateway without a grant
    interval: 1m
    input_series:
      - {series: 'sectionstore_traffic_left_percent{instance="a"}', values: 30x59 29x90}
      - {series: 'sectionstore_traffic_left_percent{instance="b"}', values: 29x150}
      - {series: 'sectionstore_reserve_left_percent{instance="a"}', values: 50x59 40x90}
    alert_rule_test:
      - {eval_time: 59m, alertname: SectionstoreTrafficLow}
      - {eval_time: 59m, alertname: SectionstoreReserveLow}
      - eval_time: 2h
        alertname: SectionstoreTrafficLow
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations:
              summary: A typical node has 29% of its month's traffic left. At 25%, bulk reads and uploads stop.
      - eval_time: 2h
        alertname: SectionstoreReserveLow
        exp_alerts:
          - exp_labels: {severity: warning}
            exp_annotations: {summary: 40% of the reserve for people is left. A crawler may be passing for people.}
      - eval_time: 2h
        alertname: SectionstoreNoReserve
        exp_alerts:
          - exp_labels: {severity: warning, instance: b}
            exp_annotations: {summary: "b shows no live grant, so its people cannot draw on the reserve."}
