# Soak test: a storm every 100 s, a fault in each storm and two between storms. One machine, 4 cores, 8 GB. Run time 31 min.
#   retrace-sim run scenarios/soak.yaml --soak-retention 90s --tick 10ms
# A restart hides a leak, so coordinators and hot agents restart only in the first third, which the leak check skips.
# Other agents restart and are upgraded throughout, two hosts retire, and every role is paused and partitioned throughout.
# Expected: zero violations; no resource grows from the second third to the last; no pin remains after the drain.
seed: 12
warmup_s: 5
duration_s: 1800
drain_s: 60
client_spans: true
ingest: {library: 0.5, plugin: 0.3, otlp: 0.2}
fleet: {hosts: 12, services: 6, buffer_bytes: 64000000, skew: 0.8, hot_hosts: 2}
background: {wrap_s: 40, hot_wrap_s: 20}
classes:
  - name: payment
    rate_per_s: 500
    hosts: {lognormal: [3, 0.7, 12]}
    depth: {lognormal: [3, 0.5, 8]}
    spans_per_visit: {uniform: [1, 2]}
    span_bytes: {uniform: [64, 160]}
    duration_ms: {lognormal: [120, 0.8, 1500]}
    revisit_probability: 0.05
    retry_probability: 0.03
    async_probability: 0.01
    timeout_probability: 0.02
    proxy_probability: 0.3
    redelivery_probability: 0.02
    unrecorded_probability: 0.005
    external_probability: 0.05
  - name: settlement
    hosts: {uniform: [2, 6]}
    spans_per_visit: {lognormal: [12, 1, 400]}
    async_probability: 0.2
    proxy_probability: 0.2
    queue_ms: {lognormal: [200, 1, 4000]}
triggers:
  - {name: slow, classes: {payment: 15, settlement: 1}, rate_per_s: 300, source: any, source_count: {uniform: [1, 2]}}
  - {name: dependency_error, classes: {payment: 1}, start_s: 75, end_s: 100, rate_per_s: 8000, ramp_s: 2, source: leaf, hot_share: 0.5}
  - {name: dependency_error, classes: {payment: 1}, start_s: 175, end_s: 200, rate_per_s: 8000, ramp_s: 2, source: leaf, hot_share: 0.5}
  - {name: dependency_error, classes: {payment: 1}, start_s: 275, end_s: 300, rate_per_s: 8000, ramp_s: 2, source: leaf, hot_share: 0.5}
  - {name: dependency_error, classes: {payment: 1}, start_s: 375, end_s: 400, rate_per_s: 8000, ramp_s: 2, source: leaf, hot_share: 0.5}
  - {name: dependency_error, classes: {payment: 1}, start_s: 475, end_s: 500, rate_per_s: 8000, ramp_s: 2, source: leaf, hot_share: 0.5}
  - {name: dependency_error, classes: {payment: 1}, start_s: 575, end_s: 600, rate_per_s: 8000, ramp_s: 2, source: leaf, hot_share: 0.5}
  - {name: dependency_error, classes: {payment: 1}, start_s: 675, end_s: 700, rate_per_s: 8000, ramp_s: 2, source: leaf, hot_share: 0.5}
  - {name: dependency_error, classes: {payment: 1}, start_s: 775, end_s: 800, rate_per_s: 8000, ramp_s: 2, source: leaf, hot_share: 0.5}
  - {name: dependency_error, classes: {payment: 1}, start_s: 875, end_s: 900, rate_per_s: 8000, ramp_s: 2, source: leaf, hot_share: 0.5}
  - {name: dependency_error, classes: {payment: 1}, start_s: 975, end_s: 1000, rate_per_s: 8000, ramp_s: 2, source: leaf, hot_share: 0.5}
  - {name: dependency_error, classes: {payment: 1}, start_s: 1075, end_s: 1100, rate_per_s: 8000, ramp_s: 2, source: leaf, hot_share: 0.5}
  - {name: dependency_error, classes: {payment: 1}, start_s: 1175, end_s: 1200, rate_per_s: 8000, ramp_s: 2, source: leaf, hot_share: 0.5}
  - {name: dependency_error, classes: {payment: 1}, start_s: 1275, end_s: 1300, rate_per_s: 8000, ramp_s: 2, source: leaf, hot_share: 0.5}
  - {name: dependency_error, classes: {payment: 1}, start_s: 1375, end_s: 1400, rate_per_s: 8000, ramp_s: 2, source: leaf, hot_share: 0.5}
  - {name: dependency_error, classes: {payment: 1}, start_s: 1475, end_s: 1500, rate_per_s: 8000, ramp_s: 2, source: leaf, hot_share: 0.5}
  - {name: dependency_error, classes: {payment: 1}, start_s: 1575, end_s: 1600, rate_per_s: 8000, ramp_s: 2, source: leaf, hot_share: 0.5}
  - {name: dependency_error, classes: {payment: 1}, start_s: 1675, end_s: 1700, rate_per_s: 8000, ramp_s: 2, source: leaf, hot_share: 0.5}
  - {name: dependency_error, classes: {payment: 1}, start_s: 1775, end_s: 1800, rate_per_s: 8000, ramp_s: 2, source: leaf, hot_share: 0.5}
