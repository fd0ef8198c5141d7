package server

import (
	"context"
	"fmt"
	"reflect"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/memory"
	"github.com/relaychain/relaychain/internal/base/memory/memorytest"
	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
)

// TestAtAFollower runs tests of the promises about writes again, with each of their servers behind a follower: see serve.
func TestAtAFollower(t *testing.T) {
	for _, test := range []func(*testing.T){
		TestScripts,
		TestRivals,
		TestOneRowStaysLive,
		TestBotsClaimEachTileOnce,
		TestEveryMoveOfABranchWaitsForATurnThatIsHeld,
		TestWritersThatCommitAtOnceOwnEachWriteOnce,
		TestAnAlterMeetsWhatOthersWroteMeanwhile,
		TestAMergeHasItsSourceAsItReadItUnlessThatIsLost,

		TestProtectedReadsOfRefsAndHistoryAreChecked,
		TestAStatementWhoseProtectedBranchHasMovedRunsAgain,
		TestAChangeThatWasUndoneStillClashes,
		TestATransactionClashesWithAChangeOfWhatItsWritesMean,
		TestSummariesHideNoLock,
		TestAWriteExpectsWhatItReadOfAnotherDatabase,
		TestAChangeAndItsResetBetweenTheCheckAndTheEntryClash,
		TestAChangeAndItsResetClashAfterTheyArePruned,
		TestNoProcedureCommitsPastAChangeOfALockedTable,
		TestNoDatabaseIsMadeOrDroppedPastAChangeOfALockedTable,
		TestATransactionCommitsAcrossAPromotion,

		TestNoValueIsGivenTwice,
		TestALostCounterRepeatsNoValueThatNoBranchHas,
		TestARenamedTableGoesOnAboveTheCounterOfItsFormerName,
		TestARenamedTableGoesOnAboveTheValuesOfOtherNodes,
		TestACounterComesBackFromAnyLeapsAndRepeatsNoValue,
		TestAnOpenTransactionPassesOverKeysThatAnotherNodeHasStoredSince,
		TestAFirstRunUsesUpNeitherKeysNorBytes,

		TestOnlyTheLastRunOfAStatementTakesAndReleasesNamedLocks,
		TestASecondRunThatWaitsForANamedLockKeepsNoWriterWaiting,
		TestNamedLocksDoNotDeadlock,
		TestALockStaysVoidWhenItsNodeIsFirstAgain,
		TestANamesakeOfALocksProgramSeesItsWriteAtAnotherPrimary,
	} {
		name := runtime.FuncForPC(reflect.ValueOf(test).Pointer()).Name()
		t.Run(name[strings.LastIndexByte(name, '.')+1:], test)
	}
}

func TestAWatchedBranchMayNotMoveWhileAFollowersWriteIsOnItsWay(t *testing.T) {
	node := newNode(t)
	voter := serveAt(t, Options{Node: node})
	rival := voter.withTable()
	rival.must("CALL dolt_branch('side')")
	c := voter.follower().connect("db")
	c.must("SET TRANSACTION ISOLATION LEVEL SERIALIZABLE", "BEGIN", "SELECT hashof('side')", "DELETE FROM t")
	node.SetFaults(repotest.Faults{BeforeSubmit: func(*reflog.Proposal) error {
		node.SetFaults(repotest.Faults{})
		assert.Empty(t, rival.ask("UPDATE `db/side`.t SET v = 0"))
		return nil
	}})
	c.refused("COMMIT", 1213, "has changed since it was read")
	c.expect("SELECT COUNT(*) FROM t", "2")
}

func TestAFailedStatementLeavesAFollowersNamedLocksAsTheyWere(t *testing.T) {
	voter := serveAt(t, Options{Node: newNode(t)})
	other, c := voter.withTable(), voter.follower().connect("db")
	c.must("DO GET_LOCK('kept', 0)")
	c.refused("INSERT INTO t VALUES (GET_LOCK('taken', 0), RELEASE_LOCK('kept'))", 1062, "")
	other.expect("SELECT IS_FREE_LOCK('taken'), IS_FREE_LOCK('kept')", "1,0")
}

func TestARenameAtAFollowerRepeatsNoValueOfAnotherNode(t *testing.T) {
	voter := serveAt(t, Options{Node: newNode(t)})
	voter.withTable().must("CREATE TABLE n (id INT PRIMARY KEY AUTO_INCREMENT)", "BEGIN", "INSERT INTO n VALUES (NULL), (NULL)", "ROLLBACK")
	c := voter.follower().connect("db")
	c.must("RENAME TABLE n TO m", "INSERT INTO m VALUES (NULL)")
	c.expect("SELECT id FROM m", "3")
}

func TestAFollowerTakesRowsThatKeepACheckInTheirWritersZone(t *testing.T) {
	for _, tc := range []struct{ columns, value string }{
		{"v TIMESTAMP, CHECK (HOUR(v) = 9)", "'2024-01-01 09:00:00'"},
		{"v TIMESTAMP, hours INT AS (HOUR(v)) VIRTUAL, CHECK (hours = 9)", "'2024-01-01 09:00:00'"},
		{"v BIGINT, CHECK (HOUR(FROM_UNIXTIME(v)) = 9)", "60"},
		{"v DATETIME, CHECK (UNIX_TIMESTAMP(v) % 86400 = 0)", "'2024-01-01 09:00:00'"},
		{"v DATETIME, CHECK (v = '2024-01-01 00:00:00+00:00')", "'2024-01-01 09:00:00'"},
	} {
		t.Run(tc.columns, func(t *testing.T) {
			c := serveAt(t, Options{Node: newNode(t)}).follower().withTable()
			c.must("SET time_zone = '+09:00'", "CREATE TABLE shifts ("+tc.columns+")")
			c.must("INSERT INTO shifts (v) VALUES (" + tc.value + "), (" + tc.value + ")")
			c.must("SET time_zone = '+00:00'", "RENAME TABLE shifts TO past", "DROP TABLE past", "CALL dolt_revert('HEAD')")
			c.expect("SELECT COUNT(*) FROM past", "2")
		})
	}
}

