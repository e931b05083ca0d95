# modules/timer_blocked_by_declaration

**Found by** an independent model tester. Pending timers stayed blocked after a deployment whose new declaration gave an empty entity ID for their requests.

**Cause.** A send fell back on its accepting version only if the active one lacked the command or a field.

**Fix.** From protocol 3 it also falls back if the declarations cannot be expanded. It has no cost.

**Test.** `TestTimerFallsBackIfTheActiveVersionCannotExpandItsDeclarations` in `internal/core` failed before the fix. The script passes with 16 of 16 timers.