faults:
  - {at_s: 10, action: restart, target: hot_agent, disk: kept, duration_s: 3}
  - {at_s: 35, action: pause, target: coordinator_leader, shard: 0, duration_s: 8}
  - {at_s: 83, action: restart, target: coordinator_leader, shard: 0, disk: kept, duration_s: 5}
  - {at_s: 110, action: restart, target: coordinator_leader, shard: 1, disk: empty, duration_s: 5}
  - {at_s: 135, action: partition, target: coordinator_leader, shard: 1, duration_s: 8}
  - {at_s: 183, action: restart, target: hot_agent, disk: empty, duration_s: 3}
  - {at_s: 210, action: restart, target: coordinator_leader, shard: 2, disk: old, duration_s: 5}
  - {at_s: 235, action: restart, target: hot_agent, disk: old, duration_s: 3}
  - {at_s: 283, action: pause, target: coordinator_leader, shard: 2, duration_s: 8}
  - {at_s: 310, action: restart, target: coordinator_leader, shard: 3, disk: kept, duration_s: 5}
  - {at_s: 335, action: partition, target: coordinator_leader, shard: 3, duration_s: 8}
  - {at_s: 383, action: restart, target: hot_agent, disk: kept, duration_s: 3}
  - {at_s: 410, action: restart, target: coordinator_leader, shard: 4, disk: empty, duration_s: 5}
  - {at_s: 435, action: restart, target: hot_agent, disk: empty, duration_s: 3}
  - {at_s: 483, action: pause, target: coordinator_leader, shard: 4, duration_s: 8}
  - {at_s: 510, action: restart, target: hot_agent, disk: old, duration_s: 3}
  - {at_s: 535, action: partition, target: coordinator_leader, shard: 5, duration_s: 8}
  - {at_s: 583, action: restart, target: coordinator_leader, shard: 5, disk: old, duration_s: 5}
  - {at_s: 610, action: partition, target: hot_agent, duration_s: 8}
  - {at_s: 635, action: restart, target: random_agent, disk: old, duration_s: 3}
  - {at_s: 683, action: pause, target: coordinator_leader, shard: 0, duration_s: 8}
  - {at_s: 710, action: partition, target: coordinator_leader, shard: 1, duration_s: 8}
  - {at_s: 735, action: restart, target: random_agent, disk: kept, duration_s: 3}
  - {at_s: 783, action: pause, target: hot_agent, duration_s: 8}
  - {at_s: 810, action: pause, target: coordinator_leader, shard: 2, duration_s: 8}
  - {at_s: 835, action: partition, target: hot_agent, duration_s: 8}
  - {at_s: 883, action: restart, target: random_agent, disk: empty, duration_s: 3}
  - {at_s: 910, action: pause, target: hot_agent, duration_s: 8}
  - {at_s: 935, action: restart, target: random_agent, disk: kept, duration_s: 3}
  - {at_s: 983, action: partition, target: coordinator_leader, shard: 3, duration_s: 8}
  - {at_s: 1010, action: pause, target: coordinator_leader, shard: 4, duration_s: 8}
  - {at_s: 1035, action: restart, target: random_agent, disk: empty, duration_s: 3}
  - {at_s: 1083, action: partition, target: hot_agent, duration_s: 8}
  - {at_s: 1110, action: partition, target: coordinator_leader, shard: 5, duration_s: 8}
  - {at_s: 1135, action: pause, target: hot_agent, duration_s: 8}
  - {at_s: 1183, action: restart, target: random_agent, disk: old, duration_s: 3}
  - {at_s: 1210, action: partition, target: hot_agent, duration_s: 8}
  - {at_s: 1235, action: restart, target: random_agent, disk: empty, duration_s: 3}
  - {at_s: 1283, action: pause, target: coordinator_leader, shard: 0, duration_s: 8}
  - {at_s: 1310, action: partition, target: coordinator_leader, shard: 1, duration_s: 8}
  - {at_s: 1335, action: restart, target: random_agent, disk: old, duration_s: 3}
  - {at_s: 1383, action: pause, target: hot_agent, duration_s: 8}
  - {at_s: 1410, action: pause, target: coordinator_leader, shard: 2, duration_s: 8}
  - {at_s: 1435, action: partition, target: hot_agent, duration_s: 8}
  - {at_s: 1483, action: restart, target: random_agent, disk: kept, duration_s: 3}
  - {at_s: 1510, action: pause, target: hot_agent, duration_s: 8}
  - {at_s: 1535, action: restart, target: random_agent, disk: old, duration_s: 3}
  - {at_s: 1583, action: partition, target: coordinator_leader, shard: 3, duration_s: 8}
  - {at_s: 1610, action: pause, target: coordinator_leader, shard: 4, duration_s: 8}
  - {at_s: 1635, action: restart, target: random_agent, disk: kept, duration_s: 3}
  - {at_s: 1683, action: partition, target: hot_agent, duration_s: 8}
  - {at_s: 1710, action: partition, target: coordinator_leader, shard: 5, duration_s: 8}
  - {at_s: 1735, action: pause, target: hot_agent, duration_s: 8}
  - {at_s: 1783, action: restart, target: random_agent, disk: empty, duration_s: 3}
  - {at_s: 20, every_s: 30, action: upgrade, target: random_agent}
  - {at_s: 290, action: upgrade, target: hot_agent}
  - {at_s: 190, action: retire, target: random_agent}
  - {at_s: 490, action: retire, target: random_agent}
