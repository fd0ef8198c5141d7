# Replicas go back to a relay that is far behind them

- **Root:** 10
- **Grade:** 3
- **State:** fixed

**Found by** a model-run storm with a region behind a line of 6 MB a second.

**How it showed.** Two reads on sound replicas were refused after 10 s. Their relay had been killed, and a voter was late, which proved to be chance.

**Cause.** The relay was back, and still catching up. The replicas' courier was muted for 2 s, so they lagged. A replica that lags under a far parent goes home
if its relay has come half as far, since the two then share a narrow link. But that was counted from when it took the far parent, over a minute
earlier. So they went home to a relay that would not reach their position for another 6 s, and could not leave again for 15.

**Fix.** The way is counted from where the replica last kept up.

**Test.** `TestReplicasDoNotGoBackToARelayThatIsFarBehindThem` in the simulator. Before, they went back to one that was 11.6 s behind.
