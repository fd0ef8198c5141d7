package operations_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/node/httpapi"
)

func TestAConsumerOfTheFeedLearnsThatItsGrantsChanged(t *testing.T) {
	t.Parallel()
	_, primary, _, _ := governed(t)
	govern(t, primary, "user grant viewer payroll --role read-only", primary)
	viewer := clientAs(t, "viewer", primary)
	page, err := viewer.Log(t.Context(), httpapi.LogQuery{Database: "payroll"})
	require.NoError(t, err)

	govern(t, primary, "user revoke viewer payroll", primary)
	_, err = viewer.Log(t.Context(), httpapi.LogQuery{Database: "payroll", After: page.Next})
	assert.Equal(t, http.StatusForbidden, httpStatus(err))

	govern(t, primary, "user grant bot payroll --role read-only", primary)
	page, err = viewer.Log(t.Context(), httpapi.LogQuery{Database: "atlas", After: page.Next})
	require.NoError(t, err)
	require.Len(t, page.Events, 1, "the grants of others stay hidden")
	assert.True(t, page.Events[0].RightsChanged)
	assert.Empty(t, page.Events[0].Changes)
}

func TestANewPasswordHidesNoEarlierChangeOfGrants(t *testing.T) {
	t.Parallel()
	_, primary, _, _ := governed(t)
	read := statusOf(t, primary).Position
	govern(t, primary, "user grant viewer payroll --role read-only", primary)
	govern(t, primary, "user passwd viewer", primary)
	page, err := clientAs(t, "viewer", primary).Log(t.Context(), httpapi.LogQuery{Database: "atlas", After: read})
	require.NoError(t, err)
	require.Len(t, page.Events, 1)
	assert.True(t, page.Events[0].RightsChanged)
}
