# Leads about voters and promotion

These were reasoned, and have not been run.

- A promoted follower does not know of replicas that came by `join`, unless `--survivor` names them. Until one joins the
  new epoch, `wait` does not count it, and it may serve its old state for what is left of `max_staleness`.
- `voters` in a configuration overrides the address that `voter add` recorded. So a trial of a backup whose files still
  list the living primaries dials those. They turn it away and go on, and the trial cannot grow until its files are right.
