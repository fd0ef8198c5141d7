# A relay's backup from 9cc68fa is restored without the forgotten names

- **Root:** 2
- **Grade:** 3
- **State:** partly fixed

**Found by** an independent, model-run test of the operator's tools, at adbe729.

**How it showed.** A replica and a token were forgotten under 9cc68fa, and a relay was backed up, as the first upgrade
step allowed. After the restore with this release, the replica joined and the token admitted another. The runbook said
that they would be as at the backup.

**Cause.** Release 9cc68fa kept those decisions in the voters' notes, which a follower never had. [They are now in the
log](i5-promotion-forgets.md).

**Fix.** No program can restore what the backup does not hold. The upgrade step now asks for a backup of a primary, with
which both stay shut out, and the runbook names the limit. Shutting out every name at such a restore was weighed, but
would stop every sound follower too.

**Test.** None: the loss happens in the released program, when it writes the backup.

**Cost.** None.

**Known issue.** A backup that release 9cc68fa made of a relay or a replica has no forgotten names and no revoked
tokens. Back up a primary before the upgrade, or repeat every `forget` after the restore.
