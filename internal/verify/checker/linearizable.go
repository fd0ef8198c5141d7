package checker

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"
)

// searchLimit bounds Porcupine's search for one branch name.
const searchLimit = 2 * time.Minute

// Stand-ins for the hash that an operation needs, or leaves.
const (
	absent    = ""
	present   = "(any commit)"
	unchanged = "(unchanged)"
)

// registerOp is an operation on a branch name, seen as a register that holds a hash. It needs one value and leaves
// another.
type registerOp struct {
	call, done    Time
	needs, leaves string
}

func (op registerOp) step(hash string) (ok bool, next string) {
	ok = op.needs == hash || op.needs == present && hash != absent
	if op.leaves == unchanged {
		return ok, hash
	}
	return ok, op.leaves
}

func (j *judge) addOp(branch string, op registerOp) {
	j.registers[branch] = append(j.registers[branch], op)
}

// addAnswer adds a write whose answer says something about the branch. "No such branch" and "it exists" are reads.
func (j *judge) addAnswer(e *Event) {
	w := e.Write
	add := func(branch, needs, leaves string) { j.addOp(branch, registerOp{e.Call, e.Return, needs, leaves}) }
	switch {
	case w.Outcome == Exists && w.Op == Create:
		add(w.Branch, present, unchanged)
	case w.Outcome == Missing && (w.Op == Delete || w.Op == Rename || w.Op == Commit && w.Base == 0):
		add(w.Branch, absent, unchanged)
	case w.Outcome != OK:
	case w.mayChangeNothing(): // its entry, if it made one, is added as unclaimed
		add(w.Branch, w.Target, unchanged)
	case w.Position == 0:
	case w.Op == Create:
		add(w.Branch, absent, w.Target)
	case w.Op == Delete:
		add(w.Branch, present, absent)
	case w.Op == Commit: // a client is not told the hash of its commit, so that comes from the log
		add(w.Branch, present, j.log.at(w.Branch, w.Position).hash)
	case w.Op == Rename:
		hash := j.log.at(w.NewName, w.Position).hash
		add(w.Branch, hash, absent)
		add(w.NewName, absent, hash)
	}
}

// addUnclaimed adds an entry that no client knows as its own. It took effect after the first of its possible causes was
// sent and before it was seen. That leaves Porcupine no operation that is open for ever, each of which would double its
// search.
func (j *judge) addUnclaimed(p Position, causes []*Event) {
	seen := j.known.reached(p)
	sent := seen
	for _, e := range causes {
		sent = min(sent, e.Call)
	}
	for _, c := range j.log.changes(p) {
		j.addOp(c.Branch, registerOp{sent, seen, c.Old, c.New})
	}
}

func (j *judge) addLatestRead(e *Event) {
	if e.Read.Branch != RootBranch {
		j.addOp(e.Read.Branch, registerOp{e.Call, e.Return, e.Read.Hash, unchanged})
	}
}

func (j *judge) checkLinearizable() {
	if !j.log.complete {
		return
	}
	model := porcupine.Model{
		Init: func() any { return absent },
		Step: func(hash, op, _ any) (bool, any) { return op.(registerOp).step(hash.(string)) },
	}
	for _, branch := range slices.Sorted(maps.Keys(j.registers)) {
		var ops []porcupine.Operation
		for _, op := range withoutImpliedReads(j.registers[branch]) {
			ops = append(ops, porcupine.Operation{Input: op, Call: int64(op.call), Return: int64(op.done)})
		}
		result := porcupine.CheckOperationsTimeout(model, ops, searchLimit)
		j.check(Conclusive, result != porcupine.Unknown, nil, "Porcupine ran out of time on %s", branch)
		if result == porcupine.Illegal {
			op := firstImpossible(model, ops)
			j.check(Linearizable, false, nil,
				"no order of the operations on %s fits the one from %d to %d ns that needs %q and leaves %q",
				branch, op.call, op.done, op.needs, op.leaves)
			continue
		}
		for range j.registers[branch] {
			j.check(Linearizable, true, nil, "")
		}
	}
}

// withoutImpliedReads drops each read that spans another with the same answer, as it can take effect right beside that
// one. An outage leaves many such reads open at once, and each would double the search.
func withoutImpliedReads(ops []registerOp) (kept []registerOp) {
	slices.SortFunc(ops, func(a, b registerOp) int { return cmp.Compare(a.done, b.done) })
	lastCall := map[string]Time{}
	for _, op := range ops {
		if op.leaves == unchanged {
			if call, seen := lastCall[op.needs]; seen && call >= op.call {
				continue
			}
			lastCall[op.needs] = op.call
		}
		kept = append(kept, op)
	}
	return kept
}

// firstImpossible finds the first operation to return that the longest lawful order leaves out.
func firstImpossible(model porcupine.Model, ops []porcupine.Operation) registerOp {
	_, info := porcupine.CheckOperationsVerbose(model, ops, searchLimit)
	var longest []int
	for _, order := range info.PartialLinearizations()[0] {
		if len(order) > len(longest) {
			longest = order
		}
	}
	slices.Sort(longest)
	var first registerOp
	for i, op := range ops {
		if _, placed := slices.BinarySearch(longest, i); !placed && (first.done == 0 || Time(op.Return) < first.done) {
			first = op.Input.(registerOp)
		}
	}
	return first
}
