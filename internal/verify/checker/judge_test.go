package checker_test

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	. "github.com/relaychain/relaychain/internal/verify/checker"
)

var header = Header{Database: "db", Start: 10, Root: "root", RootIncarnation: 8, MaxStaleness: 30 * time.Second}

// story is a record whose events have names, so that a test can spoil one.
type story map[string]*Event

func (s story) add(name, node string, second int, e Event) {
	e.Node, e.Call = node, time.Duration(second)*time.Second
	e.Return = e.Call + 500*time.Millisecond
	s[name] = &e
}

func (s story) write(name string, second int, w Write) {
	s.add(name, "voter", second, Event{Write: &w})
}

func (s story) read(name, node string, second int, r Read) {
	s.add(name, node, second, Event{Read: &r})
}

func (s story) entry(name string, second int, p Position, changes ...Change) {
	s.add(name, "voter", second, Event{Delivery: &Delivery{After: p - 1, Position: p, Changes: changes}})
}

func (s story) events() []Event {
	var events []Event
	for _, e := range s {
		events = append(events, *e)
	}
	slices.SortFunc(events, func(a, b Event) int { return cmp.Compare(a.Return, b.Return) })
	return events
}

// lawful tells of branch b, which is created, written, deleted, made again at the same commit, written twice by
// clients that get no answer, and renamed.
func lawful() story {
	s := story{}
	s.write("create", 1, Write{Op: Create, Branch: "b", Target: "root", Outcome: OK, Position: 11})
	s.entry("11", 2, 11, Change{"b", 11, Created, "", "root"})
	s.write("commit", 3, Write{Op: Commit, Branch: "b", Cell: 1, Token: 101, Outcome: OK, Position: 12})
	s.entry("12", 4, 12, Change{"b", 11, Moved, "root", "one"})
	s.read("read", "r1", 5,
		Read{Branch: "b", Count: 2, Outcome: OK, Position: 12, Hash: "one", Tokens: []Token{0, 101}})
	s.write("exists", 6, Write{Op: Create, Branch: "b", Target: "root", Outcome: Exists})
	s.write("delete", 7, Write{Op: Delete, Branch: "b", Outcome: OK, Position: 13})
	s.entry("13", 8, 13, Change{"b", 11, Deleted, "one", ""})
	s.read("lagging", "r2", 9, Read{Branch: "b", Count: 1, Outcome: OK, Position: 11, Hash: "root", Tokens: []Token{0}})
	s.read("gone", "r1", 10, Read{Branch: "b", Count: 1, Outcome: Missing, Position: 13})
	s.write("re-create", 11, Write{Op: Create, Branch: "b", Target: "one", Outcome: OK})
	s.entry("14", 12, 14, Change{"b", 14, Created, "", "one"})
	s.read("still gone", "r1", 13, Read{Branch: "b", Count: 1, Outcome: Missing, AtMost: 14})
	s.write("unknown", 14, Write{Op: Commit, Branch: "b", Cell: 2, Token: 102, Outcome: Unknown})
	s.write("rival", 15, Write{Op: Commit, Branch: "b", Cell: 3, Token: 103, Outcome: Unknown})
	s.write("clash", 16, Write{Op: Commit, Branch: "b", Cell: 3, Token: 104, Outcome: Refused})
	s.entry("15", 17, 15, Change{"b", 14, Moved, "one", "two"})
	s.read("latest", "r1", 18, Read{
		Branch: "b", First: 1, Count: 3, Latest: true, Outcome: OK, Position: 15, Hash: "two",
		Tokens: []Token{101, 102, 0},
	})
	s.write("transaction", 19, Write{Op: Commit, Branch: "b", Cell: 1, Token: 105, Base: 14, Outcome: OK, Position: 16})
	s.entry("16", 20, 16, Change{"b", 14, Moved, "two", "three"})
	s.entry("17", 21, 17) // of another database
	s.write("rename", 22, Write{Op: Rename, Branch: "b", NewName: "c", Outcome: OK, Position: 18})
	s.entry("18", 23, 18, Change{"b", 14, Deleted, "three", ""}, Change{"c", 18, Created, "", "three"})
	s.read("list", "r1", 24,
		Read{Outcome: OK, Position: 18, Digest: BranchDigest("main", "root") + BranchDigest("c", "three")})
	s.add("resync", "r3", 25, Event{Delivery: &Delivery{After: 11, Position: 18, Resync: true, Changes: []Change{
		{"b", 11, Deleted, "root", ""}, {"c", 18, Created, "", "three"},
	}}})
	s.add("table", "r1", 26,
		Event{Delivery: &Delivery{After: 16, Position: 18, FromTable: true, Changes: s["18"].Delivery.Changes}})
	s.add("flip", "r3", 27, Event{Fault: &Fault{Kind: "flip", DamagesDisk: true}})
	s.read("damaged", "r3", 28, Read{Branch: "c", Count: 1, Outcome: Broken})
	s.read("bare", "r4", 9,
		Read{Branch: "b", First: 1, Count: 1, Bare: true, Outcome: OK, AtMost: 13, Tokens: []Token{0}})
	s.read("bare in a transaction", "r1", 21,
		Read{Branch: "b", First: 1, Count: 1, Bare: true, Outcome: OK, Position: 16, Tokens: []Token{105}})
	s.add("step", "r1", 27, Event{Step: &Step{Name: "merge", Promise: Releases}})
	s.add("final", "r1", 29, Event{Final: &Final{}})
	return s
}