func TestAFollowersFirstKeyDoesNotWaitForEachBranch(t *testing.T) {
	node := newNode(t)
	voter := serveAt(t, Options{Node: node})
	c := voter.withTable()
	c.must("CREATE TABLE n (id INT PRIMARY KEY AUTO_INCREMENT)")
	const branches = 40
	for i := range branches {
		c.must(fmt.Sprintf("CALL dolt_checkout('-b', 'b%d', 'main')", i), fmt.Sprintf("INSERT INTO n VALUES (%d)", i+1))
	}
	c.must("RENAME TABLE n TO m", "INSERT INTO m VALUES (500)")

	far := repotest.NewFar(node, nil)
	distant := serveAt(t, Options{Node: repotest.Follower{Node: far, NewGuest: voter.NewGuest}}).connect("db")
	distant.must("BEGIN", "SELECT * FROM n", "INSERT INTO n VALUES (NULL)")
	require.Less(t, far.RoundTrips(), branches/2)
	distant.expect("SELECT id FROM n", "501")
	c.must("INSERT INTO m VALUES (NULL)")
	c.expect("SELECT MAX(id) > 501 FROM m", "1")
}

// unanswered is a guest whose answer to the next write is lost, before or after it does the errand.
type unanswered struct {
	access.Guest
	next chan bool
}

func (g unanswered) Answer(ctx context.Context, e access.Errand) ([]byte, error) {
	if e.Stage == nil || len(g.next) == 0 {
		return g.Guest.Answer(ctx, e)
	}
	if arrives := <-g.next; arrives {
		_, _ = g.Guest.Answer(ctx, e)
	}
	return nil, repo.ErrUnknownOutcome
}

func TestAFollowerFindsOutWhatBecameOfAWrite(t *testing.T) {
	node, next := newNode(t), make(chan bool, 1)
	voter := serveAt(t, Options{Node: node})
	newGuest := func() access.Guest { return unanswered{voter.NewGuest(), next} }
	c := serveAt(t, Options{Node: repotest.Follower{Node: node, NewGuest: newGuest}}).withTable()
	const raise = "UPDATE t SET v = v + 1 WHERE id = 1"
	for _, arrives := range []bool{true, false} {
		next <- arrives
		c.must(raise)
	}
	c.expect("SELECT v FROM t WHERE id = 1", "12")

	// A promotion may have set the write aside, so that neither its entry nor the lack of one tells.
	next <- true
	node.SetFaults(repotest.Faults{Fence: sync.OnceValue(func() error { return node.Promote() })})
	c.refused(raise, 1180, "unknown")
}

// sendAsFollower has a voter do an errand that no honest follower would send.
func (f *fakeClone) sendAsFollower(errand map[string]any, heads ...chunk.Addr) error {
	stage, err := f.node.NewStage()
	require.NoError(f, err)
	defer stage.Close()
	for _, head := range heads {
		for _, reached := range dolttest.Reach(f, f.made, head) {
			require.NoError(f, stage.PutChunk(f.Context(), reached))
		}
	}
	body, err := cbor.Marshal(errand)
	require.NoError(f, err)
	guest := serveAt(f, Options{Node: f.node}).NewGuest()
	defer guest.End(repo.Changes)
	_, err = guest.Answer(f.Context(), access.Errand{Body: body, Rights: access.Holding("root", access.Admin), Stage: stage})
	return err
}

func TestAVoterHoldsAFollowerToTheRulesOfAPush(t *testing.T) {
	f := newFakeClone(t, "v INT, note TEXT, CONSTRAINT rule CHECK (v > 0)")
	base, bad := f.edit(), f.edit("ALTER TABLE prices DROP CHECK rule", "UPDATE prices SET v = -4")
	view, err := f.node.Read(t.Context(), repo.Need{})
	require.NoError(t, err)
	defer view.Release()
	main := reflog.Ref{Database: "db", Name: "refs/heads/main"}
	read, err := view.Ref(main)
	require.NoError(t, err)

	wrong := f.commit("prices", base, bad, base)
	draft := map[string]any{
		"Ref": main, "Read": read, "Base": base.Root, "Root": wrong.Root, "Meta": commit.Meta{Committer: serial.Signer{Name: "root"}},
	}
	require.ErrorContains(t, f.sendAsFollower(map[string]any{"Land": draft}, wrong.Root), "breaks its check rule")

	hiding := f.edit("ALTER TABLE prices DROP note").Commit
	hiding.Message, hiding.Landmark = "sent", serial.Landmark{Height: base.Height, Addr: base.Addr}
	addr, err := f.made.Put(t.Context(), hiding.Encode())
	require.NoError(t, err)
	proposal := reflog.Proposal{Database: "db", Updates: []reflog.Update{{Name: main.Name, Expect: read, Target: addr}}}
	require.ErrorContains(t, f.sendAsFollower(map[string]any{"Submit": proposal}, addr), "would hide")
}

func TestAFollowersErrandNeedsRoomInTheVotersMemory(t *testing.T) {
	if memorytest.RanElsewhere(t) {
		return
	}
	guest := serveAt(t, Options{Node: newNode(t)}).NewGuest()
	errand := access.Errand{Body: make([]byte, 16<<20), Rights: access.Holding("root", access.Admin)}
	memorytest.LeaveRoom(t, 4<<20)
	_, err := guest.Answer(t.Context(), errand)
	require.ErrorIs(t, err, memory.ErrShort)
}
