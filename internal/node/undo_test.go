package node

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

func TestAnArchiveIsReadFromWhereItsLogBeginsNow(t *testing.T) {
	const reported, present = 10, 25
	for wanted, isThere := range map[reflog.Position]bool{5: false, 20: false, 30: true} {
		_, err := fromPresentStart(reported, func(oldest reflog.Position) error {
			switch {
			case wanted < oldest:
				return &reflog.PrunedError{After: wanted, Oldest: oldest}
			case oldest < present:
				return &reflog.PrunedError{After: oldest, Oldest: present}
			}
			return nil
		})
		require.Equal(t, isThere, err == nil, wanted)
	}
}