func violated(report *Report) []Promise {
	var promises []Promise
	for p, v := range report.Verdicts {
		if v.Violations > 0 {
			promises = append(promises, p)
		}
	}
	return promises
}

func TestALawfulRecordPasses(t *testing.T) {
	report := Judge(header, slices.Values(lawful().events()))
	require.Empty(t, violated(report), report.String())
	require.Equal(t, 8, report.Entries)
	require.Equal(t, 2, report.Branches)
}

func TestEachCheckCanFail(t *testing.T) {
	for _, c := range []struct {
		name  string
		want  Promise
		spoil func(story)
	}{
		{"two feeds differ", OneHistory, func(s story) {
			s.entry("fork", 30, 12, Change{"b", 11, Moved, "root", "other"})
		}},
		{"an entry does not follow", OneHistory, func(s story) { s["13"].Delivery.Changes[0].Old = "root" }},
		{"a read mixes positions", OneHistory, func(s story) { s["read"].Read.Position = 11 }},
		{"a list is not a prefix", OneHistory, func(s story) { s["list"].Read.Digest += BranchDigest("b", "three") }},
		{"a read is past the log", OneHistory, func(s story) { s["list"].Read.Position = 19 }},
		{"a live branch is missing", OneHistory, func(s story) { s["gone"].Read.Position = 12 }},
		{"a node goes back", NeverBackwards, func(s story) { s["lagging"].Node = "r1" }},
		{"a node loses a branch", NeverBackwards, func(s story) {
			s.read("lost", "r1", 19, Read{Branch: "b", Outcome: Missing, AtMost: 16})
		}},
		{"a deleted branch is shown", DeletedStaysDeleted, func(s story) { s["lagging"].Read.Position = 13 }},
		{"an old incarnation is shown", DeletedStaysDeleted, func(s story) { s["lagging"].Read.Position = 14 }},
		{"an incarnation is reused", DeletedStaysDeleted, func(s story) {
			s["14"].Delivery.Changes[0].Incarnation = 11
		}},
		{"a dead incarnation moves", DeletedStaysDeleted, func(s story) {
			s["15"].Delivery.Changes[0].Incarnation = 11
		}},
		{"a row is wrong", WholeData, func(s story) { s["read"].Read.Tokens[1] = 0 }},
		{"a row is missing", WholeData, func(s story) { s["read"].Read.Count = 3 }},
		{"a row is garbled", WholeData, func(s story) { s["read"].Read.Garbled = "row 1" }},
		{"a failed write is read", WholeData, func(s story) { s["latest"].Read.Tokens[2] = 104 }},
		{"a commit has two contents", WholeData, func(s story) {
			s.read("again", "r2", 19,
				Read{Branch: "b", First: 2, Count: 1, Outcome: OK, Position: 15, Hash: "two", Tokens: []Token{0}})
		}},
		{"a sound disk fails a read", WholeData, func(s story) { delete(s, "flip") }},
		{"an emptied disk fails a read", WholeData, func(s story) {
			s.add("flip", "r3", 20, *s["flip"])
			s.add("wipe", "r3", 21, Event{Fault: &Fault{Kind: "wipe", EmptiesDisk: true}})
		}},
		{"a bare read invents a row", WholeData, func(s story) { s["bare"].Read.Tokens[0] = 105 }},
		{"a bare read leaves its transaction", WholeData, func(s story) {
			s["bare in a transaction"].Read.Tokens[0] = 101
		}},
		{"a bare read goes back", NeverBackwards, func(s story) { s["bare"].Node = "r1" }},
		{"a bare read ignores a minimum position", MinPosition, func(s story) { s["bare"].Read.MinPosition = 12 }},
		{"a bare read shows a deleted branch", MinPosition, func(s story) {
			r := s["bare"].Read
			r.MinPosition, r.Tokens[0] = 13, 101
		}},
		{"a session misses its write", OwnWrites, func(s story) { s["bare"].Read.OwnWrite = 12 }},
		{"a merge is wrong", Releases, func(s story) { s["step"].Step.Violation = "row 7" }},
		{"another entry took the place", ConfirmedIsSaved, func(s story) { s["delete"].Write.Branch = "x" }},
		{"a position is given twice", ConfirmedIsSaved, func(s story) { s["transaction"].Write.Position = 12 }},
		{"the log ends early", ConfirmedIsSaved, func(s story) {
			s.write("late", 30, Write{Op: Delete, Branch: "c", Outcome: OK, Position: 19})
		}},
		{"a write of unknown position is lost", ConfirmedIsSaved, func(s story) {
			s.write("late", 30, Write{Op: Delete, Branch: "c", Outcome: OK})
		}},
		{"a failed write lands", OnlyWhatWasSent, func(s story) { s["re-create"].Write.Outcome = Refused }},
		{"a write lands twice", OnlyWhatWasSent, func(s story) { delete(s, "rival"); delete(s, "transaction") }},
		{"an entry precedes its write", OnlyWhatWasSent, func(s story) { s.write("delete", 9, *s["delete"].Write) }},
		{"a transaction lands on a namesake", Isolation, func(s story) { s["transaction"].Write.Base = 12 }},
		{"an update is lost", Isolation, func(s story) { delete(s, "rival"); s["transaction"].Write.Cell = 2 }},
		{"a feed repeats", ExactlyOnceFeed, func(s story) { s["12"].Delivery.After = 12 }},
		{"a feed skips", ExactlyOnceFeed, func(s story) { s["18"].Delivery.After = 16 }},
		{"the log table skips", ExactlyOnceFeed, func(s story) { s["table"].Delivery.After = 15 }},
		{"a resync omits a delete", ExactlyOnceFeed, func(s story) {
			d := s["resync"].Delivery
			d.Changes = d.Changes[1:]
		}},
		{"a resync deletes a stranger", ExactlyOnceFeed, func(s story) {
			s["resync"].Delivery.Changes[0].Incarnation = 14
		}},
		{"a minimum position is ignored", MinPosition, func(s story) { s["lagging"].Read.MinPosition = 12 }},
		{"a minimum position is ignored for a missing branch", MinPosition, func(s story) {
			s["still gone"].Read.MinPosition = 14
		}},
		{"wait does not wait", Wait, func(s story) { s.add("wait", "voter", 8, Event{Waited: 13}) }},
		{"latest lags", Latest, func(s story) { s["lagging"].Read.Latest = true }},
		{"a stale node answers", BoundedStaleness, func(s story) { s.read("lagging", "r2", 34, *s["lagging"].Read) }},
		{"a create misses a delete", Linearizable, func(s story) { s.write("exists", 9, *s["exists"].Write) }},
		{"a delete misses a create", Linearizable, func(s story) {
			s.write("miss", 5, Write{Op: Delete, Branch: "b", Outcome: Missing})
		}},
		{"a reset does nothing", Linearizable, func(s story) {
			s.write("reset", 5, Write{Op: Reset, Branch: "b", Target: "root", Outcome: OK})
		}},
		{"a node is wedged", Recovers, func(s story) { s["final"].Final.Error = "at position 12" }},
		{"the log has a hole", Conclusive, func(s story) { delete(s, "13") }},
		{"nothing happened", Conclusive, func(s story) { clear(s) }},
	} {
		t.Run(c.name, func(t *testing.T) {
			s := lawful()
			c.spoil(s)
			report := Judge(header, slices.Values(s.events()))
			require.Contains(t, violated(report), c.want, report.String())
		})
	}
}

