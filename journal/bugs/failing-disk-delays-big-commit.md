# While one voter's disk stalls or fails, a big commit at another can take 20 s

- **Grade:** 3
- **State:** open

**Found by** an outside storm with disk faults, at 6290ba6a. It was run once, and not on earlier releases.

**How it showed.** Two `COMMIT`s of 5,000 rows at a sound voter took 15 and 20 s, and two reads of a sound voter's feed took over 3 s.
One of three voters had a frozen disk, or one that gave errors. No answer was wrong.

**Cause.** It is not known. With the errors, the lead changed three times in 25 s, and the failing voter won it once. Other storms
loaded the same machine and disk.

**Fix.** None was tried.

**Test.** There is none, since no set case repeats it.

**Tried and failed.** In the package's rig, a big commit took 1 to 2 s beside a stalled follower, and 5 s beside a stalled leader,
which then gave way. Only with an empty log, where no periodic entry shows the stall, did that leader stay until the commit was
refused.
