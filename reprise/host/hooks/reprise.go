// Package reprise has reprise's hooks for Go. Copy this file into a folder of your module;
// docs/reprise/hooks.md is its manual.
//
// Make each hook a variable of its package, so that it is declared as the program starts:
//
//	var flushesEarly = reprise.Buggify("flush.comes_early")
//
//	if full || flushesEarly.Fires() {
//		flush()
//	}
//
// Outside the simulator a hook makes no system call, and costs the test of one variable.
//
// SPDX-License-Identifier: Apache-2.0
package reprise

import (
	"bytes"
	"os"
	"runtime"
	"syscall"
	"unsafe"
)

// Simulated is whether the program runs in the simulator. Use it to skip a costly condition.
var Simulated = func() bool {
	version, _ := os.ReadFile("/proc/version")
	return bytes.HasSuffix(version, []byte("#1 SMP reprise\n"))
}()

const (
	hookCall       = 0x7e5703
	declare, reach = 0, 1
)

const (
	sometimes = iota
	buggify
	always
	margin
)

// The simulator reads this as eight words.
type hook struct {
	kind                  uint64
	name, file, condition string
	line                  uint64
}

func newHook(kind uint64, name string) *hook {
	made := &hook{kind: kind, name: name}
	if Simulated {
		_, file, line, _ := runtime.Caller(2)
		made.file, made.line = file, uint64(line)
		made.call(declare, 0)
	}
	return made
}

func (h *hook) call(verb uintptr, value uint64) bool {
	answer, _, _ := syscall.RawSyscall(hookCall, verb, uintptr(unsafe.Pointer(h)), uintptr(value))
	return answer == 1
}

// A Site is a place where the simulator may ask for unusual but legal behaviour.
type Site struct{ *hook }

// Buggify declares a Site.
func Buggify(name string) Site { return Site{newHook(buggify, name)} }

// Fires is whether to behave so this time. It is always false in production.
func (s Site) Fires() bool { return Simulated && s.call(reach, 0) }

// A Probe is a situation that testing ought to reach.
type Probe struct{ *hook }

// Sometimes declares a Probe.
func Sometimes(name string) Probe { return Probe{newHook(sometimes, name)} }

// Hit says that the situation has come about.
func (p Probe) Hit() {
	if Simulated {
		p.call(reach, 0)
	}
}

// An Invariant is a condition that must hold whenever it is checked.
type Invariant struct{ *hook }

// Always declares an Invariant.
func Always(name string) Invariant { return Invariant{newHook(always, name)} }

// Check reports a violation in the simulator, and panics in production, unless the invariant holds.
func (i Invariant) Check(holds bool) {
	switch {
	case Simulated && holds:
		i.call(reach, 1)
	case Simulated:
		i.call(reach, 0)
	case !holds:
		panic("invariant broken: " + i.name)
	}
}

// A Gauge tells the search how far the system is from breaking a rule.
type Gauge struct{ *hook }

// Margin declares a Gauge.
func Margin(name string) Gauge { return Gauge{newHook(margin, name)} }

// Report gives the distance, which is zero at the limit.
func (g Gauge) Report(distance uint64) {
	if Simulated {
		g.call(reach, distance)
	}
}
