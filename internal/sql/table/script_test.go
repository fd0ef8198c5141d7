package table

import (
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// eachScript runs the paragraphs of a file, each under the title on its first line.
func eachScript(t *testing.T, path string, run func(f *fixture, steps []string)) {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	for script := range strings.SplitSeq(strings.TrimSpace(string(text)), "\n\n") {
		lines := strings.Split(script, "\n")
		t.Run(strings.TrimPrefix(lines[0], "# "), func(t *testing.T) { run(newFixture(t), lines[1:]) })
	}
}

// expect checks an answer against a pattern, in which "..." stands for any text.
func expect(t testing.TB, want, got, step string) {
	assert.Regexp(t, "(?s)^"+strings.ReplaceAll(regexp.QuoteMeta(strings.TrimSpace(want)), `\.\.\.`, ".*")+"$", got,
		step)
}

// step runs "statement", which must succeed, or "statement => answer".
func (s *session) step(line string) {
	if query, want, checked := strings.Cut(line, " =>"); checked {
		expect(s.t, want, s.ask(query), line)
	} else {
		s.must(query)
	}
}

// Each script runs as one transaction, and again with a commit after every statement. Both must give the same data.
func TestStatements(t *testing.T) {
	eachScript(t, "testdata/statements.txt", func(f *fixture, steps []string) {
		s := f.open(chunk.Addr{})
		for _, line := range steps {
			s.step(line)
		}
		f = newFixture(f.TB)
		var addr chunk.Addr
		for _, line := range steps {
			s := f.open(addr)
			s.step(line)
			addr = s.flush()
		}
		require.Equal(f, addr, s.flush())
	})
}

// A line starts with its place: the base, ours or theirs; a mode to merge in, with the clashes expected; or the result.
func TestMerges(t *testing.T) {
	eachScript(t, "testdata/merges.txt", func(f *fixture, steps []string) {
		var base, ours, theirs, result chunk.Addr
		for _, line := range steps {
			switch place, step, _ := strings.Cut(line, ">"); place {
			case "base":
				base = f.commit(base, step)
				ours, theirs = base, base
			case "ours":
				ours = f.commit(ours, step)
			case "theirs":
				theirs = f.commit(theirs, step)
			case "result":
				f.open(result).step(step)
			default:
				mode := map[string]MergeMode{"merge": MergeBranches, "replay": Replay}[place]
				var err error
				result, err = RowChanges(nil).Merge(f.open(base).ctx, f.store, mode, base, ours, theirs)
				mirrored, mirroredErr := RowChanges(nil).Merge(f.open(base).ctx, f.store, mode, base, theirs, ours)
				if step == "" {
					require.NoError(f, err, line)
					require.NoError(f, mirroredErr, line)
					require.Equal(f, result, mirrored, "the result depends on which side is ours")
					continue
				}
				var clash *ClashError
				require.ErrorAs(f, mirroredErr, &clash, line)
				require.ErrorAs(f, err, &clash, line)
				expect(f, step, clash.Error(), line)
			}
		}
	})
}
