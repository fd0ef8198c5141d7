package operations_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/node/config"
)

func TestANewReplicaAnswersAsOfAQuietTimeBeforeItsLogBegins(t *testing.T) {
	t.Parallel()
	for name, laterWrite := range map[string]bool{"with no log": false, "with a later entry": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			topology := config.Standard(1, 0, 1)
			topology.Settings = config.Overrides{"min_history": "100ms"}
			c := localtest.Up(t, topology)
			primary, replica := c.Node("primary-1"), c.Node("replica-1")
			addPlaces(t, primary, 1, 1)
			eventually(t, func(c *assert.CollectT) {
				self, err := primary.Client.Node(t.Context())
				require.NoError(c, err)
				assert.Equal(c, self.Position, self.Floor)
			})
			require.NoError(t, replica.Wipe())
			exits(t, 0, "gc", "--node", primary.HTTP)
			db := connect(t, primary.DSN("atlas"))
			quiet := valueOf(t, db, "SELECT CAST(NOW(6) AS CHAR)")
			execAll(t, db, "SELECT SLEEP(1)")
			if laterWrite {
				require.NoError(t, primary.Set(config.Overrides{"min_history": "1h"}))
				require.NoError(t, primary.Restart())
				start(t, c, primary)
				addPlaces(t, primary, 2, 2)
			}
			start(t, c, replica)
			db = connect(t, replica.DSN("atlas"))
			assert.Equal(t, "1", valueOf(t, db, "SELECT COUNT(*) FROM places AS OF '"+quiet+"'"))
		})
	}
}
