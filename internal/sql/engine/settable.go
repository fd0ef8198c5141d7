package engine

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
)

// effectiveVariables do what they do in MySQL, or in Dolt. So do all that begin with ownPrefix.
var effectiveVariables = setOf(
	"auto_increment_increment", "auto_increment_offset", "autocommit", "character_set_client",
	"character_set_connection", "character_set_results", "character_set_server", "collation_connection",
	"collation_server", "completion_type", "disable_merge_join", "group_concat_max_len", "lock_warnings",
	"foreign_key_checks", "max_execution_time", "max_join_size", "sql_big_selects",
	"sql_mode", "sql_notes", "sql_safe_updates", "sql_select_limit", "strict_mysql_compatibility",
	"time_zone", "transaction_isolation", "transaction_read_only", "tx_isolation", "tx_read_only",
	varLastInsertID, varIdentity,
)

const ownPrefix = "relaychain_"

// harmlessVariables have no effect here, and could not change an answer.
var harmlessVariables = setOf(
	// This allows checks to be skipped, which are made all the same.
	"unique_checks",
	// These bound waits for the network, or for locks that are never waited for.
	"innodb_lock_wait_timeout", "interactive_timeout", "lock_wait_timeout", "net_read_timeout", "net_retry_count",
	"net_write_timeout", "wait_timeout",
	// These tune MySQL's planner, buffers and storage engines.
	"big_tables", "bulk_insert_buffer_size", "default_storage_engine", "default_tmp_storage_engine",
	"eq_range_index_dive_limit", "information_schema_stats_expiry", "inmemory_joins", "internal_tmp_mem_storage_engine",
	"join_buffer_size", "low_priority_updates", "max_heap_table_size", "max_length_for_sort_data", "max_seeks_for_key",
	"max_sort_length", "myisam_sort_buffer_size", "net_buffer_length", "optimizer_prune_level",
	"optimizer_search_depth", "query_cache_type", "range_optimizer_max_mem_size", "read_buffer_size",
	"read_rnd_buffer_size", "sort_buffer_size", "sql_buffer_result", "tmp_table_size",
	// These are about MySQL's logs. Its dumps set some of them.
	"binlog_format", "binlog_row_image", "gtid_purged", "long_query_time", "min_examined_row_limit", "sql_log_bin",
	"sql_log_off",
	// These are about a part of the protocol that the server does not offer.
	"session_track_gtids", "session_track_schema", "session_track_state_change", "session_track_system_variables",
	"session_track_transaction_info",
)

// synonyms has MariaDB's and older names for a variable, both ways.
var synonyms = map[string]string{
	"tx_isolation": "transaction_isolation", "transaction_isolation": "tx_isolation",
	"tx_read_only": "transaction_read_only", "transaction_read_only": "tx_read_only",
}

func setOf(names ...string) map[string]bool {
	set := make(map[string]bool, len(names))
	for _, name := range names {
		set[name] = true
	}
	return set
}

// checkSetting refuses a value that would be ignored. A variable that is on neither list keeps the value that it has.
func checkSetting(ctx *sql.Context, variable sql.SystemVariable, old, value any) error {
	name, kind := strings.ToLower(variable.GetName()), variable.GetType()
	if _, err := variable.InitValue(ctx, value, false); err != nil {
		return err
	}
	value, _, err := kind.Convert(ctx, value)
	if err != nil {
		return err
	}
	switch {
	case name == "sql_mode":
		flags, _ := value.(string)
		return checkSQLMode(flags)
	case name == "sql_select_limit" || name == "max_execution_time":
		if number, _ := value.(int64); number < 0 {
			return sql.ErrInvalidSystemVariableValue.New(name, value)
		}
		return nil
	case name == "cte_max_recursion_depth":
		// The engine's own limit is higher than MySQL's default, and a query that reaches it fails.
		if depth, _ := value.(int64); depth >= 1000 {
			return nil
		}
	case name == "timestamp": // the engine shows a made-up value, which is not the time in force
		old = nil
	case effectiveVariables[name] || harmlessVariables[name] || strings.HasPrefix(name, ownPrefix):
		return nil
	}
	old, _, err = kind.Convert(ctx, old)
	if err == nil && old == value {
		return nil
	}
	return hook.Unsupported("setting %s to '%v' is not supported, as it would have no effect", name, value)
}
