# A push is told that its own commit is absent while a twin of it finishes

- **Root:** 4
- **Grade:** 3
- **State:** fixed

**Found by** a model-run reading of the path, after the script of [an earlier bug](twin-pushes-fail.md) had one push fail in 200 on busy cores,
and none in 4,800 afterwards. That message was not kept, so it is likely, not proved, that this was its cause.

**How it showed.** Four clients push one commit to different branches, and one ends with "Found dangling references". Nothing changes.

**Cause.** `HasChunks` opened a view of the store, and then listed the uploads. If a twin stored the chunks and freed the upload in between, they were
in neither. Dolt asks about its commit again when it writes the map of refs, and gives up if that is absent. The request must stand still for all of the
twin's entry, hence the busy cores. The second check of an upload had the same order, and could take a whole one for broken.

The reading found a second race. A chunk that was located in the store has the length of Dolt's packing. If it then also came to lie among the
roots' heads or in an upload, it was served from there, with this node's packing, and the download failed with "stored anew".

**Fix.** `holdings` lists the uploads and then opens the view, for all three places. `findAsLocated` falls back on the store's packing.

| Dolt 2.3.0, on 2 cores | Failed before | After |
|---|--:|--:|
| Beside two busy loops and builds | 0 of 1,600 | not run |
| With a pause of 0 to 40 ms after `HasChunks` has opened its view | 48 of 200, and 37 of 200 | 0 of 400 |
| With such a pause before each download | 0 of 400 | 0 of 400 |

So load alone did not show the first race, and the real Dolt has not shown the second.

**Test.** `TestAnUploadedChunkStaysPresentWhileATwinPushStoresIt` and `TestAChunkThatWasLocatedInTheStoreKeepsItsLength` in
`internal/dolt/remote/leftovers_test.go`, which force those orders. Seen to fail without the fix.

**Cost.** None.
