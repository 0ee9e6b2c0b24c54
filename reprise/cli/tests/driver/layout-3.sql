-- A dump of the results that 3b9bb35 wrote for two hunts of lottery.patch, the second after a fix.
BEGIN TRANSACTION;
CREATE TABLE campaigns (
    id       INTEGER PRIMARY KEY AUTOINCREMENT,
    build    TEXT NOT NULL,
    catalog  TEXT NOT NULL,
    goal     TEXT NOT NULL,
    started  INTEGER NOT NULL DEFAULT (unixepoch()),
    finished INTEGER NOT NULL DEFAULT FALSE
) STRICT;
INSERT INTO "campaigns" VALUES(1,'"a52a7e6d267236633c0c112d713ff6a0"','{"system":"testbed","nodes":3,"roles":["leader","follower"],"message_kinds":["Copy","Saved"],"operations":["take","peek"],"properties":[["unique_tickets","No ticket is handed out twice."],["fresh_reads","A peek shows every ticket that was taken before it began."],["liveness","Tickets can be taken once faults stop."]],"settings":[{"name":"network_latency_us","default":250,"min":1,"max":10000000},{"name":"network_tail_us","default":50000,"min":0,"max":60000000},{"name":"network_reorders","default":0,"min":0,"max":1},{"name":"stream_split_percent","default":2,"min":0,"max":100},{"name":"sync_latency_us","default":1000,"min":1,"max":10000000},{"name":"sync_tail_us","default":100000,"min":0,"max":60000000},{"name":"read_latency_us","default":0,"min":0,"max":10000000},{"name":"page_cache_bytes","default":4194304,"min":1,"max":4294967296},{"name":"stalls_block_writes","default":0,"min":0,"max":1},{"name":"disk_bytes","default":0,"min":0,"max":1099511627776},{"name":"tear_bytes","default":1,"min":1,"max":1073741824},{"name":"tears_leave_garbage","default":1,"min":0,"max":1},{"name":"length_is_atomic","default":0,"min":0,"max":1},{"name":"job_latency_us","default":10000,"min":1,"max":10000000},{"name":"skew_bound_ms","default":500,"min":0,"max":3600000},{"name":"timer_slack_percent","default":25,"min":0,"max":100},{"name":"bug_early_reply","default":0,"min":0,"max":1},{"name":"bug_unsynced_directory","default":0,"min":0,"max":1},{"name":"bug_late_copy","default":0,"min":0,"max":1},{"name":"bug_no_resend","default":0,"min":0,"max":1},{"name":"die_by_panic","default":0,"min":0,"max":1},{"name":"die_by_abort","default":0,"min":0,"max":1},{"name":"die_by_stack_overflow","default":0,"min":0,"max":1},{"name":"die_by_exit","default":0,"min":0,"max":1},{"name":"die_by_output","default":0,"min":0,"max":1},{"name":"die_by_memory","default":0,"min":0,"max":1},{"name":"die_in_a_closure","default":0,"min":0,"max":1},{"name":"die_by_spin","default":0,"min":0,"max":1},{"name":"die_by_deadlock","default":0,"min":0,"max":1},{"name":"die_by_standstill","default":0,"min":0,"max":1},{"name":"die_by_event_storm","default":0,"min":0,"max":1},{"name":"chatter","default":0,"min":0,"max":1},{"name":"logging","default":0,"min":0,"max":1},{"name":"leak_wall_clock","default":0,"min":0,"max":1},{"name":"leak_monotonic_clock","default":0,"min":0,"max":1},{"name":"leak_hash_order","default":0,"min":0,"max":1},{"name":"leak_thread","default":0,"min":0,"max":1},{"name":"leak_file","default":0,"min":0,"max":1},{"name":"leak_socket","default":0,"min":0,"max":1},{"name":"leak_variable","default":0,"min":0,"max":1},{"name":"leak_process_id","default":0,"min":0,"max":1},{"name":"leak_sleep","default":0,"min":0,"max":1},{"name":"leak_floating_point","default":0,"min":0,"max":1},{"name":"leak_heap_address","default":0,"min":0,"max":1},{"name":"leak_address_order","default":0,"min":0,"max":1},{"name":"leak_stack_address","default":0,"min":0,"max":1},{"name":"leak_environment_list","default":0,"min":0,"max":1},{"name":"leak_static_counter","default":0,"min":0,"max":1},{"name":"leak_first_run","default":0,"min":0,"max":1},{"name":"leak_previous_run","default":0,"min":0,"max":1},{"name":"leak_into_panic","default":0,"min":0,"max":1},{"name":"leak_into_log","default":0,"min":0,"max":1},{"name":"leak_among_harmless_statics","default":0,"min":0,"max":1},{"name":"leak_among_logging","default":0,"min":0,"max":1},{"name":"leak_distant_address_order","default":0,"min":0,"max":1},{"name":"leak_cached_luck","default":0,"min":0,"max":1},{"name":"leak_through_tracing","default":0,"min":0,"max":1},{"name":"leak_processor_features","default":0,"min":0,"max":1},{"name":"defect_needs_restart","default":0,"min":0,"max":1},{"name":"lot","default":0,"min":0,"max":1099511627776}],"probes":[{"name":"boot.recovered","location":"tests/testbed/src/node.rs:45"},{"name":"boot.torn_record","location":"tests/testbed/src/node.rs:43"},{"name":"follower.late_copy","location":"tests/testbed/src/node.rs:99"},{"name":"leader.batched","location":"tests/testbed/src/node.rs:124"},{"name":"leader.handed_out","location":"tests/testbed/src/node.rs:121"},{"name":"leader.resent","location":"tests/testbed/src/node.rs:164"},{"name":"message.corrupt","location":"tests/testbed/src/node.rs:155"}],"buggify_sites":[{"name":"follower.reports_twice","location":"tests/testbed/src/node.rs:109"},{"name":"leader.resends_early","location":"tests/testbed/src/node.rs:135"}]}','{"seeds":"0..6","profile":{"name":"lots.toml","toml":"duration = \"1s\"\nsettings.lot = { range = [1000000, 1999999], percent = 100 }"},"mode":"blind","isolated":false,"budget":null,"time_limit":null,"first":false,"shrink":true,"recheck":true}',1799150729,1);
INSERT INTO "campaigns" VALUES(2,'"72e5d4f20d9def58834eac004ee13ae3"','{"system":"testbed","nodes":3,"roles":["leader","follower"],"message_kinds":["Copy","Saved"],"operations":["take","peek"],"properties":[["unique_tickets","No ticket is handed out twice."],["fresh_reads","A peek shows every ticket that was taken before it began."],["liveness","Tickets can be taken once faults stop."]],"settings":[{"name":"network_latency_us","default":250,"min":1,"max":10000000},{"name":"network_tail_us","default":50000,"min":0,"max":60000000},{"name":"network_reorders","default":0,"min":0,"max":1},{"name":"stream_split_percent","default":2,"min":0,"max":100},{"name":"sync_latency_us","default":1000,"min":1,"max":10000000},{"name":"sync_tail_us","default":100000,"min":0,"max":60000000},{"name":"read_latency_us","default":0,"min":0,"max":10000000},{"name":"page_cache_bytes","default":4194304,"min":1,"max":4294967296},{"name":"stalls_block_writes","default":0,"min":0,"max":1},{"name":"disk_bytes","default":0,"min":0,"max":1099511627776},{"name":"tear_bytes","default":1,"min":1,"max":1073741824},{"name":"tears_leave_garbage","default":1,"min":0,"max":1},{"name":"length_is_atomic","default":0,"min":0,"max":1},{"name":"job_latency_us","default":10000,"min":1,"max":10000000},{"name":"skew_bound_ms","default":500,"min":0,"max":3600000},{"name":"timer_slack_percent","default":25,"min":0,"max":100},{"name":"bug_early_reply","default":0,"min":0,"max":1},{"name":"bug_unsynced_directory","default":0,"min":0,"max":1},{"name":"bug_late_copy","default":0,"min":0,"max":1},{"name":"bug_no_resend","default":0,"min":0,"max":1},{"name":"die_by_panic","default":0,"min":0,"max":1},{"name":"die_by_abort","default":0,"min":0,"max":1},{"name":"die_by_stack_overflow","default":0,"min":0,"max":1},{"name":"die_by_exit","default":0,"min":0,"max":1},{"name":"die_by_output","default":0,"min":0,"max":1},{"name":"die_by_memory","default":0,"min":0,"max":1},{"name":"die_in_a_closure","default":0,"min":0,"max":1},{"name":"die_by_spin","default":0,"min":0,"max":1},{"name":"die_by_deadlock","default":0,"min":0,"max":1},{"name":"die_by_standstill","default":0,"min":0,"max":1},{"name":"die_by_event_storm","default":0,"min":0,"max":1},{"name":"chatter","default":0,"min":0,"max":1},{"name":"logging","default":0,"min":0,"max":1},{"name":"leak_wall_clock","default":0,"min":0,"max":1},{"name":"leak_monotonic_clock","default":0,"min":0,"max":1},{"name":"leak_hash_order","default":0,"min":0,"max":1},{"name":"leak_thread","default":0,"min":0,"max":1},{"name":"leak_file","default":0,"min":0,"max":1},{"name":"leak_socket","default":0,"min":0,"max":1},{"name":"leak_variable","default":0,"min":0,"max":1},{"name":"leak_process_id","default":0,"min":0,"max":1},{"name":"leak_sleep","default":0,"min":0,"max":1},{"name":"leak_floating_point","default":0,"min":0,"max":1},{"name":"leak_heap_address","default":0,"min":0,"max":1},{"name":"leak_address_order","default":0,"min":0,"max":1},{"name":"leak_stack_address","default":0,"min":0,"max":1},{"name":"leak_environment_list","default":0,"min":0,"max":1},{"name":"leak_static_counter","default":0,"min":0,"max":1},{"name":"leak_first_run","default":0,"min":0,"max":1},{"name":"leak_previous_run","default":0,"min":0,"max":1},{"name":"leak_into_panic","default":0,"min":0,"max":1},{"name":"leak_into_log","default":0,"min":0,"max":1},{"name":"leak_among_harmless_statics","default":0,"min":0,"max":1},{"name":"leak_among_logging","default":0,"min":0,"max":1},{"name":"leak_distant_address_order","default":0,"min":0,"max":1},{"name":"leak_cached_luck","default":0,"min":0,"max":1},{"name":"leak_through_tracing","default":0,"min":0,"max":1},{"name":"leak_processor_features","default":0,"min":0,"max":1},{"name":"defect_needs_restart","default":0,"min":0,"max":1},{"name":"lot","default":0,"min":0,"max":1099511627776}],"probes":[{"name":"boot.recovered","location":"tests/testbed/src/node.rs:45"},{"name":"boot.torn_record","location":"tests/testbed/src/node.rs:43"},{"name":"follower.late_copy","location":"tests/testbed/src/node.rs:99"},{"name":"leader.batched","location":"tests/testbed/src/node.rs:124"},{"name":"leader.handed_out","location":"tests/testbed/src/node.rs:121"},{"name":"leader.resent","location":"tests/testbed/src/node.rs:164"},{"name":"message.corrupt","location":"tests/testbed/src/node.rs:155"}],"buggify_sites":[{"name":"follower.reports_twice","location":"tests/testbed/src/node.rs:109"},{"name":"leader.resends_early","location":"tests/testbed/src/node.rs:135"}]}','{"seeds":"0..6","profile":{"name":"lots.toml","toml":"duration = \"1s\"\nsettings.lot = { range = [1000000, 1999999], percent = 100 }"},"mode":"blind","isolated":false,"budget":null,"time_limit":null,"first":false,"shrink":true,"recheck":true}',1799150730,1);
CREATE TABLE checked (
    campaign INTEGER NOT NULL REFERENCES campaigns,
    start    INTEGER NOT NULL,
    until    INTEGER NOT NULL,
    PRIMARY KEY (campaign, start)
) STRICT, WITHOUT ROWID;
INSERT INTO "checked" VALUES(1,0,6);
INSERT INTO "checked" VALUES(2,0,6);
CREATE TABLE classes (
    id       INTEGER PRIMARY KEY,
    campaign INTEGER NOT NULL REFERENCES campaigns,
    class    TEXT NOT NULL,
    example  TEXT NOT NULL,
    UNIQUE (campaign, class)
) STRICT;
INSERT INTO "classes" VALUES(1,1,'{"kind":"violation","property":"fresh_reads","symptom":"stale"}','{"seed":"3","failure":{"kind":"violation","property":"fresh_reads","symptom":"stale","summary":"An old answer.","evidence":[],"nodes":[],"events":[],"at":"4s","handler":null},"replayed":true,"hash":["5b276eedfbd5ec79",505]}');
INSERT INTO "classes" VALUES(2,1,'{"kind":"violation","property":"liveness","symptom":"stuck"}','{"seed":"1","failure":{"kind":"violation","property":"liveness","symptom":"stuck","summary":"No progress.","evidence":[],"nodes":[],"events":[],"at":"4s","handler":null},"replayed":true,"hash":["d34e1fe9e27a97a4",613]}');
INSERT INTO "classes" VALUES(3,2,'{"kind":"violation","property":"fresh_reads","symptom":"stale"}','{"seed":"3","failure":{"kind":"violation","property":"fresh_reads","symptom":"stale","summary":"An old answer.","evidence":[],"nodes":[],"events":[],"at":"4s","handler":null},"replayed":true,"hash":["5b276eedfbd5ec79",505]}');
CREATE TABLE examinations (
    campaign    INTEGER NOT NULL REFERENCES campaigns,
    seed        INTEGER NOT NULL,
    examination TEXT NOT NULL,
    PRIMARY KEY (campaign, seed)
) STRICT;
INSERT INTO "examinations" VALUES(1,3,'{"seed":"3","sample":{"Ok":{"plan":{"luck":"3","calm_at":"1s","calm_for":"3s","settings":{"lot":1523473},"fixed_settings":["lot"],"workload":{"clients":2,"mix":{"peek":20,"take":20},"keys":514,"key_skew":3,"value_bytes_min":8,"value_bytes_max":49,"rate":12,"bursts":[],"only_during":[]},"faults":[],"recorded":{"build_id":"a52a7e6d267236633c0c112d713ff6a0","plan_hash":"1f61a518bad04385","trace_hash":"3335fdcdb16d0a5a","events":19}},"failure":{"kind":"violation","property":"fresh_reads","symptom":"stale","summary":"An old answer.","evidence":[],"nodes":[],"events":[],"at":"4s","handler":null},"variations":{"parents":[{"luck":"1952274978979971285","calm_at":"1s","calm_for":"3s","settings":{"lot":1523473},"fixed_settings":["lot"],"workload":{"clients":2,"mix":{"peek":20,"take":20},"keys":514,"key_skew":3,"value_bytes_min":8,"value_bytes_max":49,"rate":12,"bursts":[],"only_during":[{"from":"0s","until":"1s"}]},"faults":[]},{"luck":"4567369277414659984","calm_at":"1.0051s","calm_for":"3s","settings":{"lot":1523473},"fixed_settings":["lot"],"workload":{"clients":2,"mix":{"peek":20,"take":20},"keys":514,"key_skew":3,"value_bytes_min":8,"value_bytes_max":49,"rate":12,"bursts":[],"only_during":[{"from":"0s","until":"1.0051s"}]},"faults":[]},{"luck":"3042092855484333221","calm_at":"1.886979s","calm_for":"3s","settings":{"lot":1523473},"fixed_settings":["lot"],"workload":{"clients":2,"mix":{"peek":20,"take":20},"keys":514,"key_skew":3,"value_bytes_min":8,"value_bytes_max":49,"rate":12,"bursts":[],"only_during":[{"from":"0s","until":"1.779228s"}]},"faults":[]}],"tried":32,"failed":32},"faults_before":4,"minimal":true}},"replayed":true}');
INSERT INTO "examinations" VALUES(1,1,'{"seed":"1","sample":{"Ok":{"plan":{"luck":"1","calm_at":"1s","calm_for":"3s","settings":{"lot":1109157},"fixed_settings":["lot"],"workload":{"clients":2,"mix":{"peek":10,"take":20},"keys":67,"key_skew":2,"value_bytes_min":8,"value_bytes_max":28,"rate":16,"bursts":[],"only_during":[]},"faults":[],"recorded":{"build_id":"a52a7e6d267236633c0c112d713ff6a0","plan_hash":"879186f6053d0c82","trace_hash":"98c0c77abdb71be2","events":19}},"failure":{"kind":"violation","property":"liveness","symptom":"stuck","summary":"No progress.","evidence":[],"nodes":[],"events":[],"at":"4s","handler":null},"variations":{"parents":[{"luck":"14398237445256114414","calm_at":"14.704254s","calm_for":"3s","settings":{"lot":1109157},"fixed_settings":["lot"],"workload":{"clients":2,"mix":{"peek":10,"take":20},"keys":67,"key_skew":2,"value_bytes_min":8,"value_bytes_max":28,"rate":16,"bursts":[]},"faults":[]},{"luck":"9129543409901321799","calm_at":"1.057671s","calm_for":"3s","settings":{"lot":1109157},"fixed_settings":["lot"],"workload":{"clients":2,"mix":{"peek":10,"take":20},"keys":67,"key_skew":2,"value_bytes_min":8,"value_bytes_max":28,"rate":16,"bursts":[]},"faults":[]},{"luck":"2350683043161562502","calm_at":"1.03633s","calm_for":"3s","settings":{"lot":1109157},"fixed_settings":["lot"],"workload":{"clients":2,"mix":{"peek":10,"take":20},"keys":67,"key_skew":2,"value_bytes_min":8,"value_bytes_max":28,"rate":64,"bursts":[]},"faults":[]}],"tried":32,"failed":32},"faults_before":5,"minimal":true}},"replayed":true}');
INSERT INTO "examinations" VALUES(1,0,'{"seed":"0","sample":{"Ok":{"plan":{"luck":"0","calm_at":"1s","calm_for":"3s","settings":{"lot":1676744},"fixed_settings":["lot"],"workload":{"clients":3,"mix":{"peek":20,"take":20},"keys":1504,"key_skew":3,"value_bytes_min":8,"value_bytes_max":18,"rate":11,"bursts":[],"only_during":[]},"faults":[],"recorded":{"build_id":"a52a7e6d267236633c0c112d713ff6a0","plan_hash":"d8385bdd2e5c3b78","trace_hash":"23bbfe3c65b2f76f","events":19}},"failure":{"kind":"violation","property":"liveness","symptom":"stuck","summary":"No progress.","evidence":[],"nodes":[],"events":[],"at":"4s","handler":null},"variations":{"parents":[{"luck":"3062258353663861202","calm_at":"1.064198s","calm_for":"3s","settings":{"lot":1676744},"fixed_settings":["lot"],"workload":{"clients":3,"mix":{"peek":20,"take":20},"keys":1504,"key_skew":3,"value_bytes_min":8,"value_bytes_max":18,"rate":11,"bursts":[],"only_during":[{"from":"0s","until":"1.004797s"}]},"faults":[]},{"luck":"1033063695815286136","calm_at":"1.315896s","calm_for":"3s","settings":{"lot":1676744},"fixed_settings":["lot"],"workload":{"clients":3,"mix":{"peek":20,"take":20},"keys":1504,"key_skew":3,"value_bytes_min":8,"value_bytes_max":18,"rate":11,"bursts":[]},"faults":[]},{"luck":"4641457036322255523","calm_at":"1.000883s","calm_for":"3s","settings":{"lot":1676744},"fixed_settings":["lot"],"workload":{"clients":3,"mix":{"peek":20,"take":20},"keys":1504,"key_skew":3,"value_bytes_min":8,"value_bytes_max":18,"rate":44,"bursts":[]},"faults":[]}],"tried":32,"failed":32},"faults_before":5,"minimal":true}},"replayed":true}');
INSERT INTO "examinations" VALUES(2,3,'{"seed":"3","sample":{"Ok":{"plan":{"luck":"3","calm_at":"1s","calm_for":"3s","settings":{"lot":1523473},"fixed_settings":["lot"],"workload":{"clients":2,"mix":{"peek":20,"take":20},"keys":514,"key_skew":3,"value_bytes_min":8,"value_bytes_max":49,"rate":12,"bursts":[],"only_during":[]},"faults":[],"recorded":{"build_id":"72e5d4f20d9def58834eac004ee13ae3","plan_hash":"1f61a518bad04385","trace_hash":"3335fdcdb16d0a5a","events":19}},"failure":{"kind":"violation","property":"fresh_reads","symptom":"stale","summary":"An old answer.","evidence":[],"nodes":[],"events":[],"at":"4s","handler":null},"variations":{"parents":[{"luck":"1952274978979971285","calm_at":"1s","calm_for":"3s","settings":{"lot":1523473},"fixed_settings":["lot"],"workload":{"clients":2,"mix":{"peek":20,"take":20},"keys":514,"key_skew":3,"value_bytes_min":8,"value_bytes_max":49,"rate":12,"bursts":[],"only_during":[{"from":"0s","until":"1s"}]},"faults":[]},{"luck":"4567369277414659984","calm_at":"1.0051s","calm_for":"3s","settings":{"lot":1523473},"fixed_settings":["lot"],"workload":{"clients":2,"mix":{"peek":20,"take":20},"keys":514,"key_skew":3,"value_bytes_min":8,"value_bytes_max":49,"rate":12,"bursts":[],"only_during":[{"from":"0s","until":"1.0051s"}]},"faults":[]},{"luck":"3042092855484333221","calm_at":"1.886979s","calm_for":"3s","settings":{"lot":1523473},"fixed_settings":["lot"],"workload":{"clients":2,"mix":{"peek":20,"take":20},"keys":514,"key_skew":3,"value_bytes_min":8,"value_bytes_max":49,"rate":12,"bursts":[],"only_during":[{"from":"0s","until":"1.779228s"}]},"faults":[]}],"tried":32,"failed":32},"faults_before":4,"minimal":true}},"replayed":true}');
CREATE TABLE failures (
    campaign INTEGER NOT NULL REFERENCES campaigns,
    seed     INTEGER NOT NULL,
    class    INTEGER NOT NULL REFERENCES classes,
    marks    TEXT NOT NULL,
    PRIMARY KEY (campaign, seed)
) STRICT, WITHOUT ROWID;
INSERT INTO "failures" VALUES(1,0,2,'"1927317d343b592763867062717d71e8743bc13fd66df638"');
INSERT INTO "failures" VALUES(1,1,2,'"097849787062717d71e8c13fd66df638"');
INSERT INTO "failures" VALUES(1,2,2,'"09784978717dc13fd66df638"');
INSERT INTO "failures" VALUES(1,3,1,'"3471717d71e87471c13fc44dcfeeff40"');
INSERT INTO "failures" VALUES(1,4,1,'"717d71e8c13fc44dcfeeff40"');
INSERT INTO "failures" VALUES(1,5,1,'"0978317d38e5497863867062717d71e878e5c13fc44dcfeeff40"');
INSERT INTO "failures" VALUES(2,3,3,'"3471717d71e87471c13fc44dcfeeff40"');
INSERT INTO "failures" VALUES(2,4,3,'"717d71e8c13fc44dcfeeff40"');
INSERT INTO "failures" VALUES(2,5,3,'"0978317d38e5497863867062717d71e878e5c13fc44dcfeeff40"');
CREATE TABLE findings (
    campaign INTEGER NOT NULL REFERENCES campaigns,
    id       TEXT NOT NULL,
    finding  TEXT NOT NULL,
    seeds    BLOB NOT NULL, -- eight bytes each, little-endian
    PRIMARY KEY (campaign, id)
) STRICT;
INSERT INTO "findings" VALUES(1,'"F-318d8c"','{"id":"F-318d8c","aliases":[],"label":"new","ignored":false,"class":{"kind":"violation","property":"fresh_reads","symptom":"stale"},"seeds":3,"sample":["5","3","4"],"example_seed":"3","example_hash":["5b276eedfbd5ec79",505],"plan":{"luck":"3","calm_at":"1s","calm_for":"3s","settings":{"lot":1523473},"fixed_settings":["lot"],"workload":{"clients":2,"mix":{"peek":20,"take":20},"keys":514,"key_skew":3,"value_bytes_min":8,"value_bytes_max":49,"rate":12,"bursts":[],"only_during":[]},"faults":[],"recorded":{"build_id":"a52a7e6d267236633c0c112d713ff6a0","plan_hash":"1f61a518bad04385","trace_hash":"3335fdcdb16d0a5a","events":19}},"failure":{"kind":"violation","property":"fresh_reads","symptom":"stale","summary":"An old answer.","evidence":[],"nodes":[],"events":[],"at":"4s","handler":null},"replayed":true,"faults_before":4,"shrunk":true,"minimal":true,"variations":{"parents":[{"luck":"1952274978979971285","calm_at":"1s","calm_for":"3s","settings":{"lot":1523473},"fixed_settings":["lot"],"workload":{"clients":2,"mix":{"peek":20,"take":20},"keys":514,"key_skew":3,"value_bytes_min":8,"value_bytes_max":49,"rate":12,"bursts":[],"only_during":[{"from":"0s","until":"1s"}]},"faults":[]},{"luck":"4567369277414659984","calm_at":"1.0051s","calm_for":"3s","settings":{"lot":1523473},"fixed_settings":["lot"],"workload":{"clients":2,"mix":{"peek":20,"take":20},"keys":514,"key_skew":3,"value_bytes_min":8,"value_bytes_max":49,"rate":12,"bursts":[],"only_during":[{"from":"0s","until":"1.0051s"}]},"faults":[]},{"luck":"3042092855484333221","calm_at":"1.886979s","calm_for":"3s","settings":{"lot":1523473},"fixed_settings":["lot"],"workload":{"clients":2,"mix":{"peek":20,"take":20},"keys":514,"key_skew":3,"value_bytes_min":8,"value_bytes_max":49,"rate":12,"bursts":[],"only_during":[{"from":"0s","until":"1.779228s"}]},"faults":[]}],"tried":32,"failed":32}}',X'030000000000000004000000000000000500000000000000');
INSERT INTO "findings" VALUES(1,'"F-544d7c"','{"id":"F-544d7c","aliases":[],"label":"new","ignored":false,"class":{"kind":"violation","property":"liveness","symptom":"stuck"},"seeds":3,"sample":["0","2","1"],"example_seed":"0","example_hash":null,"plan":{"luck":"0","calm_at":"1s","calm_for":"3s","settings":{"lot":1676744},"fixed_settings":["lot"],"workload":{"clients":3,"mix":{"peek":20,"take":20},"keys":1504,"key_skew":3,"value_bytes_min":8,"value_bytes_max":18,"rate":11,"bursts":[],"only_during":[]},"faults":[],"recorded":{"build_id":"a52a7e6d267236633c0c112d713ff6a0","plan_hash":"d8385bdd2e5c3b78","trace_hash":"23bbfe3c65b2f76f","events":19}},"failure":{"kind":"violation","property":"liveness","symptom":"stuck","summary":"No progress.","evidence":[],"nodes":[],"events":[],"at":"4s","handler":null},"replayed":true,"faults_before":5,"shrunk":true,"minimal":true,"variations":{"parents":[{"luck":"3062258353663861202","calm_at":"1.064198s","calm_for":"3s","settings":{"lot":1676744},"fixed_settings":["lot"],"workload":{"clients":3,"mix":{"peek":20,"take":20},"keys":1504,"key_skew":3,"value_bytes_min":8,"value_bytes_max":18,"rate":11,"bursts":[],"only_during":[{"from":"0s","until":"1.004797s"}]},"faults":[]},{"luck":"1033063695815286136","calm_at":"1.315896s","calm_for":"3s","settings":{"lot":1676744},"fixed_settings":["lot"],"workload":{"clients":3,"mix":{"peek":20,"take":20},"keys":1504,"key_skew":3,"value_bytes_min":8,"value_bytes_max":18,"rate":11,"bursts":[]},"faults":[]},{"luck":"4641457036322255523","calm_at":"1.000883s","calm_for":"3s","settings":{"lot":1676744},"fixed_settings":["lot"],"workload":{"clients":3,"mix":{"peek":20,"take":20},"keys":1504,"key_skew":3,"value_bytes_min":8,"value_bytes_max":18,"rate":44,"bursts":[]},"faults":[]}],"tried":32,"failed":32}}',X'000000000000000001000000000000000200000000000000');
INSERT INTO "findings" VALUES(2,'"F-318d8c"','{"id":"F-318d8c","aliases":["F-995195"],"label":"known","ignored":false,"class":{"kind":"violation","property":"fresh_reads","symptom":"stale"},"seeds":3,"sample":["5","3","4"],"example_seed":"3","example_hash":["5b276eedfbd5ec79",505],"plan":{"luck":"3","calm_at":"1s","calm_for":"3s","settings":{"lot":1523473},"fixed_settings":["lot"],"workload":{"clients":2,"mix":{"peek":20,"take":20},"keys":514,"key_skew":3,"value_bytes_min":8,"value_bytes_max":49,"rate":12,"bursts":[],"only_during":[]},"faults":[],"recorded":{"build_id":"72e5d4f20d9def58834eac004ee13ae3","plan_hash":"1f61a518bad04385","trace_hash":"3335fdcdb16d0a5a","events":19}},"failure":{"kind":"violation","property":"fresh_reads","symptom":"stale","summary":"An old answer.","evidence":[],"nodes":[],"events":[],"at":"4s","handler":null},"replayed":true,"faults_before":4,"shrunk":true,"minimal":true,"variations":{"parents":[{"luck":"1952274978979971285","calm_at":"1s","calm_for":"3s","settings":{"lot":1523473},"fixed_settings":["lot"],"workload":{"clients":2,"mix":{"peek":20,"take":20},"keys":514,"key_skew":3,"value_bytes_min":8,"value_bytes_max":49,"rate":12,"bursts":[],"only_during":[{"from":"0s","until":"1s"}]},"faults":[]},{"luck":"4567369277414659984","calm_at":"1.0051s","calm_for":"3s","settings":{"lot":1523473},"fixed_settings":["lot"],"workload":{"clients":2,"mix":{"peek":20,"take":20},"keys":514,"key_skew":3,"value_bytes_min":8,"value_bytes_max":49,"rate":12,"bursts":[],"only_during":[{"from":"0s","until":"1.0051s"}]},"faults":[]},{"luck":"3042092855484333221","calm_at":"1.886979s","calm_for":"3s","settings":{"lot":1523473},"fixed_settings":["lot"],"workload":{"clients":2,"mix":{"peek":20,"take":20},"keys":514,"key_skew":3,"value_bytes_min":8,"value_bytes_max":49,"rate":12,"bursts":[],"only_during":[{"from":"0s","until":"1.779228s"}]},"faults":[]}],"tried":32,"failed":32}}',X'030000000000000004000000000000000500000000000000');
CREATE TABLE plans (
    campaign INTEGER NOT NULL REFERENCES campaigns,
    seed     INTEGER NOT NULL,
    plan     TEXT NOT NULL,
    PRIMARY KEY (seed, campaign)
) STRICT;
CREATE TABLE rechecks (
    campaign INTEGER NOT NULL REFERENCES campaigns,
    finding  TEXT NOT NULL,
    recheck  TEXT NOT NULL,
    PRIMARY KEY (campaign, finding)
) STRICT, WITHOUT ROWID;
INSERT INTO "rechecks" VALUES(2,'"F-318d8c"','{"id":"F-318d8c","presence":"present","rerun":3,"passed":0,"remaining":[{"count":3,"seed":"5","failure":{"kind":"violation","property":"fresh_reads","symptom":"stale","summary":"An old answer.","evidence":[],"nodes":[],"events":[],"at":"4s","handler":null},"plan":null}]}');
INSERT INTO "rechecks" VALUES(2,'"F-544d7c"','{"id":"F-544d7c","presence":"absent","rerun":3,"passed":3,"remaining":[]}');
CREATE TABLE spreads (
    campaign INTEGER NOT NULL REFERENCES campaigns,
    stat     TEXT NOT NULL,
    value    INTEGER NOT NULL,
    seeds    INTEGER NOT NULL,
    PRIMARY KEY (campaign, stat, value)
) STRICT, WITHOUT ROWID;
INSERT INTO "spreads" VALUES(1,'"arrivals"',59,1);
INSERT INTO "spreads" VALUES(1,'"arrivals"',60,1);
INSERT INTO "spreads" VALUES(1,'"arrivals"',66,1);
INSERT INTO "spreads" VALUES(1,'"arrivals"',70,1);
INSERT INTO "spreads" VALUES(1,'"arrivals"',75,1);
INSERT INTO "spreads" VALUES(1,'"arrivals"',111,1);
INSERT INTO "spreads" VALUES(1,'"boots"',3,2);
INSERT INTO "spreads" VALUES(1,'"boots"',4,1);
INSERT INTO "spreads" VALUES(1,'"boots"',6,1);
INSERT INTO "spreads" VALUES(1,'"boots"',7,2);
INSERT INTO "spreads" VALUES(1,'"crashes"',1,1);
INSERT INTO "spreads" VALUES(1,'"crashes"',3,1);
INSERT INTO "spreads" VALUES(1,'"crashes"',4,2);
INSERT INTO "spreads" VALUES(1,'"load_windows"',1,1);
INSERT INTO "spreads" VALUES(1,'"load_windows"',2,3);
INSERT INTO "spreads" VALUES(1,'"load_windows"',3,1);
INSERT INTO "spreads" VALUES(1,'"load_windows"',4,1);
INSERT INTO "spreads" VALUES(1,'"messages"',64,1);
INSERT INTO "spreads" VALUES(1,'"messages"',84,1);
INSERT INTO "spreads" VALUES(1,'"messages"',104,1);
INSERT INTO "spreads" VALUES(1,'"messages"',156,1);
INSERT INTO "spreads" VALUES(1,'"messages"',164,1);
INSERT INTO "spreads" VALUES(1,'"messages"',212,1);
INSERT INTO "spreads" VALUES(1,'"ops_ok"',39,1);
INSERT INTO "spreads" VALUES(1,'"ops_ok"',46,1);
INSERT INTO "spreads" VALUES(1,'"ops_ok"',54,2);
INSERT INTO "spreads" VALUES(1,'"ops_ok"',60,1);
INSERT INTO "spreads" VALUES(1,'"ops_ok"',112,1);
INSERT INTO "spreads" VALUES(1,'"syncs"',48,1);
INSERT INTO "spreads" VALUES(1,'"syncs"',69,1);
INSERT INTO "spreads" VALUES(1,'"syncs"',80,1);
INSERT INTO "spreads" VALUES(1,'"syncs"',117,1);
INSERT INTO "spreads" VALUES(1,'"syncs"',149,1);
INSERT INTO "spreads" VALUES(1,'"syncs"',164,1);
INSERT INTO "spreads" VALUES(1,'"writes_acked"',16,1);
INSERT INTO "spreads" VALUES(1,'"writes_acked"',19,1);
INSERT INTO "spreads" VALUES(1,'"writes_acked"',28,1);
INSERT INTO "spreads" VALUES(1,'"writes_acked"',39,1);
INSERT INTO "spreads" VALUES(1,'"writes_acked"',54,1);
INSERT INTO "spreads" VALUES(1,'"writes_acked"',58,1);
INSERT INTO "spreads" VALUES(2,'"arrivals"',59,1);
INSERT INTO "spreads" VALUES(2,'"arrivals"',60,1);
INSERT INTO "spreads" VALUES(2,'"arrivals"',66,1);
INSERT INTO "spreads" VALUES(2,'"arrivals"',70,1);
INSERT INTO "spreads" VALUES(2,'"arrivals"',75,1);
INSERT INTO "spreads" VALUES(2,'"arrivals"',111,1);
INSERT INTO "spreads" VALUES(2,'"boots"',3,2);
INSERT INTO "spreads" VALUES(2,'"boots"',4,1);
INSERT INTO "spreads" VALUES(2,'"boots"',6,1);
INSERT INTO "spreads" VALUES(2,'"boots"',7,2);
INSERT INTO "spreads" VALUES(2,'"crashes"',1,1);
INSERT INTO "spreads" VALUES(2,'"crashes"',3,1);
INSERT INTO "spreads" VALUES(2,'"crashes"',4,2);
INSERT INTO "spreads" VALUES(2,'"load_windows"',1,1);
INSERT INTO "spreads" VALUES(2,'"load_windows"',2,3);
INSERT INTO "spreads" VALUES(2,'"load_windows"',3,1);
INSERT INTO "spreads" VALUES(2,'"load_windows"',4,1);
INSERT INTO "spreads" VALUES(2,'"messages"',64,1);
INSERT INTO "spreads" VALUES(2,'"messages"',84,1);
INSERT INTO "spreads" VALUES(2,'"messages"',104,1);
INSERT INTO "spreads" VALUES(2,'"messages"',156,1);
INSERT INTO "spreads" VALUES(2,'"messages"',164,1);
INSERT INTO "spreads" VALUES(2,'"messages"',212,1);
INSERT INTO "spreads" VALUES(2,'"ops_ok"',39,1);
INSERT INTO "spreads" VALUES(2,'"ops_ok"',46,1);
INSERT INTO "spreads" VALUES(2,'"ops_ok"',54,2);
INSERT INTO "spreads" VALUES(2,'"ops_ok"',60,1);
INSERT INTO "spreads" VALUES(2,'"ops_ok"',112,1);
INSERT INTO "spreads" VALUES(2,'"syncs"',48,1);
INSERT INTO "spreads" VALUES(2,'"syncs"',69,1);
INSERT INTO "spreads" VALUES(2,'"syncs"',80,1);
INSERT INTO "spreads" VALUES(2,'"syncs"',117,1);
INSERT INTO "spreads" VALUES(2,'"syncs"',149,1);
INSERT INTO "spreads" VALUES(2,'"syncs"',164,1);
INSERT INTO "spreads" VALUES(2,'"writes_acked"',16,1);
INSERT INTO "spreads" VALUES(2,'"writes_acked"',19,1);
INSERT INTO "spreads" VALUES(2,'"writes_acked"',28,1);
INSERT INTO "spreads" VALUES(2,'"writes_acked"',39,1);
INSERT INTO "spreads" VALUES(2,'"writes_acked"',54,1);
INSERT INTO "spreads" VALUES(2,'"writes_acked"',58,1);
CREATE TABLE totals (
    campaign INTEGER PRIMARY KEY REFERENCES campaigns,
    totals   TEXT NOT NULL
) STRICT;
INSERT INTO "totals" VALUES(1,'{"seeds_checked":6,"seeds_failed":6,"seeds_measured":6,"cpu":{"secs":0,"nanos":278295000},"shrink_cpu":{"secs":0,"nanos":89731000},"elapsed":{"secs":0,"nanos":680650066},"slowest_run":[{"secs":0,"nanos":5156000},"2"],"peak_memory":7524352,"peak_memory_seed":"3","stats":{"arrivals":[6,441],"boots":[6,30],"bursts":[0,0],"crashes":[4,12],"crashes_mid_task":[0,0],"exits":[0,0],"jobs":[0,0],"load_windows":[6,14],"messages":[6,784],"ops_ok":[6,365],"syncs":[6,627],"unsynced_changes_harmed":[0,0],"writes_acked":[6,214]},"faults":{"buggify:leader.resends_early":[1,1],"crash":[1,3],"disk_stall":[1,1],"pause":[1,3],"power_loss":[3,9]},"probes":[[3,8],[0,0],[0,0],[5,9],[6,214],[2,3],[0,0]],"guided":{"seeds":0,"runs":0,"second_runs":0,"failed":0,"failures_unrecorded":0,"failures_ignored":0,"cpu":{"secs":0,"nanos":0},"plans_added":0,"plans_compared":0,"plans_diverged":0,"plans_repaired":0,"plans_dropped":0,"planner_crashes":0}}');
INSERT INTO "totals" VALUES(2,'{"seeds_checked":6,"seeds_failed":3,"seeds_measured":6,"cpu":{"secs":0,"nanos":173757000},"shrink_cpu":{"secs":0,"nanos":25391000},"elapsed":{"secs":0,"nanos":375674454},"slowest_run":[{"secs":0,"nanos":4467000},"0"],"peak_memory":7319552,"peak_memory_seed":"1","stats":{"arrivals":[6,441],"boots":[6,30],"bursts":[0,0],"crashes":[4,12],"crashes_mid_task":[0,0],"exits":[0,0],"jobs":[0,0],"load_windows":[6,14],"messages":[6,784],"ops_ok":[6,365],"syncs":[6,627],"unsynced_changes_harmed":[0,0],"writes_acked":[6,214]},"faults":{"buggify:leader.resends_early":[1,1],"crash":[1,3],"disk_stall":[1,1],"pause":[1,3],"power_loss":[3,9]},"probes":[[3,8],[0,0],[0,0],[5,9],[6,214],[2,3],[0,0]],"guided":{"seeds":0,"runs":0,"second_runs":0,"failed":0,"failures_unrecorded":0,"failures_ignored":0,"cpu":{"secs":0,"nanos":0},"plans_added":0,"plans_compared":0,"plans_diverged":0,"plans_repaired":0,"plans_dropped":0,"planner_crashes":0}}');
CREATE INDEX findings_by_id ON findings (id, campaign);
DELETE FROM "sqlite_sequence";
INSERT INTO "sqlite_sequence" VALUES('campaigns',2);
COMMIT;
PRAGMA user_version = 3;
