package reflog_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/reflog/reflogtest"
)

var someState = reflog.State{Incarnation: 1, Target: chunk.Addr{1}}

// The live branches may have twins among them, as those that an earlier release stored may.
func TestAnEntryIsRefusedJustIfItCreatesATwin(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		names := func(most int) *rapid.Generator[[]string] {
			return rapid.SliceOfNDistinct(rapid.StringMatching(`refs/heads/[aAbB1]{1,3}`), 1, most, rapid.ID)
		}
		refs, after := make(reflogtest.Refs), names(30).Draw(t, "live")
		for _, name := range after {
			refs[reflog.Ref{Database: "db", Name: name}] = someState
		}
		p := &reflog.Proposal{Database: "db"}
		var created []string
		for _, name := range names(4).Draw(t, "toggled") {
			if i := slices.Index(after, name); i >= 0 {
				p.Updates = append(p.Updates, reflog.Update{Name: name, Expect: someState})
				after = slices.Delete(after, i, i+1)
			} else {
				p.Updates = append(p.Updates, reflog.Update{Name: name, Target: someState.Target})
				created = append(created, name)
			}
		}
		after = append(after, created...)
		makesTwin := slices.ContainsFunc(created, func(name string) bool {
			return slices.ContainsFunc(after, func(other string) bool {
				return other != name && strings.EqualFold(other, name)
			})
		})
		_, err := reflog.Next(reflog.Head{}, refs, p, time.Time{})
		if makesTwin {
			require.ErrorAs(t, err, new(*reflog.TwinError))
		} else {
			require.NoError(t, err)
		}
		p.AllowTwins = true
		_, err = reflog.Next(reflog.Head{}, refs, p, time.Time{})
		require.NoError(t, err)
	})
}

func TestADatabaseGetsNoTwin(t *testing.T) {
	refs := reflogtest.Refs{{Database: "Cafés", Name: "refs/heads/main"}: someState}
	for _, scope := range []reflog.Scope{reflog.CreateDatabase, reflog.AnyDatabase} {
		create := reflog.Update{Name: "refs/heads/topic", Target: someState.Target}
		p := &reflog.Proposal{Database: "CAFÉS", Scope: scope, Updates: []reflog.Update{create}}
		_, err := reflog.Next(reflog.Head{}, refs, p, time.Time{})
		require.EqualError(t, err, `the database is spelled "Cafés", not "CAFÉS"`)
		require.ErrorIs(t, err, reflog.ErrInvalid)
	}
}

// listedCatalog counts the names of databases that it lists, each of which costs the store a seek.
type listedCatalog struct {
	reflog.Catalog
	listed int
}

func (c *listedCatalog) Databases() ([]string, error) {
	names, err := c.Catalog.Databases()
	c.listed += len(names)
	return names, err
}

func TestADatabaseIsCreatedWithoutListingAllOthers(t *testing.T) {
	refs := reflogtest.Refs{}
	for i := range 1000 {
		refs[reflog.Ref{Database: fmt.Sprint("tenant_", i), Name: "refs/heads/main"}] = someState
	}
	catalog, create := &listedCatalog{Catalog: refs}, reflog.Update{Name: "refs/heads/main", Target: someState.Target}
	p := &reflog.Proposal{Database: "tenant_1000", Scope: reflog.CreateDatabase, Updates: []reflog.Update{create}}
	_, err := reflog.Next(reflog.Head{}, catalog, p, time.Time{})
	require.NoError(t, err)
	knownbug.Open(t, "create-database-is-quadratic", "it lists them all", func(t require.TestingT) {
		require.Less(t, catalog.listed, len(refs)/10, "it lists them all")
	})
}
