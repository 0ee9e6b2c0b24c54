package main

import (
	"fmt"
	"log"
	"time"

	"../../harness"
	"go.etcd.io/etcd/clientv3"
)

// Neither of the two steps below may change what a client sees from the compacted revision on. So their
// own errors do not matter, and the other calls judge them.

func compact() {
	member, revision := harness.Choose(members), known.someRevision()
	options := harness.Choose([][]clientv3.CompactOption{nil, {clientv3.WithCompactPhysical()}})
	ctx, cancel := within(2 * time.Second)
	defer cancel()
	known.willCompact(revision)
	_, _ = member.Compact(ctx, revision, options...)
}

func defragment() {
	member := harness.Choose(members)
	ctx, cancel := within(2 * time.Second)
	defer cancel()
	_, _ = member.Defragment(ctx, member.Endpoints()[0])
}

// compareMembers runs once faults and clients have stopped. A late write may still land, so it tries
// again until one round finds the same revision and keys on every member.
func compareMembers() {
	var states []string
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(time.Second) {
		states = nil
		agree := true
		for _, member := range members {
			state, err := stateOf(member)
			states = append(states, fmt.Sprint(state, err))
			agree = agree && err == nil && states[len(states)-1] == states[0]
		}
		if agree {
			return
		}
	}
	log.Fatalf("%q\nthe members never agree", states)
}

func stateOf(member *clientv3.Client) (string, error) {
	ctx, cancel := within(2 * time.Second)
	defer cancel()
	response, err := member.Get(ctx, prefix, clientv3.WithPrefix())
	if err != nil {
		return "", err
	}
	return fmt.Sprint(response.Header.Revision, response.Kvs), nil
}
