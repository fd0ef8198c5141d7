# A node's second address gets no datagrams

- **Grade:** 3
- **State:** fixed

**Found by** an independent, model-run test with a stateful firewall.

**How it showed.** A primary had `bind = "0.0.0.0"`, and its `host` was the second address of its interface, as a floating one is. A far follower
behind the firewall stayed on TCP.

**Cause.** The socket named no source, so the kernel answered from the first address. The firewall lets in only answers from the one that was called.

**Fix.** A socket on the wildcard asks the kernel for each datagram's destination, in IPv4 and IPv6. That stays with the peer's address (`wayBack` in
`datagram/socket.go`), and is the source of all that goes there. It is set once a train, so the batches are as before.

An IPv6 source that has left the machine gives `EINVAL`, which was taken to mean that the device cannot divide trains, and would have
ended them for every path. An empty datagram now tells the two apart.

**Test.** `TestAnswersComeFromTheAddressThatWasCalled` and `TestAFloatingIPv6AddressAnswersAndLeavesTrainsOn`, which failed before. The second needs root.
`TestTrainsEndWhereTheKernelRefusesThem` has the other meaning of `EINVAL`.

**Cost.** Within the noise. `BenchmarkCPU`, which now listens on the wildcard, ran 11 times each way in turn, on three cores of a busy machine:

| | CPU-ms/MB, median | Range |
|---|--:|---|
| Before | 7.83 | 7.11 to 8.72 |
| After | 7.94 | 6.63 to 9.07 |

A socket that is bound to one address does none of this.
