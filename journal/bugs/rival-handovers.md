# Rival `voter lead` commands pass the lead to and fro

- **Root:** 11
- **Grade:** 3
- **State:** fixed

**Found by** a model-run trial of the runbook, before the command was released.

**How it showed.** Three commands for different voters at once made 150 elections in 10 s. Each then said that its voter had
not taken the lead. No write failed.

**Cause.** Each looked only every 200 ms, missed its heir's short reign, and asked again.

**Fix.** It waits for the change of leader, and asks no more once the heir has led.

**Test.** `TestRivalHandoversDoNotPassTheLeadToAndFro` in `primary`. The storm's rare operations now include handovers; a minute
of nothing else at the voters broke no promise.
