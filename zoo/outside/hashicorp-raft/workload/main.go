// A workload for the store in ../node.
//
//	workload run NAME=ADDRESS...      reads, writes and manages the cluster for ever
//	workload compare NAME=ADDRESS...  checks that all nodes come to have applied the same commands
package main

import (
	"errors"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"strings"
	"sync"
	"time"

	"../../harness"
)

const sessions = 4

var (
	keys             = []string{"a", "b", "c", "d"}
	names, addresses []string
	client           = http.Client{Timeout: time.Second}
	errRefused       = errors.New("the request had no effect")
)

func main() {
	if len(os.Args) < 3 {
		log.Fatal("usage: workload run|compare NAME=ADDRESS...")
	}
	for _, node := range os.Args[2:] {
		name, address, _ := strings.Cut(node, "=")
		names, addresses = append(names, name), append(addresses, address)
	}
	if os.Args[1] == "compare" {
		compareNodes()
		return
	}
	for number := 0; number < sessions; number++ {
		s := &session{Session: harness.Session(number), node: number % len(addresses), seen: map[string]string{}}
		go harness.Repeat(80*time.Millisecond, s.write, s.write, s.swap, s.read, s.read)
	}
	go harness.Repeat(200*time.Millisecond, checkDigest)
	harness.Repeat(2*time.Second, stepDown, takeSnapshot, changeMembers)
}

func ask(address, format string, arguments ...any) (string, error) {
	response, err := client.Post("http://"+address+fmt.Sprintf(format, arguments...), "", nil)
	if err != nil {
		return "", err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	switch {
	case err != nil:
		return "", err
	case response.StatusCode == http.StatusConflict:
		return "", errRefused
	case response.StatusCode != http.StatusOK:
		return "", errors.New(string(body))
	}
	return string(body), nil
}

// A session stays with one node until a call fails there, so a deposed leader keeps its clients.
type session struct {
	harness.Session
	node int
	// The latest value that it knows of each key, which a swap then expects.
	seen map[string]string
}

func (s *session) ask(format string, arguments ...any) (string, bool) {
	answer, err := ask(addresses[s.node], format, arguments...)
	if errors.Is(err, errRefused) {
		s.Fail()
	}
	if err != nil {
		s.node = (s.node + 1) % len(addresses)
	}
	return answer, err == nil
}

func (s *session) write() {
	key, value := harness.Choose(keys), harness.NewValue()
	s.Begin("write", key, value)
	if _, ok := s.ask("/write?key=%s&value=%s", key, value); ok {
		s.Succeed()
		s.seen[key] = value
	}
}

func (s *session) swap() {
	key, value := harness.Choose(keys), harness.NewValue()
	expected, isKnown := s.seen[key]
	if !isKnown {
		expected = "nil"
	}
	s.Begin("swap", key, expected, value)
	if found, ok := s.ask("/write?key=%s&value=%s&expected=%s", key, value, expected); ok {
		s.Succeed(found)
		s.seen[key] = found
		if found == expected {
			s.seen[key] = value
		}
	}
}

func (s *session) read() {
	key := harness.Choose(keys)
	s.Begin("read", key)
	if found, ok := s.ask("/read?key=%s", key); ok {
		s.Succeed(found)
		s.seen[key] = found
	}
}

var (
	sameCommands = harness.Declare("nodes that have applied the same index have applied the same commands")
	digests      sync.Map
)

func checkDigest() {
	address := harness.Choose(addresses)
	if answer, err := ask(address, "/digest"); err == nil {
		index, digest, _ := strings.Cut(answer, " ")
		first, _ := digests.LoadOrStore(index, digest)
		sameCommands.Check(first == digest, "%s has %s at index %s, and another had %s", address, digest, index, first)
	}
}
