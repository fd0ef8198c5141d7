package patch

import "github.com/relaychain/relaychain/internal/model/chunk"

// heritage finds the old entries of a node by its lineage, where strands would search for them. It trusts nothing but
// the order of the runs, since the script is tried before it is used.
type heritage struct {
	runs    []chunk.Run
	row     *row
	sources []Source
}

// match must be asked for rising entries. isMerged tells the strand of the result.
func (h *heritage) match(i int) (m match, isMerged bool) {
	for len(h.runs) > 0 && (h.runs[0].Count == 0 || h.runs[0].End() <= i) {
		h.runs = h.runs[1:]
	}
	if len(h.runs) == 0 || int(h.runs[0].At) > i {
		return m, false
	}
	run := &h.runs[0]
	for n := range h.row.nodes {
		source, size := &h.sources[h.row.sourceOf[n]], h.row.nodes[n].Len()
		if !source.Addr.Equal(&run.Source) {
			m.at += size
			continue
		}
		m.found, m.at = int(run.From)+int(run.Count) <= size, m.at+int(run.From)+i-int(run.At)
		if !run.IsRevised {
			m.alike = run.End() - i
		}
		return m, source.IsMerged
	}
	return match{}, false
}

// recall is seek for a node whose lineage is known.
func (w *writer) recall(h *heritage, sides *strands, i int) match {
	m, isMerged := h.match(i)
	side := &w.strands[0]
	if isMerged {
		side = &w.strands[1]
	}
	if !m.found || m.at < side.cursor {
		return match{}
	}
	if side != sides[0] {
		w.changeSides(sides)
	}
	return m
}
