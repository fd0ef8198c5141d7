# A client with no account ends any node through the Dolt remote's port

- **Root:** 9
- **Grade:** 1
- **State:** fixed

**Found by** a test of rights and limits, model-run, at 9cc68fa.

**How it showed.** A hundred half-sent calls of 4 MB on each of four connections took all memory, with no valid login.

**Cause.** gRPC read each whole message before the login was looked at, with no deadline. Its handler for net/http also
reads ahead without bound, so a user with a login could do the same.

**Fix.** A failed login is answered before the body is read. Other calls get their messages one at a time, each after a
wait for room in `memory.Arriving`, which SQL's large commands share (`internal/dolt/remote/messages.go`). A node whose
live heap has reached its limit resets new HTTP/2 requests. A panic in a call or an operation now ends only that one.

**Test.** `TestAStrangerIsRefusedBeforeItsMessage` and `TestAPanicEndsOneCall` in
`internal/dolt/remote/messages_test.go`, and `TestAPanicEndsOneOperation` in
`internal/node/httpapi/largevalues_test.go`, were seen to fail without the fix. `TestHalfSentMessagesGiveWay` needs the
new package.

**Cost.** Each message is copied once more.
