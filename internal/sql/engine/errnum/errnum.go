// Package errnum has MySQL's numbers and states for errors.
package errnum

import (
	"errors"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer/analyzererrors"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// MySQL's numbers for errors that vitess does not name.
const (
	DuringCommit     = 1180
	TransactionLarge = 1197
	UserLimit        = 1226
	Temporary        = 1297
	Internal         = 1815
)

// errorKind is a kind of go-mysql-server's errors.
type errorKind interface{ Is(err error) bool }

// kindsByNumber has MySQL's numbers for the errors to which go-mysql-server gives none.
var kindsByNumber = map[int][]errorKind{
	1046: {sql.ErrNoDatabaseSelected},
	1050: {sql.ErrTableAlreadyExists, sql.ErrExistingView},
	1051: {sql.ErrUnknownTable, sql.ErrViewDoesNotExist},
	1052: {sql.ErrAmbiguousColumnName, sql.ErrAmbiguousColumnOrAliasName, sql.ErrAmbiguousColumnInOrderBy},
	1054: {sql.ErrColumnNotFound, sql.ErrTableColumnNotFound, sql.ErrMisusedAlias},
	1055: {analyzererrors.ErrValidationGroupBy},
	1059: {sql.ErrIdentifierIsTooLong, sql.ErrInvalidIdentifier},
	1060: {sql.ErrColumnExists, sql.ErrDuplicateColumn},
	1061: {sql.ErrDuplicateKey},
	1063: {sql.ErrInvalidColumnSpecifier},
	1064: {sql.ErrSyntaxError, sql.ErrInvalidSyntax},
	1066: {sql.ErrDuplicateAliasOrTable},
	1067: {sql.ErrInvalidColumnDefaultValue, sql.ErrIncompatibleDefaultType},
	1070: {sql.ErrTooManyKeyParts},
	1072: {sql.ErrUnknownIndexColumn},
	1074: {types.ErrLengthTooLarge},
	1075: {sql.ErrInvalidAutoIncCols},
	1091: {plan.ErrIndexNotFound, sql.ErrForeignKeyNotFound},
	1096: {sql.ErrNoTablesUsed},
	1102: {sql.ErrInvalidDatabaseName},
	1115: {sql.ErrCharSetUnknown},
	1136: {sql.ErrColValCountMismatch, sql.ErrInsertIntoMismatchValueCount},
	1170: {sql.ErrForeignKeyTextBlob},
	1171: {planbuilder.ErrPrimaryKeyOnNullField},
	1172: {sql.ErrMoreThanOneRow},
	1193: {sql.ErrUnknownSystemVariable},
	1210: {sql.ErrInvalidArgument, sql.ErrInvalidArgumentDetails, sql.ErrInvalidArgumentType},
	1215: {sql.ErrStoredGeneratedColumnForeignKeyConflict},
	1222: {sql.ErrColumnNumberDoesNotMatch, planbuilder.ErrUnionSchemasDifferentLength},
	1228: {sql.ErrSystemVariableSessionOnly},
	1229: {sql.ErrSystemVariableGlobalOnly},
	1231: {sql.ErrInvalidSystemVariableValue},
	1238: {sql.ErrSystemVariableReadOnly},
	1239: {sql.ErrForeignKeyColumnCountMismatch},
	1243: {sql.ErrUnknownPreparedStatement},
	1252: {sql.ErrNullableSpatialIdx},
	1253: {sql.ErrCollationInvalidForCharSet},
	1264: {sql.ErrValueOutOfRange, types.ErrConvertToDecimalLimit, types.ErrConvertingToYear},
	1265: {
		types.ErrConvertingToEnum, types.ErrDataTruncatedForColumn, types.ErrDataTruncatedForColumnAtRow,
		sql.ErrInvalidSetValue, sql.ErrConvertingToSet, sql.ErrTooLargeForSet,
	},
	1267: {sql.ErrCollationIllegalMix},
	1273: {sql.ErrCollationUnknown},
	1292: {
		types.ErrConvertingToTime, types.ErrConvertingToTimeOutOfRange, types.ErrConvertingToTimeType,
		sql.ErrTruncatedIncorrect,
	},
	1298: {sql.ErrInvalidTimeZone},
	1305: {
		sql.ErrFunctionNotFound, sql.ErrTableFunctionNotFound, sql.ErrStoredProcedureDoesNotExist,
		sql.ErrSavepointDoesNotExist,
	},
	1353: {sql.ErrColumnCountMismatch},
	1356: {sql.ErrInvalidRefInView},
	1364: {sql.ErrInsertIntoNonNullableDefaultNullColumn},
	1366: {types.ErrBadCharsetString, types.ErrConvertingToDecimal},
	1406: {types.ErrLengthBeyondLimit},
	1416: {sql.ErrSpatialTypeConversion},
	1553: {sql.ErrForeignKeyDropIndex, sql.ErrCantDropIndex},
	1582: {sql.ErrInvalidArgumentNumber},
	1690: {expression.ErrIntDivDataOutOfRange},
	1701: {sql.ErrTruncateReferencedFromForeignKey},
	1822: {sql.ErrForeignKeyMissingReferenceIndex},
	1826: {sql.ErrForeignKeyDuplicateName},
	1828: {sql.ErrForeignKeyDropColumn},
	1830: {sql.ErrForeignKeySetNullNonNullable, sql.ErrForeignKeyTypeChangeSetNull},
	3037: {sql.ErrInvalidGISData},
	3105: {sql.ErrGeneratedColumnValue},
	3140: {sql.ErrInvalidJson},
	3146: {sql.ErrInvalidJSONArgument},
	3158: {sql.ErrJSONObjectAggNullKey},
	3579: {sql.ErrUnknownWindowName},
	3636: {sql.ErrCteRecursionLimitExceeded},
	3643: {sql.ErrNotMatchingSRID, sql.ErrNotMatchingSRIDWithColName},
	3691: {expression.ErrInvalidRegexp},
	3730: {sql.ErrForeignKeyDropTable},
	3780: {sql.ErrForeignKeyColumnTypeMismatch, sql.ErrForeignKeyTypeChange},
	3819: {sql.ErrCheckConstraintViolated},
	3822: {sql.ErrDuplicateCheckName},
	3940: {sql.ErrUnknownConstraint},
}

// numbersByState has MySQL's SQLSTATEs, by which drivers choose an exception. Any other number has HY000.
var numbersByState = map[string][]int{
	"01000": {1265},
	"21000": {1222, 1241, 1242},
	"21S01": {1136},
	"22001": {1406},
	"22003": {1264, 1416, 1690},
	"22007": {1292},
	"22012": {1365},
	"22023": {3037},
	"22032": {3140, 3141, 3146, 3158},
	"23000": {1048, 1052, 1062, 1451, 1452},
	"25006": {1792},
	"3D000": {1046},
	"42000": {
		1049, 1055, 1059, 1061, 1063, 1064, 1066, 1067, 1068, 1070, 1072, 1074, 1075, 1091, 1102, 1110, 1115, 1140,
		1170, 1171, 1172, 1227, 1231, 1235, 1239, 1252, 1253, 1305, 1461, 1582, 1701, 3143,
	},
	"42S01": {1050},
	"42S02": {1051, 1146},
	"42S21": {1060},
	"42S22": {1054},
}

// Numbered keeps an error's whole message, and gives it the number of its first cause that has one.
func Numbered(err error) *mysql.SQLError {
	number, state := mysql.ERUnknownError, ""
	for cause := err; cause != nil && number == mysql.ERUnknownError; cause = errors.Unwrap(cause) {
		number, state = numberOf(Cause(cause))
	}
	for candidate, numbers := range numbersByState {
		if slices.Contains(numbers, number) {
			state = candidate
		}
	}
	if message, found := table.DriverMessage(err); found {
		return mysql.NewSQLError(number, state, "%s", message)
	}
	return mysql.NewSQLError(number, state, "%s", sql.CastSQLError(err).Message)
}

func numberOf(err error) (number int, state string) {
	if errors.Is(err, reflog.ErrVoidLocks) {
		return mysql.EROptionPreventsStatement, mysql.SSUnknownSQLState
	}
	cast := sql.CastSQLError(err)
	if cast.Num != mysql.ERUnknownError {
		return cast.Num, cast.State
	}
	// An error can be of two kinds, if one has caused the other. The lower number wins, so that it is always the same.
	for candidate, kinds := range kindsByNumber {
		matches := slices.ContainsFunc(kinds, func(kind errorKind) bool { return kind.Is(err) })
		if matches && (number == 0 || candidate < number) {
			number = candidate
		}
	}
	if number == 0 {
		return cast.Num, cast.State
	}
	return number, ""
}

// Cause opens the wrappers of go-mysql-server that errors.Unwrap cannot.
func Cause(err error) error {
	for {
		if wrapped, ok := errors.AsType[sql.WrappedInsertError](err); ok {
			err = wrapped.Cause
		} else if wrapped, ok := errors.AsType[sql.WrappedTypeConversionError](err); ok {
			err = wrapped.Err
		} else {
			return err
		}
	}
}
