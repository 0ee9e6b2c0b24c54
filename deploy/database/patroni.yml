# What is the same for every member. `member` adds names, addresses, paths and passwords.
scope: farm
log:
  level: WARNING
bootstrap:
  dcs:
    # The shortest that Patroni allows. A dead primary is replaced in about `ttl` seconds.
    ttl: 20
    loop_wait: 2
    retry_timeout: 8
    # A commit waits for both standbys while both are there, and never for fewer than one.
    synchronous_mode: true
    synchronous_mode_strict: true
    synchronous_node_count: 2
    # Only synchronous standbys are ever promoted, and they lack nothing that was acknowledged.
    maximum_lag_on_failover: 1099511627776
    postgresql:
      # A copy that has diverged is replaced whole, by `member`.
      # Rewinding would copy less, by an amount that was not measured. With it, standbys were stuck
      # on an old log for all of a 240 s trial. Turn it on only if `member` no longer replaces
      # copies. See journal/database-failover.md.
      use_pg_rewind: false
      use_slots: true
      parameters:
        max_connections: 300
        shared_buffers: 256MB
        synchronous_commit: "on"
        wal_keep_size: 128MB
        # An absent standby must not fill the primary's disk.
        max_slot_wal_keep_size: 1GB
        # Commits wait for a silent standby until it is dropped.
        wal_sender_timeout: 8s
        wal_receiver_timeout: 8s
        wal_retrieve_retry_interval: 1s
        # A coordinator that loses power must not keep its locks.
        idle_in_transaction_session_timeout: 30s
        tcp_keepalives_idle: 10
        tcp_keepalives_interval: 3
        tcp_keepalives_count: 3
postgresql:
  pg_hba:
    - local all all scram-sha-256
    - hostssl replication replicator all scram-sha-256
    - hostssl all all all scram-sha-256
    - host all all 127.0.0.0/8 scram-sha-256
    - host all all ::1/128 scram-sha-256
# A watchdog resets a primary whose Patroni hangs. Off because it needs a device that containers
# lack, and a deposed primary cannot commit without a standby anyway. Turn it on where a member has
# a machine to itself. The gain was not measured. No journal entry covers it.
watchdog:
  mode: "off"
