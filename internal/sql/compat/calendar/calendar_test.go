package calendar

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func FuzzParse(f *testing.F) {
	f.Add("2024-02-29 10:11:12.5+05:30", "%Y-%m-%d %r")
	f.Add("1 838:59:59.9999999", "%X %V %W %f")
	f.Add("99991231235959.9999995", "%j%D%b")
	f.Fuzz(func(t *testing.T, text, format string) {
		if r, ok := ParseDate(text); ok {
			again, ok := ParseDate(string(AppendDatetime(nil, r.Date, MaxDigits)))
			require.True(t, ok || r.Date.Year() == 0)
			require.True(t, !ok || again.Date.Equal(r.Date))
		}
		if r, ok := ParseTime(text); ok {
			again, _ := ParseTime(string(AppendTime(nil, r.Time, MaxDigits)))
			require.Equal(t, r.Time, again.Time)
		}
		if fields, _, ok := Scan(text, format); ok {
			Format(fields, format)
		}
		if interval, ok := (Units{"DAY", "HOUR", "MINUTE"}).Parse(text); ok {
			Add(dayZero, interval)
		}
	})
}

func TestAViewGivesBackEveryInstant(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, name := range []string{
		"Europe/Paris", "Australia/Lord_Howe", "Pacific/Apia", "Africa/Casablanca", "-09:30",
	} {
		zone, ok := Zone(name)
		require.True(t, ok, name)
		var view View
		view.SetZone(zone)
		for range 2000 {
			instant := time.Unix(random.Int64N(1<<31), 0).In(zone)
			if change, _ := instant.ZoneBounds(); !change.IsZero() {
				instant = change.Add(time.Duration(random.Int64N(4*3600)-2*3600) * time.Second)
			}
			require.True(t, instant.Equal(view.Instant(view.Show(instant))), "%s", instant)
		}
	}
}
