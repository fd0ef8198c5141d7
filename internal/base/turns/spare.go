package turns

import "runtime"

// HasSpareProcessors reports whether at least half of the processors are idle, so that work which only saves waiting
// takes nothing from any other.
func HasSpareProcessors() bool {
	return waiting.length.Load() == 0 && 2*idleProcessors() >= runtime.GOMAXPROCS(0)
}
