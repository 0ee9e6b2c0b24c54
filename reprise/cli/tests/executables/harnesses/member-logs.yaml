# As etcd's harness: a service clears the members' folders, and the final check reads each one's log.
x-member: &member
  image: store:${TAG:-latest}
  user: "${USER_ID:-root}:${GROUP_ID:-root}"
  command: sh -c '/guest sync /var/member/log >/dev/null & exec /guest serve 0.0.0.0:80'
  depends_on: { clear: { condition: service_completed_successfully } }
services:
  clear:
    image: store
    group_add: ["${GROUP_ID:-root}"]
    command: sh -c 'echo cleared >/logs/0/log; echo cleared >/logs/1/log'
    volumes: [./data0:/logs/0, ./data1:/logs/1]
  member0: { <<: *member, volumes: [./data0:/var/member] }
  member1: { <<: *member, volumes: [./data1:/var/member] }
  client:
    extends: { file: workload.yaml, service: workload }
    environment:
      REQUEST: /guest once member1:80
      CHECK: for log in /logs/*/log; do case $$(cat $$log) in cleared?xx*) ;; *) false; esac; done
    volumes: [./data0:/logs/0, ./data1:/logs/1]
