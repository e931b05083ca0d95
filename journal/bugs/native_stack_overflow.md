# access/native_stack_overflow

**Found by** an independent model tester. A hand-assembled module, with a recursive function that changes 300 locals in 40 nested loops, passed deployment. Its first command
ended every node, and again at each start.

**Cause.** The call depth limit weighs a function by its instructions, but its native frame grows with locals times loops. The engine's stack limit came first, and the sandbox
took that for a fault of the host.

**A failed attempt.** I counted, for each function, the locals that each block or loop assigns, in order to refuse any frame that could overflow. A sound limit is about 3,000 for
each unit of call depth, and functions of Go's standard library already reach 2,925, so that rule would refuse ordinary modules.

**Fix.** A deployment is refused if a function has over 64 locals; the Go toolchain emits at most 49. A native overflow that still occurs, in a version that is already logged or in one with
fewer locals and more loops, is the call depth limit's rejection, and is charged the whole fuel limit, so that its result does not depend on where the stack ended.

**The rest.** The engine's stack ends somewhere between 50 and 100 MB, depending on the steps in which it grew, and an instance kept its stack. A deployable module
overflowed at depth 564 on a new instance and at 686 on a used one, so replicas could disagree. An instance now gets a new stack whenever its stack has grown. A new stack for
every invocation was tried first, and allocated 12 KB each time; the claims module now allocates no more than before.

Frame sizes belong to the engine's compiler, so such a module can still end at different depths on amd64 and arm64. That could not be tried. The comparison of
output digests then releases only a majority's result.

**Tests.** `TestDeploymentRefusesMoreLocalsThanTheGoToolchainEmits` and `TestNativeStackOverflowOfALoggedVersionIsARejection` in `internal/process/sandbox` failed before the fix. The script
passes: the deployment is refused. `TestNativeStackLimitDoesNotDependOnEarlierInvocations` failed before the second fix.
