# Some deletes and tags of Dolt's push on write are taken, although the route is refused

- **Grade:** 2
- **State:** fixed

**Found by** a model-run reading of [the route's refusal](push-on-write-loses-delete.md).

**How it showed.** A Dolt 2.3.0 server that pushes on write lost its connection, a clone of the same user fetched, and the server then deleted a
branch and made a tag. The cluster took both. It also took any such delete from Dolt before 2.0.

**Cause.** Only one read tells such a delete from `dolt push origin :branch`. Most releases before Dolt 2.0 never make it. And it counted for
ten minutes for the other connections of its user, since a push may go on over another connection. In doubt, the delete was taken.

**Fix.** In doubt, it is refused, and the error names the SQL call that does the same (`remote/rereads.go`).

- A read counts only on the socket that also opened the remote. The first read on a new socket may be the one that follows a `Commit`.
- What was read ends with the socket. A table by address would credit a later client that got the same port, and had to let all through once
  it was full.
- The node gives the reader a mark in Dolt's token. The file that the `Commit` names must have been offered with that mark.
- A client that does not say that it is Dolt 2.0 or later deletes nothing and moves no tag. It may still create a tag, which loses nothing.

**Tried, and not enough.** Counting by the socket alone, also with the demand that the `Commit`'s root was read on it. Behind HAProxy in
`mode http`, the real server's delete came over the socket that the fetch had just left, from the same root, and was taken. Hence the mark. The
token cannot replace the socket: Dolt sends none with `GetRepoMetadata`, `Commit` or a later `Root`, and those are the calls to be counted.

**Test.** `TestADeleteOnWriteThatLooksLikeOneByHandIsRefused` and `TestADoltBefore2CreatesATagButNeitherMovesNorDeletesIt` in
`internal/dolt/remote`, seen to fail without the fix. With the real Dolt 2.3.0, the delete was taken before and is refused now, both after a cut and
behind HAProxy. No Dolt before 2.0 was run: the tests send its user agent.

**Cost.** A push of a delete or a tag that is cut must be run again. So must that of a tag whose upload takes over a minute, since the node closes
the idle connection meanwhile. Behind a proxy that moves calls between connections, as HAProxy's `mode http` does by default, such pushes
fail each time and may be reported as `push_on_write`. `deploy/haproxy.cfg` has `mode tcp`, and is not affected.
