# Prometheus alert rules for a Sectionstore network, from its gateways' /metrics.
# Scrape the gateways as the job "sectionstore". docs/staff.md says what to do about each alert.
#
# A gateway that is itself cut off finds every node silent. So the network's troubles are judged by
# the gateway that sees the least of them. A gateway leaves out a figure that it does not know.
groups:
  - name: sectionstore
    rules:
      - alert: SectionstoreFork
        expr: max(sectionstore_forks) > 0
        labels: {severity: critical}
        annotations:
          summary: A section has two certified histories. Stop publishing, and run `sectionstore audit`.

      - alert: SectionstoreQuorumLost
        expr: min(sectionstore_sections{condition="no_quorum"}) > 0
        for: 3m
        labels: {severity: critical}
        annotations:
          summary: "Sections without a quorum of elders, which take no writes: {{ $value }}."

      # A large network's members are asked only every few minutes, which is why this waits longer
      # than the three minutes that repair is promised to take.
      - alert: SectionstoreChunksShort
        expr: min(sectionstore_short_copies) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Chunks have fewer than five copies. Copies missing: {{ $value }}."

      - alert: SectionstoreRoomLow
        expr: min(sectionstore_tightest_section_percent) >= 80
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The tightest section is {{ $value }}% full. At 100% it refuses publishers."

      # With a quarter left, the nodes serve only people, from the reserve.
      - alert: SectionstoreTrafficLow
        expr: max(sectionstore_traffic_left_percent) < 30
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "A typical node has {{ $value }}% of its month's traffic left. At 25%, bulk reads and uploads stop."

      - alert: SectionstoreReserveLow
        expr: max(sectionstore_reserve_left_percent) < 50
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }}% of the reserve for people is left. A crawler may be passing for people."

      - alert: SectionstoreNoReserve
        expr: sectionstore_traffic_left_percent unless sectionstore_reserve_left_percent
        for: 2h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} shows no live grant, so its people cannot draw on the reserve."

      - alert: SectionstoreSectionsUnreached
        expr: min(sectionstore_sections{condition="unknown"}) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Sections that no gateway has news of: {{ $value }}."

      - alert: SectionstoreReadsFailing
        expr: |
          sum by (instance) (rate(sectionstore_requests_total{route=~"/[ac]/.*", status="503"}[5m]))
            / sum by (instance) (rate(sectionstore_requests_total{route=~"/[ac]/.*"}[5m])) > 0.01
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} answers over 1% of reads with 503."

      - alert: SectionstoreHoldingBack
        expr: sectionstore_held_back_addresses > 0
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has held heavy readers back for six hours. Its log names them."

      - alert: SectionstoreDenyListFaulty
        expr: sectionstore_deny_list_mistakes > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot use the file of its deny list. Its log says why."

      - alert: SectionstoreGatewayTooOld
        expr: sectionstore_too_old > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} must be upgraded. Its log says why."

      - alert: SectionstoreGatewayDown
        expr: up{job="sectionstore"} == 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
