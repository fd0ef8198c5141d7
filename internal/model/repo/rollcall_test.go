package repo

import (
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

func TestANodeKnowsWhenAProgramLastTookAnotherPosition(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		readers := NewReaders()
		clearFor := func(opening string, position reflog.Position) time.Duration {
			return readers.Answer(RollCall{Opening: opening, Server: "here", Position: position})
		}
		first, second := readers.Open(Program{}, "there"), readers.Open(Program{}, "there")
		time.Sleep(time.Minute)
		assert.Equal(t, time.Minute, clearFor("", 7), "it knows nothing of its last run")
		first.Took(6, 0)
		time.Sleep(time.Second)
		readers.Counted(RollCall{ID: "opened"}, time.Now())
		first.Took(7, 0)
		time.Sleep(time.Second)
		second.Took(7, 0)
		readers.Open(Program{1}, "there").Took(8, 0)
		readers.Open(Program{}, "here").Took(8, 0)
		readers.Counted(RollCall{ID: "late"}, time.Now().Add(time.Second))
		for _, next := range []func(){second.Close, first.Close, func() {}} {
			assert.Equal(t, 2*time.Second, clearFor("", 7))
			assert.Equal(t, AlwaysClear, clearFor("opened", 7))
			assert.Zero(t, clearFor("opened", 6))
			next()
		}
		for i := range 2*maxLeftReaders + 1 {
			var other Program
			binary.BigEndian.PutUint32(other[1:], uint32(i+1))
			readers.Open(other, "there").Close()
		}
		assert.Zero(t, clearFor("opened", 7), "what it has forgotten may have been anything")
	})
}
