package primary

import "slices"

// Tenure implements repo.Sequencer.
func (g sequencer) Tenure() uint64 { return g.tenure.Load() }

// noteVoters ends this voter's tenure as the coordinator if another comes first among the new voters.
func (g *Group) noteVoters(names []string) {
	if slices.ContainsFunc(names, func(name string) bool { return name < g.name }) || !slices.Contains(names, g.name) {
		g.tenure.Add(1)
	}
}
