package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/pushcheck"
)

func TestAPushIsRefusedOnlyForANewRowThatBreaksACheck(t *testing.T) {
	for _, condition := range []string{"v > 0", "twice > 0", "LENGTH(note) < 9"} {
		f := newFakeClone(t, "v INT, twice INT AS (v * 2) VIRTUAL, note TEXT, CONSTRAINT rule CHECK ("+condition+")")
		const loosen, breach = "ALTER TABLE prices DROP CHECK rule", "UPDATE prices SET v = -4, note = REPEAT('x', 9000)"
		base, good, bad := f.edit(), f.edit("UPDATE prices SET v = 4"), f.edit(loosen, breach)
		require.NoError(t, f.check(f.commit("prices", base, good, base)))
		require.NoError(t, f.check(f.commit("prices", bad, bad, base)), "the check was dropped")
		unenforced := f.edit(loosen, "ALTER TABLE prices ADD CHECK ("+condition+") NOT ENFORCED")
		require.NoError(t, f.check(f.commit("prices", unenforced, bad, base)))

		wrong := f.commit("prices", base, bad, base)
		require.ErrorContains(t, f.check(wrong), "breaks its check rule", condition)
		require.ErrorIs(t, f.check(f.commit("prices", base, bad, bad)), reflog.ErrInvalid, "only the check is new")
		require.ErrorIs(t, f.check(f.commit("prices", base, bad)), reflog.ErrInvalid, "the history is new")
		require.NoError(t, f.check(f.commit("prices", base, good, wrong)), "a later commit mends it")

		f.pushed[wrong.Addr] = true // as an earlier release, or a mirror, has let it in
		edited := f.edit(loosen, breach, "UPDATE prices SET v = -5", "INSERT INTO prices (id) VALUES (2)")
		require.NoError(t, f.check(f.commit("prices", base, edited, wrong)))
		require.NoError(t, f.check(f.commit("prices", f.edit("ALTER TABLE prices ALTER v SET DEFAULT 1"), bad, wrong)))
	}
}

func TestNoOrderOfPushesBringsAMisfitOntoABranch(t *testing.T) {
	f := newFakeClone(t, "v DECIMAL(8,2) UNSIGNED")
	base, bad := f.edit(), f.edit("ALTER TABLE prices MODIFY v DECIMAL(8,2)", "UPDATE prices SET v = -15")
	push := func(u reflog.Update) error {
		had := func(addr chunk.Addr) (bool, error) { return f.pushed[addr], nil }
		return pushcheck.Check(t.Context(), f.made, had, []reflog.Update{u})
	}
	moveMain := func(from, to *commit.Commit) error {
		return push(reflog.Update{
			Name: "refs/heads/main", Expect: reflog.State{Incarnation: 1, Target: from.Addr}, Target: to.Addr,
		})
	}
	wrong := f.commit("prices", base, bad, base)
	tag, err := f.made.Put(t.Context(), (&serial.Tag{Commit: wrong.Addr}).Encode())
	require.NoError(t, err)
	require.ErrorContains(t, push(reflog.Update{Name: "refs/tags/v1", Target: tag}), "tag 'v1'")

	f.pushed[wrong.Addr] = true // under a later commit that mended it
	require.ErrorIs(t, moveMain(base, wrong), reflog.ErrInvalid)
	require.ErrorIs(t, moveMain(base, f.commit("prices", base, bad, wrong)), reflog.ErrInvalid)
	require.NoError(t, moveMain(wrong, f.commit("prices", base, bad, wrong)), "the branch had it before")
}

func TestAFormulaThatFailsNeitherRefusesAPushNorHidesABreach(t *testing.T) {
	f := newFakeClone(t, "v INT UNSIGNED, rest INT AS (v - 5) VIRTUAL, CONSTRAINT rule CHECK (v <> 2), "+
		"CONSTRAINT known CHECK (v IS NULL OR rest IS NOT NULL)")
	base := f.edit()
	push := func(value string) error {
		rows := f.edit("ALTER TABLE prices DROP CHECK rule, DROP CHECK known", "ALTER TABLE prices DROP rest", "UPDATE prices SET v = "+value)
		return f.check(f.commit("prices", base, rows, base))
	}
	require.NoError(t, push("1"))
	require.ErrorContains(t, push("2"), "breaks its check rule")
}
