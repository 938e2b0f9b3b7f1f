# Alerts for Quorate's nodes. docs/monitoring.md says what to do about each state.
# The rules hold at any scrape interval up to 60 s, so no window is under three minutes.
groups:
  - name: quorate
    rules:
      - alert: QuorateDown
        expr: up{job="quorate"} == 0
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }}: It does not answer. Restart it."

      # The next three are the findings of `quorate status --metrics`, about the whole election.
      - alert: QuorateElectionInTrouble
        expr: quorate_election_problems > 0
        for: 10s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }}: Members cannot vote, will not be served in time, or the count is held up. Run quorate status."

      - alert: QuorateNoMarginLeft
        expr: quorate_election_last_margin == 1
        for: 20s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }}: One more failure stops the election. quorate status says whom to ring."

      - alert: QuorateBrowsersRefuse
        expr: quorate_election_refused_addresses > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }}: Browsers refuse {{ $value }} of the nodes' addresses. quorate status says why."

      - alert: QuorateUnheard
        expr: quorate_fault{kind="unheard"} == 1
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }}: The other authorities find it silent. Check its firewall and its proxy."

      - alert: QuorateNotReady
        expr: quorate_state{state=~"starting|joining|cut_off"} == 1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }}: It is {{ $labels.state }}. Its /health says why."

      - alert: QuorateNeedsRepair
        expr: quorate_state{state=~"bad_certificate|damaged|wrong_election|halted"} == 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }}: It is {{ $labels.state }}. Its /health says why."

      - alert: QuorateDiskNearlyFull
        expr: quorate_fault{kind="disk_nearly_full"} == 1
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }}: Its disk has less room than the election may need, and it stops if that is full. Its /health says how much."

      - alert: QuorateDiskSlow
        expr: quorate_fault{kind="disk_slow"} == 1
        for: 2m
        labels: { severity: warn }
        annotations:
          summary: "{{ $labels.instance }}: Its disk is slow. Its /health says more."

      - alert: QuorateVoteInTrouble
        expr: quorate_fault{kind="vote_in_trouble"} == 1
        for: 2m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }}: One of its votes has trouble. Run quorate host status."

      # The last two samples, however far apart. A window with one sample would show no change.
      - alert: QuorateBoardStalled
        expr: quorate_receipts_awaited > 0 and idelta(quorate_log_size[5m]) == 0
        for: 50s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }}: Ballots wait, and the log does not grow. Run quorate status."

      - alert: QuorateCloseOverdue
        expr: quorate_close_overdue_seconds > 0
        for: 1m
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }}: The grace period is over, and it has seen no close. Run quorate status."

      - alert: QuorateReceiptsSlow
        expr: histogram_quantile(0.99, rate(quorate_receipt_wait_seconds_bucket[3m])) > 1
        for: 3m
        labels: { severity: warn }
        annotations:
          summary: "{{ $labels.instance }}: One receipt in a hundred takes over a second. Look for slow peers or disks."

      - alert: QuorateBatchesMissing
        expr: quorate_batches_missing > 0
        for: 10m
        labels: { severity: warn }
        annotations:
          summary: "{{ $labels.instance }}: It lacks ballots that no peer sends."

      - alert: QuorateInvalidBallots
        expr: rate(quorate_entries_invalid_total[3m]) > 10
        for: 2m
        labels: { severity: warn }
        annotations:
          summary: "{{ $labels.instance }}: It is getting a flood of bad ballots."

      - alert: QuorateCounterBehind
        expr: quorate_tally_lag > 50000
        for: 10m
        labels: { severity: warn }
        annotations:
          summary: "{{ $labels.instance }}: Its counter is behind, which will delay the result. Add a shard."

      - alert: QuorateAuthoritiesSilent
        expr: quorate_booth_silent > 0
        for: 2m
        labels: { severity: warn }
        annotations:
          summary: "{{ $labels.instance }}: It finds {{ $value }} other authorities silent. Run quorate status."

      - alert: QuorateCertificateExpires
        expr: quorate_certificate_expiry_seconds - time() < 7 * 86400
        for: 5m
        labels: { severity: warn }
        annotations:
          summary: "{{ $labels.instance }}: Its certificate expires within a week. Replace the files."

      - alert: QuorateConnectionsNearLimit
        expr: quorate_connections_open / quorate_connections_limit > 0.8
        for: 1m
        labels: { severity: warn }
        annotations:
          summary: "{{ $labels.instance }}: It is short of sockets. Raise its limit on open files, or add a process."

      - alert: QuorateSheddingConnections
        expr: rate(quorate_connections_shed_total[3m]) > 1
        for: 1m
        labels: { severity: warn }
        annotations:
          summary: "{{ $labels.instance }}: It closes callers before their handshakes. If quorate_door_untrusted is high, filter the flood. Otherwise add a process."

      # A newcomer's wait, at home and in the line, as quorate status reckons it. A line that stands still
      # quotes NaN, and its wait is endless. Admissions cannot show that, since a few are let in to try the board.
      - record: instance:line_wait:seconds
        expr: quorate_line_quoted_wait_seconds >= 0 or (quorate_line_longest_wait_seconds >= 5) * Inf

      - alert: QuorateLongLine
        expr: instance:line_wait:seconds > 30 or quorate_line_longest_wait_seconds > 30
        for: 1m
        labels: { severity: warn }
        annotations:
          summary: "{{ $labels.instance }}: Members have waited over 30 s. quorate status says what is short."

      - alert: QuorateLineNotMoving
        expr: instance:line_wait:seconds == Inf
        for: 30s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }}: Members wait, and none is let in. quorate status says what is short."

      - alert: QuorateLineOutlastsDeadline
        expr: instance:line_wait:seconds > 0 and instance:line_wait:seconds > quorate_deadline_seconds - time()
        for: 10s
        labels: { severity: page }
        annotations:
          summary: "{{ $labels.instance }}: The line will outlast the deadline. If quorate status agrees, arrange a later close now."
