package consensus

import "slices"

// routes says by which way a voter best reaches each other. All but survey follow from that at each tick, and none of those is
// changed in place.
type routes struct {
	survey  *survey
	chart   chart
	peaks   peaks
	detours map[string]string
	cut     []string
}

func (r *routes) update(names []string, mayForward func(string) bool, now ticks) {
	r.chart = r.survey.chart(now)
	r.peaks = r.peaks.next(r.chart, names)
	r.detours = r.chart.detours(r.survey.self, names, r.peaks, mayForward)
	r.cut = r.findCut(names)
}

// findCut waits before it calls a link cut, since every link looks so until its first echo has come.
func (r *routes) findCut(names []string) (cut []string) {
	for _, name := range allBut(names, r.survey.self) {
		peer := r.survey.peer(name)
		if peer.bypassedFor++; r.nextHop(name) == name || r.chart.delay(r.survey.self, name) < unreachable {
			peer.bypassedFor = 0
		}
		if peer.bypassedFor > quorumTicks {
			cut = append(cut, name)
		}
	}
	return cut
}

// sourceFor returns whom to ask for a voter's data. The voter in between may lack it, so a late link is still better.
func (r *routes) sourceFor(name string) string {
	if slices.Contains(r.cut, name) {
		return r.nextHop(name)
	}
	return name
}

// nextHop returns the voter by way of which another is best reached, which is most often that one itself.
func (r *routes) nextHop(name string) string {
	if via, ok := r.detours[name]; ok {
		return via
	}
	return name
}

// bulkyHop is nextHop for a bulky message.
func (r *routes) bulkyHop(to string, now ticks) string {
	if via := r.nextHop(to); via != to && !r.sendsFreely(to, now) {
		return via
	}
	return to
}

// sendsFreely reports whether bulky messages reach a voter soon, however long those take that come from it. A detour
// would then gain them nothing, and would reorder them.
func (r *routes) sendsFreely(to string, now ticks) bool {
	self, age := r.survey.self, now-r.survey.peer(to).heardAt // the last findings before a cut look good
	return r.chart.delay(self, to) < unreachable && r.chart[to][self]+age <= silenceTicks
}

// transit is how long a bulky message to a voter may be on its way, as far as is known. It grows with the time for
// which a queue stands still. The direct link counts beside a detour, since an earlier copy may have gone by it.
func (r *routes) transit(to string) (longest ticks) {
	for _, via := range []string{to, r.nextHop(to)} {
		if delay := r.chart.delay(r.survey.self, via) + r.chart.delay(via, to); delay < unreachable {
			longest = max(longest, delay+pulseTicks+1) // the other end's findings are that old
		}
	}
	return longest
}

// peaks has the worst recent delay of each link that is not cut, times fadeTicks.
type peaks map[[2]string]ticks

// fadeTicks is how long a peak takes to fade by one tick.
const fadeTicks = 8

// next returns the peaks of one tick later.
func (p peaks) next(c chart, names []string) peaks {
	next := peaks{}
	for _, a := range names {
		for _, b := range names {
			if link, delay := [2]string{a, b}, c.delay(a, b); delay < unreachable {
				next[link] = max(p[link]-1, min(delay, 2*quorumTicks)*fadeTicks)
			}
		}
	}
	return next
}

// detours maps each voter whose link from this one is cut or far too slow to a voter that can pass messages on.
// One in between is enough: a voter that reaches a majority reaches a member of the leader's.
// The way round counts at its recent worst. A narrow link looks idle between two writes, and a detour would give it
// a second copy of all that is under way.
func (c chart) detours(from string, names []string, recent peaks, mayForward func(string) bool) map[string]string {
	worst := func(a, b string) ticks { return max(c.delay(a, b), recent[[2]string{a, b}]/fadeTicks) }
	detours := map[string]string{}
	for _, to := range names {
		best := (c.delay(from, to) - silenceTicks) / 4
		for _, via := range names {
			if delay := worst(from, via) + worst(via, to); delay < best && mayForward(via) {
				best, detours[to] = delay, via
			}
		}
	}
	return detours
}

// Forward carries a message round a bad link, by way of a third voter.
type Forward struct {
	From, To string
	Bulky    bool
	// Message is encoded, and is not itself a Forward.
	Message []byte
}

func (c *Core) send(to string, m Message) {
	via := c.routes.nextHop(to)
	if m.Bulky() {
		via = c.routes.bulkyHop(to, c.now)
	}
	if via != to {
		encoded, err := c.sign(m).Append(nil)
		if err != nil {
			return // as a link would
		}
		m = Message{Forward: &Forward{From: c.name, To: to, Bulky: m.Bulky(), Message: encoded}}
	}
	c.sendDirectly(via, m)
}

func (c *Core) sendDirectly(to string, m Message) {
	if c.leave == nil {
		c.host.Send(to, c.sign(m))
	}
}

// mayForward reports whether a voter is believed when it says whose message it brings.
func (c *Core) mayForward(name string) bool {
	_, member := c.checkpoint.Find(name)
	return member || c.node == nil
}

func (c *Core) receiveForward(from string, f *Forward) {
	if f.To != c.name {
		if f.From == from {
			c.sendDirectly(f.To, Message{Forward: f})
		}
	} else if m, err := ParseMessage(f.Message); err == nil && m.Forward == nil && c.mayForward(from) {
		c.receive(f.From, m)
	}
}
