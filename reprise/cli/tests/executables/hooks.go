// The node of hooks.c, in Go.
package main

import (
	"os"
	"time"

	"node/reprise"
)

var (
	neverReached = reprise.Sometimes("never.reached")
	neverChecked = reprise.Always("never.checked")
	neverAsked   = reprise.Buggify("never.asked")
	comesEarly   = reprise.Buggify("flush.comes_early")
	isHarmless   = reprise.Buggify("flush.is_harmless")
	wasEarly     = reprise.Sometimes("flush.was_early")
	ticksToWrap  = reprise.Margin("ticks_to_wrap")
	hasWork      = reprise.Always("a flush has work")
)

func main() {
	for tick := uint64(1); ; tick++ {
		isEarly := comesEarly.Fires()
		if isHarmless.Fires() {
			time.Sleep(time.Millisecond)
		}
		if isEarly {
			wasEarly.Hit()
		}
		ticksToWrap.Report(1000 - tick%1000)
		hasWork.Check(!isEarly || os.Args[1] != "early")
		time.Sleep(50 * time.Millisecond)
	}
}
