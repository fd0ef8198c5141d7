# A follower's write is refused for one voter's trouble

- **Root:** 10
- **Grade:** 3
- **State:** fixed, and never released

**Found by** `TestStorm`, in about one run of 25. A replica with `accept_writes` answered a big commit with error 1297, "there is no room for this write on the disk of
primary-1". Neither the replica nor a majority was struck.

**Cause.** A follower keeps its lines to whichever voter answered first. It left one that was dead or out of touch, but took every refusal for the group's answer.
A client that talks to a voter can go to another. One that talks to a follower cannot, and its next try took the same line.

**Fix.** A voter says whether it refuses for its own state: an error of the system, a store that is damaged, closed or not whole, or any error 1297. The follower then asks up to
two others, for a write and for a fence alike (`TestAnotherVoterTakesWhatOneRefusesForItsOwnTrouble`). A session that holds named locks stays with the voter that has them.

**Two more of the kind** came from a storm that struck only voters' disks and links, twice a second:

- A voter whose disk had just filled applied nothing more, and kept a write for 5 s while it waited to reach the follower's position. It should have hung up after 3 s, but
  the goroutine that does so was blocked on the write's chunks. It now refuses after 2 s, as its own trouble (`TestAnotherVoterTakesAnErrandFromOneThatIsBehindTheFollower`).
- A branch was made at a hash that no ref kept, and the commit was collected during an election. The client got error 1105, "chunk is missing". It now gets what it would have got a moment
  later, that the commit is not found (`TestACommitThatIsCollectedBeforeItsBranchLandsIsNotFound`).

**Cost.** When the whole group is full, a write is sent three times, and its refusal takes 6 s in place of 2.
