# One definition of a payout's result

## Problem

Protocol 4 let a declared update replace its callback, and [the two could differ](bugs/declared_update_differs_from_callback.md). Protocol 5 therefore always ran the callback.
In profiles of five nodes, a batch of results rose from 13 to 23 µs a claim, beside the callback's guest code. The checks that compared the two stayed, in the build and in `sdktest`.

## Options

| Option | Verdict |
|---|---|
| From protocol 6, every update replaces its callback | It would change what a deployed module stores if its two definitions differ. |
| A mark in the manifest, and a callback without the ordinary case | A cluster at protocol 5 would run that callback, and skip the update. Deployments would have to be refused there, also by nodes that do not know the mark. |
| **The SDK compiles the update into the callback, ahead of the author's function, and marks the manifest** | The module does the same under every protocol. From protocol 6 a replica evaluates a marked update itself, only to save the run. |

The guest, the runtime and `sdktest` all evaluate with package `rowupdate`. It had to lose its use of `fmt`, which modules do not link. A module without an update links none of its functions.
The 523 lines of the comparisons are gone. A program that followed the manual needs no change, since its function did what its update does.

Protocol 4's evaluation could write a row whose index key was too long. From protocol 6 the runtime leaves such a result to the module, where it fails as any other write would.

## Gain

Side by side with `0ce8378c`, a claim cost 0.945; 0.974; 0.973 of its time at 6,000/s, and 0.953; 0.966; 0.964 at 10,000/s. [The method](claim-cost-regression.md#method) is that of the regression.
