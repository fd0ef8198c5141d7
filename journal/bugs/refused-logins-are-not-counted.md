# A full node does not count the logins that it refuses

- **Root:** 7
- **Grade:** 3
- **State:** fixed

**Found by** a model's reading of two changes that were made side by side, before their release.

**How it showed.** Clients got error 1040, and `Connection_errors_max_connections` stayed 0.

**Cause.** It counted refusals before the greeting. Since a place is kept for an admin, nearly all come after the password.

**Fix.** Both are counted.

**Test.** `TestStatusCountsWhomAFullNodeRefusesAfterTheLoginOrBeforeIt`, in `internal/sql/server`.
