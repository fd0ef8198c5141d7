# Promoting a deposed leader can land writes whose clients got an error

- **Root:** 2
- **Grade:** 3
- **State:** partly fixed

**Found by** an independent, model-run test of the journal's leads, at c362d648. 9cc68fa has it too.

**How it showed.** A leader logged eight writes and was cut off. The other voters went on, refused four of them with error 1213, and were
then lost. The old leader was promoted, and had all eight.

**Cause.** A promotion keeps the whole Raft log. The old leader's disk is the same whether the others confirmed those writes or refused
them, so dropping them would lose confirmed writes. No promise covers a majority that is lost, but the plan and the runbook spoke only of
writes that may not be confirmed.

**Fix.** Both now say that the clients of such writes may have got an error.

**What is left.** The writes land. No expected failure is possible: the same disk must keep them if the others confirmed
them, so a test of the promoted node that demands their loss would demand the loss of confirmed writes.

**Test.** None, as only words changed.

**Cost.** None.

**Known issue.** If you promote a leader that the lost primaries had replaced, writes in its Raft log land although
their clients got an error. The plan counts them as in doubt. Look before you repeat a write from that time.
