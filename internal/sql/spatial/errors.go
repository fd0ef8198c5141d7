package spatial

import "github.com/dolthub/vitess/go/mysql"

// MySQL's numbers for errors.
const (
	erWrongArguments    = 1210
	erNotSupported      = 1235
	erWrongValue        = 1411
	erParameterCount    = 1582
	erOutOfRange        = 1690
	erDifferentSRIDs    = 3033
	erInvalidData       = 3037
	erInvalidGeoJSON    = 3072
	erUnexpectedType    = 3516
	erNoSuchSRS         = 3548
	erInvalidOption     = 3559
	erLongitudeRange    = 3616
	erLatitudeRange     = 3617
	erNotForGeographic  = 3618
	erNotForCartesian   = 3704
	erNonPositiveRadius = 3706
	erNotGeographic     = 3726
	erNoUnit            = 3882
	erUnknownUnit       = 3902
)

func newError(number int, format string, args ...any) error {
	state := "22023"
	if number == erNotSupported || number == erParameterCount {
		state = "42000"
	}
	return mysql.NewSQLError(number, state, format, args...)
}
