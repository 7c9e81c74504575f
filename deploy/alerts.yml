# Prometheus alert rules for nodes scraped under the job name "parallax".
groups:
  - name: parallax-walk
    rules:
      - alert: ParallaxNodeDown
        expr: up{job="parallax"} == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The node is not answering. Check `systemctl status parallax-node`."
      - alert: ParallaxWalkPaused
        expr: parallax_walk_paused == 1
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: "The walk is paused. `parallax status` names the cause and the sites it needs."
      - alert: ParallaxTwoHistories
        expr: parallax_fork_detected == 1 or parallax_manifest_conflict == 1
        labels: {severity: critical}
        annotations:
          summary: "This site has seen two histories and has stopped. See `parallax status`."
      - alert: ParallaxNoCommit
        # Keep the threshold above publish_interval_s and visit_deadline_s.
        expr: parallax_commit_age_seconds > 900 and parallax_walk_paused == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "This site has learned of no committed record for 15 minutes."
      - alert: ParallaxNothingPublished
        expr: changes(parallax_published_step[1h]) == 0 and changes(parallax_step[1h]) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The walk trains, but no version was published in the last hour."
      - alert: ParallaxFrequentRegenerations
        expr: delta(parallax_epoch[1h]) > 10
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The token was regenerated more than 10 times in an hour."
      - alert: ParallaxSitesUnreachable
        expr: parallax_reachable_sites / parallax_member_sites < 0.8
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "This site reaches fewer than 80% of the members."
      - alert: ParallaxFewNeighbors
        expr: parallax_live_neighbors < 2
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "Fewer than two links are up. Run `parallax doctor`."
      - alert: ParallaxNotCaughtUp
        expr: parallax_caught_up == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "The node has not caught up, so it neither votes nor serves."
      - alert: ParallaxStorageFailed
        expr: parallax_storage_failed == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Writes to the state directory fail or take seconds. Check the disk."
      - alert: ParallaxTrainerNotReady
        expr: parallax_trainer_ready == 0 and parallax_training_declined == 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "This site cannot train. `parallax status` shows the trainer's error."
      - alert: ParallaxPrivacyBudgetLow
        # Reports are paced to approach the held-out limit without reaching it, so that share
        # alerts for one day when it passes 90%, and again if it reaches 100%.
        expr: >-
          (parallax_privacy_spent_share > 0.9 unless parallax_privacy_waiting_units >= 100)
          or parallax_privacy_held_out_spent_share >= 1
          or (parallax_privacy_held_out_spent_share > 0.9
          unless max_over_time(parallax_privacy_held_out_spent_share[7d] offset 1d) > 0.9)
        labels: {severity: warning}
        annotations:
          summary: "{{ $value | humanizePercentage }} of a privacy budget of this site is spent."
      - alert: ParallaxPrivacySpendingUnknown
        expr: parallax_privacy_spending_unknown == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The budget file is unreadable or out of date. See `parallax status`."
      - alert: ParallaxCertificateExpiring
        expr: parallax_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The site certificate expires within 30 days. Ask the authority to renew it."
      - alert: ParallaxVersionsHeld
        expr: parallax_consecutive_held_versions > 1
        labels: {severity: warning}
        annotations:
          summary: "Versions fail their evaluation and are not served. See `parallax status`."
      - alert: ParallaxEvidenceMissing
        expr: parallax_evidence_missing == 1
        for: 6h
        labels: {severity: warning}
        annotations:
          summary: "Nothing vouches for new versions. `parallax status` says what is missing."
      - alert: ParallaxFaultySite
        expr: parallax_faulty_sites > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "A member's machine computes wrongly. `parallax status` names it."
      - alert: ParallaxApiErrors
        expr: >
          sum by (instance) (rate(parallax_api_requests_total{status=~"5.."}[10m]))
          / sum by (instance) (rate(parallax_api_requests_total[10m])) > 0.05
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "More than 5% of API requests fail or are refused."
