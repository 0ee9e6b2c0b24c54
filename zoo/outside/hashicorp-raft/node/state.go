package main

import (
	"encoding/json"
	"hash/crc32"
	"io"
	"sync"

	"../../harness"
	"github.com/hashicorp/raft"
)

// A command is a log entry. With `Expected` it writes only if the key holds that.
type command struct {
	Key, Value, Expected string
}

// contents is all that the log has built, and so all that a snapshot holds.
type contents struct {
	Values map[string]string
	// The latest command's index, and a checksum of every command up to it.
	Index  uint64
	Digest uint32
}

// state is the replicated state machine.
type state struct {
	lock sync.Mutex
	contents
}

func (state *state) get(key string) string {
	if value, isThere := state.Values[key]; isThere {
		return value
	}
	return "nil"
}

// Apply returns the key's former value.
func (state *state) Apply(entry *raft.Log) any {
	var write command
	harness.Must(json.Unmarshal(entry.Data, &write))
	state.lock.Lock()
	defer state.lock.Unlock()
	state.Index = entry.Index
	state.Digest = crc32.Update(state.Digest, crc32.IEEETable, entry.Data)
	found := state.get(write.Key)
	if write.Expected == "" || write.Expected == found {
		state.Values[write.Key] = write.Value
	}
	return found
}

func (state *state) Snapshot() (raft.FSMSnapshot, error) {
	state.lock.Lock()
	defer state.lock.Unlock()
	encoded, err := json.Marshal(state.contents)
	return snapshot(encoded), err
}

func (state *state) Restore(source io.ReadCloser) error {
	defer source.Close()
	var restored contents
	if err := json.NewDecoder(source).Decode(&restored); err != nil {
		return err
	}
	state.lock.Lock()
	defer state.lock.Unlock()
	state.contents = restored
	return nil
}

type snapshot []byte

func (encoded snapshot) Persist(sink raft.SnapshotSink) error {
	if _, err := sink.Write(encoded); err != nil {
		_ = sink.Cancel()
		return err
	}
	return sink.Close()
}

func (snapshot) Release() {}
