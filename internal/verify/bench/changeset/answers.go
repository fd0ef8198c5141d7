package changeset

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"

	"github.com/relaychain/relaychain/internal/verify/bench/workload"
)

// proof reads some rows that one changeset has touched in one table. They are sorted by key.
type proof struct {
	plan *Plan
	rows []feature
}

// SQL implements workload.Proof.
func (p proof) SQL(qualifier string) string {
	return query(qualifier, p.rows[0].table, among(p.rows))
}

func (p proof) lines() string {
	var lines strings.Builder
	for _, f := range p.rows {
		lines.WriteString(p.plan.edits[f.key].line)
	}
	return lines.String()
}

// Check implements workload.Proof.
func (p proof) Check(answer []byte) error {
	if want := p.lines(); string(answer) != want {
		return fmt.Errorf("%.200s: got %.300q, want %.300q", p.SQL(""), answer, want)
	}
	return nil
}

// View is a reader's query about points: one by its key, or all in a box.
type View struct {
	Branch string

	plan      *Plan
	condition string
	// ids are the keys that may be in the answer, in their order.
	ids []int64
	// due are the changesets among them that were on every replica before the query was sent.
	due map[*workload.Transaction]bool
}

// Look returns a query to be sent at once. A tenth are boxes, and half are of the trunk. It is safe for concurrent use.
func (p *Plan) Look(dice *rand.Rand) View {
	v, home := View{Branch: Trunk, plan: p, due: map[*workload.Transaction]bool{}}, cell(dice.Int64N(int64(p.cells())))
	if len(p.Transactions) > 0 && dice.IntN(2) == 0 {
		v.Branch = p.Transactions[dice.IntN(len(p.Transactions))].Branch
	}
	first := int64(home) * nodes.perCell()
	if dice.IntN(10) == 0 {
		for i := range nodes.perCell() {
			v.ids = append(v.ids, first+i)
		}
		v.ids, v.condition = append(v.ids, p.added[home]...), p.inside(p.corner(home))
	} else {
		v.ids = []int64{first + dice.Int64N(nodes.perCell())}
		v.condition = fmt.Sprint("id = ", v.ids[0])
	}
	for _, id := range v.ids {
		if by := p.edits[key{nodes, id}].by; by != nil && v.isOf(by.Branch) && by.Everywhere.Load() {
			v.due[by] = true
		}
	}
	return v
}

func (v View) isOf(branch string) bool { return v.Branch == branch || v.plan.Dialect == PostgreSQL }

// SQL implements workload.Proof.
func (v View) SQL(qualifier string) string { return query(qualifier, nodes, v.condition) }

// Check implements workload.Proof. Each changeset must show in full or not at all.
func (v View) Check(answer []byte) error {
	rest, shown := string(answer), map[*workload.Transaction]bool{}
	for _, id := range v.ids {
		var got, before string
		if strings.HasPrefix(rest, strconv.FormatInt(id, 10)+"\t") {
			end := strings.IndexByte(rest, '\n') + 1
			got, rest = rest[:end], rest[end:]
		}
		if id < int64(v.plan.cells())*nodes.perCell() {
			before = v.plan.line(v.plan.original(key{nodes, id}))
		}
		e := v.plan.edits[key{nodes, id}]
		isNew := e.by != nil && got == e.line && e.by.Sent.Load() && (v.isOf(e.by.Branch) || v.Branch == Trunk)
		isOld := got == before && !v.due[e.by]
		if others, seen := shown[e.by]; !isNew && !isOld || seen && others != isNew {
			return fmt.Errorf("%s on %s: row %d is %q; it was %q, and becomes %q", v.SQL(""), v.Branch, id, got, before, e.line)
		}
		shown[e.by] = isNew
	}
	if rest != "" {
		return fmt.Errorf("%s on %s: got the stray rows %.300q", v.SQL(""), v.Branch, rest)
	}
	return nil
}
