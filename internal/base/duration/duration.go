// Package duration reads a length of time as settings and SQL variables spell it.
package duration

import (
	"fmt"
	"strconv"
	"strings"
	"time"
	"unicode"
)

// Parse takes Go's spellings and whole days, such as "7d". It refuses a negative duration.
func Parse(text string) (time.Duration, error) {
	spelled := strings.TrimSpace(text)
	// Other programs read "6M" as months. As minutes it would have branches or history deleted almost at once.
	if number, ok := strings.CutSuffix(spelled, "M"); ok && !strings.ContainsFunc(number, unicode.IsLetter) {
		return 0, fmt.Errorf(`%q could be minutes or months: write one such as "10m" or "30d"`, text)
	}
	spelled = strings.ToLower(spelled)
	if digits, ok := strings.CutSuffix(spelled, "d"); ok {
		if days, err := strconv.ParseUint(digits, 10, 32); err == nil {
			spelled = fmt.Sprintf("%dh", days*24)
		}
	}
	parsed, err := time.ParseDuration(spelled)
	if err != nil || parsed < 0 {
		return 0, fmt.Errorf(`%q is not a duration: write one such as "90s", "1h30m" or "7d"`, text)
	}
	return parsed, nil
}
