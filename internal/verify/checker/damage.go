package checker

import "math"

// A node must mend its damage once it has met it. So each fault of a disk excuses one spell of failed reads, as long as
// a restart may take, and besides that only those during which the node may have had no source.

// damage is what a node's disk has suffered.
type damage struct {
	// until is the time before which a read must have been sent to meet any of it.
	until Time
	// unmet counts the faults that no read has met yet.
	unmet int
	// mendedBy is the end of the latest spell.
	mendedBy Time
}

func (d damage) after(e *Event) damage {
	switch {
	case e.Fault.DamagesDisk:
		d.until, d.unmet = math.MaxInt64, d.unmet+1
	case e.Fault.EmptiesDisk:
		d.until = min(d.until, e.Return)
	}
	return d
}

// damageExcuses takes the failed reads in the order of the record.
func (j *judge) damageExcuses(e *Event) bool {
	d := j.damaged[e.Node]
	switch {
	case e.Call >= d.until:
		return false
	case e.Call < d.mendedBy || j.outageExcuses(e, reading):
		return true
	case d.unmet == 0:
		return false
	}
	d.unmet, d.mendedBy = d.unmet-1, e.Return+restartLimit
	j.damaged[e.Node] = d
	return true
}
