# A transaction under READ COMMITTED reads through a view that it has released

- **Root:** 5
- **Grade:** 3
- **State:** fixed, and never released

**Found by** a model-run storm with its own checker, once in 11,000 requests. At a replica with `accept_writes` that keeps nothing, a transaction read a row
`FOR SHARE` and deleted another. Its next statement got error 1105, "cannot read table mark: the store is closed". No fault is needed.

**Cause.** Under `READ COMMITTED` each statement takes a new view. A checkout with locks or edits stays while its branch does not move, and so does the view that opened it.
But from its first write on, it read the stage and then the view of *that statement*, which the next one released. On a voter the stage finds every chunk in the store, so nothing reached that view.

**Fix.** A checkout reads only the stage and its own view (`TestReadCommittedWritesGoOnReadingThrough`).
