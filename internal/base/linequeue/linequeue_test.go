package linequeue_test

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/linequeue"
)

func TestAStalledReaderLosesTheLatestLinesAndIsToldHowMany(t *testing.T) {
	reader, writer := io.Pipe()
	var queue *linequeue.Queue
	queue = linequeue.New(writer, 10*len("line 00\n"), func(dropped uint64) { fmt.Fprintln(queue, "lost", dropped) })
	var want strings.Builder
	for i := range 100 {
		fmt.Fprintf(queue, "line %02d\n", i)
		if i < 10 {
			fmt.Fprintf(&want, "line %02d\n", i)
		}
	}
	queue.Flush(time.Millisecond)
	require.EqualValues(t, 90, queue.Dropped())

	go func() {
		queue.Flush(time.Minute)
		_ = writer.Close()
	}()
	got, err := io.ReadAll(reader)
	require.NoError(t, err)
	require.Equal(t, want.String()+"lost 90\n", string(got))
}

func TestLinesForAReaderThatHasGoneAreCounted(t *testing.T) {
	reader, writer := io.Pipe()
	require.NoError(t, reader.Close())
	queue := linequeue.New(writer, 1<<10, func(uint64) { t.Error("nobody can be told") })
	for range 3 {
		_, err := fmt.Fprintln(queue, "line")
		require.NoError(t, err)
	}
	queue.Flush(time.Minute)
	require.EqualValues(t, 3, queue.Dropped())
}
