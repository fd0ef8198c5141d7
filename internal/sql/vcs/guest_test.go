package vcs

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/refname"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/property"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/repo/repotest"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// noRules only reads the root value. Package server has the tests of the real ones.
var noRules = Rules{
	CheckMoves: func(context.Context, chunk.Getter, func(chunk.Addr) (bool, error), []reflog.Update) error { return nil },
	CheckEdit: func(ctx context.Context, _ table.Store, chunks chunk.Getter, _, root chunk.Addr) error {
		_, err := commit.LoadRoot(ctx, tree.Source{Chunks: chunks}, root)
		return err
	},
}

func TestAGuestTakesNothingOnTrust(t *testing.T) {
	node := repotest.New(serial.Format{})
	r := New(node, 1<<20, 1<<20, t.TempDir())
	stage, err := node.NewStage()
	require.NoError(t, err)
	defer stage.Close()
	guest, ann := r.NewGuest(noRules), access.Holding("ann", access.ReadWrite)
	defer guest.End()
	ask := func(rights *access.Rights, e errand) error {
		body, err := encoding.Marshal(e)
		require.NoError(t, err)
		_, err = guest.Answer(t.Context(), access.Errand{Body: body, Rights: rights, Stage: stage}, 0)
		return err
	}
	by := func(name string) commit.Meta { return commit.Meta{Committer: serial.Signer{Name: name}, Message: "m"} }
	first, err := commit.Initial(t.Context(), stage, 0, by("ann"))
	require.NoError(t, err)
	altered := func(change func(*serial.Commit)) chunk.Addr {
		c := first.Commit
		change(&c)
		addr, err := stage.Put(t.Context(), c.Encode())
		require.NoError(t, err)
		return addr
	}
	main := reflog.Ref{Database: "db", Name: refname.Branch("main")}
	read := reflog.State{Incarnation: 1, Target: first.Addr}
	submit := func(database string, scope reflog.Scope, updates ...reflog.Update) errand {
		return errand{Submit: &reflog.Proposal{Author: reflog.Author{Name: "bob"}, Database: database, Scope: scope, Updates: updates}}
	}
	create := func(name string, target chunk.Addr) errand {
		return submit("db", reflog.InDatabase, reflog.Update{Name: name, Target: target})
	}
	land := func(committer string, root chunk.Addr) errand {
		return errand{Land: &draft{
			Author: reflog.Author{Name: "bob"}, Ref: main, Read: read, Base: first.Root, Root: root, Meta: by(committer),
		}}
	}
	require.NoError(t, ask(ann, submit("db", reflog.CreateDatabase, reflog.Update{Name: main.Name, Target: first.Addr})))

	reader, side := access.Holding("ann", access.ReadOnly), refname.Branch("side")
	bobs := altered(func(c *serial.Commit) { c.Committer.Name = "bob" })
	for name, c := range map[string]struct {
		rights *access.Rights
		errand errand
		want   error
	}{
		"a reader's draft":     {reader, land("ann", first.Root), access.ErrDenied},
		"a reader's branch":    {reader, create(side, first.Addr), access.ErrDenied},
		"a reader's turn":      {reader, errand{Hold: []reflog.Ref{main}}, access.ErrDenied},
		"a reader's draw":      {reader, errand{Draw: &drawRequest{Database: "db"}}, access.ErrDenied},
		"a reader's survey":    {reader, errand{Survey: &surveyRequest{CounterName: repo.CounterName{Database: "db"}}}, access.ErrDenied},
		"a reader's restart":   {reader, errand{Restart: &repo.CounterName{Database: "db"}}, access.ErrDenied},
		"a writer's drop":      {ann, submit("db", reflog.DropDatabase), access.ErrDenied},
		"another's draft":      {ann, land("bob", first.Root), access.ErrDenied},
		"another's commit":     {ann, create(side, bobs), access.ErrDenied},
		"a false height":       {ann, create(side, altered(func(c *serial.Commit) { c.Height = 9 })), serial.ErrMalformed},
		"a branch at a root":   {ann, create(side, first.Root), serial.ErrMalformed},
		"a commit for a root":  {ann, land("ann", first.Addr), serial.ErrMalformed},
		"a bad name":           {ann, create(refname.Branch("a..b"), first.Addr), reflog.ErrInvalid},
		"a property":           {ann, create(string(ceilingOf("t")), first.Addr), reflog.ErrInvalid},
		"the cluster's refs":   {ann, submit(reflog.ClusterDatabase, 0, reflog.Update{Name: string(property.Gap)}), reflog.ErrInvalid},
		"an errand of no kind": {ann, errand{}, reflog.ErrInvalid},
	} {
		require.ErrorIs(t, ask(c.rights, c.errand), c.want, name)
	}
	merge := land("ann", first.Root)
	merge.Land.Merge = &mergeDraft{Ours: first.Addr, Theirs: bobs}
	require.NoError(t, ask(ann, merge)) // it is answered with a clash

	unrelated := reflog.Update{Name: main.Name, Expect: read, Target: altered(func(c *serial.Commit) { c.Message = "other" })}
	require.NoError(t, ask(ann, submit("db", reflog.InDatabase, unrelated)))
	require.NoError(t, ask(ann, land("ann", first.Root)))
	view, err := node.Read(t.Context(), repo.Need{})
	require.NoError(t, err)
	defer view.Release()
	var kinds []reflog.Kind
	for event, err := range view.Events(0) {
		require.NoError(t, err)
		require.Equal(t, "ann", event.User)
		kinds = append(kinds, event.Changes[0].Kind)
	}
	require.Equal(t, []reflog.Kind{reflog.Create, reflog.Force, reflog.Move}, kinds)
}
