# What the fixes of protocol 5 cost the main job

`taskset -c 10-17 quorate bench --node-cpus 0-9 --rate 20000 --payouts bulk`, for 60 s, on an otherwise idle 32-core EPYC virtual machine. The builds ran alternately, and every check passed.

| Build | CPU a claim, µs | Single p99, ms | Cross p99, ms | Largest node, MiB | Seconds that its processors waited for the host |
|---|---|---|---|---|---|
| `3cee434d` | 354; 331; 317 | 55; 25; 19 | 90; 41; 30 | 953; 938; 936 | 59; 12; 2 |
| `a87d3d3c` | 307; 326; 309 | 19; 21; 19 | 30; 34; 30 | 936; 945; 943 | 2; 3; 1 |

No cost shows. Neither does a gain: the older build's slower runs are those that waited for the host. This load has no index, job, expiry floor or hold,
whose costs are in the entries of their fixes.
