package transfer

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store/segment"
)

func TestAResyncMustJoinTwoOfTheVotersEntries(t *testing.T) {
	voters := reflog.NewSigner([]byte("ours"))
	skipped := reflog.Change{Ref: reflog.Ref{Database: "atlas", Name: "b"}, Incarnation: 2, Kind: reflog.Create, New: chunk.Addr{1}}
	check := func(signer *reflog.Signer, claimed ...reflog.Change) error {
		first, read := reflog.Mark{Position: 1}, trail{signer: voters}
		return errors.Join(
			read.extend(segment.Item{Entry: &reflog.Entry{Mark: first, MAC: signer.Of(first)}}),
			read.extend(segment.Item{Resync: &reflog.Event{After: 1, Position: 3, Resync: true, Changes: claimed}}),
			read.extend(segment.Item{Entry: &reflog.Entry{Mark: reflog.Mark{Position: 4}, Digest: reflog.Digest{}.Apply(skipped)}}))
	}
	assert.NoError(t, check(voters, skipped))
	assert.ErrorIs(t, check(voters), reflog.ErrFork)
	assert.ErrorIs(t, check(reflog.NewSigner([]byte("theirs")), skipped), reflog.ErrFork)
}
