package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"
)

// How long a request may wait to be taken up by the library.
const patience = time.Second

// service answers clients over HTTP. Status 409 means that the request had no effect.
type service struct {
	node      *raft.Raft
	state     *state
	addresses map[raft.ServerID]raft.ServerAddress
	// The term in which this node, as leader, is known to have applied all earlier terms' entries.
	settledTerm atomic.Value
}

func (s *service) routes() http.Handler {
	routes := http.NewServeMux()
	route := func(path string, answer func(url.Values) (any, error)) {
		routes.HandleFunc(path, func(reply http.ResponseWriter, request *http.Request) {
			value, err := answer(request.URL.Query())
			switch {
			case err == nil:
				fmt.Fprint(reply, value)
			case errors.Is(err, raft.ErrNotLeader), errors.Is(err, raft.ErrEnqueueTimeout):
				http.Error(reply, err.Error(), http.StatusConflict)
			default:
				http.Error(reply, err.Error(), http.StatusInternalServerError)
			}
		})
	}
	manage := func(path string, begin func(raft.ServerID) raft.Future) {
		route(path, func(query url.Values) (any, error) { return "", begin(raft.ServerID(query.Get("node"))).Error() })
	}
	route("/write", s.write)
	route("/read", s.read)
	route("/digest", s.digest)
	manage("/snapshot", func(raft.ServerID) raft.Future { return s.node.Snapshot() })
	manage("/step-down", func(raft.ServerID) raft.Future { return s.node.LeadershipTransfer() })
	manage("/add", func(id raft.ServerID) raft.Future { return s.node.AddVoter(id, s.addresses[id], 0, patience) })
	manage("/demote", func(id raft.ServerID) raft.Future { return s.node.DemoteVoter(id, 0, patience) })
	manage("/remove", func(id raft.ServerID) raft.Future { return s.node.RemoveServer(id, 0, patience) })
	return routes
}

func (s *service) write(query url.Values) (any, error) {
	entry, err := json.Marshal(command{Key: query.Get("key"), Value: query.Get("value"), Expected: query.Get("expected")})
	if err != nil {
		return nil, err
	}
	applied := s.node.Apply(entry, patience)
	if err := applied.Error(); err != nil {
		return nil, err
	}
	return applied.Response(), nil
}

// read needs no log entry. It is linearizable because the node has caught up within its term, and
// was still the leader of that term after the request came.
func (s *service) read(query url.Values) (any, error) {
	term := s.node.Stats()["term"]
	isSettled := s.settledTerm.Load() == term
	if !isSettled {
		if err := s.node.Barrier(patience).Error(); err != nil {
			return nil, err
		}
	}
	if err := s.node.VerifyLeader().Error(); err != nil {
		return nil, err
	}
	if s.node.Stats()["term"] != term {
		return nil, raft.ErrNotLeader
	}
	s.settledTerm.Store(term)
	s.state.lock.Lock()
	defer s.state.lock.Unlock()
	return s.state.get(query.Get("key")), nil
}

// digest describes this node's own copy, which may lag.
func (s *service) digest(url.Values) (any, error) {
	s.state.lock.Lock()
	defer s.state.lock.Unlock()
	return fmt.Sprint(s.state.Index, s.state.Digest), nil
}
