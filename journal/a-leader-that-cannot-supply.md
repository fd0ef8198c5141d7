# A test that failed once on a starved machine

`TestADamagedOrphanDoesNotStopTheGroup` failed once under load, and the log was lost. In it the leader appends a write whose chunks only it has, and
finds them damaged when the others ask. It must give way, or the log stays blocked.

To bring it back, three or four runs of the test, of two clusters each, shared one core with a growing number of busy loops.

| Busy loops | Runs | Until writes resumed | Failed |
|---|--:|---|---|
| 0 | 27 | 0.5 to 28 s | 0 |
| about 6 | 6 | 7 to 40 s | 0 |
| about 20 | 9 | 39 to 105 s | 0 |
| 30 | 9 | 3 to 16 s, or not within 2 minutes | 6 |
| 30, after the cure | 15 | 1.4 to 8.6 s | 1, in another way |

That last failure came before any damage: the write that loads the table ran out of time while no majority kept up, and was reported as unknown.
Each node had about a sixtieth of a core.

**The cause.** A follower tells the leader each time that a fetch fails, and the leader believed that for one second. It gave way after a further second
in which no majority was able. So both followers had to fail at least once a second, and a fetch that fails near the end of a commit takes longer than that
on a starved machine. The leader gave way only when a few tries happened to be quick. A large commit or a slow link would have blocked an idle machine for good.

The simulation had missed it because its fetches always failed in 200 ms. With 2 s, `TestAnEntryThatItsLeaderCannotSupplyDoesNotWedgeTheLog` fails at once.

**The cure** removes the timer: the word holds until the follower has acknowledged the entry. The price is a needless election if a fetch
fails once by chance, its repeat takes over a second, and no other majority is able meanwhile. The log is blocked for that time anyway.
