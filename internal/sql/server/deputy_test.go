package server

import (
	"context"
	"io"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// overtakenLink lets a rival write just before a voter's first draft reaches the leader, or always.
type overtakenLink struct {
	slowLink
	rival               atomic.Pointer[func()]
	losesAnswer, always bool
	drafts, loans       atomic.Int32
}

func (l *overtakenLink) AskLeader(ctx context.Context, q repo.Question, stage repo.Stage, _ ...reflog.Update) (repo.Answer, error) {
	if stage == nil { // it asks for the turn
		l.loans.Add(1)
		return repo.Answer{}, repo.ErrNotAsked
	}
	if l.drafts.Add(1) == 1 || l.always {
		call(l.rival.Load())
	}
	body, _ := (*l.answer)(ctx, q, stage)
	if l.losesAnswer {
		return repo.Answer{}, &repo.UnansweredError{Cause: io.EOF}
	}
	return repo.Answer{Body: body, End: func() {}}, nil
}

func TestTheLeaderRunsAWriteAgainOnlyIfThatGivesWhatItsSessionWould(t *testing.T) {
	const add, rival = "UPDATE t SET v = v + 1 WHERE id = 1", "UPDATE t SET v = 50 WHERE id = 1"
	for name, c := range map[string]struct {
		setUp, statement, rival string
		params                  []any
		losesAnswer, always     bool
		// atLeader says that the first deputy commits, and renewed that the statement runs again without the turn.
		atLeader, renewed bool
		changed           int64
		want              string
	}{
		"plain":       {statement: add, rival: rival, atLeader: true, changed: 1, want: "51"},
		"answer lost": {statement: add, rival: rival, losesAnswer: true, atLeader: true, changed: 1, want: "51"},
		"prepared": {
			statement: "UPDATE t SET v = (v + ?) WHERE (id = ?)", params: []any{7, "1"}, rival: rival, atLeader: true, changed: 1, want: "57",
		},
		"on a branch": {
			setUp: "CALL dolt_checkout('side')", statement: add, rival: "UPDATE `db/side`.t SET v = 60 WHERE id = 1",
			atLeader: true, changed: 1, want: "61",
		},
		"with a setting": {
			setUp: "SET sql_mode = 'ANSI_QUOTES', foreign_key_checks = 0", statement: `UPDATE t SET v = "v" + 2 WHERE id = 1`,
			rival: rival, atLeader: true, changed: 1, want: "52",
		},
		"variables": {
			setUp: "SET @n = 5, @Half = 0.50, @f = 2e0, @s = 'a' COLLATE utf8mb4_0900_ai_ci", rival: rival, atLeader: true, changed: 1, want: "57",
			statement: "UPDATE t SET v = v + @N + @half * @f + (@s = 'A') WHERE id = 1",
		},
		"unset variable":  {statement: "UPDATE t SET v = v + IFNULL(@none, 2) WHERE id = 1", rival: rival, changed: 1, want: "52"},
		"system variable": {statement: "UPDATE t SET v = v + @@autocommit WHERE id = 1", rival: rival, changed: 1, want: "51"},
		"time": {
			setUp: "SET time_zone = '+03:00'", rival: rival, atLeader: true, changed: 1, want: "53",
			statement: "UPDATE t SET v = v + TIMESTAMPDIFF(HOUR, UTC_TIMESTAMP(), NOW()) WHERE id = 1",
		},
		"upsert": {
			statement: "INSERT INTO t (id, v) VALUES (1, 3) ON DUPLICATE KEY UPDATE v = v + VALUES(v)",
			rival:     rival, atLeader: true, changed: 2, want: "53",
		},
		"upsert with a counter": {
			setUp: "ALTER TABLE t MODIFY id INT AUTO_INCREMENT", statement: "INSERT INTO t VALUES (1, 3) ON DUPLICATE KEY UPDATE v = v + 3",
			rival: rival, atLeader: true, changed: 2, want: "53",
		},
		"generated key": {
			setUp: "ALTER TABLE t MODIFY id INT AUTO_INCREMENT", rival: rival, changed: 3, want: "53",
			statement: "INSERT INTO t VALUES (NULL, 0), (1, 3) ON DUPLICATE KEY UPDATE v = v + 3",
		},
		"replace":               {statement: "REPLACE INTO t SET id = 1, v = 4", rival: rival, atLeader: true, changed: 2, want: "4"},
		"function of a replace": {statement: "REPLACE INTO t SET id = 1, v = IS_FREE_LOCK('a')", rival: rival, changed: 2, want: "1"},
		"delete":                {statement: "DELETE FROM t WHERE id = 1", rival: rival, atLeader: true, changed: 1},
		"subquery": {
			setUp: "CREATE TABLE u AS SELECT 7 AS n", statement: "UPDATE t SET v = v + (SELECT MAX(n) FROM u) WHERE id = 1",
			rival: rival, atLeader: true, changed: 1, want: "57",
		},
		"view": {
			setUp: "CREATE VIEW u AS SELECT 7 AS n", statement: "UPDATE t SET v = v + (SELECT MAX(n) FROM u) WHERE id = 1",
			rival: rival, changed: 1, want: "57",
		},
		"refs": {statement: "UPDATE t SET v = v + (SELECT COUNT(*) FROM dolt_branches) WHERE id = 1", rival: rival, changed: 1, want: "52"},
		"catalogue": {
			statement: "UPDATE t SET v = v + EXISTS (SELECT 1 FROM information_schema.schemata) WHERE id = 1", rival: rival, changed: 1, want: "51",
		},
		"other revision": {
			setUp: "CALL dolt_tag('v1')", statement: "UPDATE t SET v = v + (SELECT MAX(old.v) FROM `db/v1`.t old) WHERE id = 1",
			rival: rival, changed: 1, want: "70",
		},
		"never the same": {
			statement: "UPDATE t SET v = v + 1", rival: "INSERT INTO t SELECT MAX(id) + 1, 0 FROM t", always: true, changed: 7, want: "11",
		},
		"function": {
			setUp: "SELECT LAST_INSERT_ID(3)", statement: "UPDATE t SET v = v + LAST_INSERT_ID() WHERE id = 1",
			rival: rival, changed: 1, want: "53",
		},
		"other count": {
			statement: "UPDATE t SET v = v + 1 WHERE id IN (1, 2)", rival: "DELETE FROM t WHERE id = 2", renewed: true, changed: 1, want: "11",
		},
		"row gone": {statement: add, rival: "DELETE FROM t WHERE id = 1", renewed: true},
	} {
		t.Run(name, func(t *testing.T) {
			node, answer := newNode(t), new(repo.Answerer)
			atLeader := serve(t, Options{Node: sequencedNode{node, leaderSide{node.Sequencer(), answer}}}).withTable()
			atLeader.must("CALL dolt_branch('side')")
			link := &overtakenLink{slowLink: slowLink{Sequencer: node.Sequencer(), answer: answer}, losesAnswer: c.losesAnswer, always: c.always}
			writer := serve(t, Options{Node: sequencedNode{node, link}}).connect("db")
			if c.setUp != "" {
				require.NotRegexp(t, "^error", writer.ask(c.setUp))
			}
			link.drafts.Store(0)
			link.rival.Store(new(func() { assert.Empty(t, atLeader.ask(c.rival)) }))
			result, err := writer.ExecContext(t.Context(), c.statement, c.params...)
			require.NoError(t, err)
			changed, _ := result.RowsAffected()
			assert.Equal(t, c.changed, changed)
			assert.Equal(t, c.atLeader || c.renewed, link.loans.Load() == 0, "it does without the turn")
			if c.atLeader {
				assert.EqualValues(t, 1, link.drafts.Load())
			}
			writer.expect("SELECT v FROM t WHERE id = 1", c.want)
		})
	}
}
