package workload

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/verify/checker"
)

const mainBranch, editBranch, versionTag = "main", "edit", "v1"

// step is one write of a release, and the content that it leaves. That is nil until there are rows.
type step struct {
	name  string
	write func(*session) error
	after refs
}

func statement(text string) func(*session) error {
	return func(s *session) error { return s.exec(text) }
}

func revise(edition byte) byte { return edition + 1 }

func (l *release) revision(ref string, rows span) string {
	return fmt.Sprintf("UPDATE %s.places SET edition = edition + 1 WHERE %v", l.at(ref), rows)
}

// steps edits the first half of the rows on a branch and the second on main, and merges the two.
func (l *release) steps(random *rand.Rand) []step {
	steps := []step{
		{name: "create database", write: statement("CREATE DATABASE " + l.database)},
		{name: "create table", write: statement("CREATE TABLE " + l.at(mainBranch) + ".places " + createPlaces)},
	}
	now, half := refs{}, l.rows/2
	add := func(name string, write func(*session) error, after refs) {
		steps, now = append(steps, step{name, write, after}), after
	}
	call := func(procedure string) func(*session) error {
		return statement("CALL " + l.at(mainBranch) + "." + procedure)
	}
	pick := func(from int) span { // a row, a few chunks of them, or a tenth of the table
		first := from + random.IntN(3)*7
		return span{first, first + []int{1, 60, l.rows / 10}[random.IntN(3)]}
	}

	add("import", l.load, now.with(mainBranch, slices.Repeat(places{1}, l.rows)))
	add("branch", call("dolt_branch('edit')"), now.with(editBranch, now[mainBranch]))
	for _, edit := range []struct {
		ref  string
		rows span
	}{{editBranch, pick(0)}, {mainBranch, pick(half)}, {editBranch, pick(0)}} {
		add("edit", statement(l.revision(edit.ref, edit.rows)),
			now.with(edit.ref, now[edit.ref].with(edit.rows, revise)))
	}
	// An amended commit outlives the one whose chunks its own were derived from.
	gone := pick(30)
	add("amend", func(s *session) error {
		if _, err := s.begin(); err != nil {
			return err
		}
		if err := s.exec(fmt.Sprintf("DELETE FROM %s.places WHERE %v", l.at(editBranch), gone)); err != nil {
			return err
		}
		return s.exec("CALL " + l.at(editBranch) + ".dolt_commit('--amend', '-m', 'Amend')")
	}, now.with(editBranch, now[editBranch].with(gone, func(byte) byte { return 0 })))

	unmerged := now[mainBranch]
	add("merge", call("dolt_merge('edit')"),
		now.with(mainBranch, slices.Concat(now[editBranch][:half], unmerged[half:])))
	add("tag", call("dolt_tag('v1')"), now.with(versionTag, now[mainBranch]))
	tidied := maps.Clone(now)
	delete(tidied, editBranch)
	add("delete", call("dolt_branch('-d', 'edit')"), tidied)
	// Only the tag has the merge now.
	add("reset", call("dolt_reset('--hard', 'HEAD~')"), now.with(mainBranch, unmerged))
	return steps
}

// countTogether revises one row from many sessions at once. None may clash, and each that is confirmed must count.
func (l *release) countTogether(ctx context.Context, random *rand.Rand) error {
	const name, sessions = "count", 12
	row := span{l.rows - 1, l.rows}
	var confirmed, unknown atomic.Int32
	var counting sync.WaitGroup
	for range sessions {
		writer := l.run.pickWriter(random)
		counting.Go(func() {
			switch outcome, _, err := writer.send(ctx, callTimeout, statement(l.revision(mainBranch, row))); {
			case outcome == checker.OK:
				confirmed.Add(1)
			case outcome == checker.Unknown:
				unknown.Add(1)
			case errorCode(err) == codeClash:
				l.note(writer, name, checker.Isolation, err)
			}
		})
	}
	counting.Wait()

	least := l.refs[mainBranch][row.first] + byte(confirmed.Load())
	most := least + byte(unknown.Load())
	l.refs, l.position = l.refs.with(mainBranch, l.refs[mainBranch].with(row, func(byte) byte { return least })), 0
	err := l.anywhere(ctx, random, func(n *node) error {
		return l.inspect(ctx, n, name, checker.Isolation, func(s *session) error {
			var got byte
			err := s.scan(fmt.Sprint("SELECT edition FROM ", l.at(mainBranch), ".places WHERE id = ", row.first), &got)
			if err == nil && (got < least || got > most) {
				return fmt.Errorf("%w: the count is %d, not from %d to %d", errWrong, got, least, most)
			}
			return err
		})
	})
	if err == nil && most != least {
		return fmt.Errorf("%d of the counts may yet land", most-least)
	}
	return err
}
