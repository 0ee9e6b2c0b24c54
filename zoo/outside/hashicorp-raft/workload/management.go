package main

import (
	"log"
	"time"

	"../../harness"
)

// askLeader tries each node until one does what was asked. The other calls judge what follows.
func askLeader(format string, arguments ...any) bool {
	for _, address := range addresses {
		if _, err := ask(address, format, arguments...); err == nil {
			return true
		}
	}
	return false
}

func stepDown() {
	askLeader("/step-down")
}

func takeSnapshot() {
	_, _ = ask(harness.Choose(addresses), "/snapshot")
}

// changeMembers takes one node's vote away, and gives it back before another's is taken.
func changeMembers() {
	name, step := harness.Choose(names), harness.Choose([]string{"/demote", "/remove"})
	askLeader("%s?node=%s", step, name)
	time.Sleep(time.Second)
	for !askLeader("/add?node=%s", name) {
		time.Sleep(500 * time.Millisecond)
	}
}

// compareNodes runs once faults and clients have stopped, which may have left a node outside.
func compareNodes() {
	var states []string
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(time.Second) {
		agree := true
		for _, name := range names {
			agree = askLeader("/add?node=%s", name) && agree
		}
		states = nil
		for _, address := range addresses {
			state, err := ask(address, "/digest")
			states = append(states, state)
			agree = agree && err == nil && state == states[0]
		}
		if agree {
			return
		}
	}
	log.Fatalf("%q\nthe nodes never agree", states)
}
