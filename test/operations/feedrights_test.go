package operations_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/node/httpapi"
)

func TestAConsumerWhoLosesAGrantIsTold(t *testing.T) {
	t.Parallel()
	_, primary, replica, root := governed(t)
	bot := clientAs(t, "bot", replica)
	start, err := bot.Log(t.Context(), httpapi.LogQuery{})
	require.NoError(t, err)
	ofMain := httpapi.LogQuery{After: start.Next, Database: "atlas", Refs: []string{"main"}}
	ofAtlas := httpapi.LogQuery{After: start.Next, Database: "atlas"}

	execAll(t, root, "INSERT INTO places VALUES (3, 'place 3')")
	govern(t, primary, "user revoke bot atlas", replica)
	_, err = bot.Log(t.Context(), ofMain)
	assert.Equal(t, http.StatusForbidden, httpStatus(err))
	page, err := bot.Log(t.Context(), ofAtlas)
	require.NoError(t, err)
	require.Len(t, page.Events, 1)
	assert.True(t, page.Events[0].RightsChanged)
	assert.Empty(t, page.Events[0].Changes)

	govern(t, primary, "user revoke bot atlas/bots/*", replica)
	for _, q := range []httpapi.LogQuery{ofAtlas, {After: start.Next}} {
		_, err = bot.Log(t.Context(), q)
		assert.Equal(t, http.StatusForbidden, httpStatus(err))
	}
	govern(t, primary, "user grant bot * --role read-only", replica)
	page, err = bot.Log(t.Context(), ofMain)
	require.NoError(t, err)
	require.Len(t, page.Events, 4, "the change, and a mark for each edit")
	assert.Len(t, page.Events[0].Changes, 1)
}

func TestTheFeedTakesPatternsAndRefusesWhatCannotMatch(t *testing.T) {
	t.Parallel()
	_, primary, _, root := governed(t)
	execAll(t, root, "CALL dolt_tag('release/2')", "INSERT INTO `atlas/release/1`.places VALUES (5, 'place 5')")
	shown := exits(t, 0, "log", "--node", primary.HTTP, "--database", "AT*", "--ref", "release/*", "--rows")
	assert.Regexp(t, "(?s)refs/heads/release/1.*refs/tags/release/2.*place 5", shown)
	assert.NotContains(t, shown, "main")
	assert.NotContains(t, exits(t, 0, "log", "--node", primary.HTTP, "--ref", "refs/tags/*"), "refs/heads")
	for _, path := range []string{
		"log?ref=release/?", "log?ref=main~1", "log?ref=release/", "log?database=atlas/main", "log?rows=true&table=p*",
		"ref?database=atlas&ref=release/*",
	} {
		_, err := httpapi.Get[httpapi.LogPage](t.Context(), primary.Client, "/v1/"+path)
		assert.Equal(t, http.StatusBadRequest, httpStatus(err), path)
	}
}

func TestTheLogSaysWhoChangedWhichRights(t *testing.T) {
	t.Parallel()
	_, primary, _, _ := governed(t)
	for _, command := range []string{
		"user add ada --role read-only", "user grant bot atlas --role admin", "user passwd bot",
		"user revoke bot atlas/bots/*", "user remove viewer", "protect --undo atlas/release/*",
	} {
		govern(t, primary, command)
	}
	var edits []string
	for line := range strings.Lines(exits(t, 0, "log", "--node", primary.HTTP)) {
		if _, edit, is := strings.Cut(line, "  access  "); is {
			edits = append(edits, strings.TrimSuffix(edit, "  by root\n"))
		}
	}
	assert.ElementsMatch(t, []string{
		"user bot was added", "user bot was granted read-only on atlas",
		"user bot was granted read-write on atlas/bots/*", "user viewer was added",
		"user viewer was granted read-only on atlas/release/*", "atlas/release/* was protected",
		"user ada was added", "user ada was granted read-only on *", "user bot was granted admin on atlas",
		"user bot was given a new password", "user bot lost the grant of read-write on atlas/bots/*",
		"user viewer was removed", "user viewer lost the grant of read-only on atlas/release/*",
		"atlas/release/* lost its protection",
	}, edits)
	assert.NotContains(t, exits(t, 0, "log", "--node", primary.HTTP, "--user", "ada", "--password", userPassword),
		"viewer", "only an admin sees the other users")
}