func TestManyReadsThatWaitOutAnOutageAreJudged(t *testing.T) {
	s := lawful()
	for i := range 200 {
		name := fmt.Sprint("waiting-", i)
		s.read(name, name, 2, Read{Branch: "b", Latest: true, Outcome: Missing, Position: 13})
		s[name].Call += time.Duration(i)
		s[name].Return = 20*time.Second - time.Duration(i)
	}
	require.Empty(t, violated(Judge(header, slices.Values(s.events()))))
	s.write("miss", 19, Write{Op: Delete, Branch: "b", Outcome: Missing})
	require.Equal(t, []Promise{Linearizable}, violated(Judge(header, slices.Values(s.events()))))
}

func TestARecordSurvivesItsFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "record.gz")
	recorder, err := NewRecorder(path, header)
	require.NoError(t, err)
	s := lawful()
	s["read"].Read.Tokens[1] = 7
	for _, e := range s.events() {
		e.Call = recorder.Now()
		recorder.Add(e)
	}
	require.NoError(t, recorder.Close())

	report, err := JudgeFile(path, nil)
	require.NoError(t, err)
	require.Equal(t, []Promise{WholeData}, violated(report), report.String())

	whole, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, whole[:len(whole)-20], 0o600))
	_, err = JudgeFile(path, nil)
	require.ErrorContains(t, err, "unexpected EOF")
}
