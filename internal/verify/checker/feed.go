package checker

import "slices"

// checkDelivery checks that a consumer got the next entry, and the same one as every other consumer.
func (j *judge) checkDelivery(e *Event) {
	d := e.Delivery
	switch {
	case d.Position <= d.After:
		j.check(ExactlyOnceFeed, false, e, "an entry was delivered again")
		return
	case !j.log.covers(d.After) || !j.log.covers(d.Position):
		return
	case d.Resync:
		j.checkResync(e)
		return
	}
	skipped := false
	for p := d.After + 1; p < d.Position; p++ {
		skipped = skipped || !d.FromTable || len(j.log.changes(p)) > 0
	}
	j.check(ExactlyOnceFeed, !skipped, e, "entries were skipped without notice")
	j.check(OneHistory, sameChanges(d.Changes, j.log.changes(d.Position)), e,
		"%s delivered %v at this position", j.delivered[d.Position].Node, j.log.changes(d.Position))
}

func sameChanges(a, b []Change) bool {
	within := func(a, b []Change) bool {
		return !slices.ContainsFunc(a, func(c Change) bool { return !slices.Contains(b, c) })
	}
	return len(a) == len(b) && within(a, b) && within(b, a)
}

// checkResync checks that a consumer which applies a resync ends where the entries that it replaces would have led.
func (j *judge) checkResync(e *Event) {
	d := e.Delivery
	applied := map[string]state{}
	for p := d.After + 1; p <= d.Position; p++ {
		for _, c := range j.log.changes(p) {
			applied[c.Branch] = j.log.at(c.Branch, d.After)
		}
	}
	for _, c := range d.Changes {
		before, changed := applied[c.Branch]
		if !changed {
			before = j.log.at(c.Branch, d.After)
		}
		follows := c.Old == before.hash && (c.Kind == Created || c.Incarnation == before.incarnation)
		j.check(ExactlyOnceFeed, follows, e, "the resync's %v does not follow from %+v", c, before)
		applied[c.Branch] = state{}
		if c.Kind != Deleted {
			applied[c.Branch] = state{incarnation: c.Incarnation, hash: c.New}
		}
	}
	for branch, got := range applied {
		want := j.log.at(branch, d.Position)
		j.check(ExactlyOnceFeed, got.hash == want.hash && got.incarnation == want.incarnation, e,
			"the resync leaves %s at %+v, not %+v", branch, got, want)
	}
}
