// This file is added to the runtime: see ../ordered.go.

package runtime

import _ "unsafe"

const (
	orderedCores = 4
	// orderedQueue is so long that the queue of goroutines never spills into the global one.
	orderedQueue = 1 << 13
	// orderedHeap is the least size at which the heap is collected.
	orderedHeap = 256 << 20
)

// Each kind of draw has a sequence of its own.
const (
	drawValue = iota
	drawCase
	drawTimer
	drawOffset
	drawKinds
)

type orderState struct {
	draws [drawKinds]uint64
	// trace is a hash of each turn's time and kind of goroutine, and of the selects before it.
	turns, trace uint64
}

var (
	order uint64
	// outside serves what no bubble draws, such as a test's walk over a map of its cases.
	outside orderState
)

func init() {
	for _, digit := range gogetenv("RELAYCHAIN_TEST_ORDER") {
		order = order*10 + uint64(digit-'0')
	}
	order = splitMix(order)
}

//go:nosplit
func splitMix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

//go:nosplit
func (s *orderState) draw(kind uint64) uint64 {
	s.draws[kind]++
	return splitMix(order + (s.draws[kind]*drawKinds+kind)*0x9e3779b97f4a7c15)
}

// orderOf returns nil for the runtime's own threads.
//
//go:nosplit
func orderOf(gp *g) *orderState {
	if gp.bubble != nil {
		return &gp.bubble.orderState
	}
	if gp == gp.m.curg {
		return &outside
	}
	return nil
}

func drawFor(kind uint64) uint64 {
	if s := orderOf(getg()); s != nil {
		return s.draw(kind)
	}
	return rand()
}

//go:linkname maps_offset internal/runtime/maps.offset
func maps_offset() uint64 { return drawFor(drawOffset) }

//go:linkname sysrand_orderedRead crypto/internal/sysrand.orderedRead
func sysrand_orderedRead(b []byte) bool {
	for i := range b {
		b[i] = byte(rand())
	}
	return true
}

func blockTimers(cases []scase, drawn []uint16) {
	for _, i := range drawn {
		if c := cases[i].c; c.timer != nil {
			blockTimerChan(c)
		}
	}
}

// breakTies puts the cases of each channel in the order in which they were drawn.
func breakTies(cases []scase, drawn, byAddress []uint16) {
	for next := 0; next < len(byAddress); {
		c := cases[byAddress[next]].c
		for _, i := range drawn {
			if cases[i].c == c {
				byAddress[next] = i
				next++
			}
		}
	}
}

// collectIdle is called by the root of a bubble in which all others wait.
func collectIdle(root *g) {
	if gcController.heapLive.Load() < max(orderedHeap, 2*gcController.heapMarked) {
		return
	}
	bubble := root.bubble
	root.bubble = nil
	GC()
	root.bubble = bubble
}

func traceTurn(gp *g) {
	if b := gp.bubble; b != nil {
		b.turns++
		b.trace = splitMix(splitMix(b.trace+uint64(b.now))+uint64(gp.startpc)) + b.draws[drawCase]
	}
}

func (s *orderState) printTrace() { print("trace of ", s.turns, " turns: ", hex(s.trace), "\n") }
