package server

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/dolt/format/refname"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

// Which rows are met first depends on their hashes, so many sets of days are tried.
func TestAnUpdateWithoutAKeyClashesWithADeleteOfOneOfItsRows(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	a, b := server.withTable(), server.connect("db")
	a.must("CREATE TABLE visits (day INT)")
	for day := range 12 {
		a.must("DELETE FROM visits", fmt.Sprintf("INSERT INTO visits VALUES (%d), (%[1]d), (%[1]d + 1)", day),
			"BEGIN", "UPDATE visits SET day = day + 1")
		b.must(fmt.Sprintf("DELETE FROM visits WHERE day = %d + 1", day))
		a.refused("COMMIT", 1213, "")
	}
}

func TestARenameOrADropSeesWhatLandedBeforeIt(t *testing.T) {
	for _, race := range []struct{ ours, theirs, answer, check, want string }{
		{"RENAME TABLE t TO a", "RENAME TABLE t TO b", "^error 1146", "SHOW TABLES", "b; old"},
		{"RENAME TABLE t TO a", "DROP TABLE t", "^error 1146", "SHOW TABLES", "old"},
		{"DROP TABLE t", "RENAME TABLE t TO b", "^error 1051", "SHOW TABLES", "b; old"},
		{"RENAME TABLE T TO a, old TO t", "INSERT INTO t VALUES (3, 30)", "^$", "SELECT id FROM a", "1; 2; 3"},
	} {
		node := newNode(t)
		ours, theirs := serve(t, Options{Node: node}).withTable(), serve(t, Options{Node: node}).connect("db")
		ours.must("RENAME TABLE t TO old", "CREATE TABLE t (id INT PRIMARY KEY, v INT)", "INSERT INTO t SELECT * FROM old",
			"DELETE FROM old")
		onSubmit(node, func() { assert.Empty(t, theirs.ask(race.theirs)) })
		assert.Regexp(t, race.answer, ours.ask(race.ours), race.ours)
		assert.Equal(t, race.want, ours.ask(race.check), race.ours)
	}
}

// turnWatcher notes that the turn of main has been taken.
type turnWatcher struct {
	repo.Sequencer
	mainHeld *atomic.Bool
}

func (w turnWatcher) Contest(ref reflog.Ref) {
	if ref.Name == refname.Branch("main") {
		w.mainHeld.Store(true)
	}
}

type sequencedNode struct {
	repo.Node
	sequencer repo.Sequencer
}

func (n sequencedNode) Sequencer() repo.Sequencer { return n.sequencer }

// A rival moves main before each proposal of the other branch is judged, until it would have to wait for its turn.
func TestAWriterThatDependsOnABusyBranchTakesItsTurn(t *testing.T) {
	for _, statements := range [][]string{
		{"SET SESSION TRANSACTION ISOLATION LEVEL SERIALIZABLE", "REPLACE INTO t SELECT * FROM `db/main`.t"},
		{"BEGIN", "SELECT * FROM `db/main`.t WHERE id = 2 FOR SHARE", "INSERT INTO t VALUES (3, 30)", "COMMIT"},
	} {
		node, mainHeld := newNode(t), new(atomic.Bool)
		server := serve(t, Options{Node: sequencedNode{node, turnWatcher{node.Sequencer(), mainHeld}}})
		rival := server.withTable()
		rival.must("CALL dolt_branch('side')", "UPDATE t SET v = v + 1")
		var overtaken atomic.Int64
		node.SetFaults(repotest.Faults{BeforeSubmit: func(p *reflog.Proposal) error {
			if len(p.Watches) > 0 && !mainHeld.Load() && overtaken.Add(1) < 10 {
				assert.Empty(t, rival.ask("UPDATE t SET v = v + 1 WHERE id = 1"))
			}
			return nil
		}})
		server.connect("db/side").must(statements...)
		assert.EqualValues(t, 1, overtaken.Load(), statements)
	}
}

