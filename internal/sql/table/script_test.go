package table_test

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/merge"
	"github.com/relaychain/relaychain/internal/sql/table/tabletest"
)

// eachScript runs the paragraphs of a file, each under the title on its first line.
func eachScript(t *testing.T, path string, run func(f *tabletest.Fixture, steps []string)) {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	for script := range strings.SplitSeq(strings.TrimSpace(string(text)), "\n\n") {
		lines := strings.Split(script, "\n")
		t.Run(strings.TrimPrefix(lines[0], "# "), func(t *testing.T) { run(tabletest.New(t), lines[1:]) })
	}
}

// expect checks an answer against a pattern, in which "..." stands for any text.
func expect(t testing.TB, want, got, step string) {
	assert.Regexp(t, "(?s)^"+strings.ReplaceAll(regexp.QuoteMeta(strings.TrimSpace(want)), `\.\.\.`, ".*")+"$", got,
		step)
}

// step runs "statement", which must succeed, or "statement => answer".
func step(s *tabletest.Session, line string) {
	if query, want, checked := strings.Cut(line, " =>"); checked {
		expect(s.T, want, s.Ask(query), line)
	} else {
		s.Must(query)
	}
}

// Each script runs as one transaction, and again with a commit after every statement. Both must give the same data.
func TestStatements(t *testing.T) {
	eachScript(t, "testdata/statements.txt", func(f *tabletest.Fixture, steps []string) {
		s := f.Open(chunk.Addr{})
		for _, line := range steps {
			step(s, line)
		}
		f = tabletest.New(f.TB)
		var addr chunk.Addr
		for _, line := range steps {
			s := f.Open(addr)
			step(s, line)
			addr = s.MustFlush()
		}
		require.Equal(f, addr, s.MustFlush())
	})
}

// A line starts with its place: the base, ours or theirs; a mode to merge in, with the clashes expected; or the result.
func TestMerges(t *testing.T) {
	eachScript(t, "testdata/merges.txt", func(f *tabletest.Fixture, steps []string) {
		var base, ours, theirs, result chunk.Addr
		for _, line := range steps {
			switch place, text, _ := strings.Cut(line, ">"); place {
			case "base":
				base = f.Commit(base, text)
				ours, theirs = base, base
			case "ours":
				ours = f.Commit(ours, text)
			case "theirs":
				theirs = f.Commit(theirs, text)
			case "result":
				step(f.Open(result), text)
			default:
				mode := map[string]merge.Mode{"merge": merge.MergeBranches, "replay": merge.Replay}[place]
				var err error
				result, err = merge.RowChanges(nil).Merge(f.Open(base).Ctx, f.Store, mode, base, ours, theirs)
				mirrored, mirroredErr := merge.RowChanges(nil).Merge(f.Open(base).Ctx, f.Store, mode, base, theirs, ours)
				if text == "" {
					require.NoError(f, err, line)
					require.NoError(f, mirroredErr, line)
					require.Equal(f, result, mirrored, "the result depends on which side is ours")
					continue
				}
				var clash *table.ClashError
				require.ErrorAs(f, mirroredErr, &clash, line)
				require.ErrorAs(f, err, &clash, line)
				expect(f, text, clash.Error(), line)
			}
		}
	})
}
