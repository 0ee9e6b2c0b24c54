// A workload for etcd, written from the page "etcd API guarantees" and from the maintenance guide.
//
//	workload run ENDPOINT...      reads, writes, watches, compacts and defragments for ever
//	workload compare ENDPOINT...  checks that all members come to hold the same keys
//
// reprise checks the printed history for linearizability. What concerns revisions is asserted here.
package main

import (
	"context"
	"log"
	"os"
	"time"

	"../../harness"
	"go.etcd.io/etcd/clientv3"
)

const (
	// Every key has this prefix, so that each revision has an event for a watcher of the prefix.
	prefix = "k"
	// How the history spells a missing key, and how a change spells a deletion.
	missing = "nil"

	sessions = 4
	watchers = 3
)

var keys = []string{"k0", "k1", "k2", "k3", "k4", "k5"}

// One client for each member, so that a request goes where it is meant to.
var members []*clientv3.Client

func main() {
	if len(os.Args) < 3 {
		log.Fatal("usage: workload run|compare ENDPOINT...")
	}
	for _, endpoint := range os.Args[2:] {
		client, err := clientv3.New(clientv3.Config{Endpoints: []string{endpoint}})
		harness.Must(err)
		members = append(members, client)
	}
	if os.Args[1] == "compare" {
		compareMembers()
		return
	}
	for number := 0; number < sessions; number++ {
		s := &session{Session: harness.Session(number), seen: map[string]string{}}
		go harness.Repeat(80*time.Millisecond, s.put, s.put, s.delete, s.putTwo, s.swap, s.get, s.list, readReplica)
	}
	for number := 0; number < watchers; number++ {
		go harness.Repeat(200*time.Millisecond, watch)
	}
	harness.Repeat(1500*time.Millisecond, compact, compact, defragment)
}

func within(limit time.Duration) (context.Context, context.CancelFunc) {
	return context.WithTimeout(context.Background(), limit)
}
