package faults

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/verify/checker"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

func TestAPromotionThatDeletesTheDefaultBranchChoosesNoOther(t *testing.T) {
	r := open(t, shape(config.Overrides{"min_history": "1h"}, voters("p1"), relay("heir", "p1")))
	primary, heir := r.Node("p1"), r.Node("heir")
	a := r.atlas(primary)
	r.awaitSound(a.exec("CALL dolt_branch('spare')"), heir)
	r.link("heir", "p1").SetOneWay(faultnet.Down, faultnet.Conditions{BytesPerSecond: 100 << 10})
	a.load(places{"big", 2, 40_000})
	a.exec("CALL dolt_branch('release', 'big')")
	last := a.exec("CALL relaychain_default_branch('release')")
	r.awaitStatus(heir, "shows the change", func(s status.Node) bool { return checker.Position(s.Position) == last })
	require.NoError(t, primary.Wipe())
	require.Zero(t, r.promote(heir).LostRefs[1].BackTo)

	bare, named := r.sql(heir, ""), &atlas{r, r.sql(heir, "atlas%2Fmain")}
	// Neither a delete nor a new branch may give the bare name another meaning.
	for _, statement := range []string{"CALL dolt_branch('-D', 'spare')", "CALL dolt_branch('scratch')"} {
		named.exec(statement)
		for _, query := range []string{"USE atlas", "SELECT COUNT(*) FROM atlas.places"} {
			_, err := bare.ExecContext(r.ctx, query)
			require.EqualValues(t, codeMissing, errorCode(err), "%s after %s", query, statement)
			require.ErrorContains(t, err, "has lost its default branch (refs/heads/release", query)
		}
	}
	_, err := bare.ExecContext(r.ctx, "SELECT * FROM information_schema.tables")
	require.NoError(t, err)
	named.exec("CALL relaychain_default_branch('main')")
	_, err = bare.ExecContext(r.ctx, "SELECT COUNT(*) FROM atlas.places")
	require.NoError(t, err)
}
