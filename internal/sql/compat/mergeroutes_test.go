package compat_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/sql/compat/compattest"
)

// shuffler drops, creates and renames tables of three names, which all have the same tags. Each has other rows.
type shuffler struct {
	*rand.Rand
	// names has the oldest table first. made counts all that were created, and old those of the base that are left.
	names     []string
	made, old int
}

var shuffledNames = []string{"t", "u", "w"}

func (s *shuffler) create(name string) []string {
	s.names, s.made = append(s.names, name), s.made+1
	return steps("CREATE TABLE incoming (id INT PRIMARY KEY, a INT, b INT)",
		fmt.Sprintf("INSERT INTO incoming VALUES (1, %[1]d, 0), (2, %[1]d, 0), (3, %[1]d, 0)", s.made), "RENAME TABLE incoming TO "+name)
}

func (s *shuffler) step() []string {
	name := shuffledNames[s.IntN(len(shuffledNames))]
	switch at := slices.Index(s.names, name); {
	case at >= 0 && s.IntN(2) == 0:
		return steps("UPDATE " + name + " SET b = b + 1 WHERE id = 3")
	case at >= 0:
		if at < s.old {
			s.old--
		}
		s.names = slices.Delete(s.names, at, at+1)
		return steps("DROP TABLE " + name)
	case len(s.names) == 0 || s.IntN(3) == 0:
		return s.create(name)
	}
	at := s.IntN(len(s.names))
	former := s.names[at]
	s.names[at] = name
	return steps("RENAME TABLE " + former + " TO " + name)
}

func TestAnEditStaysInItsTableThroughRandomRenamesByEachRoute(t *testing.T) {
	const seeds = 40
	server := compattest.Ours(t)
	for seed := range uint64(seeds) {
		s := &shuffler{Rand: rand.New(rand.NewPCG(seed, 2)), old: 2}
		base, edited := slices.Concat(s.create("t"), s.create("u")), "t"
		var work, edits []string
		for range 1 + s.IntN(6) {
			work = append(work, s.step()...)
		}
		isAlike := s.IntN(2) == 0 && s.old > 0
		if isAlike {
			edits, edited = work, s.names[0]
		}
		edits = slices.Concat(edits, steps("UPDATE "+edited+" SET b = a WHERE id = 1", "DELETE FROM "+edited+" WHERE id = 2"))
		for _, route := range []string{"dolt_merge('work')", "dolt_merge('--squash', 'work')", "dolt_reset('--hard', 'work')"} {
			story := slices.Concat(base, steps("CALL dolt_branch('edit')", "CALL dolt_branch('work')", "USE `db/work`", "CREATE TABLE own (id INT)"),
				work, steps("USE `db/edit`"), edits, steps("USE db", "CREATE TABLE apart (id INT)", "CALL "+route))
			conn := server.Fresh(t)
			conn.Must(t, story...)
			// The one table that has the number a must get both edits, whatever its name.
			number := conn.Ask("SELECT a FROM `db/edit`." + edited + " WHERE id = 1")
			if answer := conn.Ask("CALL dolt_merge('edit')"); isAlike || !strings.Contains(answer, "merge refused") {
				var found []string
				for _, name := range s.names {
					if rows := conn.Ask("SELECT a, b FROM " + name + " WHERE id < 3"); strings.Count(rows, ",0") != 2 {
						found = append(found, rows)
					}
				}
				assert.Equal(t, steps(number+","+number), found, "%s: %s", answer, strings.Join(story, "; "))
			}
			conn.Close()
		}
	}
}
