# Prometheus rules for one cluster, whose nodes' /metrics it scrapes.
groups:
  - name: varve
    rules:
      - alert: VarveNoLeader
        expr: absent(varve_role{value="leader"})
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: No write can commit.
          description: Check the store, and that some node may lead.
      - alert: VarveStoreStalled
        expr: varve_store{value="stalled"}
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: No write can reach the store, though deputies may keep reads going.
          description: Check the store.
      - alert: VarveStoreFull
        expr: varve_store{value="full"}
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Writes get FULL.
          description: Free the store, or give it room. See docs/operations.md.
      - alert: VarveStoreRefusesKey
        expr: increase(varve_store_key_refusals[1m]) > 0
        labels: {severity: critical}
        annotations:
          summary: The store refuses the node's key.
          description: Give it a new one, or the permission that its log names.
      - alert: VarveKeyNotRenewed
        expr: increase(varve_store_key_failures[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: The node cannot renew its key for the store.
          description: Mend the source that its log names, before the key expires.
      - alert: VarveStoreRefusesWrites
        expr: varve_store_refuses{value!=""}
        for: 15s
        labels: {severity: critical}
        annotations:
          summary: >-
            The node's writes to those folders keep failing, so large values or checkpoints fail.
            For reached/, a lost end of the log could go unseen.
          description: >-
            Check the key's policy, the folders' permissions, and a proxy's limit on size.
      - alert: VarveStoreUnreachable
        expr: varve_store{value="unreachable"}
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: >-
            This follower cannot read the store, though the leader writes to it. Its uncached
            reads can fail.
          description: Check its network and its key.
      - alert: VarveLagging
        expr: varve_leader_lag_ms > 5000
        for: 15s
        labels: {severity: warning}
        annotations:
          summary: The node refuses LATEST, and RECENT too if varve_lag_ms is as high.
          description: On one node, check its network. On all, check the store.
      - alert: VarveLeadKeepsMoving
        expr: changes(varve_epoch[10m]) > 2
        labels: {severity: warning}
        annotations:
          summary: Leaders keep losing their lease.
          description: Find out why the store or the leader stalls, or lengthen the lease.
      - alert: VarveCheckpointsStuck
        expr: time() - varve_checkpoint_ts / 1e6 > 90
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: >-
            Checkpoints or pickups are stuck, and ingest is growing. The limit is three of the
            default checkpoint intervals.
          description: Read the log of that node, and the leader's.
      - alert: VarveCheckpointsFail
        expr: increase(varve_checkpoint_failures[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: The leader cannot write tables.
          description: Check the store's space and permissions.
      - alert: VarveIngestNearlyFull
        expr: varve_ingest_bytes > 650e6
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: Writes outrun checkpoints. They are being slowed, and will be held at 896 MiB.
          description: Slow the writers, or give the leader more cores or store bandwidth.
      - alert: VarveWritesShed
        expr: increase(varve_shed_writes[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: Clients offer more writes than the cluster can commit.
          description: Slow the writers. Check the leader's link, CPU and store.
      - alert: VarveOldPin
        expr: varve_pins > 0 and time() - varve_oldest_pin_ts / 1e6 > 3600
        labels: {severity: warning}
        annotations:
          summary: A pin holds the horizon, and the store is growing.
          description: Find it with PINS. UNPIN it if it was forgotten.
      - alert: VarveCacheDiskStalls
        expr: increase(varve_cache_disk_stalls[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: The cache's disk is slow or hung, and the node does without it.
          description: Check the disk.
      - alert: VarvePeersFail
        expr: increase(varve_relays_left[5m]) > 0 or increase(varve_cache_peer_failures[5m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: >-
            The node keeps giving up on a slow or unreachable peer, and goes to the leader or the
            store instead.
          description: Check the peers' load, and port 8400 between followers.
      - alert: VarvePeerLinksDamaged
        expr: increase(varve_peer_links_damaged[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: Something alters the bytes between nodes. None of them was acted on.
          description: Check the network cards, switches and proxies.
      - alert: VarvePushesWithheld
        expr: increase(varve_pushes_withheld[5m]) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: >-
            A follower's link is too narrow or lossy for the log, so it reads the store, and its
            fresh reads and writes take longer.
          description: Check the link of the follower whose varve_store_gets rose with it.
      - alert: VarveConnectionsRefused
        expr: increase(varve_refused_connections[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: Clients are over max-connections.
          description: Raise it, or add nodes.
      - alert: VarveConnectionsEvicted
        expr: increase(varve_evicted_connections[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: Clients hoard memory, stall, are cut off or do not log in.
          description: The log names their addresses.