// Half of the bookers lock the guard row and half update it, on two voters, whose queues hold commits under way.
func TestAGuardRowKeepsLockersAndUpdatersApart(t *testing.T) {
	const tours = 40
	node := newNode(t)
	voters := []testServer{serve(t, Options{Node: node}), serve(t, Options{Node: node})}
	c := voters[0].withTable()
	c.must("CREATE TABLE seats (tour INT, who INT, PRIMARY KEY (tour, who))")
	guards := []string{"SELECT v FROM t WHERE id = 1 FOR UPDATE", "UPDATE t SET v = v + 1 WHERE id = 1"}
	var bookers []testClient
	for who := range 4 {
		bookers = append(bookers, voters[who/2].connect("db"))
	}
	for tour := range tours {
		var commits sync.WaitGroup
		for who, booker := range bookers {
			booker.must("BEGIN", guards[who%2])
			booker.expect(fmt.Sprint("SELECT COUNT(*) FROM seats WHERE tour = ", tour), "0")
			booker.must(fmt.Sprintf("INSERT INTO seats VALUES (%d, %d)", tour, who))
		}
		for i := range bookers {
			commits.Go(func() { assert.Regexp(t, "^$|^error 1213", bookers[(tour+i)%len(bookers)].ask("COMMIT")) })
		}
		commits.Wait()
	}
	c.expect("SELECT COUNT(*) FROM seats", fmt.Sprint(tours))
}

// A key's refusal is a read like any other, though the statement's edits do not show it.
func TestAnUpdaterOfAGuardRowDependsOnTheKeysThatRefusedIt(t *testing.T) {
	for name, steps := range map[string]struct{ refused, lockers string }{
		"an ignored duplicate": {"INSERT IGNORE INTO content VALUES (1, 1)", "DELETE FROM content WHERE id = 1"},
		"a duplicate":          {"INSERT INTO content VALUES (3, 1)", "DELETE FROM content WHERE id = 1"},
		"a missing parent":     {"INSERT IGNORE INTO uses VALUES (2, 3)", "INSERT INTO content VALUES (3, 3)"},
		"a child":              {"DELETE FROM content WHERE id = 2", "DELETE FROM uses"},
	} {
		t.Run(name, func(t *testing.T) {
			server := serve(t, Options{Node: newNode(t)})
			locker := server.withTable()
			locker.must("CREATE TABLE content (id INT PRIMARY KEY, code INT UNIQUE)",
				"CREATE TABLE uses (id INT PRIMARY KEY, content INT, FOREIGN KEY (content) REFERENCES content (id))",
				"INSERT INTO content VALUES (1, 1), (2, 2)", "INSERT INTO uses VALUES (1, 2)")
			updater := server.connect("db")
			locker.must("BEGIN", "SELECT v FROM t WHERE id = 1 FOR UPDATE")
			updater.must("BEGIN", "UPDATE t SET v = v + 1 WHERE id = 1")
			updater.ask(steps.refused)
			locker.must(steps.lockers, "COMMIT")
			assert.Regexp(t, "^error 1213", updater.ask("COMMIT"))
		})
	}
}

// The upsert would have changed the other's row, since the primary key comes before a unique one.
func TestAnUpsertThroughAUniqueKeyDependsOnItsPrimaryKeyBeingFree(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	other, c := server.withTable(), server.connect("db")
	other.must("CREATE TABLE codes (id INT PRIMARY KEY, code INT UNIQUE, n INT)", "INSERT INTO codes VALUES (1, 1, 0)")
	for id, want := range map[int]string{3: "^$", 2: "^error 1213"} {
		c.must("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE", "BEGIN",
			"INSERT INTO codes VALUES (2, 1, 0) ON DUPLICATE KEY UPDATE n = n + 1")
		other.must(fmt.Sprintf("INSERT INTO codes VALUES (%d, 2, 0)", id))
		assert.Regexp(t, want, c.ask("COMMIT"))
		other.must("DELETE FROM codes WHERE id > 1")
	}
}

func TestAnUpsertDependsOnAnEarlierUniqueKeyBeingFree(t *testing.T) {
	server := serve(t, Options{Node: newNode(t)})
	other, c := server.withTable(), server.connect("db")
	other.must("CREATE TABLE codes (id INT PRIMARY KEY, name INT NOT NULL UNIQUE, code INT UNIQUE, n INT)",
		"INSERT INTO codes VALUES (1, 1, 1, 0)")
	for name, want := range map[int]string{3: "^$", 2: "^error 1213"} {
		c.must("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE", "BEGIN",
			"INSERT INTO codes VALUES (2, 2, 1, 0) ON DUPLICATE KEY UPDATE n = n + 1")
		other.must(fmt.Sprintf("INSERT INTO codes VALUES (9, %d, 9, 0)", name))
		assert.Regexp(t, want, c.ask("COMMIT"))
		other.must("DELETE FROM codes WHERE id > 1")
	}
}
