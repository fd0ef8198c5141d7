// Package workload says what a benchmark asks of a cluster and which answers are right. It has no I/O and no clock.
//
// A Catalog is the database as prepared. A Plan is every change of one run, fixed before the run starts, so that it is
// also a model that thousands of readers can consult without a lock.
package workload

import (
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/relaychain/relaychain/internal/verify/mapdata"
)

// Names in the prepared cluster.
const (
	Database = "atlas"
	// BaseTag marks the commit that holds the generated tables, from which all branches descend.
	BaseTag = "base"
)

// Branch numbers a branch name. Those from Catalog.Branches up are free until a plan creates them.
type Branch int32

func (b Branch) String() string { return string(b.append(nil)) }

func (b Branch) append(text []byte) []byte { return strconv.AppendInt(append(text, 'b'), int64(b), 10) }

// Row names one row.
type Row struct {
	Table mapdata.Table
	Key   int64
}

// commit gives one row a new revision. The nil commit is the base.
type commit struct {
	parent   *commit
	row      Row
	revision mapdata.Revision
}

func (c *commit) revisionOf(row Row) mapdata.Revision {
	for ; c != nil; c = c.parent {
		if c.row == row {
			return c.revision
		}
	}
	return 0
}

// state is what a branch name stands for at one moment.
type state struct {
	exists bool
	head   *commit
}

// Catalog describes a prepared database.
type Catalog struct {
	mapdata.Atlas
	// History is how many commits lie between the loading of the tables and the base.
	History  int
	Branches int
	// Edited is how many branches, counting from the first, may have commits of their own. Nine in ten of those do.
	Edited int
}

func (c Catalog) initial(b Branch) state {
	if int(b) >= c.Branches {
		return state{}
	}
	s := state{exists: true}
	if int(b) < c.Edited {
		r := rand.New(rand.NewPCG(c.Seed, uint64(b)))
		commits := [10]int{0, 1, 1, 1, 1, 1, 1, 1, 2, 3}[r.IntN(10)]
		for i := range commits {
			s.head = &commit{parent: s.head, row: c.anyRow(r), revision: mapdata.Revision(4*int(b) + i + 1)}
		}
	}
	return s
}

func (c Catalog) anyRow(r *rand.Rand) Row {
	table := anyTable(r)
	return Row{table, r.Int64N(c.Rows(table))}
}

func anyTable(r *rand.Rand) mapdata.Table {
	if r.IntN(3) == 0 {
		return mapdata.Roads
	}
	return mapdata.Places
}

// Past yields the statements that make the history, on the main branch. Every other one undoes the last, so the base
// has the same rows however long its history is.
func (c Catalog) Past() iter.Seq[string] {
	return func(yield func(string) bool) {
		r := rand.New(rand.NewPCG(c.Seed, math.MaxUint32))
		for i := range c.History / 2 {
			row := c.anyRow(r)
			if !yield(c.update("main", &commit{row: row, revision: mapdata.Revision(i + 1)})) ||
				!yield(c.update("main", &commit{row: row})) {
				return
			}
		}
	}
}

// Build returns the statements that make b what the catalog says, whatever it is now.
func (c Catalog) Build(b Branch) []string {
	s := c.initial(b)
	var statements []string
	for head := s.head; head != nil; head = head.parent {
		statements = append(statements, c.update(b.String(), head))
	}
	statements = append(statements, branchCall("-f", b.String(), BaseTag))
	slices.Reverse(statements)
	if !s.exists {
		statements = append(statements, branchCall("-D", b.String()))
	}
	return statements
}

func (c Catalog) update(branch string, edit *commit) string {
	return fmt.Sprintf("UPDATE `%s/%s`.%s SET revision = %d, name = '%s' WHERE id = %d", Database, branch,
		edit.row.Table, edit.revision, c.AppendName(nil, edit.row.Table, edit.row.Key, edit.revision), edit.row.Key)
}

func branchCall(arguments ...string) string {
	return "CALL dolt_branch('" + strings.Join(arguments, "', '") + "')"
}
