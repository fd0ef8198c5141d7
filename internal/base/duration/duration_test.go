package duration

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMonthsAreNotTakenForMinutes(t *testing.T) {
	for _, text := range []string{"1M", " 6M ", "1.5M"} {
		_, err := Parse(text)
		require.ErrorContains(t, err, "minutes or months", text)
	}
	for text, want := range map[string]time.Duration{
		"6m": 6 * time.Minute, "1H30M": 90 * time.Minute, "5MS": 5 * time.Millisecond, "7D": 7 * 24 * time.Hour,
	} {
		parsed, err := Parse(text)
		require.NoError(t, err)
		require.Equal(t, want, parsed, text)
	}
}
