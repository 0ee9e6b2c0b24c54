package main

import (
	"time"

	"../../harness"
	"go.etcd.io/etcd/clientv3"
)

var revisionsRise = harness.Declare("a linearizable call sees every revision that was confirmed before it")

// A session makes linearizable calls, one at a time.
type session struct {
	harness.Session
	// The latest value that it knows of each key, which a swap then expects.
	seen map[string]string
}

// call sends one operation to some member, and returns false if its outcome is unknown.
func (s *session) call(operation clientv3.Op, words ...string) (clientv3.OpResponse, bool) {
	member := harness.Choose(members)
	ctx, cancel := within(time.Second)
	defer cancel()
	floor := known.latest()
	s.Begin(words...)
	response, err := member.Do(ctx, operation)
	if err != nil {
		return response, false
	}
	revision := revisionOf(response)
	revisionsRise.Check(revision >= floor, "%v got revision %d after %d", words, revision, floor)
	return response, true
}

func revisionOf(response clientv3.OpResponse) int64 {
	switch {
	case response.Put() != nil:
		return response.Put().Header.Revision
	case response.Del() != nil:
		return response.Del().Header.Revision
	case response.Get() != nil:
		return response.Get().Header.Revision
	default:
		return response.Txn().Header.Revision
	}
}

func (s *session) wrote(response clientv3.OpResponse, written change) {
	for key, value := range written {
		s.seen[key] = value
	}
	known.confirm(revisionOf(response), written)
}

func (s *session) put() {
	key, value := harness.Choose(keys), harness.NewValue()
	if response, ok := s.call(clientv3.OpPut(key, value), "write", key, value); ok {
		s.Succeed()
		s.wrote(response, change{key: value})
	}
}

func (s *session) delete() {
	key := harness.Choose(keys)
	if response, ok := s.call(clientv3.OpDelete(key), "write", key, missing); ok {
		s.Succeed()
		// Deleting a missing key makes no revision.
		if response.Del().Deleted > 0 {
			s.wrote(response, change{key: missing})
		}
	}
}

func (s *session) putTwo() {
	index := harness.Below(len(keys))
	first, second, value := keys[index], keys[(index+1)%len(keys)], harness.NewValue()
	both := clientv3.OpTxn(nil, []clientv3.Op{clientv3.OpPut(first, value), clientv3.OpPut(second, value)}, nil)
	if response, ok := s.call(both, "write", first, value, second, value); ok {
		s.Succeed()
		s.wrote(response, change{first: value, second: value})
	}
}

func (s *session) swap() {
	key, value := harness.Choose(keys), harness.NewValue()
	expected := s.seen[key]
	condition := clientv3.Compare(clientv3.Value(key), "=", expected)
	if expected == "" || expected == missing {
		expected = missing
		condition = clientv3.Compare(clientv3.CreateRevision(key), "=", 0)
	}
	then, otherwise := []clientv3.Op{clientv3.OpPut(key, value)}, []clientv3.Op{clientv3.OpGet(key)}
	response, ok := s.call(clientv3.OpTxn([]clientv3.Cmp{condition}, then, otherwise), "swap", key, expected, value)
	switch {
	case !ok:
	case response.Txn().Succeeded:
		s.Succeed(expected)
		s.wrote(response, change{key: value})
	default:
		s.read((*clientv3.GetResponse)(response.Txn().Responses[0].GetResponseRange()), key)
	}
}

func (s *session) get() {
	key := harness.Choose(keys)
	if response, ok := s.call(clientv3.OpGet(key), "read", key); ok {
		s.read(response.Get(), key)
	}
}

func (s *session) list() {
	all := clientv3.OpGet(prefix, clientv3.WithPrefix())
	if response, ok := s.call(all, append([]string{"read"}, keys...)...); ok {
		s.read(response.Get(), keys...)
		known.checkState(response.Get().Header.Revision, response.Get().Kvs)
	}
}

// read ends the open call with the values that a response has for these keys.
func (s *session) read(response *clientv3.GetResponse, wanted ...string) {
	var values []string
	for _, key := range wanted {
		s.seen[key] = missing
		for _, pair := range response.Kvs {
			if string(pair.Key) == key {
				s.seen[key] = string(pair.Value)
			}
		}
		values = append(values, s.seen[key])
	}
	s.Succeed(values...)
}

// readReplica reads one member's own copy, now or at an earlier revision. That may lag, but it must
// be the state at the revision which it names.
func readReplica() {
	member, revision := harness.Choose(members), harness.Choose([]int64{0, known.someRevision()})
	ctx, cancel := within(time.Second)
	defer cancel()
	response, err := member.Get(ctx, prefix, clientv3.WithPrefix(), clientv3.WithSerializable(), clientv3.WithRev(revision))
	if err != nil {
		return
	}
	if revision == 0 {
		revision = response.Header.Revision
	}
	known.checkState(revision, response.Kvs)
}
