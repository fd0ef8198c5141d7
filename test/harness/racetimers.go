package harness

// In Go 1.26 all timers of a bubble share one state of the race detector. But a timer that is due when it is set or read
// fires on the caller's thread, so two can use that state at once, and the detector crashes. These edits give such a timer
// its processor's state, as outside a bubble. Timers in the heap fire one at a time, and keep the bubble's.
var raceEdits = []Edit{
	{"runtime/time.go", "var tsLocal *timers\n\t\tif bubble == nil {", "var tsLocal *timers\nif bubble == nil || t.ts == nil {"},
	{"runtime/time.go", "if bubble == nil {\n\t\t\tgp.racectx =", "if bubble == nil || ts == nil {\ngp.racectx ="},
}

func (o Overlay) mendRaceRuntime() error {
	library, err := StandardLibrary()
	if err != nil {
		return err
	}
	return o.Apply(library, raceEdits...)
}
