# An instruction limit that grows with the input

**Problem.** A loop of dependent cache misses takes 6.6 ns for each unit of fuel, so the default of 2 x 10^9 blocked a partition for 13 s, and for up to 37 s under load.
[K29](bugs/K29.md) has two earlier attempts to price the misses. One second is about 150 million.

| Option | Result |
|---|---|
| Lower the default fuel | A `set_fees` of 1 MiB of JSON needs 409 million, and 1,207 million with a third date for each code. |
| A separate limit of 100 million on instructions, without the charges for rows | The guess that rows dominate was wrong. The same requests execute 129 and 813 million instructions, and were rejected. |
| That limit, plus 4,000 for each byte of the request, of rows read and of callees' results | Chosen. The loop ends after 0.59 s, and all four requests stay within their allowance alone. |

The loop's test module now fills its array during initialization, so that the whole limit is spent on misses. The times are single runs at a load average of about 30.

**Compatibility.** The limit is a custom section at the end of the Wasm. The code hash covers it, an earlier release ignores it, and it is enforced from protocol 4.
Released artifacts have none, so they replay and run as before. A run that reaches the limit is charged its whole fuel, so the throttles keep their durations.

**Cost.** A rebuilt module that computes much from little input, like K29's histogram of 433 million fuel, is rejected until it has `//quorate:instruction-limit`.
The rejection names that directive, and the build's replay of the tests shows it before a deployment. A loop over a large input [needed a second limit](bugs/loop_over_large_input.md).
