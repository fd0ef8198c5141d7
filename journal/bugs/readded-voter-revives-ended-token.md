# With several voters left, `voter add` of a removed primary's name revives a token that was refused as ended

- **Grade:** 1
- **State:** fixed

**Found by** an independent, model-run test of the core, at 55d2a0c8. 49fb151c never refused the token.

**How it showed.** An admin of one primary's own users file made a token. Once that primary was removed, the token was neither listed nor taken. The
others then got another admin of that name. From `voter add` of the old name on, the token admitted replicas again.

**Cause.** [The earlier fix](voter-add-revives-ended-token.md) let only a lone voter end such a token in the log.

**Fix.** Any voter ends in the log a token that it would call ended. It first has the group confirm that the token's primary has left.

**Test.** `TestAVoterOfARemovedPrimarysNameRevivesNoToken` in `test/operations`, seen to fail.

**Cost.** With separate users files, a token of a primary that has left ends as soon as one voter would refuse it, though others might have taken it.
That includes a new voter whose file lacks the maker's hash.
