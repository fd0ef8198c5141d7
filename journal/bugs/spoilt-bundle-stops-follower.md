# A spoilt bundle in a relay's log stops a follower that keeps only some refs

- **Grade:** 2
- **State:** fixed

**Found by** an independent, model-run reading of the commit that shows entries first, and then by spoiling a patch. No release showed entries first.

**How it showed.** The relay and a whole replica fetched the chunks and went on. A replica with `keep` stayed at the entry before.

**Cause.** A follower that could not read a bundle dropped its link and asked again. That sufficed while each hop read a bundle
before it logged it. A relay that shows first logs it unread, and then sends the same bytes at every try.

**Fix.** A follower that cannot read a bundle applies the entry without it, and fetches the chunks, as it does when an opening fails.
To drop the bundle from the relay's log would not do: it has been passed on by then.

**Test.** `TestASpoiltBundleInARelaysLogStopsNoFollower` in `internal/replication/follower`.

**Cost.** A bundle that is spoilt only on its way costs a gap, where it cost a new link.
