// Package harness has what a workload needs to talk to reprise: choices, a history and assertions.
// All of it also works on a real machine, where a failed assertion ends the program.
package harness

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"log"
	"math/rand"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// Each is nil outside the simulator.
var choices, _ = os.Open("/dev/choice")
var assertions = openAssertions()

func openAssertions() *os.File {
	folder, isSet := os.LookupEnv("ANTITHESIS_OUTPUT_DIR")
	if !isSet {
		return nil
	}
	file, err := os.OpenFile(filepath.Join(folder, "sdk.jsonl"), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	Must(err)
	return file
}

// Must ends the program on an error that no fault can cause.
func Must(err error) {
	if err != nil {
		log.Panic(err)
	}
}

// Below returns a number from 0 up to but not including the limit.
func Below(limit int) int {
	if choices == nil {
		return rand.Intn(limit)
	}
	var choice uint64
	Must(binary.Read(choices, binary.LittleEndian, &choice))
	return int(choice % uint64(limit))
}

// Choose returns one of the items.
func Choose[T any](items []T) T {
	return items[Below(len(items))]
}

// Repeat does one of the steps for ever, with about this pause after each.
func Repeat(pause time.Duration, steps ...func()) {
	for {
		Choose(steps)()
		time.Sleep(pause/2 + time.Duration(rand.Int63n(int64(pause))))
	}
}

var values atomic.Int64

// NewValue returns a value that this process has never written.
func NewValue() string {
	return fmt.Sprintf("v%d", values.Add(1))
}

// Session prints the history of one sequence of calls. A call whose outcome is unknown has no end.
type Session int

// Begin comes just before a request is sent.
func (session Session) Begin(words ...string) {
	fmt.Printf("history: %d %s\n", session, strings.Join(words, " "))
}

// Succeed ends the open call, with the values that it read.
func (session Session) Succeed(values ...string) {
	session.Begin(append([]string{"ok"}, values...)...)
}

// Fail ends an open call that had no effect, and never will.
func (session Session) Fail() {
	session.Begin("fail")
}

// Always is an assertion that must be reached, and must hold each time.
type Always struct {
	message string
	file    string
	line    int
	held    sync.Once
}

// Declare tells the tester of an assertion, so that it knows if no run reaches it.
func Declare(message string) *Always {
	_, file, line, _ := runtime.Caller(1)
	assertion := &Always{message: message, file: filepath.Base(file), line: line}
	assertion.report(false, false, "")
	return assertion
}

// Check reports a condition. The details are formatted only if it is false.
func (assertion *Always) Check(holds bool, format string, details ...any) {
	if holds {
		assertion.held.Do(func() { assertion.report(true, true, "") })
		return
	}
	if assertions == nil {
		log.Panicf("%s: %s", assertion.message, fmt.Sprintf(format, details...))
	}
	assertion.report(true, false, fmt.Sprintf(format, details...))
}

func (assertion *Always) report(isReached, holds bool, details string) {
	if assertions == nil {
		return
	}
	Must(json.NewEncoder(assertions).Encode(map[string]any{"antithesis_assert": map[string]any{
		"assert_type":  "always",
		"display_type": "Always",
		"id":           assertion.message,
		"message":      assertion.message,
		"location":     map[string]any{"file": assertion.file, "begin_line": assertion.line},
		"must_hit":     true,
		"hit":          isReached,
		"condition":    holds,
		"details":      map[string]string{"seen": details},
	}}))
}
