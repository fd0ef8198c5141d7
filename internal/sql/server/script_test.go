package server

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/refname"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// TestScripts runs testdata/*.txt. A line is "SESSION> statement", perhaps with " => answer"; without one, the
// statement must succeed. In an answer, "..." stands for any text, and "=> $name" keeps the answer for use in later
// lines. "mirror> NAME" makes a branch at main, from outside SQL. A blank line starts again on a new node, where each
// session is in the database db, with t = (1, 10), (2, 20). All are of one program, but for w.
func TestScripts(t *testing.T) {
	files, err := filepath.Glob("testdata/*.txt")
	require.NoError(t, err)
	require.NotEmpty(t, files)
	for _, file := range files {
		text, err := os.ReadFile(file)
		require.NoError(t, err)
		for script := range strings.SplitSeq(strings.TrimSpace(string(text)), "\n\n") {
			title, steps, _ := strings.Cut(script, "\n")
			t.Run(strings.TrimPrefix(title, "# "), func(t *testing.T) { runScript(t, steps) })
		}
	}
}

func runScript(t *testing.T, steps string) {
	node := newNode(t)
	server := serve(t, Options{Node: node})
	sessions := map[string]testClient{"a": server.withTable()}
	kept := make(map[string]string)
	for line := range strings.SplitSeq(steps, "\n") {
		for name, value := range kept {
			line = strings.ReplaceAll(line, name, value)
		}
		name, step, _ := strings.Cut(line, "> ")
		// The same statement on two branches within a millisecond makes the same commit, and then the sides have not parted.
		if strings.HasPrefix(step, "USE ") || strings.Contains(step, "dolt_checkout") {
			time.Sleep(time.Millisecond)
		}
		if name == "mirror" {
			head, err := chunk.ParseAddr(sessions["a"].ask("SELECT hashof('main')"))
			require.NoError(t, err)
			require.NoError(t, node.Load(t.Context(), nil, "db", map[string]chunk.Addr{refname.Branch(step): head}))
			continue
		}
		if _, known := sessions[name]; !known && name == "w" {
			sessions[name] = server.connectOtherProgram()
		} else if !known {
			sessions[name] = server.connect("db")
		}
		query, want, checked := strings.Cut(step, " =>")
		got := sessions[name].ask(query)
		if want = strings.TrimSpace(want); !checked || strings.HasPrefix(want, "$") {
			require.NotRegexp(t, "^error", got, line)
			if checked {
				kept[want] = got
			}
			continue
		}
		assert.Regexp(t, "(?s)^"+strings.ReplaceAll(regexp.QuoteMeta(want), `\.\.\.`, ".*")+"$", got, line)
	}
}
