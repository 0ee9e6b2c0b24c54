// Races in Go. The first argument names one, and a second, `fixed`, selects its correct twin.
package main

import (
	"fmt"
	"math/rand"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

var isFixed = len(os.Args) > 2
var mutex sync.Mutex

// A watermark is raised by a load and then a store, so it can go back.
var clock, watermark int64

func raise() {
	now := atomic.AddInt64(&clock, 1)
	for old := atomic.LoadInt64(&watermark); old < now; old = atomic.LoadInt64(&watermark) {
		if !isFixed {
			atomic.StoreInt64(&watermark, now)
			break
		}
		atomic.CompareAndSwapInt64(&watermark, old, now)
	}
	mutex.Lock()
	defer mutex.Unlock()
	if atomic.LoadInt64(&watermark) < highest {
		panic("the watermark went back")
	}
	highest = atomic.LoadInt64(&watermark)
}

var highest int64

// A map is read with no lock, which the runtime notices only in the middle of a write.
var sessions = map[int]string{}

func lookUp() {
	key := rand.Intn(100)
	if isFixed || key%2 == 0 {
		mutex.Lock()
		defer mutex.Unlock()
	}
	if key%2 == 0 {
		sessions[key] = fmt.Sprint(key)
	} else if sessions[key-1] == "?" {
		panic("no such value was stored")
	}
}

func main() {
	race := map[string]func(){"watermark": raise, "map": lookUp}[os.Args[1]]
	for worker := 0; worker < 4; worker++ {
		go func() {
			for {
				time.Sleep(time.Duration(rand.Intn(40000)) * time.Microsecond)
				race()
			}
		}()
	}
	select {}
}
