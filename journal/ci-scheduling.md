# Scheduling CI

**Problem.** CI took 39 minutes on 32 cores. Its stages ran one after another, and a review had measured 28 serial long tests at 18 minutes on 1.4 cores.
The race run built the servers without the detector, so it checked only the tests' own goroutines.

## Options

| Option | Result |
|---|---|
| `t.Parallel` in every long test | Not built. A test of 30 nodes, or of looping handlers, would share cores with one that asserts a latency, in an order that changes with each run. |
| Simulator, models and linters at idle priority on the tests' cores | Not built, although the tests use only half of what they reserve. Nodes compile modules at idle priority and measure idle time, so background work would change what is tested. |
| One process for each test, on CPUs of its own | Chosen. A job has the same CPU count in CI and when it is repeated alone. |

Tests are found in the source files that `go list` names for each set of tags. `-test.list` would need the binaries before the plan, and cannot see a directive.
Subtests cannot be listed at all, so the 13 cases of the fault catalogue became top-level tests. The discovery found a long test in `internal/process/sandbox` that CI had never run.

Jobs start by reserved CPU time, largest first, and none overtakes one that waits for CPUs. The servers and each package's tests are linked once.

## Measurements

Both runs began from a clean clone with an empty build cache, and the second also with empty module and npm caches. **Neither was on a quiet machine, and neither passed:** other builds and tests
ran on the same 32 cores, and both commits had unfinished changes. Some failures ended a test early, and others waited for a timeout of 3 minutes.

| | First run, without durations | Second run |
|---|---|---|
| Jobs; failed | 196; 25 | 201; 35 |
| Last job ended; last but one | 1,054 s; 923 s | 894 s, after two timeouts; 736 s |
| Reserved CPU-s; used | 26,652; 13,069 | 22,945; 11,641 |
| Of those reserved: long; race; simulator | 9,388; 10,519; 801 | 8,590; 6,628; 1,876 |

Downloading the modules and building the scheduler added 18 s. Each job's passing runs sum to 22,600 to 24,300 reserved CPU-s, which is 12 to 13 minutes on 32 cores; five jobs passed in neither run, and count with a failed one.
During the second run the whole machine used at most 27 GiB of memory, 11 GiB more disk, 4 MiB of tmpfs and 31 of the 1,176 port blocks.

## CPU counts

- Two CPUs are the default for a long test. Those tests used 0.95 on average.
- Tests that deploy several modules on five nodes are bound by compilation. On two shared CPUs each module took 30 s, and the three upgrades under load took 519 s, so they get four.
- With instrumented nodes, a claim took 7 to 11 ms of CPU time at 300 a second. The demo took 132 s on three CPUs and 34 s on six, and the test that kills all nodes 183 s and 67 s. The runs also differ in the exemptions below.
- The race run of the packages took 855 s on eight CPUs, 643 s of it in the checker's test, whose history edits ran serially. Without that test it took 423 s and used four CPUs on average, so it gets six.
- Alone on four CPUs, the checker's test saturated its instrumented nodes: its faults took 100 s, and the history grows with them. It gets ten. Below four CPUs, which was not tried, the load tests keep uninstrumented nodes.

## The race detector in the servers

Building one module took 21.5 CPU-s with everything instrumented, 6.3 with all of wazero exempt, and 9.3 with only its compiler passes exempt.

Exempting all of wazero was a wrong guess: over a dozen tests reported races in `encoding/json`, `encoding/gob` and Pebble. Five of wazero's packages instantiate the generic code of `sync.Map`, and the linker
had kept those uninstrumented copies. `go tool nm` shows none in the compiler passes. With only those exempt, the second run reported no race.

`TestBenchTimesEachRequestOfTheGoClient` overloads an instrumented partition with its pages of 1,000 rows, so it has the tag `!race`. Its earlier race run had only started the uninstrumented binary.

The first run also found [a stall of strong reads](bugs/reads_stall_after_only_replica_moves.md).
