// A small key-value store on HashiCorp's Raft library, set up as its documentation says.
//
//	node --id n0 --peers n0=10.0.0.1:7000,... --http 10.0.0.1:8000
package main

import (
	"errors"
	"flag"
	"log"
	"net/http"
	"os"
	"strings"
	"time"

	"../../harness"
	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb"
)

func main() {
	config := raft.DefaultConfig()
	id := flag.String("id", "", "this node's name among the peers")
	peers := flag.String("peers", "", "NAME=ADDRESS of every node, with commas between")
	listen := flag.String("http", "", "the address for clients")
	flag.Uint64Var(&config.SnapshotThreshold, "snapshot-threshold", config.SnapshotThreshold, "entries between snapshots")
	flag.Uint64Var(&config.TrailingLogs, "trailing-logs", config.TrailingLogs, "entries that a snapshot leaves")
	flag.IntVar(&config.MaxAppendEntries, "max-append-entries", config.MaxAppendEntries, "entries in a message")
	flag.Parse()
	config.LocalID = raft.ServerID(*id)
	config.LogLevel = "INFO"
	config.SnapshotInterval = time.Second
	// A node that is removed stays up, so that it can be added again.
	config.ShutdownOnRemove = false

	var founders raft.Configuration
	addresses := map[raft.ServerID]raft.ServerAddress{}
	for _, peer := range strings.Split(*peers, ",") {
		name, address, _ := strings.Cut(peer, "=")
		server := raft.Server{ID: raft.ServerID(name), Address: raft.ServerAddress(address)}
		founders.Servers = append(founders.Servers, server)
		addresses[server.ID] = server.Address
	}

	store, err := raftboltdb.NewBoltStore("raft.db")
	harness.Must(err)
	snapshots, err := raft.NewFileSnapshotStore(".", 2, os.Stderr)
	harness.Must(err)
	transport, err := raft.NewTCPTransport(string(addresses[config.LocalID]), nil, 3, 2*time.Second, os.Stderr)
	harness.Must(err)
	machine := &state{contents: contents{Values: map[string]string{}}}
	node, err := raft.NewRaft(config, machine, store, store, snapshots, transport)
	harness.Must(err)
	if err := node.BootstrapCluster(founders).Error(); !errors.Is(err, raft.ErrCantBootstrap) {
		harness.Must(err)
	}
	log.Fatal(http.ListenAndServe(*listen, (&service{node: node, state: machine, addresses: addresses}).routes()))
}
