package main

import (
	"reflect"
	"sync"

	"../../harness"
	"go.etcd.io/etcd/mvcc/mvccpb"
)

var (
	oneChange  = harness.Declare("a revision is one change, whole, whoever reports it")
	stateAgree = harness.Declare("a read shows the state at its revision")
)

// A change has the new value of each key that one revision wrote.
type change map[string]string

// revisions is what writes and watches have shown. It has gaps, so each check allows for any change there.
type revisions struct {
	lock    sync.Mutex
	changes map[int64]change
	// The greatest revision that a write was confirmed with.
	confirmed int64
	// The greatest revision that a compaction was asked for.
	compacted int64
}

// An empty store is at revision 1.
var known = revisions{changes: map[int64]change{1: {}}, confirmed: 1, compacted: 1}

func (known *revisions) latest() int64 {
	known.lock.Lock()
	defer known.lock.Unlock()
	return known.confirmed
}

// someRevision returns one from the latest compaction's to the latest, and often one of those two.
func (known *revisions) someRevision() int64 {
	end, share := harness.Below(3), int64(harness.Below(16))
	known.lock.Lock()
	defer known.lock.Unlock()
	between := known.compacted + (known.confirmed-known.compacted)*share/16
	return []int64{between, known.compacted, known.confirmed}[end]
}

func (known *revisions) willCompact(revision int64) {
	known.lock.Lock()
	defer known.lock.Unlock()
	if revision > known.compacted {
		known.compacted = revision
	}
}

// confirm records the answer to a write.
func (known *revisions) confirm(revision int64, written change) {
	known.observe(revision, written)
	known.lock.Lock()
	defer known.lock.Unlock()
	if revision > known.confirmed {
		known.confirmed = revision
	}
}

// observe records a revision's change, which must be what anybody else has seen of it.
func (known *revisions) observe(revision int64, seen change) {
	known.lock.Lock()
	defer known.lock.Unlock()
	if earlier, isKnown := known.changes[revision]; isKnown {
		oneChange.Check(reflect.DeepEqual(earlier, seen), "revision %d is %v, and also %v", revision, earlier, seen)
		return
	}
	known.changes[revision] = seen
}

// checkState compares all keys, as read at a revision, with the changes up to it.
func (known *revisions) checkState(revision int64, pairs []*mvccpb.KeyValue) {
	known.lock.Lock()
	defer known.lock.Unlock()
	for _, key := range keys {
		value, written := missing, int64(0)
		for _, pair := range pairs {
			if string(pair.Key) == key {
				value, written = string(pair.Value), pair.ModRevision
			}
		}
		stateAgree.Check(known.explains(revision, key, value, written),
			"at revision %d, %s is %s from revision %d", revision, key, value, written)
	}
}

// explains says whether a key can have this value at a revision. `written` is 0 if it is missing.
func (known *revisions) explains(revision int64, key, value string, written int64) bool {
	for at := revision; at >= 1 && at >= written; at-- {
		changed, isKnown := known.changes[at]
		if !isKnown && (at == written || value == missing) {
			return true
		}
		if then, wroteKey := changed[key]; wroteKey {
			return then == value && (at == written || value == missing)
		}
	}
	return value == missing
}
